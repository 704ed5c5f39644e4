package batch

import (
	"bytes"
	"encoding/binary"
)

const (
	// MaxBytes keeps a batch well below the size of write that excuses a late leader. A stream of larger
	// batches would put off every takeover.
	MaxBytes = 32 << 10

	// MaxCommands bounds the marks of one slot, which come and go together.
	MaxCommands = 512

	// A command of more than maxShared bytes costs by its size, and has nothing to gain from being copied.
	maxShared = MaxBytes / 8
)

// MayShare reports whether a command is small enough to share a slot.
func MayShare(command []byte) bool { return len(command) <= maxShared }

// A Builder forms one batch after another. The zero Builder is empty.
type Builder struct {
	count   int
	first   []byte // It is copied only if a second comes.
	encoded []byte
}

// Fits reports whether Add may be called. Any command fits into an empty builder.
func (b *Builder) Fits(command []byte) bool {
	switch {
	case b.count == 0:
		return true
	case b.count == MaxCommands, !MayShare(command):
		return false
	case b.count == 1:
		return MayShare(b.first)
	}
	return len(b.encoded)+binary.MaxVarintLen16+len(command) <= MaxBytes
}

// Add puts a command behind those that were added before. Its bytes must never change.
func (b *Builder) Add(command []byte) {
	b.count++
	switch b.count {
	case 1:
		b.first = command
		return
	case 2:
		b.encoded = append(b.encoded[:0], Form, 0, 0)
		b.append(b.first)
	}
	b.append(command)
}

func (b *Builder) append(command []byte) {
	b.encoded = binary.AppendUvarint(b.encoded, uint64(len(command)))
	b.encoded = append(b.encoded, command...)
}

// Seal returns the batch, or nil if it has no command, and begins the next.
func (b *Builder) Seal() []byte {
	sealed := b.first
	if b.count > 1 {
		binary.BigEndian.PutUint16(b.encoded[1:], uint16(b.count))
		sealed = bytes.Clone(b.encoded)
	}
	b.count = 0
	b.first = nil
	return sealed
}
