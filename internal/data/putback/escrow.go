package putback

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// These decide results, so they are part of the log's format.
const (
	// A pop is charged popCost, runCost for each run, and its reply. Beyond keptReply that is only on the disk, and counts for less.
	popCost, runCost = 224, 32
	keptReply        = 256
	diskDiscount     = 16

	// A source is charged so much besides its key.
	sourceCost = 96

	// The holder of a pop of this age is taken to have ended. In ticks of 5 s, that is a day, or half an hour if its user is crowded.
	maxAge, maxCrowdedAge = 17_280, 360

	// A tick ends at most so many pops of each user.
	expiredPerTick = 16 << 10
)

// A User has an account. Its pops are beyond the reach of any other's commands.
type User uint32

// A Saver takes a change to the Escrow's records. A nil value deletes. It may keep both.
type Saver func(key, value []byte)

// An Escrow is the part of the replicated state that has each pop's reply, from when the pop runs until its holder settles it.
// It also follows what becomes of the pops' keys, as if their elements were still there.
//
// It must be used in log order. The zero value is empty. Its records are in records.go.
type Escrow struct {
	pops     map[string]*held   // by the key of their record
	sources  map[string]*source // by the key that they now have
	accounts map[User]*account
	used     int64

	unsaved []*held // whose large replies are still in memory, oldest first
	name    []byte  // scratch

	// These are for other goroutines.
	largeSizes sync.Map // of the replies, like pops
	count      atomic.Int64
	expired    atomic.Uint64
}

// A held is a pop that has taken elements.
type held struct {
	name         string
	account      *account
	older, newer *held

	number uint64 // of its command in the log
	tick   once.Tick
	runs   []heldRun
	size   int    // of its reply
	record []byte // ends with that; nil once a large one has been saved
	slot   wire.Slot

	returned int // bytes
	oneRun   [1]heldRun
}

type heldRun struct {
	source   *source
	pieces   uint32 // that have been returned
	returned uint32 // their bytes
}

// A source is a collection that has lost elements to pops. It outlives its key if they have emptied that.
type source struct {
	id       sourceID
	key      string
	deadline int64 // zero for none
	account  *account
	runs     int
	isGone   bool // its elements would have been deleted, or have expired
}

// A sourceID is the command and the run of its first pop.
type sourceID struct{ number, run uint64 }

type account struct {
	user           User
	used           int64
	oldest, newest *held
}

// Limits are those of the whole account, as the latest tick states them.
type Limits struct {
	Bytes int64
	Users int
}

// HasRoom reports whether a user's next pop may run. Each user has a floor, whatever the others hold.
func (e *Escrow) HasRoom(user User, l Limits) bool {
	a := e.accounts[user]
	return a == nil || e.used < l.Bytes || a.used < l.floor()
}

func (l Limits) floor() int64 { return l.Bytes / 2 / int64(max(l.Users, 1)) }

// isCrowded reports whether a user is halfway to having no room.
func (e *Escrow) isCrowded(a *account, l Limits) bool {
	return e.used >= l.Bytes/2 && a.used >= l.floor()/2
}

// Counts returns how many pops are held, and how many have expired since this node started. Any goroutine may call it.
func (e *Escrow) Counts() (held int64, expired uint64) { return e.count.Load(), e.expired.Load() }

// A Taking is a pop that has just run.
type Taking struct {
	User   User
	ID     ID
	Pop    Pop
	Reply  []byte
	Number uint64 // of its command in the log
	Slot   wire.Slot
	Tick   once.Tick
}

