package sim

import (
	"math"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/wire"
)

// Link is the way from one node to another, in one direction. Its fields are
// its faults, and a script may set them at any time. Without any, nothing is lost
// and each lane keeps its order.
type Link struct {
	Faults

	from, to *Node
	held     []*wire.Message           // kept back by a cut that holds
	clearAt  [wire.Lanes]time.Duration // when the lane's last ordered message arrives
	sentAt   [wire.Lanes]time.Duration // when the lane last sent a packet
	windows  [wire.Lanes]window

	freeAt   time.Duration // when the log's lane has sent all that it was given
	carried  uint64
	logBytes int64 // since standBy last looked
	gauge    route.Gauge
	readAt   time.Duration
}

// Faults is what can be wrong with a link.
type Faults struct {
	Delay [wire.Lanes]time.Duration // added to each lane

	// The chance of each mishap for a message.
	Loss, Duplication, Reordering float64

	// DatagramLoss is loss as it looks through package datagram. Most is repaired within
	// milliseconds, and a report or grant that is late holds up no other.
	DatagramLoss float64

	// PacketLoss is loss as it looks through TCP, where UDP is blocked: the lane stops
	// until the packet has been sent again.
	PacketLoss float64

	// Rate, if set, is how many bytes a second each lane but the control lane carries.
	Rate int

	// Proxied hides the link's backlog from its sender, as a proxy with a deep buffer does.
	Proxied bool

	// FirstWindow, if set, is how many bytes a lane that has been quiet may carry
	// in a round trip. That doubles for as long as it is used, as in TCP's slow start.
	FirstWindow int
	Shrunk      bool // fillers do not keep it open, as after losses

	cut CutKind
}

// CutKind says what a cut link does with messages.
type CutKind uint8

const (
	Drop CutKind = iota + 1 // as when connections break
	Hold                    // as when they outlive the cut, and deliver late
)

func (k CutKind) String() string { return [...]string{"whole", "dropping", "holding"}[k] }

// maxHeld stands for a connection's buffers.
const maxHeld = 4096

// Link returns the way from n to another node.
func (n *Node) Link(to *Node) *Link { return n.links[to.index] }

// Links is a set of links that suffer together.
type Links []*Link

// From returns the links from each of some nodes to each of some others.
func From(from, to []*Node) Links {
	var links Links
	for _, a := range from {
		for _, b := range to {
			if a != b {
				links = append(links, a.Link(b))
			}
		}
	}
	return links
}

// Between returns the links both ways between two nodes.
func Between(a, b *Node) Links { return Links{a.Link(b), b.Link(a)} }

// Outbound returns the links on which n sends.
func (n *Node) Outbound() Links { return From([]*Node{n}, n.world.nodes) }

// Inbound returns the links on which n receives.
func (n *Node) Inbound() Links { return From(n.world.nodes, []*Node{n}) }

// Links returns all of n's links.
func (n *Node) Links() Links { return append(n.Outbound(), n.Inbound()...) }

// Links returns every link.
func (w *World) Links() Links { return From(w.nodes, w.nodes) }

func (ls Links) String() string {
	return describeAll(ls, func(l *Link) string { return string(l.from.Name + ">" + l.to.Name) })
}

// Set changes the links' faults, and says why in the trace.
func (ls Links) Set(what string, change func(*Link)) {
	for _, l := range ls {
		change(l)
	}
	if len(ls) > 0 {
		ls[0].from.world.Logf("%s: %v", what, ls)
	}
}

// Cut stops the links. Messages already on their way still arrive.
func (ls Links) Cut(kind CutKind) { ls.Set("cut, "+kind.String(), func(l *Link) { l.cut = kind }) }

// Slow adds a delay to the given lanes, or to all if none is given.
func (ls Links) Slow(by time.Duration, lanes ...wire.Lane) {
	names := describeAll(lanes, func(l wire.Lane) string { return [...]string{"control", "log", "read"}[l] })
	ls.Set("delay "+by.String()+" on lanes "+names, func(l *Link) {
		for lane := range wire.Lanes {
			if len(lanes) == 0 || slices.Contains(lanes, lane) {
				l.Delay[lane] = by
			}
		}
	})
}

