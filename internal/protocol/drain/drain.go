// Package drain ends a client's connection, or pauses its writes, without cutting a pipeline or a transaction in two (R22).
// Nodes, edges and the simulator all go by it. It has no goroutine, lock, socket or clock.
//
//	drain.go        a connection's phases, and the writes that it holds
//	lull.go         where a pipeline is taken to end
//	transaction.go  how long a WATCH or a MULTI is waited for
package drain

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/profile"
)

// A write that has waited is answered before a client with a time-out of 3 s would send it again. Or else it
// starts only after that, when such a client has hung up. A hand-back can need that long: the write may wait almost
// for its lull, and then for the news to reach the other clients.
const (
	afterTimeOut = profile.GoneBy

	// MaxPause is the longest that any command is held.
	MaxPause = profile.MinTimeOut + profile.Margin
)

// A Fate is what a Move means for one connection.
type Fate uint8

const (
	// Spared connections cannot be those of the clients that are moving.
	Spared Fate = iota

	// Paused connections may be plain clients', so they stay open. Their writes run when the move ends.
	Paused

	// Closed connections end. Their writes that were waiting are dropped.
	Closed
)

// A Move sends a node's clients to another. It may yet be called off. The zero value is none.
type Move struct {
	ID   uint64 // differs from that of the move before
	Fate Fate

	IsSealed  bool // clients may be sent away at any moment
	IsClosing bool // the connections whose Fate is Closed are to end now
}

// A View is what the host knows of a connection at one moment.
type View struct {
	Now  time.Duration // since the connection was opened
	Move Move

	// IsBarred says that the client has been sent elsewhere. None of its writes starts any more.
	IsBarred bool

	// Permit is the host's own verdict on any write that a client would resend.
	Permit Verdict

	// The rest is only for Look.

	// IsResender says that the client is known to resend pipelines. RetriesElsewhere says that it does so after RefuseLast.
	IsResender, RetriesElsewhere bool

	// TakesFarewell says that the host will send it an error behind the last reply, if it has written.
	TakesFarewell bool

	// HasMore says that input is waiting, or that a command is incomplete. IsUnread says that this is for want of room in the host.
	HasMore, IsUnread bool

	Transaction Transaction

	// SendingTime takes the place of OpenFor while the client IsSending. It is zero where that would delay others.
	SendingTime time.Duration
}

// A Role is what a command has to do with the end of its connection.
type Role uint8

// The roles.
const (
	Other       Role = iota // it waits only behind a command that is held
	Write                   // it would apply twice if it were sent again
	WatchedExec             // likewise, but no client resends one that has failed
	Watch
	Multi // with nothing behind it
)

func (r Role) opensTransaction() bool { return r == Watch || r == Multi }

// An Action is what the host must do with a command.
type Action uint8

// The actions. No command that is refused has had any effect.
const (
	Hold Action = iota

	Start          // and answer it within MaxWait and a write's time from its arrival
	StartUnhurried // its client has no such time-out

	RefuseMoving
	RefuseLast // and no later write will run on this connection
	RefuseUnpermitted
	RefuseVetoed
)

// A Command is the host's own record of one.
type Command interface {
	// Vetoed reports whether it must be refused, because a command before it was.
	Vetoed() bool
}

// An Entry is an untagged command that is about to start.
type Entry[C Command] struct {
	Command C
	Role    Role
	Number  uint64 // from Take
	Arrived time.Duration
}

type phase uint8

const (
	serving phase = iota // A move may hold its writes for a while.
	leaving              // It ends at its next lull.
)

// A Drain is the state of one connection. The zero value is serving.
//
// The host numbers every untagged command that it cannot answer at once with Take, and asks Admit before it starts one.
// It calls Look every LookInterval while the Drain holds a command, or the connection's Fate is not Spared.
type Drain[C Command] struct {
	phase phase
	lull  lull
	transactions

	// Invariant: their numbers rise, and the first has a Role other than Other.
	held []Entry[C]

	hasWritten   bool // it has started a command that the lull must cover
	pipelines    bool // its client has sent a write without waiting for a reply, before or behind it
	lastWasWrite bool
}

// Take returns the number of a command that has arrived.
func (d *Drain[C]) Take(now time.Duration) uint64 { return d.lull.take(now) }

