package server

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// readLocally is the read path. It appends the reply to a read that the gate lets
// through and that the reader has room for. It leaves the verdict in the request.
func (c *conn) readLocally(r *request, reader *localReader) bool {
	reader.request, reader.version, reader.out, reader.start = r, c.version, c.out, len(c.out)
	c.nearby.reset()
	if r.tagged {
		r.verdict = c.server.options.Gate.Try(c.now(), r.keys, reader.look)
	} else {
		r.verdict = c.order.Try(r.keys, reader.look)
	}
	c.out, reader.out = reader.out, nil
	if r.verdict == gate.Answered && reader.Cramped() {
		return false
	}
	if !r.sampled {
		c.server.options.Reads.Note(&c.dice, r.keys, r.verdict == gate.Refused)
	}
	if r.verdict != gate.Answered {
		return false
	}
	c.counters.local.Add(uint64(len(r.keys)))
	return true
}

// sampleQueued tells the planner of a read on its arrival. One that is forwarded ahead of its turn never asks the gate.
func (c *conn) sampleQueued(p *pending) {
	o := &c.server.options
	o.Reads.Note(&c.dice, p.keys, !o.Gate.Allows(c.now(), p.keys))
	p.sampled = true
}

// answerLarge leaves the read to the receiver, if a guest has it.
func (c *conn) answerLarge(r *request) (answered bool) {
	r.isLarge = c.hurried
	return !c.hurried && c.timeLargeRead(r)
}

// ranLong reports whether a read is the script that last needed a builder, and did at its last run. To try it in
// the connection's own reader would waste all of that one's allowance. Not so for a client that is refused large reads.
func (c *conn) ranLong(r *request) bool {
	return c.longScript != 0 && r.command.IsEval() && !r.cold && !c.lag.refusing && c.longScript == gate.Hash(r.args[1])
}

func (c *conn) noteScriptRun(r *request, reader *localReader) {
	switch name := gate.Hash(r.args[1]); {
	case reader.Work() > kv.ConfinedWork(ownRoom):
		c.longScript = name
	case name == c.longScript:
		c.longScript = 0
	}
}

// readLarge starts again with a read that the connection had no room for.
func (c *conn) readLarge(r *request) (answered bool) {
	if c.lag.refusing {
		c.refuseLargeRead(r, errFallingBehind)
		return true
	}
	if !r.tagged && c.isLate() {
		c.fail(fmt.Errorf("NOLEASE %w", errReadTooLate))
		c.endReply()
		return true
	}
	if c.reprieve.Shortens(c.lender) {
		c.beginReply(r)
		c.fail(errShortened)
		c.endReply()
		return true
	}
	c.lag.large = true
	fetched := haul{from: c.share.fetchRoom}
	defer fetched.drop()
	for patience := firstDiskPatience; ; patience = min(2*patience, hungDiskTime) {
		answered, state := c.tryLargeRead(r, patience, &fetched)
		late := state.gaveUpOn
		if !answered && late == nil && state.missed.key != nil {
			if err := c.bring(&fetched, r, state.missed); err != nil {
				c.refuseLargeRead(r, err)
				return true
			}
			continue
		}
		if answered || late == nil {
			return answered || c.dead // or the protocol's loop would do the work, for nobody
		}
		isHung := !late.endsWithin(hungDiskTime)
		c.order.ForgetTime()
		if isHung {
			c.refuseLargeRead(r, errDiskIsBusy)
			return true
		}
	}
}

func (c *conn) refuseLargeRead(r *request, why error) {
	c.counters.refused.Add(uint64(len(r.keys)))
	c.beginReply(r)
	c.fail(why)
	if !r.tagged {
		c.order.Refuse()
	}
	c.endReply()
}

