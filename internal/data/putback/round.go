package putback

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// Lifetime is how long a holder tries to put a pop back.
	Lifetime = 24 * time.Hour

	// historyTime is the least for which a History has a pop, unless it is full.
	historyTime = 2 * time.Minute

	lookInterval = 5 * time.Millisecond
	rest         = 250 * time.Millisecond // after a write that has failed

	// A round takes in new claims only so often while the log answers, so that a stream of them cannot starve the old.
	maxJoins = 3

	// It fetches no more replies while it has so many bytes of them.
	maxFetched = fullBytes
)

// A round is a Queue's goroutine. It learns what all its pops have taken, and then pushes that back in one pipeline,
// newest pop first. So a list regains its order, and any number of pops takes a few round trips.
type round struct {
	queue  *Queue
	claims []*Claim // newest first
	joins  int

	isStalled bool // the log has answered none of the last pipeline
	window    int  // how many writes the next may have, after one that has failed; zero for any number

	// failures says when the push to a key last failed. Those keys go last, so that they hold up no others.
	failures map[string]int
	stalls   int

	lacksEscrow bool // as a node has said
	maxJoined   int  // the pushes in one return, after one that has failed; zero for any number

	lost   int // pops, since the last line in the log
	reason string
}

func (r *round) run() {
	for q := r.queue; q.life.Err() == nil; {
		known, doubtful, isOver := r.look()
		r.logLosses()
		switch {
		case isOver:
			return
		case len(known) > 0:
			r.push(known)
		case len(doubtful) > 0:
			r.ask(doubtful)
		default:
			clock.Sleep(q.life, lookInterval)
			continue
		}
		if r.isStalled {
			clock.Sleep(q.life, rest)
		}
	}
}

// look returns the claims whose elements may now be pushed, or else those that the log can be asked about.
func (r *round) look() (known, doubtful []*Claim, isOver bool) {
	q := r.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	r.dropEnded()
	if len(r.claims) == 0 {
		*r = round{queue: q, lost: r.lost, reason: r.reason}
	}
	if len(q.abandoned) > 0 && (r.isStalled || r.joins < maxJoins) {
		if r.joins++; r.isStalled {
			r.joins = 1
		}
		r.claims, q.abandoned = append(r.claims, q.abandoned...), nil
		slices.SortFunc(r.claims, newestFirst)
		r.dropEnded()
	}
	if len(r.claims) == 0 {
		q.isRunning = false
		return nil, nil, true
	}
	size := 0
	for i, c := range r.claims {
		if c.state == taken {
			size += len(c.reply)
			continue
		}
		if size >= maxFetched {
			return r.claims[:i], nil, false
		}
		return nil, slices.DeleteFunc(slices.Clone(r.claims[i:]), func(c *Claim) bool { return c.state != inDoubt }), false
	}
	return r.claims, nil, false
}

// dropEnded needs the lock.
func (r *round) dropEnded() {
	oldest := time.Now().Add(-Lifetime)
	r.claims = slices.DeleteFunc(r.claims, func(c *Claim) bool {
		if c.isOpen() && c.abandonedAt.Before(oldest) {
			r.giveUp(c, "the log has taken no write for them in a day")
			c.end(passed)
		}
		return !c.isOpen()
	})
}

// giveUp counts a claim's loss. It needs the lock.
func (r *round) giveUp(c *Claim, reason string) {
	if !c.hasLost {
		c.hasLost = true
		r.queue.counts.GivenUp++
		r.lost, r.reason = r.lost+1, reason
	}
}

func (r *round) logLosses() {
	if r.lost > 0 {
		r.queue.logger.Error(lossMessage, "pops", r.lost, "reason", r.reason)
		r.lost = 0
	}
}

