package profile

import "time"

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

	lastWriteAt time.Time // when the last pipeline that wrote was answered
	backedUpAt  time.Time // when the server last left input unread
}

// Begin starts the next pipeline.
func (p *Pipeline) Begin(now time.Time) {
	*p = Pipeline{beganAt: now, lastWriteAt: p.lastWriteAt, mayBeTheRest: now.Sub(p.lastWriteAt) < SendingTime}
}

// NoteInput is for all later input.
func (p *Pipeline) NoteInput() { p.isLoneWait = false }

// NoteBacklog says that the server has not been reading. What it reads next may have been sent long ago.
func (p *Pipeline) NoteBacklog(now time.Time) { p.backedUpAt = now }

// MayBeHeldUp reports whether more of the pipeline may be on its way although it was sent long ago, since the server was not reading.
func (p *Pipeline) MayBeHeldUp(now time.Time) bool {
	return now.Sub(p.backedUpAt) < SendingTime && p.Age(now) > ReplyTime
}

// NoteCaller is for input that begins with a new command, while the oldest that is unanswered arrived at some time.
//
// A connection that many callers share may never be owed nothing. So its pipeline begins later and later, as long as the
// server keeps up with it. One pipeline cannot look like that, since it arrives within SendingTime or is left unread.
func (p *Pipeline) NoteCaller(now, oldest time.Time) {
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

// NoteReply is for each reply.
func (p *Pipeline) NoteReply(client *Profile, now time.Time) {
	if p.hasWritten {
		p.lastWriteAt = now
	}
	if client.traits().perReply {
		p.beganAt = now
	}
}

// Commands returns how many the pipeline has so far.
func (p *Pipeline) Commands() int { return p.commands }

// Age returns for how long the client has been waiting.
func (p *Pipeline) Age(now time.Time) time.Duration { return now.Sub(p.beganAt) }

// Deadline returns when the last reply must leave, or zero if the client would repeat no write.
func (p *Pipeline) Deadline(client *Profile) time.Time {
	if !p.hasWritten && !p.mayBeTheRest || p.isLoneWait || !client.MayTimeOut() {
		return time.Time{}
	}
	return p.beganAt.Add(max(client.TimeOut()-Margin, AnswerBy))
}

// LoneWaitTimeOut returns when a client may give up on a blocking command that it has sent by itself, and send it again; or zero.
// That is no Deadline. Programs that wait for long set another time-out, and a command that only waits may be repeated.
func (p *Pipeline) LoneWaitTimeOut(client *Profile) time.Time {
	if !p.isLoneWait || !client.traits().timesWaits || !client.MayTimeOut() {
		return time.Time{}
	}
	return p.beganAt.Add(client.TimeOut())
}
