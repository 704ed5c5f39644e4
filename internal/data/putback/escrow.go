package putback

import (
	"cmp"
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
	// A pop is charged popCost, runCost for each run but its first, and a part of its reply, which is only on the disk.
	popCost, runCost = 48, 40
	diskDiscount     = 16

	// A holder's pops with near numbers share a block, which is charged so much besides its name.
	blockBits = 6
	blockCost = 112

	// A holder is charged so much besides its name.
	holderCost = 64

	// A full account has a reserve of this part of its size, of which one holder may take that part.
	reservePart, holdersPart = 4, 16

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
	sources  map[string]*source // by the key that they now have
	accounts map[User]*account
	used     int64

	unsaved unsaved
	name    []byte // scratch

	// These are for other goroutines.
	largeSizes sync.Map // of the replies, by the keys of their records
	count      atomic.Int64
	expired    atomic.Uint64
}

// A block has some pops of one holder, in no order. A slow reader may leave hundreds of thousands, so each must take little memory.
type block struct {
	name   string // the key of the record that its lowest number would have
	holder *holder
	pops   []held
}

// A holder is one name's part of an account. It lasts as long as it has a block.
type holder struct {
	name    string
	account *account
	used    int64
	blocks  int
}

// A held is a pop that has taken elements.
type held struct {
	first  heldRun
	more   *moreRuns // nil if it has only one
	size   uint32    // of its reply
	packed uint32    // its tick, and then the low blockBits of its number
}

type heldRun struct {
	source   *source
	pieces   uint32 // that have been returned
	returned uint32 // their bytes
}

type moreRuns struct {
	runs     []heldRun
	returned int // their bytes
}

const blockMask = 1<<blockBits - 1

// age goes by the tick's low bits, which wrap after ten years.
func (h *held) age(now once.Tick) uint32 {
	return (uint32(now)<<blockBits - h.packed&^blockMask) >> blockBits
}

func (h *held) runCount() int {
	if h.more == nil {
		return 1
	}
	return 1 + len(h.more.runs)
}

func (h *held) run(i int) *heldRun {
	if i == 0 {
		return &h.first
	}
	return &h.more.runs[i-1]
}

func (h *held) addRun(s *source) {
	s.uses++
	switch {
	case h.first.source == nil:
		h.first.source = s
	case h.more == nil:
		h.more = &moreRuns{runs: []heldRun{{source: s}}}
	default:
		h.more.runs = append(h.more.runs, heldRun{source: s})
	}
}

// returned is the bytes of all its runs.
func (h *held) returned() int {
	if h.more == nil {
		return int(h.first.returned)
	}
	return int(h.first.returned) + h.more.returned
}

func (h *held) noteReturned(run int, pieces, bytes uint32) {
	h.run(run).pieces = pieces
	if h.run(run).returned += bytes; run > 0 {
		h.more.returned += int(bytes)
	}
}

