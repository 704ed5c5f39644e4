package dedup

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/sys/cpucache"
)

const (
	// sessionCost is charged for a session without its replies.
	sessionCost = 256

	numberHeaderSize = 8 + 4 + 1 + 4
	ownerSize        = 8
)

// numberCost allows for the slack in a session's buffers.
func numberCost(replySize int) int64 { return 2 * int64(perIndexEntry+numberHeaderSize+replySize) }

// sessions is rule R27: see [once.Sender] for the client's side.
//
// A session has the replies of its writes from its floor on. A write below the floor has no effect, so
// its reply need not be kept. Any other reply is forgotten when a token of its age would be, and the
// session goes with its last. So R16 turns away every copy of a write that has been forgotten either way.
type sessions struct {
	byName map[string]*session // by owner and name, so no user can reach another's
	last   *session            // that was looked up; may be nil
	oldest once.Tick           // what ran before this is forgotten, even if it is still here
	size   int64               // the costs of all that is here

	// Each tick, sweep goes once round all the sessions.
	round   []*session
	unswept int

	name    []byte // scratch
	scratch []uint64
}

// A session keeps its replies in log order, which is nearly that of their numbers:
//
//	+-----------+---------+--------------------+-----------------+-------+
//	| number:64 | tick:32 | is long? a stub?:8 | reply's size:32 | reply |
//	+-----------+---------+--------------------+-----------------+-------+
//
// They leave from the front. One below the floor may so have to wait for a higher one before it.
type session struct {
	name    string // begins with its owner
	owner   Owner
	floor   uint64
	highest uint64    // that has run
	tick    once.Tick // of its last write, at which its sessionCost is charged

	room    []byte // has the replies
	replies []byte
	head    position // of replies[0]
	count   int      // zero only if the session is forgotten
	index   index
	indexed position // the replies from here on are not yet in it
	recent  recent   // nil until a busy session needs it
}

// A numbered is one of a session's replies.
type numbered struct {
	number uint64
	tick   once.Tick
	isLong bool
	isStub bool
	reply  []byte
}

const longFlag, stubFlag = 1, 2

func (s *session) at(p position) numbered {
	b := s.replies[p-s.head:]
	size := binary.LittleEndian.Uint32(b[13:])
	return numbered{
		number: binary.LittleEndian.Uint64(b),
		tick:   once.Tick(binary.LittleEndian.Uint32(b[8:])),
		isLong: b[12]&longFlag != 0,
		isStub: b[12]&stubFlag != 0,
		reply:  b[numberHeaderSize:][:size:size],
	}
}

// refund returns what is given back once the floor has passed the reply.
//
// It stays on the disk for a token's lifetime, and a few bytes of command can have a reply of megabytes.
// So a long reply goes on paying for a quarter of its size, which bounds those too.
func (n *numbered) refund() Charges {
	if n.isLong {
		return Charges{Short: numberCost(0), Long: numberCost(n.size()) - int64(n.size()/4)}
	}
	return Charges{Short: numberCost(n.size())}
}

func numberHash(number uint64) uint64 { return maphash.Comparable(indexSeed, number) }

// lookUp returns a write's session, without what is forgotten. It may be nil, or have no replies.
func (all *sessions) lookUp(w *Write) *session {
	if s := all.last; s != nil && s.owner == w.Owner && s.name[ownerSize:] == string(w.Session) {
		return s
	}
	all.name = append(binary.BigEndian.AppendUint64(all.name[:0], uint64(w.Owner)), w.Session...)
	if all.last = all.byName[string(all.name)]; all.last != nil {
		all.expire(all.last)
	}
	return all.last
}

// expire drops what is forgotten. The quotas have given that back already.
func (all *sessions) expire(s *session) {
	for s.count > 0 {
		first := s.at(s.head)
		if first.tick >= all.oldest {
			return
		}
		all.dropFirst(s, &first)
	}
	s.floor = 0
}

func (all *sessions) find(w *Write) (numbered, Status) {
	s := all.lookUp(w)
	if s == nil {
		return numbered{}, Unknown
	}
	if w.Number < s.floor {
		return numbered{}, BelowFloor
	}
	if !s.mayHaveRun(w.Number) {
		return numbered{}, Unknown
	}
	s.indexAll(&all.scratch)
	for p := range s.index.candidates(numberHash(w.Number), s.head) {
		if kept := s.at(p); kept.number == w.Number {
			return kept, Known
		}
	}
	return numbered{}, Unknown
}

// netCost adds the cost of a new session to that of its write, or takes off what the write's floor frees.
func (all *sessions) netCost(w *Write, cost int64) int64 {
	s := all.lookUp(w)
	if s == nil || s.count == 0 {
		return cost + sessionCost
	}
	floor := max(s.floor, w.Floor)
	for p := s.head; p < s.tail() && cost > 0; {
		kept := s.at(p)
		if kept.number >= floor {
			break
		}
		cost -= kept.refund().Short
		p += position(numberHeaderSize + len(kept.reply))
	}
	return cost
}

