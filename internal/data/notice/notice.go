// Package notice carries news of settled commands from the state machine to whoever tells clients (R28).
//
// The protocol's loop only copies bytes into a Queue. Package notify does the rest, on other goroutines.
package notice

import (
	"encoding/binary"
	"iter"
)

// A Notice is what one command means to subscribers and to clients that cache. It owns its bytes, which never change.
type Notice struct {
	// Position is the command's place in the stream. It has the same Messages on every node.
	Position uint64
	Messages Messages

	// These are set only while the Queue wants changes.
	Changed Keys
	Flushed bool   // every key has changed
	Writer  uint64 // unless zero, a listener that does not want to hear of Changed

	// Gap says that notices through Position may have been lost. It comes alone.
	Gap bool

	// Memo is for the node itself: see kv.Owner.Memo. It comes alone too, with the last command's Position.
	Memo []byte
}

// overhead is about what a Notice takes besides its bytes.
const overhead = 128

// Size is about the memory that the notice keeps.
func (n *Notice) Size() int { return overhead + cap(n.Messages) + cap(n.Changed) + len(n.Memo) }

// A Message is one PUBLISH, SPUBLISH or keyspace event.
type Message struct {
	Sharded          bool
	Channel, Payload []byte
}

// Messages is a list in one allocation. Each element is
//
//	+------------+------+---------+------+---------+
//	| sharded?:8 | size | channel | size | payload |
//	+------------+------+---------+------+---------+
type Messages []byte

// With appends a message whose channel is the prefix and then m.Channel.
func (l Messages) With(prefix string, m Message) Messages {
	var sharded byte
	if m.Sharded {
		sharded = 1
	}
	l = binary.AppendUvarint(append(l, sharded), uint64(len(prefix)+len(m.Channel)))
	l = append(append(l, prefix...), m.Channel...)
	return Messages(Keys(l).With(m.Payload))
}

// All visits the messages in order.
func (l Messages) All() iter.Seq[Message] {
	return func(yield func(Message) bool) {
		for rest := []byte(l); len(rest) > 0; {
			m := Message{Sharded: rest[0] == 1}
			m.Channel, rest = cut(rest[1:])
			m.Payload, rest = cut(rest)
			if !yield(m) {
				return
			}
		}
	}
}

// Keys is a list in one allocation. Each key follows its size.
type Keys []byte

// With appends a key.
func (l Keys) With(key []byte) Keys {
	return append(binary.AppendUvarint(l, uint64(len(key))), key...)
}

// All visits the keys in order.
func (l Keys) All() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := []byte(l); len(rest) > 0; {
			var key []byte
			key, rest = cut(rest)
			if !yield(key) {
				return
			}
		}
	}
}

func cut(list []byte) (first, rest []byte) {
	size, start := binary.Uvarint(list)
	end := start + int(size)
	return list[start:end:end], list[end:]
}
