package machine

import "github.com/perchdb/perch/internal/protocol/wire"

// Machine is the replicated state machine. The replica calls it from its loop.
type Machine interface {
	// Parse reads a command, without looking at any state. It accepts any
	// bytes: nonsense becomes an Op that changes nothing and replies with an
	// error. The Op may keep the bytes.
	Parse(command []byte) Op

	// Quote prepares a client's command for the log, at its origin.
	Quote(command []byte) Quote

	// Chores is called a few times a second on every node. The leader orders the
	// commands that it returns; they may be lost or repeated. The wall time is that
	// of most voters, or zero while that is in doubt.
	Chores(now wire.Time) [][]byte

	// MoreChores goes on with what the last Chores left undone. The leader calls it when there is time to spare.
	MoreChores(now wire.Time) [][]byte

	// Describe returns the words of a client's write, and nil for any other command.
	Describe(command []byte) [][]byte

	// StreamHash returns a hash of the commands that have taken effect in the slots settled so far.
	StreamHash() uint64

	// Reload discards everything, Ops in progress included, and reads the State
	// again, which a snapshot has just replaced.
	Reload()
}

// Op is one command on its way through the log. An Op that is overwritten or
// out of sequence is dropped after Footprint. Any other passes through Order,
// Run and Settle, on every node.
//
// A command runs when it is released, not when it is chosen. So no unreleased
// value exists anywhere, and nothing can reveal one by mistake. Commands that
// share no key may run in different orders on different nodes, so Run must
// depend on, and change, only what the footprint names.
type Op interface {
	// Footprint says what the command touches.
	Footprint() Footprint

	// Order is called in log order, once the slot is chosen.
	Order(slot wire.Slot)

	// LateTies is asked after Order. It returns more ties, which depend on the slots before this one.
	// Before Order it returns a guess at them, and changes nothing.
	LateTies() []uint64

	// NeedsDisk is asked once the command is released. For as long as it says yes, Load is
	// called to read one key from the disk, so that Run need not. Before Order it is a guess, and changes nothing.
	NeedsDisk(wantReply bool) bool
	Load()

	// Run carries the command out. It may skip building the reply if that is
	// not wanted. A forwarded read is Run by itself, perhaps several times,
	// and has no reply if only the log can answer it.
	Run(wantReply bool) (reply []byte)

	// Work returns what Run cost, in units of about half a nanosecond. Memory returns the
	// bytes that it keeps until Settle. A few bytes of command can rewrite a large value.
	Work() int
	Memory() int

	// Settle is called in log order, once every slot through this one has run.
	// It appends the command's changes for the disk.
	Settle(changes []Mutation) []Mutation
}

// Footprint is what the protocol needs to know of a command.
type Footprint struct {
	Keys   [][]byte
	Hashes []uint64 // gate.Hash of each key

	// IDs stand for the keys in the order of commands. They differ between nodes, and nobody can
	// make two keys with one ID. So no user can make another's writes wait by choosing its keys.
	IDs []uint64

	// Ties order the command with others that have the same tie, as a shared
	// key would, but hold no reads and have no responders. A ONCE token is one,
	// and so is a connection whose writes must become visible in order. So is the ID
	// of a watched key: ties and IDs are matched with each other too.
	Ties []uint64

	// Writes says that the command may change its keys.
	Writes bool

	// Blind says that it does not look at their values. It is only a hint.
	Blind bool

	// Foreign says that it may name keys that its user may not write. That too is only a hint.
	Foreign bool

	Scope Scope

	// User says whose turn on the loop the command takes, and who is charged for it.
	User User
}

// A User is whoever sent a command. Without authentication, every client is user zero.
type User uint32

// Unmetered is the User of chores, and of entries that the first release wrote.
const Unmetered = ^User(0)

// A Quote is a client's command before it is in the log: see intake.
type Quote interface {
	User() User

	// NeedsRoom returns how full the disks may be for the command to be taken.
	NeedsRoom() Room

	// Estimate bounds the work of the command by the present state. It may be repeated.
	Estimate(Depth) Estimate

	// AwaitsExpiry reports whether the command should wait, by its last estimate, because it sets
	// lifetimes and keys are ending late. hasJustCome says that it is not yet waiting for anything.
	AwaitsExpiry(hasJustCome bool) bool

	// Footprint may be called right after Estimate.
	Footprint() Footprint

	// Shelve frees the parsed command, which may be ten times the size of its bytes, until
	// the next Estimate.
	Shelve()

	// Commit returns the command with an allowance for its last estimate. inFlight counts
	// the user's commands from this node, this one included. Later estimates allow for what
	// the command may add to its keys, until Close.
	Commit(inFlight int) []byte
	Close()
}

// Depth says how hard an estimate tries.
type Depth uint8

const (
	// A Glance looks only at a few small values in memory, and otherwise gives up.
	Glance Depth = iota

	// A Thorough estimate always has an answer.
	Thorough
)

// An Estimate is the most that a command should cost.
type Estimate struct {
	Work   int
	Keys   int  // how many it names
	Known  bool // false if a Glance gave up
	OnDisk bool // it did so because a key was not in memory
	Effort int  // the work of making the estimate

	// Connection, unless zero, is shared by commands that must keep their order.
	Connection uint64

	// Refusal, unless nil, keeps a command that has just arrived out of the log. It wraps ErrTryAgain.
	Refusal error
}

// Scope says what a command waits for besides its keys.
type Scope uint8

const (
	// Keyed commands wait only for earlier ones that share a key or a tie.
	Keyed Scope = iota

	// Prefix commands also wait until every earlier slot is settled.
	Prefix

	// Total commands are Prefix commands that share every key: all later
	// commands wait for them, and if they write, so do all reads.
	Total
)
