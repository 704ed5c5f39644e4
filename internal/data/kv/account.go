package kv

import (
	"errors"
	"fmt"
	"math"
)

// Work is counted in units of about half a nanosecond on the protocol's loop, or one
// byte of memory. These prices decide which commands in the log have an effect, so a
// change to any of them needs a new form of command: see formMetered.
const (
	// maxWork is the most that one command may cost. That is a few tens of milliseconds.
	maxWork = 64 << 20

	// What any command in the log pays before it runs: to be parsed and saved, and to have
	// its keys marked and tracked.
	workPerCommandByte = 2
	workPerArgument    = 48
	workPerLoggedKey   = 1024

	workPerLookup     = 256 // each byte that is read costs one more
	workPerStore      = 384
	workPerStoredByte = 4 // it is copied for the table, for the disk's queue and for the disk
	workPerReplyByte  = 2

	workPerElement     = 32  // of an array in a reply
	workPerStep        = 256 // of a transaction
	workPerItemCounted = 8   // of a hash or set
	workPerComparison  = 24
	workPerPatternByte = 8

	workPerFloat      = 2048
	workPerFloatDigit = 16

	// FLUSHALL replaces the table, and leaves tombstones that slow every read of the disk.
	workPerFlush = 32 << 20
)

// MaxWrittenKeys bounds the keys that a write may name. Every node marks and tracks them
// when it receives the write, before any limit on work can apply.
const MaxWrittenKeys = 10_000

// legacyLimit was the only limit in the first release. It counted the bytes of values
// handled, and only transactions and a few other commands looked at it.
const legacyLimit = 32 << 20

var (
	errTooMuchWork = errors.New("ERR the command is too much work, and had no effect: split it, or use smaller values")

	// This is no TRYAGAIN, because later commands of the same pipeline may have taken effect.
	errOutgrown = errors.New("ERR the command's values grew while it was on its way, and it had no effect: send it again")

	// A client cannot know that its read went through the log, so it gets a read's usual refusal.
	errReadOutgrown = errors.New("NOLEASE the read went through the log, and its values grew on the way: send it again")

	// A local read pays nothing to enter the log, and so may well succeed. This is for levels below version.Revised.
	errReadTooWide = errors.New("NOLEASE the read names too many keys to go to another node or through the log: split it, or send it by itself to a node that responds for its keys")

	errTooManyKeys = fmt.Errorf("ERR a write may name at most %d keys: split it", MaxWrittenKeys)
	errLegacyLimit = fmt.Errorf("ERR the command handles over %d bytes of values, and had no effect: split it", legacyLimit)
)

// An account adds up the work of one run of a command, and stops it at its allowance.
//
// Commands do not keep it themselves. A command can reach the state only through the
// methods of call, which charge for each lookup and each store. Once the allowance is
// spent, lookups find nothing and stores are dropped. The reply is charged by its length.
// Changes take effect only after the command has returned within its allowance. So a
// command that knows nothing of the account is still cut short, and then has no effect.
// Only a loop that touches neither the state nor the reply has to charge for itself, and
// TestNoCommandEscapesTheAccount looks for any that does not.
//
// A charge depends only on the command and on the values of its keys, never on time or on
// what is cached. The allowance is written in the log entry. So every node stops a
// command at the same point.
type account struct {
	work      int // not counting the reply
	allowance int

	listingWork int // see noteMoved
	excusedWork int // is billed, but is not in work

	// handled is the bytes of values that were read and written.
	handled int
	stores  int // how many changes were made

	deadlineState
	scriptState
}

// unmetered is the allowance of a log entry that states none. Such an entry is a chore,
// whose size the leader has bounded, or was written by the first release. It is charged like
// any other, so that the loop knows when to pause, but only legacyLimit can stop it.
const unmetered = math.MaxInt

// spent is the call's work so far.
func (c *call) spent() int { return c.work + workPerReplyByte*(len(c.out)-c.start) }

func (c *call) overdrawn() bool { return c.spent() > c.allowance }

// afford charges for work that is about to be done, and reports whether it may be.
func (c *call) afford(work int) bool {
	c.work += work
	return !c.overdrawn()
}

// attempt is afford for work that may be many times any allowance. What is never tried is not charged.
func (c *call) attempt(work int) bool {
	if !c.isOfEarlierRelease() {
		work = min(work, max(c.allowance-c.spent(), 0)+1)
	}
	return c.afford(work)
}

func (c *call) overdraft() error {
	isLoggedRead := c.op != nil && c.op.command.Kind == Read
	switch {
	case c.op != nil && c.op.lacksValue && c.op.usesWindow:
		return errTooManyInputs
	case c.allowance >= maxWork && c.ranScript:
		return errScriptTooLong
	case c.allowance >= maxWork && isLoggedRead && !c.isRevised() && c.spent()-c.op.entryWork() <= maxWork:
		return errReadTooWide
	case c.allowance >= maxWork:
		return errTooMuchWork
	case isLoggedRead:
		return errReadOutgrown
	case c.op != nil && c.op.retry.final:
		return errOutgrownForGood
	case c.ranScript:
		return errScriptOutgrown
	}
	return errOutgrown
}

// outgrown reports whether the op needed more than its origin gave it, and so may succeed if it is sent again.
// It has passed a lowered allowance, or its script had no time to go by.
func (o *op) outgrown() bool { return o.overdrawn && o.allowance < maxWork || o.lackedTime }

// withinLimits lets a command whose work or reply grows with its arguments stop early.
func (c *call) withinLimits() error {
	replySize := len(c.out) - c.start
	if c.room > 0 && replySize > c.room {
		c.cramped = true
	}
	switch {
	case c.cramped, replySize > MaxReplySize:
		return errReplySize
	case c.overdrawn():
		return c.overdraft()
	case c.pastLegacyLimit():
		return errLegacyLimit
	}
	return nil
}

func (c *call) pastLegacyLimit() bool { return c.allowance == unmetered && c.handled > legacyLimit }

// entryWork is what an op costs before it runs.
func (o *op) entryWork() int { return entryWork(o.size, len(o.args), len(o.keys)) }

func entryWork(size, words, keys int) int {
	return workPerCommandByte*size + workPerArgument*words + workPerLoggedKey*keys
}

// waivedWork is the part of entryWork that does not count against the allowance. A read that some node could
// answer by itself must succeed in the log too, since a watched one has no other way.
func (o *op) waivedWork() int {
	if o.command.Kind == Read && o.machine.isRevised() {
		return o.entryWork()
	}
	return 0
}

// storeWork is the price of a change, with what it does to the index of deadlines.
func storeWork(key []byte, recordSize int, oldDeadline, deadline int64) int {
	work := workPerStore + workPerStoredByte*(len(key)+recordSize)
	if oldDeadline != deadline {
		work += 2 * workPerStoredByte * (numberSize + len(key))
	}
	return work
}
