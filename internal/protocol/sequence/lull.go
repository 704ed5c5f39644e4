package sequence

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/profile"
)

const (
	// LookInterval is the time between two calls of Lull.Look.
	LookInterval = 20 * time.Millisecond

	// OpenFor is how long the rest of a pipeline may take to arrive after a write has started.
	OpenFor = profile.MinTimeOut

	// MaxStall takes the place of OpenFor where waiting delays no other client.
	MaxStall = profile.MaxStall

	// Silence is how long a client may stall behind a write that waits. That outlasts a packet that is lost three times.
	// It cannot be OpenFor, since the write must then run and be answered before a time-out of 3 s.
	Silence = MaxWait - profile.WriteTime

	// MaxWait is the longest that a write waits to start, if it is to be answered before that time-out.
	MaxWait = profile.MaxWait

	// Input that keeps coming has stopped between two commands if it has at so many looks in a row.
	// The packets of one long pipeline hardly ever do that.
	wholeLooks = 3

	// A client that pauses for this long has stopped sending its pipeline.
	sendingPause = profile.SendingTime

	// A pipeline that is still arriving this long after its last write that ran is given up.
	maxOpen = 2*OpenFor + profile.Margin
)

// A Lull finds a moment at which a connection can end without cutting a pipeline in two (R22).
//
// Some clients send a whole pipeline again if its connection ends before the last reply, whichever
// side ends it. So once a write has started, the rest of its pipeline must arrive and be answered.
// The Redis protocol does not mark a pipeline's end, and no rule can do without a time here:
// a client that stalls between two commands looks exactly like one that is idle.
//
// So a connection stays open for OpenFor after a write has started. A write that arrives meanwhile may end that
// pipeline, so it must be answered. It may also begin another, so running it would keep the connection open.
// It therefore waits, and the client shows which it is:
//
//   - A client that awaits its replies sends nothing more. After Silence its pipeline is whole. It runs, and is answered.
//   - Any other client's writes are refused, until the connection is no longer open.
//
// Writes that arrive after that begin a new pipeline. They wait, and are dropped if the connection ends.
// Until that is near, they too run after Silence.
// A write that waits has had no effect, so a client that gives up on it early may send it again.
//
// To run a write after Silence is still a guess. Its pipeline may have stalled for longer, and the wait has used up much of its
// client's time-out. So a client that is likely to resend gets no such guess: its write is refused, or dropped with the connection.
//
// A connection that has sent no write since its last that ran may still be stalled after OpenFor. It then lingers until MaxStall:
// it holds up no move, but its host does not close it, and a write opens it again.
//
// The host numbers every untagged command with Take, and reports each start of a write. It calls Look and
// Judge only while it means to end the connection, or to make its client leave.
type Lull struct {
	taken, answered uint64

	// The commands through owed must be answered before the connection ends. The writes through cleared may start.
	owed, cleared uint64
	refused       uint64 // the writes through this one may not

	open     bool
	refusing bool // until it is no longer open

	mayBeStalled bool // no write has waited since lastWrite
	lingering    bool
	isSending    bool

	lastWrite, lastInput time.Duration
	lastStart            time.Duration // like lastWrite, but also of a write that was cleared
	whole                int           // see wholeLooks
}

// Take returns the number of a command that has arrived, and could not be answered at once.
func (l *Lull) Take(now time.Duration) uint64 {
	l.taken++
	l.lastInput = now
	return l.taken
}

// Answer follows the reply to the oldest of those.
func (l *Lull) Answer() { l.answered++ }

// IsNext reports whether all commands before one have been answered.
func (l *Lull) IsNext(number uint64) bool { return l.answered+1 >= number }

// Start is for a write that a client would resend, and for a WATCH.
func (l *Lull) Start(number uint64, now time.Duration) {
	l.lastStart = now
	if number > l.cleared {
		l.open = true
		l.lastWrite = now
		l.mayBeStalled = true
	}
}

// A Sight is a connection at one look.
type Sight struct {
	Now time.Duration

	// More says that input is waiting, or that a command is incomplete.
	More bool

	// InTransaction says that the client counts on a WATCH or a MULTI of this connection.
	InTransaction bool

	// Waiting says that a write waits to start. The oldest arrived at WaitingSince.
	Waiting      bool
	WaitingSince time.Duration

	// Stays says that the connection is not about to be closed, nor its client to be sent away.
	Stays bool

	// MayResend says that the connection is to end, and that its client is likely to resend the waiting write if that goes wrong.
	MayResend bool

	// MayLinger says that the connection is to end, but need not do so before MaxStall.
	MayLinger bool

	// SendingTime takes the place of OpenFor while the client IsSending. It is zero where that would delay others.
	SendingTime time.Duration
}

// Look brings the verdicts up to date.
func (l *Lull) Look(s Sight) {
	l.whole++
	if s.More {
		l.whole = 0
	}
	silentFor := s.Now - l.lastInput
	if s.More {
		silentFor = 0
	}
	if s.Waiting {
		l.mayBeStalled = false
		l.open = l.open || l.lingering
	}
	sendsOn := s.Waiting && s.Now-silentFor-s.WaitingSince > MaxWait-Silence
	l.isSending = (l.isSending || sendsOn) && silentFor < sendingPause
	switch {
	case s.InTransaction:
		l.open = true
	case s.MayResend && !l.open:
	case s.MayResend && (silentFor >= Silence || s.Now-l.lastWrite >= OpenFor):
		l.refused = l.taken
	case s.Waiting && silentFor >= Silence && (l.open || s.Stays):
		l.clear()
	case !l.open:
	case s.Waiting:
		l.refusing = s.Now-silentFor+Silence > s.WaitingSince+MaxWait
	case l.isSending && s.Now-l.lastWrite < s.SendingTime:
	case s.Now-l.lastWrite >= maxOpen:
		l.close()
	case s.Now-l.lastWrite >= OpenFor && (l.whole >= wholeLooks || silentFor >= Silence):
		l.close()
	}
	l.lingering = s.MayLinger && l.mayBeStalled && s.Now-l.lastWrite < MaxStall
}

// clear lets the commands that have arrived run, as one whole pipeline.
func (l *Lull) clear() {
	l.cleared = l.taken
	l.close()
}

// close makes the next command the first of a pipeline.
func (l *Lull) close() {
	l.owed = l.taken
	l.open = false
	l.refusing = false
}

// A Verdict says what becomes of a write that is about to start.
type Verdict uint8

// The verdicts.
const (
	Run Verdict = iota
	Wait
	Refuse
)

// Judge returns the verdict on a write, for now.
func (l *Lull) Judge(number uint64) Verdict {
	switch {
	case number <= l.cleared:
		return Run
	case l.refusing, number <= l.refused, number <= l.owed:
		return Refuse
	}
	return Wait
}

// MayFollowAWrite reports whether a command that arrived at a time may be in one pipeline with a write that has started.
func (l *Lull) MayFollowAWrite(arrived time.Duration) bool { return arrived-l.lastStart < OpenFor }

// IsOpen reports whether more of a pipeline that has written may arrive.
func (l *Lull) IsOpen() bool { return l.open }

// IsSending reports whether the client has gone on sending behind a write that waited, and has not paused since.
func (l *Lull) IsSending() bool { return l.isSending }

// IsQuiet reports whether the connection may end now. Its client would resend no write that has started.
func (l *Lull) IsQuiet() bool { return !l.open && l.answered >= l.owed }

// Lingers reports whether a connection should not be closed yet, although it is not open.
func (l *Lull) Lingers() bool { return l.lingering }
