package putback

import (
	"encoding/binary"
	"slices"

	"github.com/perchdb/perch/internal/protocol/once"
)

// Record begins the key of each of an Escrow's records. Numbers are varints, unless they have a size:
//
//	Record | 'k' | number:64 | run:32                       ->  user | kind | height | deadline | key              a source
//	Record | 'k' | number:64 | run:32                       ->  user | 0 | number | run                            one that has joined another
//	Record | 'p' | user:32 | size:8 | holder | n:64         ->  tick | runs | (number | run)… | reply     a pop, with its sources
//	Record | 'p' | user:32 | size:8 | holder | n:64 | run:32  ->  pieces | bytes                                   what has been returned
//
// A source that is gone has no record.
const Record byte = 'Q'

const recordSource, recordPop = 'k', 'p'

// nameOverhead is the size of a pop's key without its holder.
const nameOverhead = 2 + 4 + 1 + 8

func appendName(dst []byte, user User, id ID) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, Record, recordPop), uint32(user))
	dst = append(append(dst, byte(len(id.Holder))), id.Holder...)
	return binary.BigEndian.AppendUint64(dst, id.Number)
}

// parseName undoes appendName, whatever follows.
func parseName(key []byte) (User, ID) {
	holder := key[7:][:key[6]]
	return User(binary.BigEndian.Uint32(key[2:])), ID{string(holder), binary.BigEndian.Uint64(key[7+len(holder):])}
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// A cursor reads varints. It gives zeros once it has met a malformed one.
type cursor struct {
	rest  []byte
	isBad bool
}

func (c *cursor) next() uint64 {
	n, size := binary.Uvarint(c.rest)
	if size <= 0 {
		c.rest, c.isBad = nil, true
		return 0
	}
	c.rest = c.rest[size:]
	return n
}

func (s *source) encode() (key, value []byte) {
	key = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{Record, recordSource}, s.id.number), uint32(s.id.run))
	value = appendNumbers(nil, uint64(s.account.user), uint64(s.kind))
	if s.joined != nil {
		return key, appendNumbers(value, s.joined.id.number, s.joined.id.run)
	}
	return key, append(appendNumbers(value, uint64(s.height), uint64(s.deadline)), s.key...)
}

func (h *held) encode(t *Taking) (key, value []byte) {
	both := make([]byte, 0, nameOverhead+len(t.ID.Holder)+8+8*h.runCount()+len(t.Reply))
	key = slices.Clip(appendName(both, t.User, t.ID))
	value = appendNumbers(both[len(key):len(key)], uint64(t.Tick), uint64(h.runCount()))
	for i := range h.runCount() {
		value = appendNumbers(value, h.run(i).source.id.number, h.run(i).source.id.run)
	}
	return key, append(value, t.Reply...)
}

func progressKey(user User, id ID, run int) []byte {
	return binary.BigEndian.AppendUint32(appendName(nil, user, id), uint32(run))
}

// Load replaces the Escrow by its records, which scan must visit in order.
func (e *Escrow) Load(scan func(visit func(key, value []byte) bool)) {
	e.Clear()
	sources := map[sourceID]*source{}
	sourceOf := func(id sourceID) *source {
		if sources[id] == nil {
			sources[id] = &source{id: id, isGone: true}
		}
		return sources[id]
	}
	scan(func(key, value []byte) bool {
		c := cursor{rest: value}
		switch {
		case key[1] == recordSource:
			s := sourceOf(sourceID{binary.BigEndian.Uint64(key[2:]), uint64(binary.BigEndian.Uint32(key[10:]))})
			if s.account, s.kind, s.isGone = e.accountOf(User(c.next())), Kind(c.next()), false; s.kind == 0 {
				s.joined = sourceOf(sourceID{c.next(), c.next()})
				s.joined.uses++
			} else {
				s.height, s.deadline = uint8(c.next()), int64(c.next())
				s.key = string(c.rest)
			}
			e.addSource(s)
		case len(key) == nameOverhead+int(key[6]):
			var h held
			tick := once.Tick(c.next())
			for range c.next() {
				h.addRun(sourceOf(sourceID{c.next(), c.next()}))
			}
			h.size = uint32(len(c.rest))
			user, id := parseName(key)
			e.add(e.accountOf(user), id, tick, h)
		default:
			e.find(parseName(key)).noteReturned(int(binary.BigEndian.Uint32(key[len(key)-4:])), uint32(c.next()), uint32(c.next()))
		}
		return true
	})
}
