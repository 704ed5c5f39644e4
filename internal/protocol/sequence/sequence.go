// Package sequence makes the untagged commands of one connection take effect, and be
// answered, in the order sent.
//
//	sequence.go  when each command may start
//	reads.go     the time that a read goes by, and reads that wait together (R20)
//	forwarded.go reads that another node answers together
//	far.go       reads that go through the log together
//	lapsed.go    reads of due keys that only the log can end
//	refusal.go   why a refused write takes the rest of its pipeline with it
//	strict.go    connections on which a refusal never ends
//
// It has no goroutines, sockets or parser. The server runs it on real connections, and
// the simulator runs the same code on simulated ones.
package sequence

import (
	"iter"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/spare"
)

// Kind is what a Queue needs to know of a command.
type Kind uint8

const (
	// Local commands, such as PING, touch no data. Their replies are made in turn.
	Local Kind = iota

	// Known commands, such as a step of MULTI, have their reply on arrival.
	Known

	// Read commands go to the gate, and elsewhere if it refuses them.
	Read

	// Write commands go through the log.
	Write

	// Barrier commands, such as WATCH and SCAN, read by way of the log, and run alone.
	Barrier

	// Relayed commands change no data, and the host keeps them in order with the writes by
	// its own means. So they start on arrival. Only the edge has them.
	Relayed
)

// Outcome is how a command that was started has ended.
type Outcome uint8

const (
	// Answered commands have their reply, even if that is an error.
	Answered Outcome = iota

	// Refused commands had no effect, and their reply invites the client to send them again.
	Refused

	// Failed commands got no answer in time, or none that can be passed on.
	Failed

	// Returned reads were forwarded ahead of their turn, in vain. They are started again.
	Returned
)

// Cause says why a command is given up before it has started.
type Cause uint8

// The causes.
const (
	BehindRefusal Cause = iota // a command before it in its pipeline was refused
	BehindFailure              // it was waiting behind one that failed, and would wait as long again
)

// A Command is the host's own type, which embeds a Place.
type Command interface {
	place() *Place

	// Answer sends the reply if that needs no waiting, and reports whether it did. Every
	// command before it has been answered. A read must ask Queue.Try.
	Answer() bool

	// Start hands the command over, and returns at once. When the command ends, the host
	// calls End, and later Queue.Finish. A read that Try held must go to Queue.Hold. If
	// Between is true, it must go through the log instead, and if Forwarded is, to another node.
	Start()

	// Abort takes the place of Start, and makes the reply an error.
	Abort(Cause)

	// Reply sends the reply of a command that has finished, and has come to the front.
	Reply()
}

// A Connection is what a Queue needs of its host.
type Connection interface {
	// Alive is false once no more replies can be sent.
	Alive() bool

	// Input returns a count that changes whenever bytes arrive, and whether any are yet to
	// become a command.
	Input() (received int, more bool)

	// After calls do later, one at a time with all other calls of the Queue.
	After(d time.Duration, do func())
}

// A Place is a command's place in a Queue. The host sets the exported fields before Add.
type Place struct {
	Kind Kind
	Keys [][]byte // of a Read

	// Line, unless zero, names the line in which the command waits for the node's loop. It is the
	// same for all commands of a connection, whoever logs in on it, so that they keep their order.
	Line uint32

	// Refusal, if set, says why a write must not enter the log just now, or returns nil. Whoever
	// accepts writes for the log asks it at the last moment, from any goroutine.
	Refusal func() error

	// Late, if set beside Refusal, gets the reply to a write that has timed out, from any goroutine.
	Late func(reply []byte, _ error)

	// EndsRun may be set by Start, for a write that the host may have to start again. Nothing behind it starts meanwhile.
	EndsRun bool

	// Unready keeps the command from having its turn. Answer may set it too. The host clears it, and then calls Advance.
	Unready bool

	// StaysHere is for a Read that no other node could answer. Between writes it still goes through the log.
	StaysHere bool

	// HasLapsed may be set by Answer, for a read that it leaves: see lapsed.go.
	HasLapsed bool

	number   uint64 // in the order of arrival
	pipeline *pipeline
	ticket   gate.Ticket
	redeemed bool // the gate has answered the read after a wait
	between  bool
	strict   bool // it came after MakeStrict
	outcome  Outcome
	finished bool

	forwarded, isAhead bool
}