// add takes a write that has run, and raises its session's floor.
func (all *sessions) add(w *Write, reply []byte, paid Charges, now once.Tick, q *quotas) *session {
	s := all.keep(w, numbered{number: w.Number, tick: now, isLong: paid.Long > 0, reply: reply}, q)
	for binary.LittleEndian.Uint64(s.replies) < s.floor {
		first := s.at(s.head)
		q.refund(w.Owner, first.refund(), first.tick)
		all.dropFirst(s, &first)
	}
	s.fetchEnds()
	return s
}

// fetchEnds asks for the memory that the next writes will use. A busy session's oldest reply has long left the caches.
func (s *session) fetchEnds() {
	const ahead = 256
	if len(s.replies) > ahead {
		cpucache.Fetch(s.replies[ahead:][:1])
	}
	if end := len(s.replies) + ahead; end < cap(s.replies) {
		cpucache.FetchToWrite(s.replies[end : end+1])
	}
}

// replay is add for a saved write, after which so many replies were kept. The floor would not tell
// that, since a reply that held others back may have been forgotten by now.
func (all *sessions) replay(w *Write, n numbered, kept int, q *quotas) {
	s := all.keep(w, n, q)
	for s.count > kept {
		first := s.at(s.head)
		q.refund(w.Owner, first.refund(), first.tick)
		all.dropFirst(s, &first)
	}
}

func (all *sessions) keep(w *Write, n numbered, q *quotas) *session {
	s, now := all.lookUp(w), n.tick
	if s == nil {
		s = &session{name: string(all.name), owner: w.Owner}
		all.byName[s.name] = s
		all.round = append(all.round, s)
		all.size += sessionCost
	}
	switch {
	case s.count == 0:
		q.charge(w.Owner, Charges{Short: sessionCost}, now)
	case s.tick != now:
		q.refund(w.Owner, Charges{Short: sessionCost}, s.tick)
		q.charge(w.Owner, Charges{Short: sessionCost}, now)
	}
	s.tick = now
	s.floor = max(s.floor, w.Floor)
	s.push(n)
	all.size += numberCost(len(n.reply))
	return s
}

func (s *session) tail() position { return s.head + position(len(s.replies)) }

// indexAll brings the index up to date. Most clients never repeat a write, and so need none.
func (s *session) indexAll(scratch *[]uint64) {
	for p := max(s.indexed, s.head); p < s.tail(); {
		if s.index.isFull(p) {
			s.index.rebuild(s.head, 1+s.count/2, scratch)
		}
		kept := s.at(p)
		s.index.add(numberHash(kept.number), p, s.head)
		p += position(numberHeaderSize + len(kept.reply))
	}
	s.indexed = s.tail()
}

func (s *session) push(n numbered) {
	size := numberHeaderSize + len(n.reply)
	if len(s.replies)+size > cap(s.replies) {
		if len(s.room) < len(s.replies)*3/2+size { // Otherwise they move to its start, and leave no garbage.
			s.room = make([]byte, 2*len(s.replies)+size)
		}
		s.replies = s.room[:copy(s.room, s.replies)]
	}
	s.replies = s.replies[:len(s.replies)+size]
	added := s.replies[len(s.replies)-size:]
	binary.LittleEndian.PutUint64(added, n.number)
	binary.LittleEndian.PutUint32(added[8:], uint32(n.tick))
	added[12] = 0
	if n.isLong {
		added[12] = longFlag
	}
	if n.isStub {
		added[12] |= stubFlag
	}
	binary.LittleEndian.PutUint32(added[13:], uint32(len(n.reply)))
	copy(added[numberHeaderSize:], n.reply)
	s.count++
	if s.recent != nil {
		s.recent.note(n.number, s.highest)
	}
	s.highest = max(s.highest, n.number)
}

// dropFirst keeps the session's memory in proportion to what it is charged.
func (all *sessions) dropFirst(s *session, first *numbered) {
	size := numberHeaderSize + len(first.reply)
	all.size -= numberCost(len(first.reply))
	s.replies = s.replies[size:]
	s.head += position(size)
	if s.count--; s.recent.isTooLargeFor(s.count) {
		s.recent = nil
	}
	if len(s.room) > 3*len(s.replies) {
		s.room = slices.Clip(bytes.Clone(s.replies))
		s.replies = s.room
	}
	if 8*len(s.index.cells) > 3*perIndexEntry*(s.count+1) {
		s.index.rebuild(s.head, 1, &all.scratch)
	}
}

func (all *sessions) forgetBefore(oldest once.Tick) {
	all.oldest = oldest
	all.last = nil
	all.unswept = len(all.round)
}

// sweep reclaims what is forgotten of some sessions.
func (all *sessions) sweep(limit int) {
	for range min(limit, all.unswept) {
		s := all.round[0]
		all.round[0] = nil
		all.round = all.round[1:]
		all.unswept--
		if all.expire(s); s.count > 0 {
			all.round = append(all.round, s)
			continue
		}
		delete(all.byName, s.name)
		all.last = nil
		all.size -= sessionCost
	}
}
