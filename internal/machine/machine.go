package machine

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Machine is the replicated state machine.
//
// Two goroutines use it at once. The applier changes the state, by Op.Apply, and it alone may call
// Chores, ExpiryChores, MoreChores, PlanClosings and StreamHash. The protocol's loop parses and quotes commands, and may not
// look at anything that the applier changes, except through State.Get.
type Machine interface {
	// Parse reads a command, without looking at any state. It accepts any
	// bytes: nonsense becomes an Op that changes nothing and replies with an
	// error. The Op may keep the bytes.
	Parse(command []byte) Op

	// Quote prepares a client's command for the log, at its origin. Any goroutine may call it,
	// and the quote's User and Size. It does there what it can of the estimate.
	Quote(command []byte) Quote

	// PrepareRead returns a read that can be sent again, as it is to be quoted. The log may
	// then give it ReplyOverdue.
	PrepareRead(read []byte, hasMetOverdueKey bool) []byte

	// PrepareAgain returns a command that the log has deferred, as it is to be quoted.
	PrepareAgain(command []byte, d Deferral) []byte

	// GatherInputs is as for a Quote, for a chore or a read that is about to go into the log.
	GatherInputs(command []byte, depth Depth) Inputs

	// Resume returns the command after which the log runs a connection's commands again.
	Resume(connection uint64) []byte

	// RequestLoad returns a command whose only Load is this one, marked as Requested. It changes nothing.
	RequestLoad(Load) []byte

	// Chores is called a few times a second on every node. The leader orders the
	// commands that it returns; they may be lost or repeated. The wall time is that
	// of most voters, or zero while that is in doubt.
	Chores(now wire.Time) [][]byte

	// ExpiryChores is the part of Chores that ends keys. Its time has passed, but may be long ago.
	ExpiryChores(passed wire.Time) [][]byte

	// MoreChores goes on with what the last Chores left undone. The leader calls it when there is time to spare.
	MoreChores(now wire.Time) [][]byte

	// PlanClosings tells the machine the time of day, a few times a second on every node, so that Closing has its answers.
	// hasSlack says that every node has time to clear closed keys away faster.
	PlanClosings(now wire.Time, hasSlack bool)

	// Closing returns the command that closes a time (R33), if a key falls due between the last time that the leader has
	// closed and that one. Both are in milliseconds. If none does, it returns how soon one will, or zero if that is not soon.
	Closing(closed, through int64, mono time.Duration) (command []byte, wait time.Duration)

	// Hold returns what the log has made of the last step of the clocks (R41), and whether its feature level has holds.
	// Any goroutine may call it.
	Hold() (_ calendar.Hold, isOffered bool)

	// Past is what a node that has just started compares the clocks with. Any goroutine may call it.
	calendar.Past

	// MoveHold returns the command for a motion.
	MoveHold(calendar.Motion) []byte

	// ChoreNeedsRoom returns how full the disks may be for a chore to be ordered.
	ChoreNeedsRoom(chore []byte) Room

	// Describe returns the words of a client's write, and nil for any other command.
	Describe(command []byte) [][]byte

	// StreamHash returns a hash of the commands that have taken effect in the slots settled so far.
	StreamHash() uint64

	// Reload discards everything, Ops in progress included, and reads the State
	// again, which a snapshot has just replaced. The applier must be drained.
	Reload()
}

// ReplyOverdue asks for a read to be put in the log again, in a form that ends its overdue keys.
var ReplyOverdue = []byte("-NOLEASE a key's time has run out, and the log has not ended it yet\r\n")

// Op is what one slot holds for the machine: one command, or several in a row. An Op that is
// overwritten or out of sequence is dropped after Footprint. Any other is applied, on every node,
// after all earlier slots and before any later one.
//
// A command runs when it is released, not when it is chosen. So no unreleased
// value exists anywhere, and nothing can reveal one by mistake.
type Op interface {
	// Footprint says what all of the commands touch.
	Footprint() Footprint

	// AppendLoads appends a Load for each command that will read keys. The loads' slices
	// are valid until the next call. It is not called while all data is in memory.
	AppendLoads(loads []Load) []Load

	// Apply carries out the next command, and appends its changes for the disk. It may skip
	// building the reply if that is not wanted. It is called again while the result says More.
	Apply(slot wire.Slot, wantReply bool, changes []Mutation) (Result, []Mutation)
}

// A Warmer is an Op whose commands need memory besides their keys', or a Quote.
type Warmer interface {
	// Warm starts to fetch that. The applier may call it shortly before Apply, between any two commands, and the loop before Submit.
	Warm()
}

