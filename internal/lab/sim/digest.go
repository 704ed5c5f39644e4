package sim

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A digest sums up all that the nodes of a run sent, saved and answered, byte for byte.
// A change that leaves every digest alone, such as a move of code, has changed no behaviour.
type digest struct {
	sum     uint64
	scratch []byte
}

// fullDigests says whether digests cover the contents of messages and saves. Without it they cover only
// who sent and saved when, and the replies. It is off because encoding everything takes an eighth of the
// simulator's time. Whatever reads digests turns it on while no run is in progress. See journal/ci.md.
var fullDigests bool

// afterPlay is told of every run that ends. It may be called from many goroutines at once.
var afterPlay = func(Options, func(*World), Result) {}

// mix adds a fact and the time to the run's digest.
func (w *World) mix(fact uint64) {
	const prime = 1099511628211
	w.digest.sum = ((w.digest.sum^uint64(w.now))*prime ^ fact) * prime
}

func (w *World) mixMessage(l *Link, m *wire.Message) {
	w.mix(uint64(l.from.index)<<16 | uint64(l.to.index)<<8 | uint64(m.Body.Lane()))
	if fullDigests {
		w.mixEncoded(codec.AppendMessage(w.digest.scratch, m))
	}
}

func (w *World) mixSave(n *Node, save *machine.Save) {
	w.mix(uint64(n.index))
	if !fullDigests {
		return
	}
	b := codec.AppendEntries(w.digest.scratch, save.Entries)
	if save.Vote != nil {
		b = codec.AppendVote(b, save.Vote)
	}
	if save.Checkpoint != nil {
		b = codec.AppendCheckpoint(b, save.Checkpoint)
	}
	if save.History != nil || save.Displaced != nil || save.Audit {
		b = fmt.Append(b, save.History, save.Displaced, save.Audit)
	}
	for _, m := range save.Mutations {
		b = append(b, byte(m.Space))
		for _, field := range [][]byte{m.Key, m.Value, m.End} {
			b = binary.AppendUvarint(b, uint64(len(field)))
			b = append(b, field...)
		}
		b = append(b, bit(m.Value == nil), bit(m.Ranged))
	}
	w.mixEncoded(b)
}

// mixEncoded keeps the buffer for the next encoding.
func (w *World) mixEncoded(b []byte) {
	w.mix(xxh3.Hash(b))
	w.digest.scratch = b[:0]
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}
