package dedup

import "encoding/binary"

// The kinds of item in a record.
const (
	itemOwner byte = iota + 1
	itemSession
	itemCharges
	itemToken
	itemNumber
)

// A Record is the ONCE writes of one batch, as they are saved. Records are only ever added, and dropped
// together once the horizon has passed them. A store is loaded by replaying them.
//
// A record is a series of items. All but the owner and the fingerprint are varints, or bytes after their size.
//
//	itemOwner   | owner:64                          holds for the items that follow; zero at first
//	itemSession | name                              likewise
//	itemCharges | short | long
//	itemToken   | short | long | reply | fingerprint:128
//	itemNumber  | short | long | reply | number | number - the session's floor | its count of replies
type Record struct {
	bytes   []byte
	owner   Owner
	session *session
}

// Take returns the record, and starts the next in the same memory.
func (r *Record) Take() []byte {
	const keptSize = 64 << 10
	taken := r.bytes
	*r = Record{}
	if cap(taken) <= keptSize {
		r.bytes = taken[:0]
	}
	return taken
}

// AddCharges adds charges that belong to no token.
func (r *Record) AddCharges(owner Owner, paid Charges) { r.begin(itemCharges, owner, paid) }

// AddToken adds a token, whose reply is empty if it was not kept.
func (r *Record) AddToken(owner Owner, token *Fingerprint, paid Charges, reply []byte) {
	r.begin(itemToken, owner, paid)
	r.bytes = append(appendSized(r.bytes, reply), token[:]...)
}

func (r *Record) addNumber(w *Write, s *session, paid Charges, reply []byte) {
	if r.session != s {
		r.session = s
		r.bytes = appendSized(append(r.bytes, itemSession), w.Session)
	}
	r.begin(itemNumber, w.Owner, paid)
	b := appendSized(r.bytes, reply)
	b = binary.AppendUvarint(b, w.Number)
	b = binary.AppendUvarint(b, w.Number-s.floor)
	r.bytes = binary.AppendUvarint(b, uint64(s.count))
}

func (r *Record) begin(kind byte, owner Owner, paid Charges) {
	b := r.bytes
	if r.owner != owner {
		r.owner = owner
		b = binary.BigEndian.AppendUint64(append(b, itemOwner), uint64(owner))
	}
	b = binary.AppendUvarint(append(b, kind), uint64(paid.Short))
	r.bytes = binary.AppendUvarint(b, uint64(paid.Long))
}

func appendSized(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// A recordReader goes through the items that have charges. Its slices point into the record.
type recordReader struct {
	rest []byte

	kind byte
	Write
	charges Charges
	reply   []byte
	kept    int
}

func (r *recordReader) next() bool {
	for len(r.rest) > 0 {
		r.kind = r.take(1)[0]
		switch r.kind {
		case itemOwner:
			r.Owner = Owner(binary.BigEndian.Uint64(r.take(8)))
		case itemSession:
			r.Session = r.take(r.varint())
		default:
			r.readCharged()
			return true
		}
	}
	return false
}

func (r *recordReader) readCharged() {
	r.charges.Short = int64(r.varint())
	r.charges.Long = int64(r.varint())
	switch r.kind {
	case itemToken:
		r.reply = r.take(r.varint())
		r.Token = Fingerprint(r.take(fingerprintSize))
	case itemNumber:
		r.reply = r.take(r.varint())
		r.Number = r.varint()
		r.Floor = r.Number - r.varint()
		r.kept = int(r.varint())
	}
}

func (r *recordReader) take(size uint64) []byte {
	taken := r.rest[:size]
	r.rest = r.rest[size:]
	return taken
}

func (r *recordReader) varint() uint64 {
	value, size := binary.Uvarint(r.rest)
	r.rest = r.rest[size:]
	return value
}
