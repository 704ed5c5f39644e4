// Package facts lets a node read the keys that it does not store (R35).
//
// Every node runs every write, and puts each change in its table. So the table has a key's newest value, or no entry.
// For a key outside the node's share, a miss goes to a keeper, as any other goes to the disk.
//
//	keeper.go   the keeper reads High, its applied slot; then the value; then Low, its started slot
//	fetcher.go  the asker waits until it has applied Low, and then fills its table if that is safe
//
// Why that is right. The value is the key's at some moment from the end of slot High to the end of slot Low. The asker has
// applied Low. Its table has a pinned entry for each key that has changed after the table's floor, and High is no earlier.
// So if the key has no entry, it has not changed since High, and the fact is its value now.
//
// Half of the time a keeper is a little ahead of its asker. But if the key has not changed since the asker's slot, the value is
// also that slot's. The keeper then gives it as both High and Low, and the asker need not wait.
//
// The table therefore shows only the node's own prefix of the log, which is all that the gate assumes (R20). A keeper
// needs no lease, and a read of keys from several keepers still has one instant.
package facts

import (
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A few large values would push all else out of a table, and EXISTS or DEL needs only their types and deadlines. So only
// the head of one comes, unless the asker says that it needs all.
const (
	largeValue = 64 << 10
	headSize   = 32
)

// A question asks for one key.
//
//	user | floor | applied | wants all | size | key
type question struct {
	user     machine.User // whose turn at the disk it takes
	floor    wire.Slot    // a fact with an earlier High is of no use
	applied  wire.Slot    // one with a later Low has to wait
	wantsAll bool         // even of a large value
	key      []byte
}

func (q question) encode() []byte {
	const numbers = 24
	return link.AppendBytes(link.AppendNumbers(make([]byte, 0, numbers+len(q.key)), uint64(q.user), uint64(q.floor), uint64(q.applied), link.Bit(q.wantsAll)), q.key)
}

func parseQuestion(body []byte) (q question, ok bool) {
	in := link.Cursor{Rest: body}
	q = question{machine.User(in.Number()), wire.Slot(in.Number()), wire.Slot(in.Number()), in.Number() != 0, in.Bytes()}
	return q, !in.IsGarbled
}

// A fact is a keeper's answer.
//
//	high | low | is head | is present | size | value
type fact struct {
	high   wire.Slot
	low    link.Stamp // names the keeper's log, since its slots mean nothing in another
	value  []byte     // nil if the key is absent
	isHead bool       // the value is large, and this is only its start
}

func (f fact) encode() []byte {
	const numbers = 64
	body := link.AppendNumbers(make([]byte, 0, numbers+len(f.value)), uint64(f.high))
	return link.AppendBytes(link.AppendNumbers(f.low.Append(body), link.Bit(f.isHead), link.Bit(f.value != nil)), f.value)
}

func parseFact(body []byte) (f fact, ok bool) {
	in := link.Cursor{Rest: body}
	f.high, f.low, f.isHead = wire.Slot(in.Number()), in.Stamp(), in.Number() != 0
	if isPresent, value := in.Number() != 0, in.Bytes(); isPresent {
		f.value = value
	}
	return f, !in.IsGarbled
}