func (p *Place) place() *Place { return p } //nolint:unused // The linter misses calls through a type parameter.

// Between reports whether a read has been started between two writes, or together with other far or lapsed reads. The log then
// keeps it in order with them, by the tie that all of them carry (R5).
func (p *Place) Between() bool { return p.between }

// End records how a command has ended. Any goroutine may call it. For a refusal it must
// be called before the next write of the connection is checked with Vetoed.
func (p *Place) End(outcome Outcome) {
	p.outcome = outcome
	refused := outcome == Refused || p.mayYetBeRefused()
	if refused && p.pipeline != nil {
		p.pipeline.refuseFrom(p.number)
	}
}

// A Queue holds the untagged commands of one connection that could not be answered on
// arrival. They leave it in order.
//
// What has started is always the front of the queue. It is either one command, or a run
// of commands that the log keeps in order. A run has writes, and the reads between them:
// if those waited for their turn here, each would cost the writes behind it a round trip.
// Reads that the gate refuses make another kind of run: see forwarded.go. Any other command starts only when all before it have been answered.
//
// A connection that only makes local reads never adds to its queue. It asks Idle and Try.
//
// The host makes one call at a time, but for those of Place that say otherwise.
type Queue[C Command] struct {
	// Silence, if set, says for how long no input has come. That counts toward the pause that ends a refusal,
	// so a refusal at a command's deadline is not withheld beyond it.
	Silence func() time.Duration

	// AwaitsMore withholds the last reply as a refusal does: see AwaitSilence.
	AwaitsMore bool

	// HasEnoughWork, if set, keeps the next write from joining a run. It is asked again at each Advance.
	HasEnoughWork func() bool

	// MayBeLarge, if set, guesses whether a read's reply will be large. MaxLarge then says how many such may come back at once.
	MayBeLarge func(C) bool
	MaxLarge   func() int

	// HasResponder, if set, reports whether another node can be asked for some keys.
	HasResponder func(keys [][]byte) bool

	connection Connection
	gate       *gate.Gate
	clock      func() wire.Time

	commands []C
	room     spare.Room[C]
	added    uint64
	started  int  // how many of commands
	writes   int  // in commands, and not started
	doomed   int  // how many of the next to start were waiting behind one that failed
	overdue  bool // the next write to be added is refused: see RefuseUnread
	strict   bool
	expects  bool // see Expect

	reads      reads
	far        farReads
	forwarding forwarding
	refusal    refusal
}

// New returns an empty queue. The clock must be the gate's.
func New[C Command](connection Connection, g *gate.Gate, clock func() wire.Time) *Queue[C] {
	return &Queue[C]{connection: connection, gate: g, clock: clock}
}

// Idle reports whether a command that arrives now has its turn at once. Unless the queue
// AwaitsMore, the host then tries to answer it, and adds it only if that fails.
func (q *Queue[C]) Idle() bool { return len(q.commands) == 0 }

// IsFirst reports whether every command before one has been answered.
func (q *Queue[C]) IsFirst(c C) bool { return !q.Idle() && q.commands[0].place() == c.place() }

// HasOnly reports whether a command is the only one without a reply.
func (q *Queue[C]) HasOnly(c C) bool { return len(q.commands) == 1 && q.IsFirst(c) }

// First returns the oldest command of a queue that is not Idle.
func (q *Queue[C]) First() C { return q.commands[0] }

// Last returns the newest command that has not been answered, if there is one.
func (q *Queue[C]) Last() (c C, exists bool) {
	if q.Idle() {
		return c, false
	}
	return q.commands[len(q.commands)-1], true
}

// Add takes the next command of the connection.
func (q *Queue[C]) Add(c C) {
	p := c.place()
	tried := q.Idle() && !p.Unready && !q.AwaitsMore
	if q.overdue && p.Kind == Write {
		q.overdue = false
		q.refusal.current().refuseFrom(q.added)
	}
	q.expects = false
	q.added++
	p.number = q.added
	p.pipeline = q.refusal.current()
	p.strict = q.strict
	q.commands = append(q.commands, c)
	if p.Kind == Write {
		q.writes++
	}
	if q.HasResponder != nil && q.isRefused(p) {
		q.forwarding.through = p.number
	}
	if tried {
		q.start(c, false)
	}
	q.Advance()
}

