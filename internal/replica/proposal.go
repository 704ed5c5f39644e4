package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/intake"
	"github.com/perchdb/perch/internal/sys/cpucache"
)

// A proposal is one of this node's writes, from when it is begun until it has run. It
// takes one slot, and may be a batch of many clients' commands (R26).
type proposal struct {
	write wire.Write
	slot  wire.Slot // once it is chosen

	// The applier gives replies, and the loop gives failures, such as a timeout. Whichever
	// takes a caller's done first answers it. The lock guards only those and their count.
	mu         sync.Mutex
	callers    []caller // one for each command, in their order
	unanswered int      // how many of those have a done

	since    time.Duration
	deadline time.Duration // no caller's is earlier
	size     int           // its commands' sizes, as if each were a write
	finished bool
	chore    bool

	hasLateCaller bool
}

// A caller is whoever waits for one command.
type caller struct {
	done       machine.Done // nil once called
	late       machine.Done // if set, it gets a reply that comes after that
	deadline   time.Duration
	connection uint64       // of a client's write that keeps an order
	claim      intake.Claim // if it is a client's write
	isClient   bool         // so done may be called on any goroutine
}

// join adds a command to the batch that is forming. If it does not fit, it begins the next.
func (o *origin) join(command []byte, c caller, now time.Duration) {
	if !o.builder.Fits(command) {
		o.seal()
	}
	if o.forming == nil {
		o.forming = &proposal{since: now, deadline: c.deadline, callers: o.callers}
	}
	o.builder.Add(command)
	o.enrol(o.forming, c, wire.CommandSize(len(command)))
}

// widen comes before a command joins a batch. A batch waits for the responders of all its keys. Later
// writes must wait for those anyway (R5), but earlier ones need not. So a command that adds responders begins a new batch.
func (o *origin) widen(view *roster.View, quote machine.Quote) {
	if len(view.Ranges) == 1 || o.widest == view.Everyone() {
		return
	}
	before := o.widest
	for _, key := range quote.Footprint().Keys {
		o.widest = view.Widen(o.widest, view.Audience(key))
	}
	if o.widest != before {
		o.seal()
	}
}

// endRound sends what has come on its way, unless the last batch has only just left: see package batching.
func (o *origin) endRound(now time.Duration) {
	o.held.endRound()
	if o.forming == nil {
		o.widest = nil
	} else if o.gatherTime(now) == 0 {
		o.endBatch()
		o.sealedAt = now
	}
}

// gatherTime returns for how much longer the batch that is forming may wait for commands.
func (o *origin) gatherTime(now time.Duration) time.Duration {
	if o.forming == nil {
		return tick
	}
	return max(o.sealedAt+o.pace.Gap()-now, 0)
}

// endBatch is seal, after which any command may begin the next batch.
func (o *origin) endBatch() {
	o.seal()
	o.widest = nil
}

// seal numbers the batch that is forming, if there is one. It never changes afterwards, so every copy that is sent is the same.
func (o *origin) seal() {
	p := o.forming
	if p == nil {
		return
	}
	o.forming = nil
	p.write.Command = o.builder.Seal()
	scratch := p.callers
	p.callers = slices.Clone(scratch)
	clear(scratch)
	o.callers = scratch[:0]
	o.number(p)
}

// proposeAlone gives a write a slot to itself.
func (o *origin) proposeAlone(w wire.Write, c caller, now time.Duration) *proposal {
	o.seal() // That batch may have an earlier command of the same connection.
	p := &proposal{write: w, since: now, deadline: c.deadline}
	o.enrol(p, c, w.Size())
	o.number(p)
	return p
}

func (o *origin) enrol(p *proposal, c caller, size int) {
	p.callers = append(p.callers, c)
	p.unanswered++
	p.hasLateCaller = p.hasLateCaller || c.late != nil
	p.deadline = min(p.deadline, c.deadline)
	p.size += size
	o.flight.Commands++
	o.flight.Bytes += size
}

func (o *origin) number(p *proposal) {
	o.lastSeq++
	p.write.Origin = o.self
	p.write.Seq = o.lastSeq
	p.write.Level = o.levels.Active // R29
	p.write.KeepPacking()
	o.unchosen = append(o.unchosen, p)
	o.waiting = append(o.waiting, p)
}

// finish ends a proposal that is chosen. The callers that have had no answer get this one.
func (o *origin) finish(p *proposal, reply []byte, err error) {
	if p.finished {
		return
	}
	p.finished = true
	o.flight.Commands -= len(p.callers)
	o.flight.Bytes -= p.size
	if p.chore {
		o.choreBytes -= p.size
	}
	for i := range p.callers {
		p.callers[i].claim.Release()
	}
	if p.owesAnswers() {
		for i := range p.callers {
			p.answer(i, reply, o.failure(p, i, err))
		}
	}
}

// Claim implements apply.Callers.
func (p *proposal) Claim(command int) machine.Done {
	if command == 0 {
		cpucache.FetchToWrite(p.callers)
	}
	if done := p.claimInTime(command); done != nil {
		return done
	}
	return p.callers[command].late
}

// claimInTime returns nil unless a client still waits for the command.
func (p *proposal) claimInTime(command int) machine.Done {
	if !p.callers[command].isClient {
		return nil
	}
	return p.takeDone(command)
}

// divertOthers wraps the answers of the callers that are no clients, since the applier claims none of those.
func (p *proposal) divertOthers(wrap func(*caller) machine.Done) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range p.callers {
		if c := &p.callers[i]; !c.isClient {
			c.done = wrap(c)
		}
	}
}

func (p *proposal) takeDone(i int) machine.Done {
	p.mu.Lock()
	defer p.mu.Unlock()
	done := p.callers[i].done
	if done != nil {
		p.callers[i].done = nil
		p.unanswered--
	}
	return done
}

func (p *proposal) answer(i int, reply []byte, err error) {
	if done := p.takeDone(i); done != nil {
		done(reply, err)
	}
}

func (p *proposal) answerAll(err error) {
	for i := range p.callers {
		p.answer(i, nil, err)
	}
}

// expire answers the callers whose time is up. Their commands go on.
func (o *origin) expire(p *proposal, now time.Duration) {
	if now < p.deadline {
		return
	}
	for i := range p.callers {
		if now >= p.callers[i].deadline {
			p.answer(i, nil, o.failure(p, i, errTimedOut))
		}
	}
}

func (p *proposal) owesAnswers() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.unanswered > 0
}
