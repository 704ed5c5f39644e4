package kv

import (
	"github.com/perchdb/perch/internal/policy/expiry"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file keeps expiry abreast of writes. The leader ends keys faster while it is behind
// and the cluster can bear that. If keys are late all the same, an expiry.Brake slows the writers.

// ExpiryChores implements machine.Machine. It begins a round. Without the time it ends no key, and leaves the brake as it is.
func (m *Machine) ExpiryChores(now wire.Time) [][]byte {
	m.brake.Earn(now.Mono)
	if now.Wall == 0 {
		return nil
	}
	now = m.scripts.clock.heldBack(now)
	m.deadlines.passOver(m.Spreading().Seed, m.LostBins())
	m.brake.Review(m.deadlines.review(m.state, max(now.Wall.Milliseconds(), m.ClosedTime()), m.stream.last))
	return m.reapChores(now, roundLimit)
}

// reapChores clears closed keys away. Where there are no closings, it ends the keys that are due.
func (m *Machine) reapChores(now wire.Time, limit reapLimit) [][]byte {
	closed := m.ClosedTime()
	if !m.scripts.clock.expectsClosings() && closed < now.Wall.Milliseconds() {
		return m.deadlines.due(m.state, formReap, now.Wall.Milliseconds(), limit)
	}
	weight := m.pace.Take(now.Mono)
	limit = reapLimit{keys: min(limit.keys, weight/expiry.Weight(nil)), bytes: min(limit.bytes, weight)}
	return m.deadlines.due(m.state, formClear, closed, limit)
}

// MoreChores implements machine.Machine.
func (m *Machine) MoreChores(now wire.Time) [][]byte {
	chores := m.orphans.moreChores(m)
	if now.Wall == 0 || m.deadlines.resume == nil {
		return chores
	}
	return append(m.reapChores(m.scripts.clock.heldBack(now), stepLimit), chores...)
}

// noteLifetime tells the agenda, the pace and the brake of a change that is settled.
func (m *Machine) noteLifetime(ch *change) {
	if deadline := deadlineIn(ch.record); deadline != 0 {
		m.scripts.clock.agenda.Note(deadline)
		if ch.oldDeadline == 0 {
			m.pace.Added(ch.key)
		}
	}
	if !m.brake.IsOn() {
		return
	}
	switch had, has := ch.oldDeadline != 0, deadlineIn(ch.record) != 0; {
	case has && !had:
		m.brake.Added(ch.key)
	case had && !has:
		m.brake.Removed(ch.key)
	}
}

// lifetimes are the keys to which a command may give a lifetime. They are counted only while the brake is on.
type lifetimes struct{ keys, weight int }

func (l *lifetimes) add(command *Command, args, keys [][]byte) {
	maySet := command.IsEval() || command.timeUse(args, estimates{}) != 0
	if command.Kind != Write || !maySet {
		return
	}
	for _, key := range keys {
		l.keys++
		l.weight += expiry.Weight(key)
	}
}

func (q *quote) AwaitsExpiry(hasJustCome bool) bool {
	return q.lifetimes.keys > 0 && q.machine.brake.Holds(hasJustCome && q.lifetimes.keys == 1)
}
