package relay

import (
	"bytes"

	"github.com/perchdb/perch/internal/protocol/outcome"
)

// maxStepBytes is more than a node takes in one transaction.
const maxStepBytes = 8 << 20

var (
	wirePing    = []byte("*1\r\n$4\r\nPING\r\n")
	wireMulti   = []byte("*1\r\n$5\r\nMULTI\r\n")
	wireUnwatch = []byte("*1\r\n$7\r\nUNWATCH\r\n")
	wireSilent  = []byte("*2\r\n$6\r\nCLIENT\r\n$6\r\nSILENT\r\n")
	wireDiscard = []byte("*1\r\n$7\r\nDISCARD\r\n")

	// A node rejects a GET without a key, and then the transaction that it is a step of.
	wireBadStep = []byte("*1\r\n$3\r\nGET\r\n")

	// Inside MULTI this counts as a WATCH that has failed, and does not spoil the transaction. On a line it needs no rights.
	wireWatchStep = []byte("*2\r\n$5\r\nWATCH\r\n$1\r\nk\r\n")

	// After a WATCH that failed, as one without keys does, the next EXEC replies null. Under
	// a token it replies as the first copy did, if that ran. Otherwise that never will.
	wireFailedWatch = []byte("*1\r\n$5\r\nWATCH\r\n")
)

// transaction is the state of the client's connection, as of the commands that have left the
// queue. A node keeps that state for each line, so every new line must be brought to it.
//
// A watch cannot be taken along: the new node would miss the changes in between.
//
// Nothing is sent behind a WATCH until that is answered. A node would hold it back anyway. And a
// node that woke to the whole pipeline would start to watch after another had run a part of it.
type transaction struct {
	watching bool
	isNoHeir bool // see Relay.Introduce

	steps   [][]byte // from MULTI on, or nil
	bytes   int
	spoiled bool
}

// note takes a command that leaves the queue, with its reply if a node gave one.
func (t *transaction) note(c *Command, reply []byte) {
	switch c.Kind {
	case Watch:
		t.watching = t.watching || outcome.Of(reply) != outcome.Forbidden // A node forgets that one.
	case Unwatch:
		t.watching, t.isNoHeir = false, true
	case Multi:
		t.steps = [][]byte{c.Wire}
	case Step:
		t.addStep(c.Wire, reply)
	case ExecRead, ExecWrite, Discard:
		*t = transaction{isNoHeir: t.isNoHeir || c.Kind == ExecWrite && !c.isKept}
	}
}

func (t *transaction) addStep(wire, reply []byte) {
	if t.spoiled {
		return
	}
	t.steps = append(t.steps, wire)
	t.bytes += len(wire)
	rejected := outcome.Of(reply) != outcome.Answered && !bytes.Equal(wire, wireWatchStep)
	if rejected || t.bytes > maxStepBytes {
		*t = transaction{watching: t.watching, isNoHeir: t.isNoHeir, steps: [][]byte{t.steps[0], wireBadStep}, spoiled: true}
	}
}

// replay returns the commands that bring a new line to this state.
func (t *transaction) replay() [][]byte {
	if t.watching {
		return append([][]byte{wireFailedWatch}, t.steps...)
	}
	return t.steps
}

func (r *Relay) preamble() [][]byte {
	if r.Introduce == nil {
		return r.transaction.replay()
	}
	wires := [][]byte{r.Introduce(!r.transaction.isNoHeir)}
	if r.isSilent {
		wires = append(wires, wireSilent)
	}
	return append(wires, r.transaction.replay()...)
}

// NoteSilent tells this line and all later ones that the client's library reconnects in silence. It comes before a WATCH or a MULTI.
func (r *Relay) NoteSilent() {
	if !r.isSilent {
		r.isSilent = true
		r.Add(&Command{Kind: Keyless, Wire: wireSilent, done: true})
	}
}

// TransactionBytes returns the memory that is kept for an open transaction.
func (r *Relay) TransactionBytes() int { return r.transaction.bytes }

// IsWatching reports whether the commands that have been answered make the next EXEC conditional.
func (r *Relay) IsWatching() bool { return r.transaction.watching }

// The next five take the place of a command that the host has rejected, and has replied to.
// They do to the transaction what a node's rejection would.

// AddMulti opens a transaction.
func (r *Relay) AddMulti() { r.Add(&Command{Kind: Multi, Wire: wireMulti, done: true}) }

// AddBadStep makes the open transaction's EXEC fail.
func (r *Relay) AddBadStep() { r.Add(&Command{Kind: Step, Wire: wireBadStep, done: true}) }

// AddFailedWatch makes the next EXEC reply null, unless its token has been used.
func (r *Relay) AddFailedWatch(inMulti bool) {
	if inMulti {
		r.Add(&Command{Kind: Step, Wire: wireWatchStep, done: true})
	} else {
		r.Add(&Command{Kind: Watch, Wire: wireFailedWatch, done: true})
	}
}

// AddDiscard ends the open transaction.
func (r *Relay) AddDiscard() { r.Add(&Command{Kind: Discard, Wire: wireDiscard, done: true}) }

// AddUnwatch ends the watch.
func (r *Relay) AddUnwatch() { r.Add(&Command{Kind: Unwatch, Wire: wireUnwatch, done: true}) }
