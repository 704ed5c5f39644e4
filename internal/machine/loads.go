package machine

import "time"

// A Load is the keys that one command will read. Nothing that is done or left undone
// about it can change an answer.
type Load struct {
	User   User
	Keys   [][]byte // their bytes never change
	Hashes []uint64

	// Values says that it needs more of them than their types and deadlines.
	Values bool

	// HeadOnly, if set, says of each key that it does not, after all. Keepers are then asked for no large value of it.
	HeadOnly []bool

	// ForReply says that the command is a read, which only its origin runs.
	ForReply bool

	// Supplied counts those of the keys that only the command's origin needs, since it puts them into the log (R34).
	Supplied int

	// Requested says that the command is not in the log yet: see Machine.RequestLoad.
	Requested bool

	// Walk, if set, reads further records, which can be found only by way of the keys. Any goroutine may
	// call it. Unless it may use the disk, it stops at the first that is not in memory, and returns false.
	Walk func(mayUseDisk bool) (done bool)

	// WalkKeys guesses how many keys Walk reads, and WalkCommand is what RequestLoad needs to make it on other nodes.
	WalkKeys    int
	WalkCommand []byte
}

// AppendLoads lets a Load stand for its command.
func (l Load) AppendLoads(loads []Load) []Load { return append(loads, l) }

// Loaders read keys from the disk, away from the loop.
type Loaders interface {
	// TimePerKey returns how long they lately took for each key, all together. It is zero
	// while all data is in memory.
	TimePerKey() time.Duration

	// Start begins to load those of the keys that are only on disk, and counts them. The Loading
	// is nil if there are none. It never waits.
	Start(Load) (_ Loading, onDisk int)
}

// A Loading is a Load that is under way.
type Loading interface {
	// Left returns how many of its keys are yet to be read.
	Left() int
}

// Whereabouts says how far a key has come on its way into memory.
type Whereabouts uint8

const (
	// Here means that reading the key needs no disk.
	Here Whereabouts = iota

	// Coming means that the disk has been asked for it.
	Coming

	// Away means that only a read which waits can get it.
	Away
)

// A Summons brings keys with small values into memory, many at once. It belongs to one goroutine.
type Summons interface {
	// Ask never waits for a key that it is asked for the first time. For those that are
	// Coming, call Start and Wait, and then Ask again.
	Ask(key []byte, hash uint64) Whereabouts
	Start()
	Wait()

	// Reset is for when no key is Coming, and makes room for more.
	Reset()
	Close()
}

// Inputs is the outcome of a look for the old values that a command needs in the log (R34). While spreading is off, it has only the Command.
type Inputs struct {
	// Command has the inputs that were found. The log defers it if it needs any other.
	Command []byte
	Size    int // of those inputs

	// Lacking has no keys unless some must be loaded before the next look. Lane is zero if this node stores
	// them all. Otherwise it stands for a few bins, among which is that of the first that it does not.
	Lacking Load
	Lane    int

	// IsLost says that no keeper of some such key is in reach.
	IsLost bool

	// HasToken says that the command may be a repeat, which the log answers without inputs.
	HasToken bool

	// NeedsClose is as in an Estimate. Either is enough.
	NeedsClose bool

	// Growth is about how many bytes the command may add to the window, and Room how many one user's may while they are in flight.
	Growth, Room int

	// Start is the window's, which moves each time that a half is full.
	Start uint64
}