// Mend ends all faults of the links, and sends on what they held.
func (ls Links) Mend() {
	ls.Set("mend", func(l *Link) {
		held := l.held
		l.Faults, l.held = Faults{}, nil
		for _, m := range held {
			l.carry(m, 0)
		}
	})
}

// Filter sees each message as it sets out on a hop, and may drop or delay it. A
// message so delayed does not hold up its lane.
type Filter func(from, to *Node, m *wire.Message) (drop bool, delay time.Duration)

// Intercept applies a filter until it is removed, or the world is healed.
func (w *World) Intercept(filter Filter) (remove func()) {
	w.filters = append(w.filters, &filter)
	return func() { w.filters = where(w.filters, func(f *Filter) bool { return f != &filter }) }
}

func (l *Link) send(m *wire.Message) {
	w := l.from.world
	w.mix(uint64(l.from.index)<<16 | uint64(l.to.index)<<8 | uint64(m.Body.Lane()))
	w.traceMessage(l.from, "->", l.to, m)
	w.probeMessage(m)
	var late time.Duration
	for _, filter := range w.filters {
		drop, delay := (*filter)(l.from, l.to, m)
		if drop {
			return
		}
		late += delay
	}
	switch {
	case l.cut == Hold && len(l.held) < maxHeld:
		l.held = append(l.held, m)
	case l.cut != 0 || w.chance(l.Loss):
	default:
		if w.chance(l.Reordering) {
			late += w.scale(time.Millisecond, time.Second)
		}
		l.carry(m, late)
		if w.chance(l.Duplication) {
			l.carry(m, w.scale(time.Millisecond, 3*time.Second))
		}
	}
}

// carry schedules a message's arrival. It reaches whichever process runs on the
// node by then, as one passed on by a third node would.
func (l *Link) carry(m *wire.Message, late time.Duration) {
	w, lane := l.from.world, m.Body.Lane()
	leaves := w.now
	if l.FirstWindow > 0 {
		leaves = l.windows[lane].admit(w.now, m.Weight(), l.FirstWindow, w.RoundTrip(l.from, l.to))
	}
	if l.Rate > 0 && lane != wire.ControlLane {
		leaves = max(leaves, l.sentAt[lane]) + time.Duration(m.Weight())*time.Second/time.Duration(l.Rate)
	}
	if lane == wire.LogLane {
		l.occupy(leaves, m.Weight())
	}
	if l.sentAt[lane] != leaves { // Messages sent at one instant share a packet.
		l.sentAt[lane] = leaves
		l.clearAt[lane] = max(l.clearAt[lane], leaves+l.trip(lane))
	}
	if lane == wire.ControlLane {
		late += l.repairTime()
	}
	w.events.push(l.clearAt[lane]+late, w.newDelivery(l, m).arrive)
}

// occupy notes that the log's lane is busy until the given time with so many more bytes.
func (l *Link) occupy(until time.Duration, bytes int) {
	w := l.from.world
	l.freeAt = max(l.freeAt, until)
	l.logBytes += int64(bytes)
	if until > w.now {
		w.events.push(until, func() { l.carried += uint64(bytes) })
	}
}

// isFull reads the link's gauge, as the transport does.
func (l *Link) isFull() bool {
	now := l.from.world.now
	if now >= l.readAt+route.GaugeInterval {
		l.readAt = now
		l.gauge.Observe(now, route.Reading{Backlog: l.freeAt > now && !l.Proxied, Carried: l.carried})
	}
	return l.gauge.IsFull(now)
}