// NoteHabits takes each command that joins the connection's queue.
func (d *Drain[C]) NoteHabits(isWrite, isBehindOthers bool) {
	if isBehindOthers && (isWrite || d.lastWasWrite) {
		d.pipelines = true
	}
	d.lastWasWrite = isWrite
}

// Answer follows the reply to the oldest command that Take has numbered.
func (d *Drain[C]) Answer() {
	d.lull.answered++
	assert(d.lull.answered <= d.lull.taken, "a command was answered twice")
}

// IsNext reports whether all commands before one have been answered.
func (d *Drain[C]) IsNext(number uint64) bool { return d.lull.answered+1 >= number }

// Leave has the connection end at its next lull. Unless that is urgent, it waits for any transaction.
func (d *Drain[C]) Leave(now time.Duration, isUrgent bool) {
	d.phase = leaving
	if isUrgent && !d.isUrgent {
		d.urge(now)
	}
}

// IsLeaving reports whether the connection is bound to end.
func (d *Drain[C]) IsLeaving() bool { return d.phase == leaving }

// Fate returns what is to become of the connection.
func (d *Drain[C]) Fate(v *View) Fate {
	if d.phase == leaving || v.IsBarred {
		return Closed
	}
	return v.Move.Fate
}

// Admit decides on a command that has not been held. If it says Hold, a later Look decides.
func (d *Drain[C]) Admit(v *View, e Entry[C]) Action {
	if len(d.held) > 0 {
		assert(e.Number > d.held[len(d.held)-1].Number, "commands start out of order")
		d.held = append(d.held, e)
		return Hold
	}
	switch verdict, refusal := d.judge(v, &e); verdict {
	case Run:
		d.start(v, &e)
		return Start
	case Refuse:
		return refusal
	}
	d.held = append(d.held, e)
	return Hold
}

// judge decides on a command when none before it is held. The Action is for a refusal.
func (d *Drain[C]) judge(v *View, e *Entry[C]) (Verdict, Action) {
	if e.Role == Other {
		return Run, Hold
	}
	if d.Fate(v) != Spared {
		if verdict := d.judgeInParting(v, e); verdict != Run {
			return verdict, RefuseMoving
		}
	}
	return v.Permit, RefuseUnpermitted
}

func (d *Drain[C]) judgeInParting(v *View, e *Entry[C]) Verdict {
	verdict := d.lull.judge(e.Number)
	switch {
	case v.IsBarred && (d.lull.open || verdict == Run):
		return Refuse
	case verdict == Wait && e.Role != Write:
		return d.transactions.judge(v.Now, e.Role, d.lull.open)
	}
	return verdict
}

func (d *Drain[C]) start(v *View, e *Entry[C]) {
	if e.Role == Other || e.Role == Multi {
		return
	}
	assert(!v.IsBarred, "a write starts after its client was sent away")
	d.hasWritten = true
	d.lull.start(e.Number, v.Now)
}

// Look gives act each held command whose wait is over, in order.
func (d *Drain[C]) Look(v *View, act func(C, Action)) {
	wasHolding := d.IsHolding()
	d.lookForLull(v)
	for d.IsHolding() {
		first := d.held[0]
		action := d.decide(v, &first)
		if action == Hold {
			break
		}
		d.held[0], d.held = Entry[C]{}, d.held[1:]
		act(first.Command, action)
	}
	// The lull does not close while a write waits, and a steady writer has another waiting at every look.
	if wasHolding && !d.IsHolding() && d.lull.open {
		d.lookForLull(v)
	}
	if v.IsBarred || v.Move.Fate == Closed && (v.Move.IsClosing || v.Move.IsSealed && d.OwesFarewell(v)) {
		d.phase = leaving
	}
}

