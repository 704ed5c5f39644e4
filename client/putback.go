package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/outcome"
)

// This file returns the elements of a pop whose caller got ErrUnknown: see package putback.

var errPutBacksFull = fmt.Errorf("%w: %s", ErrOverloaded, putback.FullReason)

// PopStats counts the pops that have failed with ErrUnknown. Owed are those whose elements are yet to be put back.
// GivenUp have lost elements, or may have.
type PopStats = putback.Counts

// PopStats returns the counts since New.
func (c *Client) PopStats() PopStats { return c.putBacks.Counts() }

// asPop returns nil unless the command can be undone.
func (c *Command) asPop() *putback.Pop {
	if name, _ := cutWord(c.body); !putback.IsPop(name) {
		return nil
	}
	pop, _ := putback.Parse(c.cloneWords())
	return &pop
}

// openClaim is for a call that has just got a number. It returns the session's name for its prefix.
func (k *call) openClaim() (session string) {
	if k.undo == nil {
		return k.number.Session()
	}
	id := putback.IDOf(k.number)
	k.claim = k.client.putBacks.Open(*k.undo, id)
	return id.Session()
}

// endClaim is for a call that is ending, before its number is released. The caller holds k.mu.
func (k *call) endClaim(reply Reply, err error) {
	if k.claim != nil && errors.Is(err, ErrUnknown) {
		k.number.Abandon() // Nodes then keep its reply.
		k.claim.Doubt()
		k.claim.Abandon()
	} else {
		k.claim.Pass(reply.Raw)
	}
}

// mayTakeElements reports whether a caller must wait for the command to end by itself, lest its reply be dropped.
func (c *Command) mayTakeElements() bool {
	name, _ := cutWord(c.body)
	return c.effect == pops || c.effect == writes && putback.IsPop(name)
}

// PutBackLog is for the edge, which holds the pops of others.
func (c *Client) PutBackLog() putback.Log { return &c.putBackLog }

// A putBackLog sends each pipeline on a Line of its own.
type putBackLog struct {
	client   *Client
	failedAt atomic.Pointer[string] // the address of the node that has last failed one
}

// replyPatience is longer than a node takes to answer a write.
const replyPatience = 5 * time.Second

func (l *putBackLog) Tick() once.Tick {
	tick, known := l.client.KnownTick()
	if !known {
		return 0
	}
	return once.Tick(tick)
}

// MayWrite leaves that to the nodes.
func (*putBackLog) MayWrite([]byte) bool { return true }

func (l *putBackLog) Send(ctx context.Context, command [][]byte) []byte {
	cmd := Spelled(resp.AppendCommand(nil, command...), false)
	cmd.outlivesClose = true
	done := make(stepWaiter, 1)
	l.client.Send(ctx, &cmd, done)
	select {
	case <-ctx.Done():
		return nil
	case o := <-done:
		if last, isReply := errors.AsType[ServerError](o.err); isReply {
			return resp.AppendError(nil, string(last))
		}
		return o.reply.Raw
	}
}

func (l *putBackLog) Pipeline(ctx context.Context, commands [][][]byte, heed func(reply []byte) bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.client.life, cancel)()
	var avoid []string
	if addr := l.failedAt.Load(); addr != nil {
		avoid = []string{*addr}
	}
	line := l.client.NewLine("", avoid, func(othersAreWell bool) {
		if othersAreWell {
			cancel()
		}
	})
	if line == nil {
		return
	}
	defer line.Release()
	if line.pipeline(ctx, commands, heed) < len(commands) {
		l.failedAt.Store(new(line.Addr()))
	}
}

// pipeline returns how many replies heed has got.
func (l *Line) pipeline(ctx context.Context, commands [][][]byte, heed func(reply []byte) bool) (answered int) {
	l.isLax = l.conn.node.Load().isEdge
	l.Await(time.Now())
	socket, err := l.Dial(ctx)
	if err != nil {
		return 0
	}
	go writeCommands(socket, commands)
	replies := &replyReader{src: socket}
	for goOn := true; goOn && answered < len(commands); answered++ {
		now := time.Now()
		l.Await(now)
		_ = socket.SetReadDeadline(now.Add(replyPatience)) // If the socket has failed, so does the read.
		reply, err := replies.next()
		if err != nil {
			break
		}
		raw := replies.buf[replies.start:replies.pos]
		if outcome.Of(raw) == outcome.TooOld {
			tick, _ := ServerError(reply.Bytes).tooOld()
			l.conn.noteLogsTick(tick)
		}
		goOn = heed(raw)
	}
	return answered
}

// writeCommands leaves it to the reader to notice a failure.
func writeCommands(socket io.Writer, commands [][][]byte) {
	var packet []byte
	for i, words := range commands {
		if packet = resp.AppendCommand(packet, words...); len(packet) < 64<<10 && i+1 < len(commands) {
			continue
		}
		if _, err := socket.Write(packet); err != nil {
			return
		}
		packet = packet[:0]
	}
}
