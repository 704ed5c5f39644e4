package kv

import (
	"encoding/binary"
	"time"

	"github.com/perchdb/perch/internal/data/dedup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// firstTokenMemory is the limit until a tick states one. The smallest node has this much.
const firstTokenMemory = 16 << 20

// ticks is the log's own time (R16). Each tick moves the horizon, behind which tokens
// and watches are forgotten, and states how much memory tokens may take until the next.
//
// The ticks whose tokens are still remembered are saved under their numbers:
//
//	+---------+-----------+----------+
//	| slot:64 | memory:64 | users:32 |
//	+---------+-----------+----------+
//
// The number of users is left out if it is zero, here and in the log.
type ticks struct {
	now    once.Tick
	memory int64  // for tokens, as the latest states it
	users  uint32 // likewise

	// slots has the slot of each tick from Rule.Oldest(now) on, but for tick zero.
	slots []wire.Slot

	// seen is the tick that Chores saw last, and seenAt is when it first did. After a
	// start, the wait begins anew.
	seen   once.Tick
	seenAt time.Duration
}

// Tick returns the latest tick that this node has applied. Every write that was admitted under
// an earlier tick has therefore taken effect. Any goroutine may call it.
func (m *Machine) Tick() once.Tick { return once.Tick(m.knownTick.Load()) }

// loadTicks returns the limits that the latest states.
func (m *Machine) loadTicks() dedup.Limits {
	m.ticks = ticks{}
	limits := dedup.Limits{Memory: firstTokenMemory}
	scanRecords(m.state, recordTick, 0, func(number uint64, value []byte) bool {
		m.ticks.now = once.Tick(number)
		m.ticks.slots = append(m.ticks.slots, wire.Slot(binary.BigEndian.Uint64(value)))
		limits = parseLimits(value[8:])
		return true
	})
	m.knownTick.Store(uint64(m.ticks.now))
	m.ticks.memory = limits.Memory
	m.ticks.users = limits.Users
	return limits
}

// at returns the tick that was current at a slot after the horizon.
func (t *ticks) at(slot wire.Slot) once.Tick {
	tick := t.now
	for i := len(t.slots) - 1; i >= 0 && t.slots[i] > slot; i-- {
		tick--
	}
	return tick
}

// nextIsDue reports whether the latest tick was seen chosen an interval ago. A node counts
// from its own sighting, which is never too early, whichever node led then.
func (t *ticks) nextIsDue(now, interval time.Duration) bool {
	if t.seen != t.now {
		t.seen = t.now
		t.seenAt = now
	}
	return t.now == 0 || now-t.seenAt >= interval
}

const (
	tickSize  = numberSize + 8
	usersSize = 4
)

func appendLimits(dst []byte, limits dedup.Limits) []byte {
	dst = binary.BigEndian.AppendUint64(dst, uint64(limits.Memory))
	if limits.Users == 0 {
		return dst
	}
	return binary.BigEndian.AppendUint32(dst, limits.Users)
}

func parseLimits(b []byte) dedup.Limits {
	limits := dedup.Limits{Memory: int64(binary.BigEndian.Uint64(b))}
	if len(b) >= 8+usersSize {
		limits.Users = binary.BigEndian.Uint32(b[8:])
	}
	return limits
}

func (m *Machine) nextTick() []byte {
	limits := dedup.Limits{Memory: m.Retention.TokenMemory(), Users: m.Retention.Users.Load()}
	return appendLimits(appendNumber(nil, formTick, uint64(m.ticks.now+1)), limits)
}

// tick is the chore that advances the log's time.
type tick struct {
	inert
	machine *Machine
	number  once.Tick
	limits  dedup.Limits
	slot    wire.Slot
}

func (m *Machine) parseTick(command []byte) *tick {
	return &tick{machine: m, number: once.Tick(numberOf(command)), limits: parseLimits(command[numberSize:])}
}

func (t *tick) Order(slot wire.Slot) { t.slot = slot }

func (t *tick) Settle(changes []machine.Mutation) []machine.Mutation {
	m := t.machine
	// The leader proposes a tick until it sees it chosen, and an old leader's copies may
	// come at any later time. If they all counted, tokens would be forgotten early.
	if t.number != m.ticks.now+1 {
		return changes
	}
	horizon := m.ticks.advance(t.slot, m.Once.Lifetime)
	m.knownTick.Store(uint64(m.ticks.now))
	m.ticks.memory, m.ticks.users = t.limits.Memory, t.limits.Users
	oldest := m.Once.Oldest(m.ticks.now)
	m.retries.Advance(m.ticks.now, oldest, t.limits)

	value := appendLimits(binary.BigEndian.AppendUint64(nil, uint64(t.slot)), t.limits)
	changes = append(changes, m.record(recordTick, uint64(m.ticks.now), value))
	if oldest > 1 {
		changes = append(changes, m.record(recordTick, uint64(oldest-1), nil))
	}
	m.escrow.Expire(m.ticks.now, m.escrowLimits(), saverTo(&changes))
	return m.forgetThrough(horizon, changes)
}

// advance takes the slot of the next tick. It returns the new horizon, or zero while there have been too few.
func (t *ticks) advance(slot wire.Slot, lifetime once.Tick) (horizon wire.Slot) {
	t.now++
	t.slots = append(t.slots, slot)
	if len(t.slots) > int(lifetime) {
		t.slots = t.slots[1:]
	}
	if len(t.slots) < int(lifetime) {
		return 0
	}
	return t.slots[0]
}

// forget is the chore that moved the horizon before there were ticks. Old logs have it.
type forget struct {
	inert
	machine *Machine
	through wire.Slot
}

func (f *forget) Order(slot wire.Slot) { f.through = min(f.through, slot) }

func (f *forget) Settle(changes []machine.Mutation) []machine.Mutation {
	return f.machine.forgetThrough(f.through, changes)
}
