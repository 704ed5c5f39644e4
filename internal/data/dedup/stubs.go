package dedup

import (
	"bytes"
	"encoding/binary"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A node may inherit more of the sessions' replies than it has memory for, as it may tokens: see overflow.
// It then loads a stub in a reply's place, which leads to the saved record:
//
//	+---------+-----------------+
//	| slot:64 | reply's size:32 |
//	+---------+-----------------+
const stubSize = 8 + 4

// loaded returns the reply that a reader has come to, or a stub if the sessions have had their part of the memory.
func (s *Store) loaded(slot wire.Slot, r *recordReader) numbered {
	n := numbered{number: r.Number, tick: s.tick, isLong: r.charges.Long > 0, reply: r.reply}
	if part := s.tokens.overflow.room.Memory / 4; part > 0 && s.sessions.size > part && len(r.reply) > stubSize {
		n.isStub = true
		n.reply = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, uint64(slot)), uint32(len(r.reply)))
	}
	return n
}

// size is that of the reply, wherever it is.
func (n *numbered) size() int {
	if n.isStub {
		return int(binary.LittleEndian.Uint32(n.reply[8:]))
	}
	return len(n.reply)
}

// follow reads the reply for which a stub stands. A record is saved for as long as any of its replies is kept.
func (s *Store) follow(stub []byte, w *Write) (reply []byte) {
	owner, session, number := w.Owner, string(w.Session), w.Number // so that w does not escape
	s.tokens.saved(wire.Slot(binary.LittleEndian.Uint64(stub)), func(_ wire.Slot, record []byte) bool {
		for r := (recordReader{rest: record}); r.next(); {
			if r.kind == itemNumber && r.Number == number && r.Owner == owner && string(r.Session) == session {
				reply = bytes.Clone(r.reply)
			}
		}
		return false
	})
	if reply == nil {
		panic("the saved replies of sessions are not those in memory")
	}
	return reply
}
