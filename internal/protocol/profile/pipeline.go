package profile

import (
	"cmp"
	"time"
)

// A Pipeline follows the commands that a client awaits together, and says when they must be answered.
//
// A client that times out sends its whole pipeline again, on any connection to any server. No server can tell that
// copy from new commands. So there is one rule: a pipeline that has written is answered in full before its client's
// time-out, and no write starts that cannot be answered by then.
//
// Example: go-redis sends "INCR n; BLPOP jobs 10", and waits for 5 s. After 4.5 s the pop gets TRYAGAIN.
//
// The Redis protocol marks no pipeline's end. One begins with input that arrives when the client is owed nothing.
type Pipeline struct {
	beganAt  time.Time // the client's time-out counts from this at the earliest
	commands int

	hasWritten   bool
	mayBeTheRest bool // of a pipeline that has written, and was answered before all of its packets had come

	// go-redis gives a blocking command that it sends by itself that command's time-out and more, and never resends it.
	isLoneWait bool

	goesOn bool // the socket had more of it when the server last looked

	attemptTime time.Duration // zero until the connection has had one

	inputAt     time.Time // of the last packet
	lastWriteAt time.Time // when the last pipeline that wrote was answered
	backedUpAt  time.Time // when the server last left input unread
}

// A Connection is what a Pipeline asks of a node or an edge. Each of the first two takes a system call.
type Connection interface {
	// UnreadBytes returns how much input the server has yet to read.
	UnreadBytes() int

	// UnacknowledgedBytes returns how much output the client's machine has yet to take.
	UnacknowledgedBytes() int

	// OldestOwed returns when the oldest command without a reply arrived, if there is one.
	OldestOwed() (_ time.Time, isOwed bool)
}

const (
	// A client that has so many bytes of replies yet to take is still sending.
	manyUnacknowledged = 16 << 10

	// LongPipeline is the number of commands from which a pipeline is unlikely to arrive in one piece.
	LongPipeline = 64

	// HeldUpPause is the silence that ends a pipeline which MayBeHeldUp.
	HeldUpPause = ReplyTime / 2
)

// A Packet is the input that one read has brought.
type Packet struct {
	At            time.Time
	BeginsCommand bool // all input before it has been taken
	FillsBuffer   bool
}

// NotePacket comes before any of its commands. It reports whether they begin a new pipeline.
func (p *Pipeline) NotePacket(c Connection, client *Profile, packet Packet) (isNew bool) {
	if packet.BeginsCommand && !p.goesOn {
		if oldest, isOwed := c.OldestOwed(); isOwed {
			p.noteCaller(packet.At, oldest)
		} else if p.hasUnreadReplies(c, client) {
			p.noteCaller(packet.At, packet.At)
		} else {
			p.begin(packet.At)
			isNew = true
		}
	}
	p.inputAt, p.isLoneWait = packet.At, false
	p.goesOn = packet.FillsBuffer && c.UnreadBytes() > 0
	return isNew
}

func (p *Pipeline) begin(now time.Time) {
	mayBeTheRest := !p.lastWriteAt.IsZero() && now.Sub(p.lastWriteAt) < SendingTime
	*p = Pipeline{beganAt: now, lastWriteAt: p.lastWriteAt, attemptTime: p.attemptTime, mayBeTheRest: mayBeTheRest}
}

// hasUnreadReplies is true of a client that is still sending a pipeline, whose earlier commands have all been answered.
// A short pipeline of reads is spared the system call.
func (p *Pipeline) hasUnreadReplies(c Connection, client *Profile) bool {
	matters := p.commands > 1 && p.WouldRepeat(client) || p.commands >= LongPipeline && client.MayTimeOut()
	return matters && c.UnacknowledgedBytes() > manyUnacknowledged
}

// NoteBacklog says that the server has not been reading. What it reads next may have been sent long ago.
func (p *Pipeline) NoteBacklog(now time.Time) { p.backedUpAt = now }

// MayBeHeldUp reports whether more of the pipeline may be on its way although it was sent long ago, since the server was not reading.
// Its last reply must then wait for a HeldUpPause. Otherwise the rest would pass for a new pipeline, with all of its time ahead.
func (p *Pipeline) MayBeHeldUp(client *Profile, now time.Time) bool {
	return p.WouldRepeat(client) && now.Sub(p.backedUpAt) < SendingTime && p.Age(now) > ReplyTime
}