// A Query is a read that a peer has forwarded. Any goroutine may use it, but only one at a time.
type Query interface {
	Footprint() Footprint

	// Look changes nothing, and may be repeated. There is no reply if the read needs a key that the memory
	// does not know, or more than room bytes of values or as much work, or if only the log can give one.
	Look(memory Memory, room int) (Result, gate.Sight)
}

// A Result is what came of one command.
type Result struct {
	Reply []byte

	// User is charged for the command. Work is what it cost, in units of about half a nanosecond.
	User User
	Work int

	// Size is the command's bytes in the log, and Keys is how many it names.
	Size, Keys int

	// Deferral is nil if the command has run.
	Deferral *Deferral

	// Sequel, unless nil, is a read that the origin must put through the log before it gives the Reply.
	// It makes every node agree with what that reply implies. Only the origin learns of it.
	Sequel []byte

	// More says that the Op has another command.
	More bool
}

// Footprint is what the protocol needs to know of a command.
type Footprint struct {
	Keys   [][]byte
	Hashes []uint64 // gate.Hash of each key

	// Sizes guesses how large each key's new value is, or has zero. It is nil for a lone command.
	Sizes []uint16

	// Writes says that the command may change its keys.
	Writes bool

	// Total says that it may change every key, and not only those that it names. It implies Writes.
	Total bool

	// Closes, unless zero, says that it ends every key whose deadline is at or before this time, in milliseconds (R33).
	Closes int64

	// Quick guesses that each command takes only microseconds if its keys are in memory.
	Quick bool

	// User is who sent it.
	User User
}

// A User is whoever sent a command. Without authentication, every client is user zero.
type User uint32

// Unmetered is the User of chores, and of entries that the first release wrote.
const Unmetered = ^User(0)

// A Quote is a client's command before it is in the log: see intake.
type Quote interface {
	User() User
	Size() int // in bytes

	// Bytes returns the command. Commit changes only its first few.
	Bytes() []byte

	// NeedsRoom returns how full the disks may be for the command to be taken.
	NeedsRoom() Room

	// KeepsClearOf reports whether the command has keys, and they are all spread outside some bins.
	KeepsClearOf(share.Spans) bool

	// FitTo makes the command keep within what NeedsRoom has said, on disks that are so full. It comes after the last Estimate.
	FitTo(Room)

	// Estimate bounds the work of the command by the present state. It may be repeated.
	Estimate(Depth) Estimate

	// AwaitsExpiry reports whether the command should wait, by its last estimate, because it sets
	// lifetimes and keys are ending late. hasJustCome says that it is not yet waiting for anything.
	AwaitsExpiry(hasJustCome bool) bool

	// SeemsOverdue follows an Estimate that says IsUndated. It reports whether a key in memory has a deadline at or before a guess at the time.
	SeemsOverdue(guess wire.Time) bool

	// Yields returns how long after its arrival the command should start, by its last estimate, so that
	// a watched transaction can succeed. That falls to zero once one has.
	Yields() time.Duration

	// AppendLoads is as for an Op.
	AppendLoads(loads []Load) []Load

	// GatherInputs gives the command the old values that it needs in the log, as far as this node has them (R34).
	// It follows the last Estimate, and may be repeated. Commit then returns the command with those.
	GatherInputs(Depth) Inputs

	// Footprint is valid until Shelve or Commit.
	Footprint() Footprint

	// Shelve frees the parsed command, which may be ten times the size of its bytes, until
	// the next Estimate.
	Shelve()

	// Commit returns the command with an allowance for its last estimate. inFlight counts
	// the user's commands from this node, this one included. Later estimates allow for what
	// the command may add to its keys, until Close.
	Commit(inFlight int) []byte

	// Close follows Commit, and is the quote's last use. It may come at once, unless the estimate or the inputs say NeedsClose.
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

// An Estimate is the most that a command should cost. Work that only one of several in flight can do is shared out among them.
type Estimate struct {
	Work   int
	Keys   int  // how many it names
	Known  bool // false if a Glance gave up
	Effort int  // the work of making the estimate

	// Unlikely is the part of Work that only allows for a rare run which costs far more than usual.
	Unlikely int

	// MayShareSlot says that the command may be one of a batch, unless it is large or costly (R26).
	MayShareSlot bool

	// NeedsClose is false if Close would do nothing, so that the quote need not be kept after Commit.
	NeedsClose bool

	// IsUndated says that the clocks were in doubt when the command came, so it would find overdue keys alive.
	IsUndated bool

	// Connection, unless zero, is shared by commands that must keep their order.
	Connection uint64

	// Refusal, unless nil, keeps the command out of the log. It wraps ErrTryAgain.
	Refusal error

	// Late, unless nil, gets the write's reply if that comes after its caller was told ErrUnknown.
	Late Done
}