// Finish takes back a command for which End has been called. Advance must follow.
func (q *Queue[C]) Finish(c C) {
	p := c.place()
	p.finished = true
	q.noteFinished(p)
	q.noteTrip(p)
	q.forwarding.noteFinished(p)
	switch p.outcome {
	case Refused:
		q.beginRefusing(p.pipeline)
	case Failed:
		q.doomed = len(q.commands) - q.started
	}
}

// Advance replies to the finished commands at the front, and starts those whose turn has come.
func (q *Queue[C]) Advance() {
	for len(q.commands) > 0 && q.connection.Alive() && !q.WithholdsReply() {
		if front := q.commands[0]; front.place().finished && front.place().outcome == Returned {
			if !q.takeBack() {
				break
			}
		} else if front.place().finished {
			front.Reply()
			q.started--
			q.dequeue()
		} else if !q.startNext() {
			break
		}
	}
	q.issueTickets()
}

// startNext reports whether there was a command that could start.
func (q *Queue[C]) startNext() bool {
	if q.started == len(q.commands) {
		return false
	}
	c := q.commands[q.started]
	if c.place().Unready {
		return false
	}
	if q.started > 0 && !q.joinsRun(c.place()) {
		return false
	}
	doomed := q.doomed > 0
	switch {
	case q.started == 0 && c.place().Kind != Write && c.Answer():
		q.dequeue()
	case c.place().Unready:
		return false
	default:
		q.start(c, doomed)
	}
	if doomed {
		q.doomed--
	}
	return true
}

// joinsRun reports whether the next command may start before those that have are done.
func (q *Queue[C]) joinsRun(next *Place) bool {
	front := q.commands[0].place()
	if front.forwarded {
		return q.joinsForwarded(next)
	}
	if front.Kind != Write && front.Kind != Relayed && !front.between {
		return false
	}
	if q.commands[q.started-1].place().EndsRun {
		return false
	}
	switch next.Kind {
	case Write:
		return q.HasEnoughWork == nil || !q.HasEnoughWork()
	case Known, Relayed:
		return true
	case Read:
		return q.writes > 0 || next.number <= q.far.through
	}
	return false
}

func (q *Queue[C]) start(c C, doomed bool) {
	p := c.place()
	switch {
	case p.Kind != Read:
	case q.started == 0:
		p.between = !doomed && q.planRead(p)
	case q.commands[0].place().forwarded:
		p.forwarded, p.isAhead = true, true
	default:
		p.between = true
	}
	q.started++
	if p.Kind == Write {
		q.writes--
	}
	switch {
	case p.Kind == Known:
		p.finished = true
	case p.Vetoed():
		q.abort(c, BehindRefusal)
	case doomed && p.Kind != Local: // one that Answer left is a refusal, and must end as one
		q.abort(c, BehindFailure)
	default:
		c.Start()
	}
}

func (q *Queue[C]) abort(c C, cause Cause) {
	c.Abort(cause)
	p := c.place()
	p.finished = true
	if p.Kind == Write {
		p.End(Refused)
		q.beginRefusing(p.pipeline)
	}
}

func (q *Queue[C]) dequeue() {
	q.commands = q.room.Pop(q.commands)
	q.reads.ticketed = max(q.reads.ticketed-1, 0)
}

// WaitingWrites visits the writes that have not started, in order.
func (q *Queue[C]) WaitingWrites() iter.Seq[C] {
	return func(yield func(C) bool) {
		if q.writes == 0 {
			return
		}
		for _, c := range q.commands[q.started:] {
			if c.place().Kind == Write && !yield(c) {
				return
			}
		}
	}
}

// Started visits the commands that have started and have not been answered, in order.
func (q *Queue[C]) Started() iter.Seq[C] { return slices.Values(q.commands[:q.started]) }

// Waiting visits the commands that have not started, in order.
func (q *Queue[C]) Waiting() iter.Seq[C] { return slices.Values(q.commands[q.started:]) }