// Hold keeps a pop's reply. deadlineOf returns the deadline that one of its keys had, or zero.
func (e *Escrow) Hold(t *Taking, deadlineOf func(key []byte) int64, save Saver) {
	if earlier := e.find(t.User, t.ID); earlier != nil { // Only a holder that reuses a number gets here.
		e.release(earlier, save)
	}
	h := &held{name: string(e.name), account: e.accountOf(t.User), number: t.Number, tick: t.Tick, size: len(t.Reply), slot: t.Slot}
	h.runs = h.oneRun[:0]
	t.Pop.runs(t.Reply, func(run int, s step, _ []byte) {
		if run < len(h.runs) {
			return
		}
		src := e.sources[string(s.key)]
		if src == nil {
			src = &source{id: sourceID{t.Number, uint64(run)}, key: string(s.key), deadline: deadlineOf(s.key), account: h.account}
			e.addSource(src)
			save(src.encode())
		}
		src.runs++
		h.runs = append(h.runs, heldRun{source: src})
	})
	h.record = h.encode(t.Reply)
	save([]byte(h.name), h.record)
	if e.add(h); h.size > keptReply {
		e.NoteSaved(0) // which drops those that have been released
		e.unsaved = append(e.unsaved, h)
	}
}

// find leaves the pop's name in e.name.
func (e *Escrow) find(user User, id ID) *held {
	e.name = appendName(e.name[:0], user, id)
	return e.pops[string(e.name)]
}

func (e *Escrow) accountOf(user User) *account {
	if e.accounts == nil {
		e.pops, e.sources, e.accounts = map[string]*held{}, map[string]*source{}, map[User]*account{}
	}
	if e.accounts[user] == nil {
		e.accounts[user] = &account{user: user}
	}
	return e.accounts[user]
}

func (e *Escrow) charge(a *account, bytes int) {
	a.used += int64(bytes)
	e.used += int64(bytes)
}

func (h *held) cost() int {
	return popCost + len(h.name) + runCost*len(h.runs) + min(h.size, keptReply) + h.size/diskDiscount
}

func (e *Escrow) add(h *held) {
	a := h.account
	if h.older = a.newest; h.older == nil {
		a.oldest = h
	} else {
		h.older.newer = h
	}
	a.newest = h
	e.pops[h.name] = h
	e.charge(a, h.cost())
	e.count.Add(1)
	if h.size > largeReply {
		e.largeSizes.Store(h.name, h.size)
	}
}

func (e *Escrow) release(h *held, save Saver) {
	a := h.account
	if h.older == nil {
		a.oldest = h.newer
	} else {
		h.older.newer = h.newer
	}
	if h.newer == nil {
		a.newest = h.older
	} else {
		h.newer.older = h.older
	}
	delete(e.pops, h.name)
	e.charge(a, -h.cost())
	e.count.Add(-1)
	if h.size > largeReply {
		e.largeSizes.Delete(h.name)
	}
	save([]byte(h.name), nil)
	for i, run := range h.runs {
		if run.pieces > 0 {
			save(h.progressKey(i), nil)
		}
		if run.source.runs--; run.source.runs == 0 {
			e.drop(run.source, save)
		}
	}
	*h = held{}
}

func (e *Escrow) addSource(s *source) {
	e.sources[s.key] = s
	e.charge(s.account, sourceCost+len(s.key))
}

func (e *Escrow) removeSource(s *source) {
	delete(e.sources, s.key)
	e.charge(s.account, -sourceCost-len(s.key))
}

// drop takes a source, which may be nil, out of its key.
func (e *Escrow) drop(s *source, save Saver) {
	if s != nil && !s.isGone {
		s.isGone = true
		e.removeSource(s)
		key, _ := s.encode()
		save(key, nil)
		s.key = ""
	}
}

// Settle releases the pops that a holder lists: see settlement.
func (e *Escrow) Settle(user User, holder, numbers []byte, save Saver) {
	for id := (ID{Holder: string(holder)}); len(numbers) > 0; {
		step, size := binary.Uvarint(numbers)
		if size <= 0 {
			return
		}
		id.Number, numbers = id.Number+step, numbers[size:]
		if h := e.find(user, id); h != nil {
			e.release(h, save)
		}
	}
}

