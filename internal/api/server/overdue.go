package server

import (
	"errors"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Only the log can end a key, so a read that meets an overdue one takes a write's time.
//
//   - Reads of a hot key would each take a slot meanwhile. So they all wait for one ending, and then start again.
//   - Among many keys with lifetimes, a queue's next such read would come before the last was answered. So a queued
//     read has its keys ended from its arrival on, and goes by the time of that, unless its connection is told a later one.
//   - If the state has passed a deadline since then, the read has lapsed: see package sequence.

const (
	// A user's reads end at most maxEndings keys at a time in this way. The leader's chore is quicker for more.
	maxEndings = 4096

	// A read with more overdue keys than this goes through the log itself.
	maxEndedKeys = 256
)

var errNotEnded = errors.New("NOLEASE a key's time has run out, and the log could not end it in time")

// endings has the overdue keys that one user's reads have asked the log to end. Any goroutine may use it.
type endings struct {
	mu      sync.Mutex
	waiting map[uint64][]*pending // by the hash of the first key
}

// overdue returns the time by which a read ends a key. It has no wall time while the clocks are in doubt.
func (o *Options) overdue() wire.Time { return o.Backend.Status().Overdue(o.Backend.Now()) }

// suspect returns the time from which a read may not show a key.
func (o *Options) suspect() wire.Time { return o.Backend.Status().Suspect(o.Backend.Now()) }

// endOverdueKeys is for a read that has just become pending. Unless that is queued behind
// other commands, it may become Unready, until it comes back by the mailbox.
func (c *conn) endOverdueKeys(p *pending) {
	o := &c.server.options
	date := o.overdue()
	now := o.Machine.TimeAt(date)
	if date.Wall == 0 || now == 0 {
		return
	}
	if !p.command.RunsScript(p.args) && p.locals == nil { // Those could compare TIME with a deadline.
		p.arrivalTime = now
	}
	var overdue keyList
	for i, key := range p.keys {
		if kv.IsOverdue(o.State, key, p.hashes[i], now) {
			overdue.keys = append(overdue.keys, key)
			overdue.hashes = append(overdue.hashes, p.hashes[i])
		}
		if len(overdue.keys) > maxEndedKeys {
			return
		}
	}
	if overdue.keys == nil {
		return
	}
	all, name := &c.share.endings, overdue.hashes[0]
	hasItsTurn := p.tagged || c.order.Idle()
	if all.join(name, p, hasItsTurn && !p.cold) {
		o.Backend.Read(kv.EndingRead(p.owner, overdue.keys, now), func(_ []byte, err error) { all.finish(name, err) })
	}
}

// answerPending is answer, but has a read go by the time of its arrival.
func (c *conn) answerPending(p *pending) bool {
	if p.arrivalTime != 0 {
		p.arrivalTime = max(p.arrivalTime, c.told.since(p))
	}
	c.readsAsOf = p.arrivalTime
	defer func() { c.readsAsOf = 0 }()
	return c.answer(&p.request)
}

// mayHaveLargeReply is the sequence.Queue's MayBeLarge.
func (p *pending) mayHaveLargeReply() bool {
	if p.command == nil { // TIME
		return false
	}
	return p.command.RunsScript(p.args) || !kv.HoldsLittle(p.conn.server.options.State, p.keys, p.hashes, smallReply)
}

// A toldTime is the last moment at which a queued command may have told its client the time.
type toldTime struct {
	mono time.Duration
	time int64 // from TimeAt
}

// since returns the time that was told while a command waited, or zero.
func (t toldTime) since(p *pending) int64 {
	if p.arrived > t.mono {
		return 0
	}
	return t.time
}

// noteToldTime follows the reply to a queued command. A script that writes is told the state's time, by which every read goes.
func (c *conn) noteToldTime(p *pending) {
	isScript := p.is(kv.Read) && p.command.RunsScript(p.args)
	if p.isTime() || isScript || p.locals != nil {
		c.noteTold()
	}
	if isScript && p.reply != nil { // It was held or forwarded, and may have told its date.
		c.noteScriptsTime(&p.request, max(p.askedAt, c.server.options.date(p.date.at).Wall))
	}
}

func (c *conn) noteTold() {
	o := &c.server.options
	c.told = toldTime{o.Backend.Now().Mono, o.Machine.TimeAt(o.overdue())}
}

// redateRead keeps a responder or the log from judging a read by an earlier time than its connection was told,
// or than its own TIME will tell. Of a read between writes, redate sees to the latter.
func (c *conn) redateRead(p *pending) {
	mayTellTime := p.locals != nil && !p.Between()
	if !p.is(kv.Read) || !mayTellTime && c.told.since(p) == 0 {
		return
	}
	c.order.ForgetTime()
	counted := p.size
	c.encode(p, &request{all: p.args, args: p.args})
	p.size = counted
	if mayTellTime {
		p.date.toTell = c.server.options.timeToTell(p.date.at)
	}
}

// join reports whether the caller must begin the ending.
func (e *endings) join(name uint64, p *pending, waits bool) (isFirst bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	waiting, isBegun := e.waiting[name]
	if !isBegun && len(e.waiting) == maxEndings {
		return false
	}
	if waits {
		p.Unready = true
		p.awaitsEnding = true
		waiting = append(waiting, p)
	}
	if e.waiting == nil {
		e.waiting = map[uint64][]*pending{}
	}
	e.waiting[name] = waiting
	return !isBegun
}

func (e *endings) finish(name uint64, err error) {
	e.mu.Lock()
	waiting := e.waiting[name]
	delete(e.waiting, name)
	e.mu.Unlock()
	for _, p := range waiting {
		p.failure = err
		p.conn.mail.post(p)
	}
}

// noteEnding is for the finisher, when a read has come back from endOverdueKeys.
func (c *conn) noteEnding(p *pending) {
	p.awaitsEnding = false
	if p.failure != nil { // To try by itself would take as long again.
		p.failure = nil
		p.err = errNotEnded
		c.counters.refused.Add(uint64(len(p.keys)))
		p.keys = nil
		p.Kind, p.Keys = p.kind(), nil
	}
}
