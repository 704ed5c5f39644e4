package edge

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/api/outbox"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/sys/access"
)

const (
	// A node that is current marks its position twice a second. One that says nothing for so long is left.
	feedSilence = 3 * time.Second

	// forEver is how long the Go client is told that a feed may wait.
	forEver = 100 * 365 * 24 * time.Hour
)

var (
	errNoNode    = errors.New("no node is up")
	errOtherLog  = errors.New("the cluster was restored or recovered")
	errLostRight = errors.New("its user has lost a right to read")
	errAstray    = errors.New("a node of the edge's own region is well again")
)

// followOne takes frames from one node until that fails, and returns its address.
func (f *feed) followOne(u *upstream, avoid []string) (address string, _ error) {
	queuedAt := time.Now()
	f.endTurn = f.mover.awaitTurn(f.life, f.isAwaited)
	if !f.hasTriedAll { // That wait says nothing of the nodes.
		f.lostAt = f.lostAt.Add(time.Since(queuedAt))
	}
	defer f.endTurn()
	ctx, leave := context.WithCancel(f.life)
	defer leave()
	ln := u.NewLine("", avoid, func(othersAreWell bool) {
		if ctx.Err() == nil && othersAreWell && f.mover.suspect(f.isAwaited()) {
			leave()
		}
	})
	if ln == nil {
		return "", errNoNode
	}
	defer ln.Release()
	if !ln.IsLocal() {
		time.AfterFunc(maxFarTurn, f.endTurn)
	}
	ln.Await(time.Now().Add(forEver))
	socket, err := ln.Dial(ctx)
	if err != nil {
		return ln.Addr(), err
	}
	if err := f.followLog(ln.LogChanges()); err != nil {
		return ln.Addr(), err
	}
	prefixes, err := ln.Readable(socket)
	if err == nil {
		err = f.followRights(prefixes)
	}
	if err != nil && !isFromNode(err) {
		return ln.Addr(), err
	}
	out := outbox.New(f.conn.edge.memory.add, socket, leave)
	out.Add(f.opening())
	out.FlushAside()
	return ln.Addr(), f.read(ctx, u, ln, socket, out)
}

// followLog ends a subscriber whose position is of another log.
func (f *feed) followLog(changes uint64) error {
	if changes != f.logChanges && f.subscribed && f.hasSubscriptions() {
		f.sink.Push(notify.CutFor(errOtherLog.Error()))
		f.end()
		return errOtherLog
	}
	f.logChanges = changes
	return nil
}

// followRights ends a listener whose user may read less at a new line than at the last, as a node does at a reload.
func (f *feed) followRights(readable []string) error {
	now := access.User{Read: readable}
	if !now.HasRightsOf(&access.User{Read: f.readable}) {
		f.sink.Push(notify.CutFor(errLostRight.Error()))
		f.end()
		return errLostRight
	}
	f.readable = readable
	return nil
}

func (f *feed) read(ctx context.Context, u *upstream, ln *client.Line, socket net.Conn, out *outbox.Outbox) error {
	in := newInbox(&f.conn.edge.memory)
	defer in.release()
	var parser resp.Parser
	var words [][]byte
	for {
		var used int
		var err error
		words, used, err = parser.Parse(in.unused(), words[:0], maxReply)
		in.use(used)
		switch err {
		case nil:
			err = f.takeFrame(words, out)
		case resp.ErrIncomplete:
			if f.unacked == 0 && ln.Astray() && f.mover.mayLeave() {
				return errAstray
			}
			if u.LogChanges() != ln.LogChanges() {
				return errOtherLog
			}
			clear(words[:cap(words)]) // They would keep a large buffer after its refund.
			err = readMore(ctx, in, socket)
		}
		if err != nil {
			return err
		}
	}
}

func (f *feed) takeFrame(words [][]byte, out *outbox.Outbox) error {
	push, err := notify.ParseFrame(words)
	if err != nil {
		return err
	}
	return f.take(push, out)
}

func readMore(ctx context.Context, in *inbox, socket net.Conn) error {
	if in.isFull() {
		if failure := makeRoom(ctx, in, func() {}); failure != "" {
			return errors.New(failure)
		}
	}
	_ = socket.SetReadDeadline(time.Now().Add(feedSilence)) // If that fails, so does the read.
	_, err := in.fill(socket)
	return err
}
