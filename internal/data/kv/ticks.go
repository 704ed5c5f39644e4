package kv

import (
	"encoding/binary"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// firstTokenMemory is the limit until a tick states one. The smallest node has this much.
const firstTokenMemory = 16 << 20

// ticks is the log's own time (R16). Each tick moves the horizon, behind which tokens
// and watches are forgotten, and states how much memory tokens may take until the next.
//
// A tick takes effect in Order, for the commands behind it, and again in Settle, for what
// is saved. The ticks whose tokens are still remembered are saved under their numbers:
//
//	+---------+-----------+----------+
//	| slot:64 | memory:64 | users:32 |
//	+---------+-----------+----------+
//
// The number of users is left out if it is zero, here and in the log.
type ticks struct {
	ordered, settled once.Tick

	// slots has the slot of each tick from Rule.Oldest(ordered) on, but for tick zero.
	slots []wire.Slot

	// seen is the tick that Chores saw last, and seenAt is when it first did. After a
	// start, the wait begins anew.
	seen   once.Tick
	seenAt time.Duration
}

// Tick returns the latest tick that this node has settled. Every write that was admitted under
// an earlier tick has therefore taken effect. Any goroutine may call it.
func (m *Machine) Tick() once.Tick { return once.Tick(m.knownTick.Load()) }

func (m *Machine) loadTicks() {
	m.ticks = ticks{}
	memory := int64(firstTokenMemory)
	var users uint32
	scanRecords(m.state, recordTick, 0, func(number uint64, value []byte) bool {
		m.ticks.ordered = once.Tick(number)
		m.ticks.slots = append(m.ticks.slots, wire.Slot(binary.BigEndian.Uint64(value)))
		memory = int64(binary.BigEndian.Uint64(value[8:]))
		users = usersOf(value[16:])
		return true
	})
	m.ticks.settled = m.ticks.ordered
	m.tokenQuota = newQuota(tokenShare(memory))
	m.replyQuota = newQuota(replyShare(memory))
	m.tokenQuota.keepFor(users)
	m.replyQuota.keepFor(users)
	m.knownTick.Store(uint64(m.ticks.ordered))
}

// at returns the tick that was current at a slot after the horizon.
func (t *ticks) at(slot wire.Slot) once.Tick {
	tick := t.ordered
	for i := len(t.slots) - 1; i >= 0 && t.slots[i] > slot; i-- {
		tick--
	}
	return tick
}

// nextIsDue reports whether the latest tick was seen chosen an interval ago. A node counts
// from its own sighting, which is never too early, whichever node led then.
func (t *ticks) nextIsDue(now, interval time.Duration) bool {
	if t.seen != t.ordered {
		t.seen = t.ordered
		t.seenAt = now
	}
	return t.ordered == 0 || now-t.seenAt >= interval
}

const (
	tickSize  = numberSize + 8
	usersSize = 4
)

func appendUsers(dst []byte, users uint32) []byte {
	if users == 0 {
		return dst
	}
	return binary.BigEndian.AppendUint32(dst, users)
}

func usersOf(rest []byte) uint32 {
	if len(rest) < usersSize {
		return 0
	}
	return binary.BigEndian.Uint32(rest)
}

func (m *Machine) nextTick() []byte {
	command := appendNumber(nil, formTick, uint64(m.ticks.ordered+1))
	command = binary.BigEndian.AppendUint64(command, uint64(m.Retention.TokenMemory()))
	return appendUsers(command, uint32(m.Retention.Users))
}

// tick is the chore that advances the log's time.
type tick struct {
	inert
	machine *Machine
	number  once.Tick
	memory  int64
	users   uint32

	// Set by Order. The slot stays zero if the tick has no effect.
	slot, horizon wire.Slot
}

func (m *Machine) parseTick(command []byte) *tick {
	return &tick{
		machine: m, number: once.Tick(numberOf(command)),
		memory: int64(binary.BigEndian.Uint64(command[numberSize:])), users: usersOf(command[tickSize:]),
	}
}

func (t *tick) Order(slot wire.Slot) {
	m := t.machine
	// The leader proposes a tick until it sees it chosen, and an old leader's copies may
	// come at any later time. If they all counted, tokens would be forgotten early.
	if t.number != m.ticks.ordered+1 {
		return
	}
	t.slot = slot
	m.ticks.ordered++
	m.ticks.slots = append(m.ticks.slots, slot)
	if len(m.ticks.slots) > int(m.Once.Lifetime) {
		m.ticks.slots = m.ticks.slots[1:]
	}
	if len(m.ticks.slots) == int(m.Once.Lifetime) {
		t.horizon = m.ticks.slots[0]
	}
	m.tokens.ordered = max(m.tokens.ordered, t.horizon)
	m.tokenQuota.renew(tokenShare(t.memory), m.Once.Oldest(m.ticks.ordered))
	m.tokenQuota.keepFor(t.users)
}

func (t *tick) Settle(changes []machine.Mutation) []machine.Mutation {
	if t.slot == 0 {
		return changes
	}
	m := t.machine
	m.ticks.settled++
	m.knownTick.Store(uint64(m.ticks.settled))
	oldest := m.Once.Oldest(m.ticks.settled)
	m.replyQuota.renew(replyShare(t.memory), oldest)
	m.replyQuota.keepFor(t.users)
	value := binary.BigEndian.AppendUint64(nil, uint64(t.slot))
	value = binary.BigEndian.AppendUint64(value, uint64(t.memory))
	value = appendUsers(value, t.users)
	changes = append(changes, m.record(recordTick, uint64(m.ticks.settled), value))
	if oldest > 1 {
		changes = append(changes, m.record(recordTick, uint64(oldest-1), nil))
	}
	return m.tokens.forgetThrough(t.horizon, changes)
}

// forget is the chore that moved the horizon before there were ticks. Old logs have it.
type forget struct {
	inert
	tokens  *tokens
	through wire.Slot
}

func (f *forget) Order(slot wire.Slot) {
	f.through = min(f.through, slot)
	f.tokens.ordered = max(f.tokens.ordered, f.through)
}

func (f *forget) Settle(changes []machine.Mutation) []machine.Mutation {
	return f.tokens.forgetThrough(f.through, changes)
}
