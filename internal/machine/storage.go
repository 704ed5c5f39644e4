package machine

import (
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Boot is what a replica finds on its disk when it starts.
type Boot struct {
	Vote wire.Vote

	History History // see NextHistory

	// SavedHistory is whether any Save has had a History. The disk keeps this with its
	// log, so that a History that is lost does not pass for one that was never kept.
	SavedHistory bool

	Secret     wire.Secret
	NodeSecret []byte // depends only on the node's private key, and is nil if it has none
	Findings   wire.Findings

	// Checkpoint is nil on an empty disk. The state machine's data is exactly
	// as of its slot.
	Checkpoint *wire.Checkpoint

	// Entries is all of the log beyond the checkpoint, without gaps.
	Entries []wire.Entry
}

// Save is one step of work for the disk.
//
// Saves are carried out in order, away from the protocol's loop, and several may
// share one sync. After a crash the disk must hold, for Vote and Entries, some
// prefix of the saves that includes every one reported done; and for Checkpoint
// and Mutations, which go together, a prefix that is no longer than that one.
// So the saved state never runs ahead of the synced log, but it may trail it by
// as much as can be replayed quickly.
type Save struct {
	// ID is passed to Replica.Saved once Vote and Entries are synced, for this save
	// and all before it. Mutations may follow later, but the first Checkpoint, which
	// no log could replay, must be synced too.
	ID uint64

	// Vote is nil if it has not changed.
	Vote *wire.Vote

	// History is nil if it has not changed. It is synced no later than Vote.
	History *History

	// Findings is nil if they have not changed. They are synced no later than Vote.
	Findings *wire.Findings

	// Entries overwrite what their slots held, in order, so a slot may appear
	// twice. They never remove later slots (R7).
	Entries []wire.Entry

	// Needed, unless zero, is the first slot that must not be trimmed until the next save, however full the disk is (R37).
	// Before its first save, a disk with a share trims nothing.
	Needed wire.Slot

	// Displaced must be kept for the operator, and synced before Entries destroy it.
	Displaced []Displaced

	// Mutations bring the data up to Checkpoint, which is nil if there are none.
	Checkpoint *wire.Checkpoint
	Mutations  []Mutation

	// Audit asks for a hash of all of Data, as of exactly this Checkpoint: see Config.Audited.
	Audit bool

	// Cut, unless zero, names a cut for which the state must be held as of exactly this Checkpoint (R38).
	Cut uint64
}

// Displaced is a client's write that a forced recovery has pushed out of this node's log. It may
// have been acknowledged, but only if some recovery was tried on an old disk (R14).
type Displaced struct {
	Slot  wire.Slot
	Words [][]byte
}

// Mutation is one change to the state machine's saved data.
type Mutation struct {
	Key   []byte
	Value []byte // nil deletes
	Space Space

	// Ranged makes it a deletion of all keys in [Key, End). A nil End means the
	// end of the space.
	Ranged bool
	End    []byte
}

// Space is a part of the saved data with keys of its own.
type Space uint8

const (
	// Data is the clients' keys and values.
	Data Space = iota

	// Records is everything else that the state machine keeps, such as the log
	// stream. It is read rarely, and in order.
	Records
)

// Archive reads back the part of the log that has left memory.
type Archive interface {
	// Entries returns saved entries from the given slot on, up to about limit
	// bytes but at least one. It returns none if that slot has been trimmed.
	// The log is only ever trimmed behind the synced checkpoint.
	Entries(from wire.Slot, limit int) []wire.Entry
}

// State is where a state machine keeps its data.
//
// Data is visible before it is saved. A write calls Put when it is applied, in log order.
// The same change reaches the disk later, as a Mutation. So memory and disk only ever
// hold released values.
//
// Get and Scan may be called from any goroutine, the rest only from the
// applier. A hash is always gate.Hash of its key. None of them returns
// an error: a node whose disk fails must stop rather than answer.
type State interface {
	// Get appends the newest value put for a key in Data to dst, or its first limit bytes.
	Get(dst, key []byte, hash uint64, limit int) (value []byte, found bool)

	// Put sets a key in Data for the write in the given slot, or deletes it if
	// value is nil. Get must go on seeing the change, whatever is evicted, until
	// a checkpoint at or past that slot is saved.
	Put(slot wire.Slot, key []byte, hash uint64, value []byte)

	// Clear deletes all of Data, on the same terms.
	Clear(slot wire.Slot)

	Scanner
}

// A Memory is the part of a State that can be read without waiting.
type Memory interface {
	// GetFromMemory is like Get, unless only a disk knows.
	GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool)
}