// Expire is for each tick. It gives up the pops of holders that have ended. Their clients may have got the elements.
func (e *Escrow) Expire(now once.Tick, l Limits, save Saver) {
	for _, user := range slices.Sorted(maps.Keys(e.accounts)) {
		a, age := e.accounts[user], once.Tick(maxAge)
		if e.isCrowded(a, l) {
			age = maxCrowdedAge
		}
		for i := 0; i < expiredPerTick && a.oldest != nil && a.oldest.tick+age <= now; i++ {
			e.release(a.oldest, save)
			e.expired.Add(1)
		}
	}
}

// Clear empties the Escrow. Its records must be dropped, or loaded again.
func (e *Escrow) Clear() {
	e.pops, e.sources, e.accounts, e.unsaved, e.used = nil, nil, nil, nil, 0
	e.largeSizes.Clear()
	e.count.Store(0)
}

// Follows reports whether a key is that of a source.
func (e *Escrow) Follows(key []byte) bool { return len(e.sources) > 0 && e.sources[string(key)] != nil }

// Cleared notes that a key has been deleted or replaced as a whole, or would have been if it had existed.
func (e *Escrow) Cleared(key []byte, save Saver) { e.drop(e.sources[string(key)], save) }

// Stored notes that a key has got a value. One that was absent, or had no deadline, has zero for the old one.
func (e *Escrow) Stored(key []byte, oldDeadline, deadline, now int64, save Saver) {
	switch s := e.sources[string(key)]; {
	case s == nil:
	case oldDeadline == 0 && s.hasExpired(now):
		e.drop(s, save)
	case s.deadline != deadline:
		s.deadline = deadline
		save(s.encode())
	}
}

// DeadlineOf returns that of a key's source, which is zero if it has none.
func (e *Escrow) DeadlineOf(key []byte) int64 {
	if s := e.sources[string(key)]; s != nil {
		return s.deadline
	}
	return 0
}

func (s *source) hasExpired(now int64) bool { return s.deadline != 0 && s.deadline <= now }

// Renamed follows Cleared for the new key. A longer key costs more, so the source is dropped if that would overdraw the account by far.
func (e *Escrow) Renamed(from, to []byte, l Limits, save Saver) {
	s := e.sources[string(from)]
	if s == nil {
		return
	}
	if len(to) > len(from) && s.account.used > 2*l.Bytes {
		e.drop(s, save)
		return
	}
	e.removeSource(s)
	s.key = string(to)
	e.addSource(s)
	save(s.encode())
}

// largeReply is the size from which a question about a pop counts as costly.
const largeReply = 4 << 10

// LargeSize returns the size of a pop's reply if it is large, or else zero. Any goroutine may call it.
func (e *Escrow) LargeSize(user User, id ID) int {
	stored, _ := e.largeSizes.Load(string(appendName(nil, user, id)))
	size, _ := stored.(int)
	return size
}

// Size returns that of a pop's reply, or zero if the pop is not held.
func (e *Escrow) Size(user User, id ID) int {
	if h := e.find(user, id); h != nil {
		return h.size
	}
	return 0
}

// Reply is for a pop that is held. It calls read for a record that is no longer in memory.
func (e *Escrow) Reply(user User, id ID, read func(key []byte) []byte) []byte {
	h := e.find(user, id)
	record := h.record
	if record == nil {
		record = read([]byte(h.name))
	}
	return record[len(record)-h.size:]
}

// HasUnsaved reports whether NoteSaved may free some memory.
func (e *Escrow) HasUnsaved() bool { return len(e.unsaved) > 0 }

// NoteSaved says through which slot the records can be read back. No result depends on it.
func (e *Escrow) NoteSaved(slot wire.Slot) {
	for len(e.unsaved) > 0 && e.unsaved[0].slot <= slot {
		e.unsaved[0].record, e.unsaved[0] = nil, nil
		e.unsaved = e.unsaved[1:]
	}
}
