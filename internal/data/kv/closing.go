package kv

import (
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/expiry"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// From version.ClosedTime on, keys end by closings (R33). A closing raises the state's closed time, and every key
// whose deadline is at or before that is absent to all commands from then on. The leader logs one about a write's time
// ahead, so a read of a due key needs no entry of its own. gate/closing.go keeps local reads in order with them.
//
// A closed key stays in the state until a write to it, a WATCH of it or the leader's chore clears it away. That is
// its EXPIRED in the stream. Clearing changes no answer, so it marks nothing and can wait.
//
//	formClose | time:64
const formClose byte = 0x7b

type closing struct {
	inert
	clock *logClock
	time  int64
}

func (c closing) Footprint() machine.Footprint { return machine.Footprint{Closes: c.time, Quick: true} }

// Order raises the logClock first. A look that has hidden a key, or has missed one that was cleared,
// then finds that clock beyond any key which it has shown and should not have.
func (c closing) Order(number) {
	if c.clock.isHeld() {
		return
	}
	c.clock.newest.Store(max(c.clock.newest.Load(), c.time))
	c.clock.closed.Store(max(c.clock.closed.Load(), c.time))
}

// Close returns the command that closes a time, in milliseconds.
func Close(time int64) []byte { return appendNumber(nil, formClose, uint64(time)) }

// ClosedTime returns the time through which keys are closed, in milliseconds. Any goroutine may call it.
func (m *Machine) ClosedTime() int64 { return m.scripts.clock.closed.Load() }

// isClosedFarBeyond reports whether the clocks have been set back, and the closed time has yet to follow: see logClock.chores.
// A lifetime would count from the closed time meanwhile.
func (m *Machine) isClosedFarBeyond(date wire.Time) bool {
	return date.Wall != 0 && m.ClosedTime()-date.Wall.Milliseconds() > maxClockLead
}

// Closing implements machine.Machine.
func (m *Machine) Closing(closed, through int64, mono time.Duration) (command []byte, wait time.Duration) {
	if !m.scripts.clock.agenda.Allows(through, mono) {
		return nil, 0
	}
	switch next := m.scripts.clock.agenda.Next(max(closed, m.ClosedTime()), through+expiry.Step); {
	case next == 0:
		return nil, 0
	case next > through:
		return nil, time.Duration(next-through) * time.Millisecond
	}
	return Close(through), 0
}

// PlanClosings implements machine.Machine.
func (m *Machine) PlanClosings(now wire.Time, hasSlack bool) {
	m.pace.Review(now.Mono, m.deadlines.resume != nil, hasSlack)
	if now.Wall <= 0 || !m.scripts.closesTime() || m.scripts.clock.isHeld() {
		return
	}
	m.scripts.clock.agenda.Review(now.Wall.Milliseconds(), now.Mono, func(after, through int64) int64 {
		return m.deadlines.first(m.state, max(after, m.ClosedTime()), through)
	})
}

// expectsClosings guesses whether the leader closes time, by whether this node would. Any goroutine may call it.
func (c *logClock) expectsClosings() bool { return !c.agenda.Withholds() }

// Sight returns what the last read has seen of deadlines, for the gate. It must come last in a look.
func (r *Reader) Sight() gate.Sight { return r.call.sight() }

func (c *call) sight() gate.Sight {
	if c.firstDeadline == 0 || !c.isMended() {
		return gate.Sight{}
	}
	return gate.Sight{Deadline: c.firstDeadline, Now: c.readersNow(), MayClose: c.scripts.clock.expectsClosings()}
}
