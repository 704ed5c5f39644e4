package relay

import (
	"bytes"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
)

// Kind is what a Relay needs to know of a command.
type Kind uint8

// The kinds. Whatever comes between MULTI and its end is a Step.
const (
	Keyless Kind = iota // such as PING
	Read
	Write // it must have a ONCE prefix that states a tick
	Watch
	Unwatch
	Multi
	Step
	ExecRead  // of a transaction that only reads
	ExecWrite // it must have one too
	Discard
)

// Writes reports whether commands of the kind change data.
func (k Kind) Writes() bool { return k == Write || k == ExecWrite }

func (k Kind) reads() bool { return k == Read || k == ExecRead }

// A Caller waits for a command's reply.
type Caller interface {
	// Done is called once, with a reply that is valid until it returns. A write that
	// is refused had no effect, and nor has any that the Relay had behind it.
	Done(reply []byte, refused bool)
}

// Stages are what a node is sent for one blocking read.
type Stages interface {
	// First returns the first command for a line.
	First(now time.Time) []byte

	// Next returns the one that follows a reply on the same line, or nil if that reply is the client's.
	Next(reply []byte, now time.Time) []byte

	// Hurry leaves the read no more time to wait for entries.
	Hurry()
}

// A Command is one of the client's. The host sets the exported fields.
type Command struct {
	Kind   Kind
	Wire   []byte // as a node gets it
	Caller Caller

	// Number is that of a write in the host's own session (R27). The Relay releases it.
	Number once.Number

	// Token is set for a write: see forfeit.go.
	Token Token

	// Cached is set for a read that the host's cache may answer: see cached.go. It must be Taggable.
	Cached CachedRead

	Taggable bool   // it can also go under TAGGED
	Slow     bool   // it may rightly take seconds, as a scan does
	Blocks   bool   // it is slow, and waits for as long as the client has asked
	Node     string // the address of the only node that can answer it, or empty

	// IsHeld keeps a write, and all behind it, from being sent: see stop.go.
	IsHeld bool

	// Stages, if set, gives the Wire of a command that blocks.
	Stages Stages

	// Arrived is when the host read the command. If it is zero, that is now.
	Arrived time.Time

	// IsPop is set for an attempt of a blocking pop: see deadline.go.
	IsPop bool

	// PopDue, unless zero, is when that pop's time-out passes.
	PopDue time.Time

	// Takes is set for any other write whose reply may be the only copy of some data: see cutoff.go.
	Takes bool

	serial        uint64 // counts the client's commands
	trafficBefore int    // the pipeline's, when it came
	givenUpAt     time.Time
	isKept        bool // it came as a read: see between.go
	hasBlocked    bool // it has Stages, and has been sent
	isHurried     bool // by EndBlockedReads
	isFetching    bool
	isForfeit     bool
	isForbidden   bool // by a node, while it was in doubt
	inDoubt       bool // a copy of this write may take effect, or has
	done          bool // Done has been called
	isAnswered    bool
}

// IsOver reports whether its reply came from a node or the cache, and it has no fetch on its way.
// The Relay then keeps nothing of it, but the Wire of a Multi or a Step.
func (c *Command) IsOver() bool { return c.isAnswered && !c.isFetching }

func (c *Command) finish(reply []byte, refused bool) {
	if c.done {
		return
	}
	c.done = true
	if c.isKept {
		c.Caller.Done(replyOfKeptRead(reply), false)
	} else {
		c.Caller.Done(reply, refused)
	}
}

// isSettled reports whether nobody needs a node's reply to the command.
func (c *Command) isSettled() bool { return c.done && !c.inDoubt }

// isQuickRead reports whether the command is a read that a node answers in a moment.
func (c *Command) isQuickRead() bool { return c.Kind.reads() && !c.Slow }

// disarm replaces a command that has been given up by one that neither reads nor writes, but
// leaves the transaction as the client expects it. The command must not be on the line.
func (c *Command) disarm() {
	c.Slow = false
	c.Node = ""
	c.Blocks = false
	c.IsHeld = false
	c.Stages = nil
	c.hasBlocked = false
	switch c.Kind {
	case Watch:
		c.Wire = wireFailedWatch
	case ExecRead, ExecWrite:
		c.Kind = Discard
		c.Wire = wireDiscard
	case Read, Write, Keyless:
		c.Kind = Keyless
		c.Wire = wirePing
	}
}

// isError reports whether a reply is an error that begins in one of some ways.
func isError(reply []byte, starts ...string) bool {
	if len(reply) == 0 || reply[0] != '-' {
		return false
	}
	for _, start := range starts {
		if bytes.HasPrefix(reply[1:], []byte(start)) {
			return true
		}
	}
	return false
}
