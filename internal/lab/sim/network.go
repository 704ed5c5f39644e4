package sim

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Link is the way from one node to another, in one direction. Its fields are
// its faults, and a script may set them at any time. Without any, nothing is lost,
// and each lane keeps its order.
type Link struct {
	Faults

	// BlocksUDP leaves the link to TCP, where a lane stops until a lost packet has been sent again. Mend leaves it as it is.
	BlocksUDP bool

	from, to *Node
	held     []*wire.Message           // kept back by a cut that holds
	clearAt  [wire.Lanes]time.Duration // when the lane's last ordered message arrives
	sentAt   [wire.Lanes]time.Duration // when the lane last sent a packet
	windows  [wire.Lanes]window

	inflow     inflow
	pacedUntil time.Duration // see pace
	hadOutage  bool
	packets    int // see measuredLoss
}

// Faults is what can be wrong with a link.
type Faults struct {
	Delay [wire.Lanes]time.Duration // added to each lane

	// The chance of each mishap for a message.
	Loss, Duplication, Reordering float64

	// PacketLoss is the share of packets that are lost. See packets.go for what that costs.
	PacketLoss float64

	// FirstWindow, if set, blocks UDP too. It is how many bytes a lane that has been quiet may carry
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
	w.mixMessage(l, m)
	w.traceMessage(l.from, "->", l.to, m)
	w.probeMessage(m)
	drop, late := l.filter(m)
	switch {
	case drop:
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

func (l *Link) filter(m *wire.Message) (drop bool, late time.Duration) {
	for _, filter := range l.from.world.filters {
		drop, delay := (*filter)(l.from, l.to, m)
		if drop {
			return true, 0
		}
		late += delay
	}
	return false, late
}

// carry schedules a message's arrival. It reaches whichever process runs on the
// node by then, as one passed on by a third node would.
func (l *Link) carry(m *wire.Message, late time.Duration) {
	if r := l.roughness(); r != (Roughness{}) && l.hasDatagrams() {
		l.carryPackets(m, r)
	} else {
		l.carryStream(m)
	}
	w := l.from.world
	w.events.push(l.clearAt[m.Body.Lane()]+late, w.newDelivery(l, m).arrive)
}

// carryStream works out when a message arrives over TCP, or over a link that loses nothing.
func (l *Link) carryStream(m *wire.Message) {
	w, lane := l.from.world, m.Body.Lane()
	leaves := w.now
	if l.FirstWindow > 0 {
		leaves = l.windows[lane].admit(w.now, m.Weight(), l.FirstWindow, w.RoundTrip(l.from, l.to))
	}
	if l.sentAt[lane] != leaves { // Messages sent at one instant share a packet.
		l.sentAt[lane] = leaves
		l.clearAt[lane] = max(l.clearAt[lane], leaves+l.trip(lane))
	}
}

// keepOpen does what the transport's fillers do.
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
	trip := l.distance(lane)
	if l.from.region != l.to.region {
		trip += w.between(0, w.jitter)
	}
	return trip + l.stallTime(l.roughness())
}

func (l *Link) distance(lane wire.Lane) time.Duration {
	return l.from.world.OneWay(l.from, l.to) + l.Delay[lane]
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
		d.arrive = func() { d.link.to.onLoop(fromPeer(d.link.from, d.message.Body.Lane()), d.step) }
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
	p.world.clockRecord.hear(p, m)
	if newest := p.world.ledger.newest; newest != nil && m.Cluster == newest.Cluster && m.To == p.node.Name {
		p.calledAt = p.world.now
	}
	if m.From.Node == p.world.operators.leftover && m.To == p.node.Name {
		p.leftoverCalledAt = p.world.now
	}
	p.replica.Step(m)
}
