package migrate

import "encoding/binary"

// A StreamEntry is an entry of the stream, as disk formats through 5 saved each under its position:
//
//	+-----------+----------+------+
//	| offset:64 | hash:128 | body |
//	+-----------+----------+------+
//
// Such records are never rewritten. They are read until they are trimmed.
type StreamEntry struct {
	Offset uint64   // the size of all records before it
	Hash   [16]byte // of the stream through this entry
	Body   []byte
}

// ParseStreamEntry reports false for a record of a later format. Those never begin with a zero, as every offset does.
func ParseStreamEntry(record []byte) (_ StreamEntry, ok bool) {
	if record[0] != 0 {
		return StreamEntry{}, false
	}
	return StreamEntry{binary.BigEndian.Uint64(record), [16]byte(record[8:]), record[8+16:]}, true
}
