package server

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/sys/access"
)

// This file follows each command for package diagnosis. A read that is answered at once is only counted.

// A trail is what is noted of a command that waits.
type trail struct {
	present, longest diagnosis.Cause
	since, lasted    time.Duration // of those two

	wordsSize int      // see kv.WordsSize
	words     []string // if they are not kept otherwise
	rejected  bool     // on its arrival, when that was counted
	blocks    bool     // its client has asked to wait
}

// await ends one wait, and begins the next. A turn that has come at once was no wait.
func (t *trail) await(cause diagnosis.Cause, now time.Duration) {
	took := now - t.since
	if took > t.lasted || took == t.lasted && t.present != diagnosis.Turn {
		t.longest = t.present
		t.lasted = took
	}
	t.present = cause
	t.since = now
}

// waits count the reads that waited, by cause.
type waits [diagnosis.Causes]struct {
	reads atomic.Uint64
	time  atomic.Int64
}

func (c *conn) userName() string {
	if c.user == nil {
		return access.DefaultUser
	}
	return c.user.Name
}

// A streak is a run of one command by one user. It reaches its tally once for each packet, since an
// atomic addition and a comparison of names for each read would cost a hundredth of the read.
type streak struct {
	command *kv.Command
	user    *access.User
	tally   *diagnosis.Tally
	calls   uint64 // that the tally lacks
}

func (s *streak) goesOn(r *request, user *access.User) bool {
	return r.command != nil && r.command == s.command && user == s.user
}

func (s *streak) publish() {
	if s.calls > 0 {
		s.tally.Calls.Add(s.calls)
		s.calls = 0
	}
}

// beginStreak must come before a request is turned into anything else.
func (c *conn) beginStreak(r *request) {
	c.streak.publish()
	use := diagnosis.Use{User: c.userName(), Command: "UNKNOWN"}
	switch {
	case c.isStranger(): // It gets no memory for each command that it can name.
		use.User = ""
	case r.command != nil:
		use.Command = r.command.Name
	case r.local != nil:
		use.Command = r.local.name
	}
	c.streak = streak{command: r.command, user: c.user, tally: c.tallies.Find(use)}
}

// noteReply counts a read's hit or miss, and any command's error.
func (c *conn) noteReply(r *request, reply []byte) {
	switch {
	case len(reply) < 3:
	case reply[0] == '-':
		r.tally.Errors.Add(1)
	case reply[0] == '_' || reply[0] == '$' && reply[1] == '-':
		if r.is(kv.Read) {
			c.counters.misses.Add(1)
		}
	}
}

// readSmall is readLocally with the connection's own reader.
func (c *conn) readSmall(r *request) (answered bool) {
	start := len(c.out)
	answered = c.readLocally(r, &c.reader)
	if answered && !isValue(c.out[start:]) {
		c.noteReply(r, c.out[start:])
	}
	return answered
}

func isValue(reply []byte) bool { return len(reply) > 1 && reply[0] == '$' && reply[1] != '-' }

// timeLargeRead is readLarge.
func (c *conn) timeLargeRead(r *request) (answered bool) {
	clock := c.server.options.Backend
	started := clock.Now().Mono
	if r.trail != nil { // It is pending, and will be noted as that.
		r.trail.await(diagnosis.Work, started)
		defer c.order.ForgetTime()
		return c.readLarge(r)
	}
	if answered = c.readLarge(r); answered {
		c.noteWait(r, diagnosis.Work, clock.Now().Mono-started, func() []string { return diagnosis.Shorten(r.args) })
	}
	return answered
}

// beginTrail takes the request of which p is the copy.
func (p *pending) beginTrail(r *request) {
	p.tally = r.tally
	p.trail = &p.ownTrail
	*p.trail = trail{present: diagnosis.Turn, since: p.arrived, rejected: r.err != nil}
	switch {
	case p.pop != nil, p.is(kv.Await):
		p.trail.blocks = true
	case p.is(kv.Write):
		p.trail.wordsSize = kv.WordsSize(r.args)
	case p.query != nil, p.scan != nil:
		p.trail.words = diagnosis.Shorten(r.args)
		p.trail.blocks = p.query != nil && slices.ContainsFunc(r.args, func(arg []byte) bool { return resp.Is(arg, "BLOCK") })
	}
}

// causeOf returns what a command that is being launched will wait for.
func (c *conn) causeOf(p *pending) diagnosis.Cause {
	switch {
	case p.scan != nil:
		return diagnosis.Work
	case !p.is(kv.Read), p.Between():
		return diagnosis.Log
	case p.verdict == gate.Held:
		return diagnosis.Write
	case c.server.options.Gate.Leased(c.now()):
		return diagnosis.Roster
	}
	return diagnosis.Lease
}

// endTrail follows a pending command's reply. A local command is never logged, since it may have a password.
func (c *conn) endTrail(p *pending) {
	t, now := p.trail, c.now().Mono
	switch {
	case t.rejected:
	case p.failure != nil, p.err != nil:
		p.tally.Errors.Add(1)
	default:
		c.noteReply(&p.request, p.reply)
	}
	if p.command == nil || p.err != nil || t.blocks {
		return
	}
	t.await(diagnosis.Turn, now)
	c.noteWait(&p.request, t.longest, now-p.arrived, p.words)
}

func (p *pending) words() []string {
	switch {
	case p.trail.words != nil:
		return p.trail.words
	case p.is(kv.Write):
		return diagnosis.Shorten(kv.LastWords(p.encoded, p.trail.wordsSize))
	}
	return diagnosis.Shorten(p.args)
}

func (c *conn) noteWait(r *request, cause diagnosis.Cause, took time.Duration, words func() []string) {
	s := c.server
	r.tally.Time.Add(int64(took))
	if r.is(kv.Read) {
		s.waits[cause].reads.Add(1)
		s.waits[cause].time.Add(int64(took))
	}
	if id, isSlow := s.slowLog.Admit(c.now().Mono, took, !r.is(kv.Read)); isSlow {
		s.slowLog.Add(diagnosis.Entry{
			ID: id, At: time.Now(), Took: took, Cause: cause, Words: words(), Use: r.tally.Use,
			Address: c.socket.RemoteAddr().String(), ClientName: c.badge.name.get(),
		})
	}
}
