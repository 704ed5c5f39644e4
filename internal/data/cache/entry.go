package cache

import "encoding/binary"

// A kind says what an entry's name and reply are.
type kind uint8

const (
	// A value is named by its key, and has the reply to GET. If that is empty, MGET
	// has found no string there, but the key may hold something else.
	value kind = iota

	// An answer has the reply to any other read of one key, and is named by that whole command. A key may
	// have thousands, as with SISMEMBER, so each is filed under a label of its own. It counts only
	// while its key has an anchor with the same serial. So to drop the anchor drops them all.
	answer
	anchor
)

// An id tells entries apart, together with their names.
type id struct {
	owner uint32 // the Cache
	label label
	kind  kind
}

// An entry is some bytes of a segment. They never change once a link leads to them.
//
//	| epoch: 8 | serial: 8 | owner: 4 | label: 4 | size of reply: 4 | size of name: 2 | kind: 1 | name | reply | padding |
type entry []byte

const (
	headerSize = 31
	wordSize   = 8
)

var order = binary.LittleEndian

func sizeOfEntry(name, reply int) int {
	return (headerSize + name + reply + wordSize - 1) &^ (wordSize - 1)
}

// contents are what an entry has beside its id and name.
type contents struct {
	epoch, serial uint64
	reply         []byte
}

func (e entry) write(i id, name []byte, c contents) {
	order.PutUint64(e, c.epoch)
	order.PutUint64(e[8:], c.serial)
	order.PutUint32(e[16:], i.owner)
	order.PutUint32(e[20:], uint32(i.label))
	order.PutUint32(e[24:], uint32(len(c.reply)))
	order.PutUint16(e[28:], uint16(len(name)))
	e[30] = byte(i.kind)
	copy(e[headerSize:], name)
	copy(e[headerSize+len(name):], c.reply)
}

func (e entry) epoch() uint64  { return order.Uint64(e) }
func (e entry) serial() uint64 { return order.Uint64(e[8:]) }
func (e entry) replySize() int { return int(order.Uint32(e[24:])) }
func (e entry) nameSize() int  { return int(order.Uint16(e[28:])) }
func (e entry) size() int      { return sizeOfEntry(e.nameSize(), e.replySize()) }
func (e entry) name() []byte   { return e[headerSize:][:e.nameSize()] }

func (e entry) id() id {
	return id{owner: order.Uint32(e[16:]), label: label(order.Uint32(e[20:])), kind: kind(e[30])}
}

func (e entry) reply() []byte {
	size := e.replySize()
	return e[headerSize+e.nameSize():][:size:size]
}
