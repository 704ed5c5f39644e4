// Package batch puts several commands into one slot of the log (R26).
//
// Ordering, sending, saving, choosing and releasing cost about the same for a slot whatever it
// holds. So an origin gathers the commands that reach it during one round, and proposes them as one
// write. It waits for more only while the log has very many slots: see package batching.
//
// A batch has one sequence number, and never changes once it is sealed. So it is resent, and takes
// effect once and in its origin's order, like any other write. It is no transaction. Its commands
// run one after another, and each succeeds or fails by itself.
//
//	+------+----------+-------------+---------+-------------+---------+---
//	| Form | count:16 | size:varint | command | size:varint | command | …
//	+------+----------+-------------+---------+-------------+---------+---
//
// The sizes let a node pass over a command without parsing it. A batch of one is just its command,
// and so is every entry that an earlier release wrote.
package batch

import (
	"encoding/binary"
	"iter"
)

// Form is the first byte of a batch. No command begins with it.
const Form byte = 0x7f

const headerSize = 1 + 2

// Count returns how many commands a slot's bytes say that they hold. Anything but a batch counts as one.
func Count(encoded []byte) int {
	if len(encoded) < headerSize || encoded[0] != Form {
		return 1
	}
	return max(int(binary.BigEndian.Uint16(encoded[1:])), 1)
}

// A Cursor is the commands of a batch that are yet to be read.
type Cursor struct{ rest []byte }

// Open returns a cursor at the first command. It fails for anything but a whole batch of several commands.
func Open(encoded []byte) (_ Cursor, ok bool) {
	count := Count(encoded)
	if count == 1 {
		return Cursor{}, false
	}
	rest := encoded[headerSize:]
	for range count {
		size, n := sizeAt(rest)
		if n <= 0 || size > uint64(len(rest)-n) {
			return Cursor{}, false
		}
		rest = rest[n+int(size):]
	}
	if len(rest) > 0 {
		return Cursor{}, false
	}
	return Cursor{encoded[headerSize:]}, true
}

// More reports whether any command is left.
func (c *Cursor) More() bool { return len(c.rest) > 0 }

// Next takes a command, which points into the batch.
func (c *Cursor) Next() []byte {
	size, n := sizeAt(c.rest)
	end := n + int(size)
	command := c.rest[n:end:end]
	c.rest = c.rest[end:]
	return command
}

// sizeAt is binary.Uvarint, and quicker for the usual sizes.
func sizeAt(b []byte) (size uint64, n int) {
	if len(b) < 2 || b[0]&b[1] >= 0x80 {
		return binary.Uvarint(b)
	}
	isLong := b[0] >> 7 // Sizes fall on both sides of 128, so a branch would be mispredicted.
	return uint64(b[0]&0x7f) | uint64(b[1]*isLong)<<7, 1 + int(isLong)
}

// Commands visits the commands in a slot's bytes, in order. Anything but a whole batch is one command.
func Commands(encoded []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		cursor, isBatch := Open(encoded)
		if !isBatch {
			yield(encoded)
			return
		}
		for cursor.More() {
			if !yield(cursor.Next()) {
				return
			}
		}
	}
}