// Silence returns for how long no input has come. At its deadline, a pipeline cannot wait for a pause any longer.
func (p *Pipeline) Silence(client *Profile, now time.Time) time.Duration {
	if p.WouldRepeat(client) && !now.Before(p.Deadline(client)) {
		return p.Age(now)
	}
	return now.Sub(p.inputAt)
}

// noteCaller is for input that begins with a new command, while the oldest that is unanswered arrived at some time.
//
// A connection that many callers share may never be owed nothing. So its pipeline begins later and later, as long as the
// server keeps up with it. One pipeline cannot look like that, since it arrives within SendingTime or is left unread.
func (p *Pipeline) noteCaller(now, oldest time.Time) {
	start := now.Add(-SendingTime)
	if oldest.Before(start) {
		start = oldest
	}
	if start.After(p.beganAt) && now.Sub(p.backedUpAt) > ReplyTime {
		p.beganAt = start
	}
}

// NoteCommand comes first for each command.
func (p *Pipeline) NoteCommand() { p.commands++ }

// NoteWrite is for a command that would apply twice if it were sent again.
func (p *Pipeline) NoteWrite() { p.hasWritten = true }

// NoteWait is for a blocking command.
func (p *Pipeline) NoteWait(isLastInput bool) { p.isLoneWait = p.commands == 1 && isLastInput }

// HeedsReplies reports whether NoteReply would do anything.
func (p *Pipeline) HeedsReplies(client *Profile) bool {
	return p.hasWritten && client.MayTimeOut() || client.traits().perReply
}

// NoteReply is for each reply, or for several that leave together.
func (p *Pipeline) NoteReply(client *Profile, now time.Time) {
	if p.hasWritten {
		p.lastWriteAt = now
	}
	if client.traits().perReply {
		p.beganAt = now
	}
}

// NoteLastReply comes before the client can have the only reply that it is still owed. So input that is here by now is no new pipeline.
func (p *Pipeline) NoteLastReply(c Connection, client *Profile) {
	if p.WouldRepeat(client) || p.commands > 1 {
		p.goesOn = c.UnreadBytes() > 0
	}
}

// Age returns for how long the client has been waiting.
func (p *Pipeline) Age(now time.Time) time.Duration { return now.Sub(p.beganAt) }

// WouldRepeat reports whether a write would run twice if the client timed out.
func (p *Pipeline) WouldRepeat(client *Profile) bool {
	return (p.hasWritten || p.mayBeTheRest) && !p.isLoneWait && client.MayTimeOut()
}

// Deadline returns when the last reply must leave. It is zero unless the client WouldRepeat.
func (p *Pipeline) Deadline(client *Profile) time.Time {
	if !p.WouldRepeat(client) {
		return time.Time{}
	}
	return p.beganAt.Add(max(client.TimeOut()-Margin, AnswerBy))
}

// TimeToOutwait is for a lone BLMOVE that is about to take an element, which cannot be put back. Near its LoneWaitTimeOut,
// it first waits to see whether its client stays. An attempt that is still in doubt a Margin before that time is given up.
func TimeToOutwait(timeOut, now time.Time, attemptTime time.Duration) time.Duration {
	if left := timeOut.Sub(now); !timeOut.IsZero() && left < Margin+attemptTime {
		return max(left+HangUpTime, 0)
	}
	return 0
}

// NoteAttempt takes how long an attempt of a blocking pop has taken.
func (p *Pipeline) NoteAttempt(took time.Duration) {
	p.attemptTime = min(max(2*took, WriteTime), TakingTime)
}

// AttemptTime returns how long to allow for the next, so that none is given up unless something has failed.
func (p *Pipeline) AttemptTime() time.Duration { return cmp.Or(p.attemptTime, TakingTime) }

// LoneWaitTimeOut returns when a client may give up on a blocking command that it has sent by itself, and send it again; or zero.
// That is no Deadline. Programs that wait for long set another time-out, and a command that only waits may be repeated.
//
// go-redis does so only if the command is sent by Do, which looks the same.
func (p *Pipeline) LoneWaitTimeOut(client *Profile) time.Time {
	if !p.isLoneWait || !client.MayTimeOut() || !client.traits().timesWaits && !client.Resender().IsGoRedis() {
		return time.Time{}
	}
	return p.beganAt.Add(client.TimeOut())
}