// tryLargeRead also returns the state as its builder has left it.
func (c *conn) tryLargeRead(r *request, patience time.Duration, fetched *haul) (answered bool, state faraway) {
	endScriptTurn := func() {}
	if r.command.RunsScript(r.args) {
		endScriptTurn = c.scriptTurn()
		defer endScriptTurn()
	}
	c.build(func(b *builder) {
		defer endScriptTurn() // before the reply is sent, which may wait for the client
		b.state = faraway{server: c.server, patience: patience}
		start := len(c.out)
		c.beginReply(r)
		tagEnd := len(c.out)
		if answered = c.readLocally(r, &b.reader); !answered {
			c.out = c.out[:start]
		} else if c.isShared && r.tagged && len(c.out)-tagEnd > resp.MaxShared {
			c.out = resp.AppendError(c.out[:tagEnd], resp.ErrLarge.Error())
		} else if r.command.IsEval() {
			c.noteScriptRun(r, &b.reader)
		}
		if state = b.state; answered {
			fetched.drop() // likewise
		}
	})
	return answered, state
}

// clientShared is CLIENT SHARED ON|OFF, with which the Go client keeps large replies from delaying its others.
func clientShared(c *conn, args [][]byte) {
	c.isShared = resp.Is(args[2], "ON")
	replyOK(c, args)
}

// A localReader builds the reply to one read at a time, as often as the gate
// asks it to look.
type localReader struct {
	*kv.Reader
	look gate.Look // made once, since making it allocates

	arrival wire.Time // of the read, as the gate has it
	request *request
	version resp.Version

	// The reply is out[start:].
	out   []byte
	start int
}

func (l *localReader) init(o *Options, room int) {
	l.Reader = o.Machine.NewReader(o.State, func() wire.Time { return o.date(l.arrival) })
	l.Confine(room)
	l.look = func(arrival wire.Time) gate.Sight {
		r := l.request
		l.arrival = arrival
		l.ActFor(r.user)
		l.out = l.out[:l.start]
		if r.account != nil {
			l.out = r.appendLoan(l.out)
		}
		loanEnd := len(l.out)
		l.out = l.Read(l.out, l.version, r.command, r.args, r.hashes)
		if loanEnd > l.start && !l.limitLoan() {
			l.out = slices.Delete(l.out, l.start, loanEnd)
		}
		return l.Sight()
	}
}

// limitLoan sees that no cache serves the keys that were just read beyond their deadline. It fails if that is too near.
func (l *localReader) limitLoan() bool {
	deadline, at := l.Expiry()
	return deadline == 0 || l.request.account.EndLoan(l.request.keys, deadline, at)
}

// hold leaves a read with the gate until the write that it met is released.
func (c *conn) hold(p *pending, done machine.Done) {
	o, rate, now := &c.server.options, &c.share.held, c.now().Mono
	if len(p.keys) > cheapHeldKeys && rate.exceeded(now) {
		p.verdict = gate.Refused
		o.readElsewhere(p, c.now(), done)
		return
	}
	rate.charge(now, workPerHeldKey*len(p.keys))
	reader := &localReader{request: &p.request, version: resp.V3}
	reader.init(o, 0)
	reader.KeepTo(o.State) // The loop must not wait for the disk.
	look := func(arrival wire.Time) gate.Sight {
		now := o.Backend.Now().Mono
		if rate.exceeded(now) {
			reader.Confine(cheapHeldRoom)
		}
		sight := reader.look(arrival)
		rate.charge(now, reader.Work())
		if p.locals != nil { // Its TIME must be no earlier than the keys that it hid, nor as late as one that it showed.
			p.date.toTell = o.timeToTell(arrival)
			sight = reader.Sight()
		}
		return sight
	}
	resumed := func(answered bool) {
		if answered && !reader.Cramped() {
			done(reader.out, nil)
			return
		}
		p.verdict = gate.Refused
		o.readElsewhere(p, o.Backend.Now(), done)
	}
	if p.tagged {
		o.Gate.Hold(o.Gate.Ticket(c.now(), p.keys), p.keys, look, resumed)
	} else {
		c.order.Hold(look, func() bool { return !reader.Cramped() }, resumed)
	}
}
