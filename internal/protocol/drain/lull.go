package drain

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/profile"
)

const (
	// LookInterval is the time between two calls of Drain.Look.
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

// A lull finds a moment at which a connection can end without cutting a pipeline in two.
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
type lull struct {
	// Commands are numbered from 1, in the order of arrival. Invariant: answered <= taken.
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

func (l *lull) take(now time.Duration) uint64 {
	l.taken++
	l.lastInput = now
	return l.taken
}

// start is for a write that a client would resend, and for a WATCH.
func (l *lull) start(number uint64, now time.Duration) {
	l.lastStart = now
	if number > l.cleared {
		l.open = true
		l.lastWrite = now
		l.mayBeStalled = true
	}
}

// A sight is a connection at one look.
type sight struct {
	now           time.Duration
	more          bool // see View.HasMore
	sendingTime   time.Duration
	inTransaction bool

	// A write waits to start. The oldest arrived at waitingSince.
	waiting      bool
	waitingSince time.Duration

	stays     bool // the connection is not about to be closed, nor its client to be sent away
	mayResend bool // it is to end, and its client is likely to resend the waiting write if that goes wrong
	mayLinger bool // it is to end, but need not do so before MaxStall
}

// look brings the verdicts up to date.
func (l *lull) look(s sight) {
	l.whole++
	if s.more {
		l.whole = 0
	}
	silentFor := s.now - l.lastInput
	if s.more {
		silentFor = 0
	}
	if s.waiting {
		l.mayBeStalled = false
		l.open = l.open || l.lingering
	}
	sendsOn := s.waiting && s.now-silentFor-s.waitingSince > MaxWait-Silence
	l.isSending = (l.isSending || sendsOn) && silentFor < sendingPause
	switch {
	case s.inTransaction:
		l.open = true
	case s.mayResend && !l.open:
	case s.mayResend && (silentFor >= Silence || s.now-l.lastWrite >= OpenFor):
		l.refused = l.taken
	case s.waiting && silentFor >= Silence && (l.open || s.stays):
		l.clear()
	case !l.open:
	case s.waiting:
		l.refusing = s.now-silentFor+Silence > s.waitingSince+MaxWait
	case l.isSending && s.now-l.lastWrite < s.sendingTime:
	case s.now-l.lastWrite >= maxOpen:
		l.close()
	case s.now-l.lastWrite >= OpenFor && (l.whole >= wholeLooks || silentFor >= Silence):
		l.close()
	}
	l.lingering = s.mayLinger && l.mayBeStalled && s.now-l.lastWrite < MaxStall
}

// clear lets the commands that have arrived run, as one whole pipeline.
func (l *lull) clear() {
	l.cleared = l.taken
	l.close()
}

// close makes the next command the first of a pipeline.
func (l *lull) close() {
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

// judge returns the verdict on a write, for now.
func (l *lull) judge(number uint64) Verdict {
	switch {
	case number <= l.cleared:
		return Run
	case l.refusing, number <= l.refused, number <= l.owed:
		return Refuse
	}
	return Wait
}