// send pipelines so many commands, or its window's worth. Heed is called with the lock. It returns the one that has failed, or -1.
func (r *round) send(count int, command func(i int) [][]byte, heed func(i int, reply []byte) (goOn bool)) (failed int) {
	q := r.queue
	if r.window > 0 {
		count = min(count, r.window)
	}
	commands := make([][][]byte, count)
	for i := range commands {
		commands[i] = command(i)
	}
	answered, isOver := 0, false
	q.log.Pipeline(q.life, commands, func(reply []byte) bool {
		if mayRunLater(reply) {
			return false
		}
		q.mu.Lock()
		defer q.mu.Unlock()
		isOver = !heed(answered, reply) || answered+1 == count
		answered++
		return !isOver
	})
	wasStalled := r.isStalled
	r.isStalled = answered == 0
	switch {
	case !isOver:
		r.window = max(answered, 1)
		return answered
	case wasStalled:
		r.window = 0
	default:
		r.window += min(r.window, answered)
	}
	return -1
}

// mayRunLater reports whether another copy of a write may get another reply.
func mayRunLater(reply []byte) bool {
	switch outcome.Of(reply) {
	case outcome.Refused, outcome.DisksFull, outcome.NoLease, outcome.Unknown, outcome.TooOld:
		return true
	}
	return bytes.HasPrefix(reply, []byte("-OOM the command had no effect: this user's share of the memory for ONCE tokens"))
}

func (r *round) ask(claims []*Claim) {
	tick, size := r.queue.log.Tick(), 0
	r.send(len(claims), func(i int) [][]byte { return claims[i].id.question(tick) }, func(i int, reply []byte) bool {
		c := claims[i]
		if c.state == inDoubt && hidesOutcome(reply, time.Since(c.abandonedAt)) {
			r.giveUp(c, "the log no longer has their replies")
		}
		c.learn(c.pop.asLogged(), bytes.Clone(reply))
		size += len(reply)
		return size < maxFetched
	})
}

// hidesOutcome reports whether a pop may have taken elements, although the answer to its question has none.
func hidesOutcome(answer []byte, age time.Duration) bool {
	switch outcome.Of(answer) {
	case outcome.BelowFloor, outcome.ReplyLost, outcome.Forbidden:
		return true
	case outcome.Forfeited:
		return age > historyTime && !bytes.HasPrefix(answer[1:], []byte(NotHeld))
	}
	return false
}

// An owedPush is a Push that is not over.
type owedPush struct {
	*Push
	claim *Claim
}

func (r *round) push(claims []*Claim) {
	var all, held []owedPush
	for _, c := range claims {
		r.preparePushes(c)
		for i := range c.pushes {
			if c.pushes[i].Args != nil {
				all = append(all, owedPush{&c.pushes[i], c})
			}
		}
	}
	if len(all) == 0 { // Every element had begun to leave.
		return
	}
	if len(r.failures) > 0 {
		slices.SortStableFunc(all, func(a, b owedPush) int {
			return cmp.Compare(r.failures[string(a.Args[1])], r.failures[string(b.Args[1])])
		})
	}
	for _, p := range all {
		if p.judge == onlyEscrow || p.judge == eitherJudge && !r.lacksEscrow {
			held = append(held, p)
		}
	}
	if len(held) > 0 {
		r.sendReturns(held)
		return
	}
	tick := r.queue.log.Tick()
	failed := r.send(len(all), func(i int) [][]byte { return all[i].command(tick) }, func(i int, reply []byte) bool {
		r.notePush(all[i], reply)
		return true
	})
	if failed >= 0 {
		r.noteFailure(all[failed])
	}
}

func (r *round) noteFailure(p owedPush) {
	if p.Args == nil {
		return
	}
	if r.stalls++; r.failures == nil {
		r.failures = map[string]int{}
	}
	r.failures[string(p.Args[1])] = r.stalls
}

// sendReturns puts the pushes to each key together, and keeps their order.
func (r *round) sendReturns(pushes []owedPush) {
	var batches []*batch
	latest := map[string]*batch{}
	for _, p := range pushes {
		b := latest[string(p.Args[1])]
		if b == nil || !b.takes(p.Push) || len(b.pushes) == r.maxJoined {
			next := new(batch)
			if b != nil {
				next.follows = b.pushes[len(b.pushes)-1].Push
			}
			b, latest[string(p.Args[1])], batches = next, next, append(batches, next)
		}
		b.add(p)
	}
	tick := r.queue.log.Tick()
	failed := r.send(len(batches), func(i int) [][]byte { return batches[i].command(tick) }, func(i int, reply []byte) bool {
		if r.lacksEscrow = reply[0] == '-' && IsUnknownCommand(string(reply[1:])); r.lacksEscrow {
			for _, p := range pushes {
				if p.judge == onlyEscrow {
					r.endPush(p, forgottenReason)
				}
			}
			return false
		}
		r.noteReturn(batches[i], reply)
		return true
	})
	if failed >= 0 {
		r.noteFailure(batches[failed].pushes[0])
	}
}

