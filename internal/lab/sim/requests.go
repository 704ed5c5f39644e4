package sim

import (
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/facts"
	"github.com/perchdb/perch/internal/protocol/forward"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// requests is a process's part in package link. None of it needs the loop.
type requests struct {
	views     link.Views
	host      link.Host
	caller    *link.Caller
	forwarder forward.Forwarder
	fetcher   *facts.Fetcher
	dialled   map[*Node]*requestLane
}

// A requestLane is one TCP connection of the link. It suffers the faults of the read lane, and filters see each frame as a wire.Query.
type requestLane struct {
	line     *link.Line
	session  *link.Session
	out, in  pipe
	isBroken bool
}

// A pipe is one direction of a requestLane.
type pipe struct {
	lane     *requestLane
	from, to *process
	take     func([]byte) ([]byte, bool)
	receive  func([]byte) error

	isWoken bool
	frames  [][]byte // that a cut keeps back
	cutAt   time.Duration
	clearAt time.Duration
}

const (
	// A connection breaks when a cut that drops has kept its bytes back for ackTimeout.
	ackTimeout = time.Second
	resendTime = 200 * time.Millisecond
)

func (p *process) assembleLink() {
	r := &p.requests
	r.host = link.Host{Views: &r.views, Clock: p.clock, Applied: p.applied, After: p.afterAside}
	r.caller = link.NewCaller(r.host)
	r.dialled = map[*Node]*requestLane{}
	r.forwarder = forward.Forwarder{Caller: r.caller, Clock: p.clock, ThroughLog: p.readThroughLog}
}

func (p *process) applied() wire.Slot {
	_, applied := p.gate.Progress()
	return applied
}

// afterAside schedules work for a goroutine other than the loop.
func (p *process) afterAside(d time.Duration, do func()) {
	p.after(d, func() { p.run(task{fromReads, func(*process) { do() }}) })
}

func (p *process) readThroughLog(command []byte, waited time.Duration, done machine.Done) {
	p.world.probeIf(waited > 0, "forwarded read refused")
	p.after(0, func() { // Neither the loop nor the link can be entered from within.
		p.run(task{fromWrites, func(*process) { p.replica.Read(command, waited, done) }})
	})
}

// readElsewhere does what the server does with a read that it cannot answer.
func (p *process) readElsewhere(r forward.Read, verdict gate.Verdict) {
	if verdict == gate.Lapsed {
		p.readThroughLog(r.Command, 0, r.Done)
		return
	}
	p.dial()
	p.requests.forwarder.Forward(r)
}

func (p *process) hasResponder(keys [][]byte) bool {
	p.dial()
	return p.requests.forwarder.HasResponder(keys)
}

// dial makes the connections that a real node would have open by now. Of two builds, the older stands for one without the link.
func (p *process) dial() {
	for _, n := range p.world.nodes {
		old := p.requests.dialled[n]
		if old != nil && !old.isBroken && old.out.to == n.process || n == p.node || !n.Up() {
			continue
		}
		if p.build == n.process.build && !p.node.AsksNobody && p.node.Link(n).cut == 0 && n.Link(p.node).cut == 0 {
			p.requests.dialled[n] = p.connect(n.process)
		}
	}
}

func (p *process) connect(to *process) *requestLane {
	l := &requestLane{}
	l.line = p.requests.caller.Connect(to.node.Name, l.out.wake)
	l.session = link.NewSession(to.requests.host, p.node.Name, l.in.wake)
	l.out = pipe{lane: l, from: p, to: to, take: l.line.Take, receive: l.session.Receive}
	l.in = pipe{lane: l, from: to, to: p, take: l.session.Take, receive: l.line.Receive}
	aside := func(_ machine.User, work func()) { to.afterAside(time.Millisecond, work) }
	to.serveFacts(l.session, aside)
	forward.Respond(l.session, &forward.Data{
		Gate: to.gate, Clock: to.clock, Parse: to.machine.ParseForwarded, Memory: to.store.GetFromMemory, Disk: to.store.getFromDisk,
		HasKeys: to.store.InMemory, Load: to.loadForRead, Aside: aside,
	})
	return l
}

func (p *process) loadForRead(load machine.Load, done func(isLoaded bool)) bool {
	return p.loaders.StartRead(load, p.clock().Mono, link.Timeout/2, done)
}

func (p *pipe) wake() {
	if p.isWoken {
		return
	}
	p.isWoken = true
	p.from.afterAside(0, func() {
		p.isWoken = false
		for frame, found := p.take(nil); found; frame, found = p.take(nil) {
			if p.frames = append(p.frames, frame); len(p.frames) == 1 {
				p.cutAt = p.from.world.now
				p.transmit()
			}
		}
	})
}

func (p *pipe) transmit() {
	w, l := p.from.world, p.from.node.Link(p.to.node)
	isLost, late := l.filter(&wire.Message{From: wire.Peer{Node: l.from.Name}, To: l.to.Name, Body: &wire.Query{}})
	isLost = isLost || l.cut == Drop || w.chance(l.Loss)
	switch {
	case p.lane.isBroken:
	case isLost && w.now >= p.cutAt+ackTimeout:
		p.lane.hangUp(0)
	case isLost || l.cut == Hold:
		w.After(resendTime, p.transmit)
	default:
		p.clearAt = max(p.clearAt, w.now+l.trip(wire.ReadLane)+late)
		frames := p.frames
		p.frames = nil
		w.events.push(p.clearAt, func() { p.deliver(frames) })
	}
}

func (p *pipe) deliver(frames [][]byte) {
	if p.to.state == ended {
		p.lane.hangUp(p.from.world.OneWay(p.to.node, p.from.node))
	}
	p.to.run(task{fromReads, func(*process) {
		for _, frame := range frames {
			if err := p.receive(frame); err != nil {
				p.to.world.Failf("%s to %s: %v", p.from.node, p.to.node, err)
			}
		}
		if p == &p.lane.out {
			p.lane.in.wake()
		}
	}})
}

// hangUp tells the caller after some time.
func (l *requestLane) hangUp(after time.Duration) {
	l.isBroken = true
	l.out.from.afterAside(after, l.line.Close)
}
