package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/sys/access"
)

// This file returns the elements of a pop whose client was told UNKNOWN, or has gone: see package putback.

var errPutBacksFull = fmt.Errorf("%w: %s", machine.ErrTryAgain, putback.FullReason)

// noteUndo follows keep, for a write. Whoever has given a pop a token can still fetch its reply, and so answers for it.
func (p *pending) noteUndo(r *request) {
	if pop, isPop := p.command.AsPop(r.args); isPop && !p.once {
		p.undo = new(pop)
	}
}

// claimPop is for a command that the backend is about to get. It returns that with its name, if it is a pop.
func (c *conn) claimPop(p *pending, command []byte) []byte {
	m := c.server.options.Machine
	if p.undo == nil || m.CheckPutBack() != nil {
		return command
	}
	user := ""
	if p.warrant.user != nil {
		user = p.warrant.user.Name
	}
	queue := c.server.putBacks.Of(user)
	claim := queue.OpenOwn(*p.undo)
	p.Refusal = func() error {
		if queue.IsFull() {
			return errPutBacksFull
		}
		return c.refuseTaking()
	}
	p.claim, p.Late = claim, func(reply []byte, _ error) { claim.Learn(reply) }
	id, nonce := claim.Names()
	return m.NamePop(command, id, nonce)
}

// noteAttempt takes the backend's outcome. A write that is then in doubt has its place in this node's order.
func (p *pending) noteAttempt(reply []byte, err error) {
	switch {
	case p.claim == nil:
	case err == nil || hadNoEffect(err):
		p.claim.Learn(reply)
	default:
		p.claim.Doubt()
	}
}

// deliverElements is for a pop that has taken some, and reports whether its client is to get them.
func (c *conn) deliverElements(p *pending) bool {
	if c.lookForEnd(); !c.dead && !c.hungUp.Load() && !c.departure.HasHappened(c.lender) {
		c.unsent.begin(c, p)
		return true
	}
	c.strays.Add(p.claim)
	p.claim = nil
	return false
}

// abandonPops is for a connection that has ended, perhaps with commands unanswered.
func (c *conn) abandonPops() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for p := range c.order.Started() {
		c.strays.Add(p.claim)
	}
	c.strays.Abandon()
	c.unsent.abandon()
}

// An ownLog is the putback.Log of one user at this node.
type ownLog struct {
	options *Options
	user    string
	owner   kv.Owner
}

func (s *Server) newPutBacks(user string) *putback.Queue {
	log := &ownLog{options: &s.options, user: user}
	if user != "" {
		log.owner = kv.OwnerNamed(user)
	}
	return putback.NewQueue(log, s.options.Log.With("user", user))
}

func (l *ownLog) Tick() once.Tick { return l.options.Machine.Tick() }

func (l *ownLog) MayWrite(key []byte) bool {
	if l.options.Users == nil {
		return true
	}
	user := l.options.Users.Named(l.user)
	return user != nil && user.May(access.Write, key)
}

func (l *ownLog) Send(ctx context.Context, command [][]byte) (reply []byte) {
	l.Pipeline(ctx, [][][]byte{command}, func(answer []byte) bool {
		reply = answer
		return false
	})
	return reply
}

// ownWindow is how many of its writes are with the backend at a time, and ownWindowBytes how large they are together.
const (
	ownWindow      = 16 << 10
	ownWindowBytes = 16 << 20
)

func (l *ownLog) Pipeline(ctx context.Context, commands [][][]byte, heed func(reply []byte) bool) {
	type answer struct {
		reply []byte // nil if the write has failed
		size  int
	}
	var isBroken atomic.Bool
	defer isBroken.Store(true)
	place := &sequence.Place{Refusal: func() error {
		if isBroken.Load() {
			return errBehindFailure
		}
		return nil
	}}
	var away []chan answer
	for tie, bytes := rand.Uint64()|1, 0; len(commands)+len(away) > 0; away = away[1:] {
		for ; len(commands) > 0 && len(away) < ownWindow && bytes < ownWindowBytes; commands = commands[1:] {
			command, err := l.encode(commands[0], tie)
			answered, size := make(chan answer, 1), len(command)
			away, bytes = append(away, answered), bytes+size
			if err != nil {
				answered <- answer{reply: resp.AppendError(nil, err.Error())}
				continue
			}
			l.options.Backend.Submit(command, place, func(reply []byte, err error) {
				if err != nil {
					isBroken.Store(true)
				}
				answered <- answer{reply, size}
			})
		}
		select {
		case <-ctx.Done():
			return
		case a := <-away[0]:
			if bytes -= a.size; a.reply == nil || !heed(a.reply) {
				return
			}
		}
	}
}

// encode does for a write what a connection would.
func (l *ownLog) encode(words [][]byte, tie uint64) ([]byte, error) {
	o, r := l.options, request{all: words}
	if err := r.resolve(); err != nil {
		return nil, err
	}
	if err := o.Machine.CheckLevel(r.command, r.args); err != nil {
		return nil, err
	}
	if err := o.checkPutBack(&r); err != nil {
		return nil, err
	}
	dating, now := o.Backend.Status().Dating, o.Backend.Now()
	date, _ := o.Machine.Date(r.command, r.args, dating, now) // It needs none.
	command, err := kv.Encode(r.all, tie, date)
	if err != nil {
		return nil, err
	}
	if r.once {
		command = l.owner.Claim(command)
	}
	command = kv.ForScripts(command, nil, o.Machine.Doubt(date, dating, now))
	if command = o.Machine.WithSkew(command, date, &dating, now); r.returns != nil {
		command = kv.AsReturn(command, r.returns)
	}
	return l.owner.Meter(command), nil
}

// cutPutBack takes putback.Word off a holder's push, or putback.ReturnWord and its list. It reports whether either was there.
func (r *request) cutPutBack() bool {
	var push [][]byte
	switch {
	case !r.once || r.putsBack:
		return false
	case len(r.args) > 1 && string(r.args[0]) == putback.Word:
		push = r.args[1:]
	case len(r.args) > 2 && string(r.args[0]) == putback.ReturnWord && putback.IsReturn(r.args[1], r.args[2:]):
		r.returns, push = r.args[1], r.args[2:]
	default:
		return false
	}
	r.putsBack = true
	r.all = slices.Concat(r.oncePrefix(), push)
	return true
}

// checkPutBack refuses a push that this cluster could not judge.
func (o *Options) checkPutBack(r *request) error {
	if r.returns != nil {
		return o.Machine.CheckReturn()
	}
	return o.Machine.CheckPutBack()
}