const forgottenReason = "the log has forgotten them, or their key has been deleted"

// noteReturn needs the lock.
func (r *round) noteReturn(b *batch, reply []byte) {
	fates, rest, _ := cutText(reply)
	newKey, _, _ := cutText(rest)
	newKey = bytes.Clone(newKey)
	if reply[0] == '-' && len(b.pushes) > 1 && !isAboutKey(reply) { // Together they may be too much work.
		r.maxJoined = len(b.pushes) / 2
		return
	}
	for i, p := range b.pushes {
		switch {
		case p.Args == nil, hasOutgrown(reply), reply[0] == '*' && len(fates) != len(b.pushes), outcome.Of(reply) == outcome.ReplyLost:
		case reply[0] == '-':
			r.endPush(p, string(bytes.TrimSpace(reply[1:])))
		case reply[0] != '*', fates[i] == fateReturned, fates[i] == fateCleared:
			r.endPush(p, "")
		case fates[i] == fateMoved && !r.queue.log.MayWrite(newKey):
			r.endPush(p, "their key has been renamed to one that their user may not write")
		case fates[i] == fateMoved:
			p.Args[1] = newKey
		case fates[i] == fateUnknown && p.judge == onlyEscrow:
			r.endPush(p, forgottenReason)
		case fates[i] == fateUnknown:
			p.judge = onlyHistory
		}
	}
}

// isAboutKey reports whether any push to the same key would get this error.
func isAboutKey(reply []byte) bool {
	return bytes.HasPrefix(reply, []byte("-WRONGTYPE")) || bytes.HasPrefix(reply, []byte("-NOPERM"))
}

// hasOutgrown reports whether a push has had no effect, since its key has grown on its way. Its token may be used up.
func hasOutgrown(reply []byte) bool {
	return bytes.HasPrefix(reply, []byte("-ERR the command outgrew")) || bytes.HasPrefix(reply, []byte("-ERR the command's values grew"))
}

// preparePushes reads the reply without the lock, since nobody else changes a claim that is abandoned and has its elements.
func (r *round) preparePushes(c *Claim) {
	if c.pushes != nil {
		return
	}
	name := c.nonce
	if name == nil {
		name = c.id.token()
	}
	var isCut bool
	c.pushes, isCut = c.pop.pushesFrom(c.sent, c.id, name, c.reply)
	if c.unpushed = len(c.pushes); isCut {
		c.locked(func() {
			if r.giveUp(c, "the connection ended inside the reply, whose first elements its client may have read"); c.unpushed == 0 {
				c.end(passed)
			}
		})
	}
	for i := range c.pushes {
		if p := &c.pushes[i]; p.Piece > 0 {
			c.pushes[i-1].next = p
		}
	}
}

// notePush takes a History's word. It needs the lock.
func (r *round) notePush(p owedPush, reply []byte) {
	switch {
	case reply[0] == ':':
		r.endPush(p, "")
	case hasOutgrown(reply):
		p.nonce++
	case reply[0] == '-':
		r.endPush(p, string(bytes.TrimSpace(reply[1:])))
	case p.judge == eitherJudge:
		p.judge = onlyEscrow
	default:
		r.endPush(p, forgottenReason)
	}
}

// endPush takes the reason why its elements are lost, or "". It needs the lock.
func (r *round) endPush(p owedPush, loss string) {
	c := p.claim
	if p.Args == nil {
		return
	}
	p.Args = nil
	c.unpushed--
	if loss != "" {
		r.giveUp(c, loss)
		for next := p.next; next != nil && next.Args != nil; next = next.next { // An Escrow takes them only in order.
			next.Args = nil
			c.unpushed--
		}
	}
	if c.unpushed > 0 {
		return
	}
	if c.end(passed); !c.hasLost {
		r.queue.counts.PutBack++
	}
}