func (d *Drain[C]) lookForLull(v *View) {
	if d.Fate(v) == Spared {
		return
	}
	isMoved := v.Move.ID != 0
	if isMoved && d.phase == serving {
		d.noteMove(v.Now, v.Move.ID)
	}
	if v.IsUnread && d.lull.open { // The rest of the pipeline may have waited for long. So its time starts afresh.
		d.lull.start(d.lull.taken, v.Now)
	}
	s := sight{now: v.Now, more: v.HasMore, sendingTime: v.SendingTime}
	s.stays = isMoved && d.phase == serving && !v.IsBarred && !v.Move.IsSealed

	// The next master is named before MaxStall is over, so in a move a late write could only be refused.
	mayStillRun := !isMoved && !v.IsBarred
	s.mayLinger = d.Fate(v) == Closed && !d.OwesFarewell(v) && (mayStillRun || d.isLikelyToResend(v))

	if d.IsHolding() {
		first := &d.held[0]
		s.waiting, s.waitingSince, s.mayResend = true, first.Arrived, d.mayResend(v, first)
		s.stays = s.stays && !first.Role.opensTransaction() // The move would have to wait for its EXEC.
	} else {
		s.inTransaction = d.awaits(v.Now, v.Transaction)
	}
	d.lull.look(s)
}

// decide is for the first command that is held.
func (d *Drain[C]) decide(v *View, e *Entry[C]) Action {
	verdict, refusal := d.judge(v, e)
	waited, fate := v.Now-e.Arrived, d.Fate(v)
	switch {
	case e.Command.Vetoed():
		return RefuseVetoed
	case verdict == Run && waited > MaxWait && waited < afterTimeOut && d.awaitsReplies(v.Now):
		return Hold
	case verdict == Run:
		d.start(v, e)
		if waited <= MaxWait && d.isLikelyToResend(v) {
			return Start
		}
		return StartUnhurried
	case verdict == Refuse && refusal == RefuseMoving && v.RetriesElsewhere && d.mayResend(v, e):
		d.phase = leaving
		return RefuseLast
	case verdict == Refuse:
		return refusal
	case waited < MaxWait || waited < MaxPause && fate == Paused:
		return Hold
	case fate == Closed && d.IsQuiet():
		d.phase = leaving // A stock client takes a closed connection to another node, and passes a refusal to its caller.
		return Hold
	}
	return refusal
}

// awaitsReplies is false for a connection that many callers share. Each of its writes would delay the next for ever.
func (d *Drain[C]) awaitsReplies(now time.Duration) bool {
	return now-d.held[len(d.held)-1].Arrived >= Silence
}

// For any other client, a refusal would cost more than it could save.
func (d *Drain[C]) isLikelyToResend(v *View) bool { return v.IsResender || d.pipelines }

func (d *Drain[C]) mayResend(v *View, e *Entry[C]) bool {
	return d.Fate(v) == Closed && e.Role == Write && d.isLikelyToResend(v)
}

// OwesFarewell reports whether the client is to be warned that its connection ends.
func (d *Drain[C]) OwesFarewell(v *View) bool {
	return d.Fate(v) == Closed && d.hasWritten && v.TakesFarewell
}

// IsHolding reports whether any command is held.
func (d *Drain[C]) IsHolding() bool { return len(d.held) > 0 }

// IsLeftWithHeld reports whether all commands before those that are held have been answered.
func (d *Drain[C]) IsLeftWithHeld() bool { return d.IsHolding() && d.IsNext(d.held[0].Number) }

// DropHeld is for a connection that ends without their replies.
func (d *Drain[C]) DropHeld() { d.held = nil }

// IsOpen reports whether more of a pipeline that has written, or of a transaction, may arrive.
func (d *Drain[C]) IsOpen() bool { return d.lull.open }

// IsQuiet reports whether the client would resend no write that has started, if its connection ended now.
func (d *Drain[C]) IsQuiet() bool { return !d.lull.open && d.lull.answered >= d.lull.owed }

// Lingers reports whether the connection should not be closed yet, although it is not open.
func (d *Drain[C]) Lingers() bool { return d.lull.lingering }

// MayStopTaking reports whether the connection is to end once all that it has started is answered.
func (d *Drain[C]) MayStopTaking() bool { return d.phase == leaving && !d.IsOpen() && !d.Lingers() }

// IsSending reports whether the client has gone on sending behind a write that waited, and has not paused since.
func (d *Drain[C]) IsSending() bool { return d.lull.isSending }

// MayFollowAWrite reports whether a command that arrived at a time may be in one pipeline with a write that has started.
func (d *Drain[C]) MayFollowAWrite(arrived time.Duration) bool {
	return arrived-d.lull.lastStart < OpenFor
}

func assert(holds bool, what string) {
	if !holds {
		panic("drain: " + what)
	}
}