// A Getter is GetFromMemory, or a way of reading that goes further.
type Getter func(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool)

// Parts is what a State may also offer, so that a little of a large value costs little.
type Parts interface {
	// GetPart is like Get from an offset, and returns the size of the whole value. That is
	// zero if the key is absent, and also if it is not in memory.
	GetPart(dst, key []byte, hash uint64, from, limit int) (part []byte, size int)
}

// Partial is what a State offers if it may store only a share of the keys. Any goroutine may use it.
type Partial interface {
	// Keeps reports whether Get may be called for a key.
	Keeps(key []byte, hash uint64) bool

	// GetFromMemory is like Get, unless only a disk knows.
	GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool)
}

// A Borrower is a Partial state whose table also takes the keys of other shares (R35).
type Borrower interface {
	Partial
	Seed() share.Seed
	Shelf() Shelf
}

// A Shelf is a Borrower's table, as of one moment.
type Shelf interface {
	// Floor is a slot such that each key which has changed after it has an entry.
	Floor() wire.Slot

	// Fill gives a key a value, or an absence if that is nil, unless the key has an entry. It fails if the floor has risen.
	Fill(key []byte, hash uint64, value []byte) bool
}

// A Holder keeps keys in memory for the commands that wait, so that none has to fetch a key twice (R35).
// Writes go on replacing them, so no right answer rests on it. Any goroutine may call it.
type Holder interface {
	// HoldingCost guesses what a hold of so many keys would take, and reports whether there is room for one that is not firm.
	HoldingCost(keys int) (bytes int64, isWelcome bool)

	// HoldKeys also covers the keys that are yet to come. Unless it is firm, it gives way if holds take too much.
	HoldKeys(keys [][]byte, hashes []uint64, isFirm bool) Hold
}

// A Hold must be released once.
type Hold interface {
	Bytes() int64
	Release()
}

// InputChecker is what a State may offer, so that one node's wrong value does not reach the others unnoticed (R34).
type InputChecker interface {
	// CompareInput is told of each input that the applier goes by, before its command changes anything. The record
	// should be what Get gives with that limit, and is empty for an absent key. Both slices are the log's, and never change.
	CompareInput(slot wire.Slot, key []byte, hash uint64, record []byte, limit int)
}

// Scanner reads saved data.
type Scanner interface {
	// Scan visits the saved keys of a space in [from, to) in order, all as of
	// one checkpoint, until visit returns false. A nil to means the end of the
	// space. The slices are valid only during the call.
	Scan(space Space, from, to []byte, visit func(key, value []byte) bool)
}

// Hints is told of keys before they are needed. Nothing that it does or leaves
// undone can change an answer.
type Hints interface {
	// InMemory guesses that reading the keys will not wait for the disk.
	InMemory(keys [][]byte, hashes []uint64) bool

	// PrefetchPuts is for the applier, and names the next few keys that it will write, if any. sizes is as in a
	// Footprint, and has one for each. Their memory takes several calls to fetch. It returns how
	// many keys of earlier calls are now ready, and whether any need more calls.
	PrefetchPuts(keys [][]byte, hashes []uint64, sizes []uint16) (ready int, more bool)
}
