package table

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"
)

// A record is one entry as it lies in the arena:
//
//	+--------------+---------+--------------+-------------+-----+------+
//	| generation:2 | flags:4 | body size:13 | key size:13 | key | body |
//	+--------------+---------+--------------+-------------+-----+------+
//
// The body is the value, if that is small. A large value is cut into pieces,
// each a record of its own under a key made of a serial number, so that no
// record is large and all memory comes in pages of one size. Its body is then:
//
//	+-----------------+----------+-------------------------------+
//	| first serial:64 | count:32 | what is left after the pieces |
//	+-----------------+----------+-------------------------------+
//
// The slice starts at the record and may run past its end.
type record []byte

// A header is a record's first word.
type header uint32

const (
	headerSize = 4
	sizeBits   = 13
	sizeMask   = 1<<sizeBits - 1

	pieceKeySize = 8
	pieceRecord  = pageSize / 8
	pieceSize    = pieceRecord - headerSize - pieceKeySize
	piecesSize   = 12
)

const (
	flagReferenced header = 1 << (2*sizeBits + iota) // read since the clock's hand last passed
	flagLarge                                        // the body starts with pieces
	flagAbsent                                       // the key is known to have no value
	flagPiece                                        // part of another record's value

	generationShift        = 2*sizeBits + 4
	generationBits  header = (generations - 1) << generationShift

	// hole is the header of a place in a slab that holds no record.
	hole = flagPiece | flagAbsent
)

func makeHeader(flags header, keySize, bodySize int) header {
	return flags | header(bodySize)<<sizeBits | header(keySize)
}

func (h header) has(flags header) bool  { return h&flags != 0 }
func (h header) generation() generation { return generation(h >> generationShift) }
func (h header) keySize() int           { return int(h & sizeMask) }
func (h header) bodySize() int          { return int(h >> sizeBits & sizeMask) }
func (h header) size() int              { return headerSize + h.keySize() + h.bodySize() }

// word is atomic because readers, who share the lock, set flagReferenced.
func (r record) word() *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&r[0])) }

func (r record) header() header     { return header(r.word().Load()) }
func (r record) set(flags header)   { r.word().Or(uint32(flags)) }
func (r record) clear(flags header) { r.word().And(^uint32(flags)) }

// setHeader needs the shard's lock.
func (r record) setHeader(h header) { binary.NativeEndian.PutUint32(r, uint32(h)) }

func (r record) makeHole() { r.setHeader(hole) }

func (r record) key() []byte { return r[headerSize:][:r.header().keySize()] }

func (r record) body() []byte {
	h := r.header()
	return r[headerSize+h.keySize():][:h.bodySize()]
}

// value returns a value's pieces, if any, and the bytes that follow them.
func (r record) value() (pieces, []byte) {
	body := r.body()
	if !r.header().has(flagLarge) {
		return pieces{}, body
	}
	return pieces{binary.LittleEndian.Uint64(body), binary.LittleEndian.Uint32(body[8:])}, body[piecesSize:]
}

// size counts the record's pieces too.
func (r record) size() int {
	p, _ := r.value()
	return r.header().size() + int(p.count)*pieceSize
}

// A draft is a record that is yet to be written.
type draft struct {
	flags  header
	key    []byte
	pieces pieces
	rest   []byte
}

func (d *draft) header() header {
	if d.pieces.count == 0 {
		return makeHeader(d.flags, len(d.key), len(d.rest))
	}
	return makeHeader(d.flags|flagLarge, len(d.key), piecesSize+len(d.rest))
}

func (d *draft) writeTo(r record) {
	r.setHeader(d.header())
	body := r[headerSize+copy(r[headerSize:], d.key):]
	if d.pieces.count > 0 {
		binary.LittleEndian.PutUint64(body, d.pieces.first)
		binary.LittleEndian.PutUint32(body[8:], d.pieces.count)
		body = body[piecesSize:]
	}
	copy(body, d.rest)
}

// pieces names the parts of a large value, which have consecutive serials.
type pieces struct {
	first uint64
	count uint32
}

func (p pieces) key(i uint32) (key [pieceKeySize]byte) {
	binary.LittleEndian.PutUint64(key[:], p.first+uint64(i))
	return key
}