type account struct {
	user    User
	used    int64
	blocks  map[string]*block
	holders map[string]*holder

	// No pop of the account expires before this tick. No result depends on it.
	safeUntil once.Tick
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

// HasReserveFor is for a user that has no room. Holders that have died, or whose clients do not read, may have
// taken it for long. One that holds little needs little, and gives it back soon.
func (e *Escrow) HasReserveFor(user User, holder string, l Limits) bool {
	reserve, h := l.Bytes/reservePart, e.accounts[user].holders[holder]
	return e.used < l.Bytes+reserve && (h == nil || h.used < reserve/holdersPart)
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
	e.release(t.User, t.ID, save) // It is there only if a holder reuses a number.
	a, h := e.accountOf(t.User), held{size: uint32(len(t.Reply))}
	last := -1
	t.Pop.runs(t.Reply, func(run int, s step, _ []byte) {
		if run == last {
			return
		}
		last = run
		src := e.sources[string(s.key)]
		if src == nil {
			src = &source{id: sourceID{t.Number, uint64(run)}, key: string(s.key), deadline: deadlineOf(s.key), account: a}
			e.addSource(src)
		}
		if kind := s.kind(); src.kind != kind {
			src.kind = kind
			save(src.encode())
		}
		h.addRun(src)
	})
	key, record := h.encode(t)
	save(key, record)
	e.add(a, t.ID, t.Tick, h)
	e.unsaved.add(unsavedRecord{key, record, t.Slot})
	e.unsaved.prune(e)
}

// blockOf returns nil if there is none, and leaves its name in e.name.
func (e *Escrow) blockOf(user User, id ID) *block {
	id.Number &^= blockMask
	e.name = appendName(e.name[:0], user, id)
	if a := e.accounts[user]; a != nil {
		return a.blocks[string(e.name)]
	}
	return nil
}

func (b *block) indexOf(number uint64) int {
	if b != nil {
		for i := range b.pops {
			if uint64(b.pops[i].packed)&blockMask == number&blockMask {
				return i
			}
		}
	}
	return -1
}

// find returns nil unless the pop is held. The result is valid until a pop is added or released.
func (e *Escrow) find(user User, id ID) *held {
	b := e.blockOf(user, id)
	if i := b.indexOf(id.Number); i >= 0 {
		return &b.pops[i]
	}
	return nil
}

func (e *Escrow) accountOf(user User) *account {
	if e.accounts == nil {
		e.sources, e.accounts = map[string]*source{}, map[User]*account{}
	}
	if e.accounts[user] == nil {
		e.accounts[user] = &account{user: user, blocks: map[string]*block{}, holders: map[string]*holder{}}
	}
	return e.accounts[user]
}

func (e *Escrow) charge(a *account, bytes int) {
	a.used += int64(bytes)
	e.used += int64(bytes)
}

func (e *Escrow) chargeHolder(h *holder, bytes int) {
	h.used += int64(bytes)
	e.charge(h.account, bytes)
}

// addBlock follows blockOf.
func (e *Escrow) addBlock(a *account, id ID) *block {
	h := a.holders[id.Holder]
	if h == nil {
		h = &holder{name: id.Holder, account: a}
		a.holders[h.name] = h
		e.chargeHolder(h, holderCost+len(h.name))
	}
	b := &block{name: string(e.name), holder: h}
	a.blocks[b.name] = b
	h.blocks++
	e.chargeHolder(h, blockCost+len(b.name))
	return b
}

func (e *Escrow) removeBlock(b *block) {
	h := b.holder
	delete(h.account.blocks, b.name)
	e.chargeHolder(h, -blockCost-len(b.name))
	if h.blocks--; h.blocks == 0 {
		delete(h.account.holders, h.name)
		e.chargeHolder(h, -holderCost-len(h.name))
	}
}

func (h *held) cost() int { return popCost + runCost*(h.runCount()-1) + int(h.size)/diskDiscount }

func (e *Escrow) add(a *account, id ID, tick once.Tick, h held) {
	b := e.blockOf(a.user, id)
	if b == nil {
		b = e.addBlock(a, id)
	}
	h.packed = uint32(tick)<<blockBits | uint32(id.Number&blockMask)
	b.pops = append(b.pops, h)
	a.safeUntil = min(a.safeUntil, tick+maxCrowdedAge)
	e.chargeHolder(b.holder, h.cost())
	e.count.Add(1)
	if h.size > largeReply {
		e.largeSizes.Store(string(appendName(nil, a.user, id)), int(h.size))
	}
}

func (e *Escrow) release(user User, id ID, save Saver) {
	b := e.blockOf(user, id)
	i := b.indexOf(id.Number)
	if i < 0 {
		return
	}
	h, key := b.pops[i], appendName(make([]byte, 0, nameOverhead+len(id.Holder)), user, id)
	last := len(b.pops) - 1
	b.pops[i], b.pops[last] = b.pops[last], held{}
	switch b.pops = b.pops[:last]; {
	case last == 0:
		e.removeBlock(b)
	case 3*last < cap(b.pops):
		b.pops = slices.Clone(b.pops)
	}
	e.chargeHolder(b.holder, -h.cost())
	e.count.Add(-1)
	if h.size > largeReply {
		e.largeSizes.Delete(string(key))
	}
	save(key, nil)
	for i := range h.runCount() {
		run := h.run(i)
		if run.pieces > 0 {
			save(progressKey(user, id, i), nil)
		}
		e.leave(run.source, save)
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
		e.release(user, id, save)
	}
}

// Expire is for each tick. It gives up the pops of holders that have ended. Their clients may have got the elements.
func (e *Escrow) Expire(now once.Tick, l Limits, save Saver) {
	for _, user := range slices.Sorted(maps.Keys(e.accounts)) {
		a, age := e.accounts[user], uint32(maxAge)
		if e.isCrowded(a, l) {
			age = maxCrowdedAge
		}
		old := a.popsOfAge(now, age)
		for _, id := range old[:min(len(old), expiredPerTick)] {
			e.release(user, id, save)
			e.expired.Add(1)
		}
	}
}

// popsOfAge returns those that have reached it, in a fixed order.
func (a *account) popsOfAge(now once.Tick, age uint32) (ids []ID) {
	if now < a.safeUntil {
		return nil
	}
	var oldest uint32
	for _, name := range slices.Sorted(maps.Keys(a.blocks)) {
		b, from := a.blocks[name], len(ids)
		for i := range b.pops {
			h := &b.pops[i]
			if oldest = max(oldest, h.age(now)); h.age(now) >= age {
				_, id := parseName([]byte(name))
				ids = append(ids, ID{id.Holder, id.Number | uint64(h.packed&blockMask)})
			}
		}
		slices.SortFunc(ids[from:], func(a, b ID) int { return cmp.Compare(a.Number, b.Number) })
	}
	a.safeUntil = now + maxCrowdedAge - once.Tick(min(oldest, maxCrowdedAge))
	return ids
}

// Clear empties the Escrow. Its records must be dropped, or loaded again.
func (e *Escrow) Clear() {
	e.sources, e.accounts, e.unsaved, e.used = nil, nil, unsaved{}, 0
	e.largeSizes.Clear()
	e.count.Store(0)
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
		return int(h.size)
	}
	return 0
}

// Reply is for a pop that is held. It calls read for a record that is no longer in memory.
func (e *Escrow) Reply(user User, id ID, read func(key []byte) []byte) []byte {
	key := appendName(nil, user, id)
	record := e.unsaved.find(key)
	if record == nil {
		record = read(key)
	}
	return record[len(record)-e.Size(user, id):]
}

// HasUnsaved reports whether NoteSaved may free some memory.
func (e *Escrow) HasUnsaved() bool { return len(e.unsaved.records) > 0 }

// NoteSaved says through which slot the records can be read back. No result depends on it.
func (e *Escrow) NoteSaved(slot wire.Slot) { e.unsaved.dropThrough(slot) }
