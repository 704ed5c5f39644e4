// Package dedup remembers which ONCE writes have run, and what they replied (R16, R27).
//
//	store.go     what the state machine asks
//	tokens.go    writes that are known by a token
//	sessions.go  writes that are known by a session and a number, and recent.go a filter of those numbers
//	quota.go     each user's share of the memory
//	record.go    how all of that is saved, and load.go how it comes back
//	overflow.go  tokens that do not fit in this node's memory, and stubs.go the same for sessions' replies
//	queue.go, index.go   flat memory for tokens and sessions
package dedup

import (
	"os"
	"sync"

	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/cpucache"
)

// An Owner stands for a user. It is zero where there are no users.
type Owner uint64

// A Write is one copy of a ONCE write.
type Write struct {
	Owner Owner

	// It is known by Token, unless it has a Session. Floor is at most Number.
	Token         Fingerprint
	Session       []byte
	Number, Floor uint64

	// ShortReply is the longest reply that is certain to be kept.
	ShortReply int

	// OnlyReads leaves half of the memory for long replies to writes, which have more to lose.
	OnlyReads bool

	// Borrows has a long reply paid from the memory for tokens: see [Store.CanBorrow].
	Borrows bool

	// OldOverhead is zero unless an earlier release logged the write. It is what that charged for
	// the token without its reply. Such a write pays by [Store.Prepay].
	OldOverhead int64
}

// cost returns the memory that the write takes with a reply of some size. It is part of the log's format.
func (w *Write) cost(replySize int) int64 {
	switch {
	case w.OldOverhead != 0:
		return w.OldOverhead + int64(replySize)
	case w.Session != nil:
		return numberCost(replySize)
	}
	return tokenCost(replySize)
}

// Limits is what a tick states about memory. It is the same on every node.
type Limits struct {
	Memory int64
	Users  uint32
}

// Room says where this node may keep tokens. The zero value keeps them all in memory.
type Room struct {
	Memory int64 // for tokens, sessions and their replies

	// Scratch, if set, returns an empty file that goes away when it is closed.
	Scratch func() (*os.File, error)

	// CanSpare, if set, reports whether the disk has room for so many more bytes of such files.
	CanSpare func(bytes int64) bool
}

// A Store is the part of the replicated state that makes a write take effect once.
//
// Whether a write is known, and whether there is room for it, decide its result. So both depend only
// on the log, and the store must be used in log order. When memory is reclaimed, and whether a token
// is in memory at all, is each node's own affair.
//
// A write needs room for a short reply before it runs. A longer one is charged to a quota of its own
// afterwards. If that has no room, the reply may borrow from the first. Or else it is dropped: a repeat still has no effect.
//
// It belongs to the applier, but any goroutine may call HasRoom.
type Store struct {
	tokens tokens
	tick   once.Tick
	burst  cpucache.Burst

	mu       sync.Mutex // for what HasRoom uses
	sessions sessions
	quotas   quotas

	unsaved     Record
	unsavedSlot wire.Slot
}

// Close gives up the scratch files.
func (s *Store) Close() { s.tokens.overflow.dropThrough(^wire.Slot(0)) }

// Status is what a store knows of a write.
type Status uint8

const (
	// Unknown means that the write has not run, or has been forgotten. Only its tick tells which (R16).
	Unknown Status = iota

	// Known means that it has run.
	Known

	// BelowFloor means that its client wants no answer any more. It may or may not have run.
	BelowFloor
)

// Find looks a write up. The reply is valid until the next call, and is empty if it was not kept.
func (s *Store) Find(w *Write) (reply []byte, status Status) {
	if w.Session != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		kept, status := s.sessions.find(w)
		if kept.isStub {
			return s.follow(kept.reply, w), status
		}
		return kept.reply, status
	}
	if reply, found := s.tokens.find(&w.Token); found {
		return reply, Known
	}
	return nil, Unknown
}

// WarmTogether is how many tokens Warm looks at.
const WarmTogether = 32

// Warm starts to fetch the memory that Find will need for the first few of some tokens.
func (s *Store) Warm(tokens []Fingerprint) {
	for i := range min(len(tokens), WarmTogether) {
		s.tokens.warm(&s.burst, indexHash(&tokens[i]))
	}
	s.burst.Fetch()
}

// HasRoom reports whether the owner's share can take an unknown write.
func (s *Store) HasRoom(w *Write) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if isAmple := s.hasAmpleRoom(w); isAmple || w.Session == nil {
		return isAmple
	}
	// Only a write that runs raises a floor. So a full share must take the write that would empty it.
	need := s.sessions.netCost(w, w.cost(w.ShortReply))
	return need <= 0 || s.quotas.short.allows(w.Owner, need)
}

