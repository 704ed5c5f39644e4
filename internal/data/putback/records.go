package putback

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/perchdb/perch/internal/protocol/once"
)

// Record begins the key of each of an Escrow's records. Numbers are varints, unless they have a size:
//
//	Record | 'k' | number:64 | run:32                       ->  user | deadline | key                              a source
//	Record | 'p' | user:32 | size:8 | holder | n:64         ->  number | tick | runs | (number | run)… | reply     a pop, with its sources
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
	return key, append(appendNumbers(nil, uint64(s.account.user), uint64(s.deadline)), s.key...)
}

func (h *held) encode(reply []byte) []byte {
	record := appendNumbers(make([]byte, 0, 12+8*len(h.runs)+len(reply)), h.number, uint64(h.tick), uint64(len(h.runs)))
	for _, run := range h.runs {
		record = appendNumbers(record, run.source.id.number, run.source.id.run)
	}
	return append(record, reply...)
}

func (h *held) progressKey(run int) []byte {
	return binary.BigEndian.AppendUint32([]byte(h.name), uint32(run))
}

// Load replaces the Escrow by its records, which scan must visit in order.
func (e *Escrow) Load(scan func(visit func(key, value []byte) bool)) {
	e.Clear()
	sources := map[sourceID]*source{}
	var pops []*held
	scan(func(key, value []byte) bool {
		c := cursor{rest: value}
		switch {
		case key[1] == recordSource:
			s := &source{id: sourceID{binary.BigEndian.Uint64(key[2:]), uint64(binary.BigEndian.Uint32(key[10:]))}}
			s.account, s.deadline = e.accountOf(User(c.next())), int64(c.next())
			s.key, sources[s.id] = string(c.rest), s
			e.addSource(s)
		case len(key) == nameOverhead+int(key[6]):
			h := &held{name: string(key), account: e.accountOf(User(binary.BigEndian.Uint32(key[2:]))), number: c.next(), tick: once.Tick(c.next())}
			h.runs = h.oneRun[:0]
			for range c.next() {
				id := sourceID{c.next(), c.next()}
				if sources[id] == nil {
					sources[id] = &source{id: id, isGone: true}
				}
				sources[id].runs++
				h.runs = append(h.runs, heldRun{source: sources[id]})
			}
			if h.size = len(c.rest); h.size <= keptReply {
				h.record = bytes.Clone(c.rest)
			}
			pops = append(pops, h)
		default:
			h := pops[len(pops)-1]
			run := &h.runs[binary.BigEndian.Uint32(key[len(key)-4:])]
			run.pieces, run.returned = uint32(c.next()), uint32(c.next())
			h.returned += int(run.returned)
		}
		return true
	})
	slices.SortFunc(pops, func(a, b *held) int { return cmp.Compare(a.number, b.number) })
	for _, h := range pops {
		e.add(h)
	}
}
