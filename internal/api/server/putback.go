package server

import (
	"slices"
	"strconv"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/poll"
)

// This file returns the elements of a pop whose client was told UNKNOWN, or has gone: see package putback.

// putBackRest is the wait before a push that has failed is sent again.
const putBackRest = 250 * time.Millisecond

// claimPop follows keep, for a write. Whoever has given a pop a token can still fetch its reply, and so answers for it.
func (c *conn) claimPop(p *pending, r *request) {
	if p.once || p.locals != nil {
		return
	}
	pop, isPop := p.command.AsPop(r.args)
	if !isPop {
		return
	}
	server, owner, user, nonce := c.server, c.owner, c.user, putback.NewNonce()
	p.nonce = nonce
	p.claim = putback.NewClaim(pop, func(reply []byte) {
		go func() {
			for _, push := range pop.Pushes(nonce, reply) {
				server.putBack(push, owner, user)
			}
		}()
	})
	p.Late = func(reply []byte, _ error) { p.claim.Learn(reply) }
}

// A probe holds a connection's output back, until it is known whether the client still reads: see poll.Departure.
type probe struct {
	held   []byte
	claims []*putback.Claim // of the pops whose replies are in it
}

// sendElements is for a pop that has taken some, and reports whether it has seen to its reply.
func (c *conn) sendElements(p *pending) bool {
	switch {
	case p.failure != nil: // The elements have come since.
		return false
	case c.dead:
		return true
	case c.probe == nil && !c.departure.IsSuspected(c.lender):
		p.claim.Deliver()
		return false
	}
	reply := p.shapes.AppendWhole(nil, c.version, p.reply, p.command.IsTransaction())
	if c.probe == nil {
		c.out = append(c.out, reply[0])
		c.flush()
		reply = reply[1:]
		c.beginProbe()
	}
	c.probe.held = append(append(c.probe.held, c.out...), reply...)
	c.out = c.out[:0]
	c.probe.claims = append(c.probe.claims, p.claim)
	p.isProbed = true
	return true
}

func (c *conn) beginProbe() {
	begun := new(probe)
	c.probe = begun
	c.pending++ // So the connection does not end meanwhile.
	go func() {
		hasGone := poll.AwaitReset(c.lender)
		c.mu.Lock()
		defer c.mu.Unlock()
		if hasGone {
			c.failWrite()
		}
		if c.probe == begun {
			c.endProbe()
		}
		c.pending--
		c.roomy.Broadcast()
	}()
}

// holdsOutput reports whether c.out has gone to a probe. One that would hold too much ends as if the client still read.
func (c *conn) holdsOutput() bool {
	if c.probe == nil || len(c.probe.held) > maxReplyBytes {
		c.endProbe()
		return false
	}
	c.probe.held = append(c.probe.held, c.out...)
	return true
}

// endProbe does nothing if there is none.
func (c *conn) endProbe() {
	ended := c.probe
	if ended == nil {
		return
	}
	c.probe = nil
	for _, claim := range ended.claims {
		if !c.dead {
			claim.Deliver()
		}
		claim.Abandon()
	}
	c.departure.NoteReader()
	ended.held, c.out = c.out, ended.held
	c.write()
	c.out = ended.held
}

// abandonPops is for a connection that has ended, perhaps with commands unanswered.
func (c *conn) abandonPops() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for p := range c.order.Started() {
		p.claim.Abandon()
	}
}

// putBack sends a push until the log has answered it, or the server stops.
func (s *Server) putBack(push putback.Push, owner kv.Owner, user *access.User) {
	o := &s.options
	if o.Machine.CheckPutBack() != nil {
		return
	}
	tick := strconv.AppendUint(nil, uint64(o.Machine.Tick()), 10)
	words := append([][]byte{[]byte("ONCE"), []byte(push.Token), []byte("TICK"), tick}, push.Args...)
	for {
		dating, now := o.Backend.Status().Dating, o.Backend.Now()
		date, _ := o.Machine.Date(kv.Lookup(push.Args[0]), push.Args, dating, now) // A push needs none.
		command, err := kv.Encode(words, 0, date)
		if err != nil {
			return
		}
		command = kv.ForScripts(owner.Claim(command), nil, o.Machine.Doubt(date, dating, now))
		command = o.Machine.WithSkew(command, date, &dating, now)
		isOver := make(chan bool, 1)
		o.Backend.Submit(owner.Meter(o.Machine.WithUserName(command, owner, user)), nil, func(reply []byte, err error) {
			isOver <- err == nil && !kv.LeavesTokenUnused(reply)
		})
		select {
		case <-s.abandoned.Done():
			return
		case over := <-isOver:
			if over || !clock.Sleep(s.abandoned, putBackRest) {
				return
			}
		}
	}
}

// cutPutBack takes putback.Word off the push of an edge or a Go client, and reports whether it was there.
func (r *request) cutPutBack() bool {
	if !r.once || r.putsBack || len(r.args) < 2 || string(r.args[0]) != putback.Word {
		return false
	}
	r.putsBack = true
	r.all = slices.Concat(r.oncePrefix(), r.args[1:])
	return true
}