// standBy does what the transport's fillers do, on links where UDP is blocked.
func (p *process) standBy() {
	n, w := p.node, p.world
	if w.now < p.stoodByAt+route.StandbyInterval {
		return
	}
	var bytes int64
	for _, l := range n.Inbound() {
		bytes += l.logBytes
		l.logBytes = 0
	}
	logRate := int64(float64(bytes) / (w.now - p.stoodByAt).Seconds())
	p.stoodByAt = w.now
	if !slices.ContainsFunc(n.Outbound(), func(l *Link) bool { return l.FirstWindow > 0 }) {
		return
	}
	for to, rate := range route.StandbyRates(n.Name, p.replica.Status().Members, logRate) {
		if rate > 0 {
			n.Link(w.Node(to)).keepOpen(float64(rate))
		}
	}
}

func (l *Link) keepOpen(rate float64) {
	if c := &l.windows[wire.LogLane]; !l.Shrunk {
		c.size = max(c.size, 4*int(rate*l.from.world.RoundTrip(l.from, l.to).Seconds())) // admit halves it
	}
}

// A window is what a lane may send in the round trip that began at a time.
type window struct {
	began      time.Duration
	size, used int
}

// admit returns when the last of a message's bytes may leave.
func (c *window) admit(now time.Duration, bytes, first int, roundTrip time.Duration) time.Duration {
	if now >= c.began+roundTrip {
		*c = window{began: now, size: max(first, c.size/2, 2*c.used)}
	}
	for c.used += bytes; c.used > c.size; {
		*c = window{began: c.began + roundTrip, size: 2 * c.size, used: c.used - c.size}
	}
	return max(now, c.began)
}

func (l *Link) trip(lane wire.Lane) time.Duration {
	w := l.from.world
	roundTrip := w.RoundTrip(l.from, l.to)
	trip := roundTrip/2 + l.Delay[lane]
	if l.from.region != l.to.region {
		trip += w.between(0, w.jitter)
	}
	for w.chance(l.PacketLoss) {
		trip += l.resendTime()
	}
	if lane != wire.ControlLane {
		trip += l.repairTime()
	}
	return trip
}

// resendTime is what a loss costs if the sender must learn of it. It does so from a later
// packet's acknowledgement, and allows a quarter of a round trip for reordering.
func (l *Link) resendTime() time.Duration {
	return l.from.world.RoundTrip(l.from, l.to)*5/4 + 10*time.Millisecond
}

// repairTime returns how much later a datagram arrives for being lost, if it is.
func (l *Link) repairTime() (delay time.Duration) {
	w := l.from.world
	if !w.chance(l.DatagramLoss) {
		return 0
	}
	if w.chance(math.Pow(l.DatagramLoss, 4)) { // so were its two repeats and its two late copies
		return l.resendTime()
	}
	return w.between(time.Millisecond, 14*time.Millisecond)
}

// delivery is a message on its way. Most events are deliveries, so they are used
// again, closures and all.
type delivery struct {
	link    *Link
	message *wire.Message
	arrive  func()
	step    func(*process)
}

func (w *World) newDelivery(l *Link, m *wire.Message) *delivery {
	if len(w.spare) == 0 {
		d := &delivery{}
		d.arrive = func() { d.link.to.onLoop(d.link.sourceOf(d.message), d.step) }
		d.step = func(p *process) {
			p.receive(d.link.from, d.message)
			w.spare = append(w.spare, d)
		}
		w.spare = append(w.spare, d)
	}
	d := w.spare[len(w.spare)-1]
	w.spare, d.link, d.message = w.spare[:len(w.spare)-1], l, m
	return d
}

func (p *process) receive(from *Node, m *wire.Message) {
	p.world.traceMessage(p.node, "<-", from, m)
	if m.Via != "" {
		passed := *m // It may arrive twice, and a filter may change it on its next hop.
		m = &passed
	}
	if m.To != p.node.Name && m.Via == p.node.Name {
		if to := p.world.byName[m.To]; to != nil && to != p.node {
			p.node.Link(to).send(m)
		}
		return
	}
	if p.forwarder.Takes(m) {
		p.forwarder.Receive(m)
		return
	}
	p.world.clockRecord.hear(p, m)
	p.replica.Step(m)
}