// Admits is HasRoom for the applier. Nobody else changes the quotas, so it seldom needs the lock.
func (s *Store) Admits(w *Write) bool { return s.hasAmpleRoom(w) || s.HasRoom(w) }

func (s *Store) hasAmpleRoom(w *Write) bool {
	need := w.cost(w.ShortReply)
	if w.Session != nil {
		need += sessionCost
	}
	return s.quotas.short.allows(w.Owner, need)
}

// Prepay charges a write as earlier releases did: each copy paid for a short reply, even a repeat.
func (s *Store) Prepay(slot wire.Slot, w *Write) {
	s.mu.Lock()
	defer s.mu.Unlock()
	paid := Charges{Short: w.cost(w.ShortReply)}
	s.quotas.charge(w.Owner, paid, s.tick)
	s.unsaved.AddCharges(w.Owner, paid)
	s.unsavedSlot = slot
}

// CanKeep reports whether there is room for a write's reply.
func (s *Store) CanKeep(w *Write, replySize int) bool {
	need := w.cost(replySize)
	if w.OnlyReads {
		need += s.quotas.long.limit / 2
	}
	return replySize <= w.ShortReply || w.Borrows || s.quotas.long.allows(w.Owner, need)
}

// CanBorrow reports whether the memory for tokens can take a long reply. A session gets all of that
// back once its floor has passed. Enough must be left for the owner's writes with shorter replies.
func (s *Store) CanBorrow(w *Write, replySize int) bool {
	const leftPerByte = 256
	need := w.cost(replySize)
	left := min(leftPerByte*need, s.quotas.short.limit/keptParts)
	return s.quotas.short.allows(w.Owner, need+left)
}

// Add remembers an unknown write that has just run.
func (s *Store) Add(slot wire.Slot, w *Write, reply []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.add(slot, w, reply)
}

// AddIfNew is Find, Admits and Add for a write whose short reply is known before it runs. It may fail for one that those would take.
func (s *Store) AddIfNew(slot wire.Slot, w *Write, reply []byte) (isAdded bool) {
	if !s.hasAmpleRoom(w) {
		return false
	}
	if w.Session == nil {
		if _, isKnown := s.tokens.find(&w.Token); isKnown {
			return false
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.Session != nil {
		if _, status := s.sessions.find(w); status != Unknown {
			return false
		}
	}
	s.add(slot, w, reply)
	return true
}

func (s *Store) add(slot wire.Slot, w *Write, reply []byte) {
	paid := Charges{Short: w.cost(len(reply))}
	if len(reply) > w.ShortReply && !w.Borrows {
		paid = Charges{Short: w.cost(0), Long: paid.Short}
	}
	if w.OldOverhead != 0 {
		paid.Short = 0
	}
	s.quotas.charge(w.Owner, paid, s.tick)
	s.unsavedSlot = slot
	if w.Session == nil {
		s.tokens.add(&w.Token, reply, slot, s.tick)
		s.unsaved.AddToken(w.Owner, &w.Token, paid, reply)
	} else {
		session := s.sessions.add(w, reply, paid, s.tick, &s.quotas)
		s.unsaved.addNumber(w, session, paid, reply)
	}
	s.sessions.sweep(1)
}

// TakeRecord returns all that has been added since the last call, to be saved under a slot. It is
// empty if that is nothing, and is valid until the next change. It must be taken before each tick.
func (s *Store) TakeRecord() (wire.Slot, []byte) {
	record := s.unsaved.Take()
	if len(record) > 0 {
		s.tokens.shed(s.sessionBytes())
	}
	return s.unsavedSlot, record
}

// Advance begins a tick. The charges and sessions from before the oldest tick are given up.
func (s *Store) Advance(tick, oldest once.Tick, limits Limits) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tick = tick
	s.quotas.renew(limits, oldest)
	s.sessions.forgetBefore(oldest)
}

// ForgetTokens forgets the tokens through a slot. Once there are ticks, that must be the slot of one.
func (s *Store) ForgetTokens(horizon wire.Slot) { s.tokens.forgetThrough(horizon) }

// Sweep reclaims some memory. It is for when no writes come, and never takes long.
func (s *Store) Sweep() {
	const shards, sessions = 8, 4096
	s.tokens.sweep(shards)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sessions.sweep(sessions)
}

// Memory returns about how many bytes the store takes.
func (s *Store) Memory() int64 { return s.tokens.memory() + s.sessionBytes() }

func (s *Store) sessionBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sessions.size
}

// Charged returns how much of the quotas is in use.
func (s *Store) Charged() int64 { return s.quotas.short.used + s.quotas.long.used }
