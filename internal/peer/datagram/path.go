// Package datagram carries reliable streams over UDP, on long links that lose packets.
//
// TCP repairs a loss by asking again, which takes a round trip. Every write in Perch waits
// for several links, so even one loss in ten thousand packets shows in its p99. This package
// sends the repair before it knows that one is needed. It has four defences, quickest first:
//
//	repeats      A small chunk rides again in the next few packets.                repair.go
//	parity       Large chunks form Reed-Solomon blocks, closed by the clock.       repair.go
//	late repair  On a link that has had outages, as much again follows, later      late.go
//	             than the longest of them lasted.
//	resending    What is still missing a round trip later is sent again.           outstream.go
//
// Since those hide loss, congestion is recognised by growing delay: see limit.go. The
// layout of a packet is in frame.go, and its encryption in seal.go. A busy lane gets larger
// packets where the path takes them: see large.go.
//
// The package has no goroutines, sockets or clocks. Datagrams and the time go in, and
// Flush says what to send, so its tests run on simulated time.
package datagram

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// Never is later than any other time.
const Never = time.Duration(math.MaxInt64)

// A Priority says which lanes go first when the link is short. Lanes of one priority take turns.
type Priority uint8

const (
	// Urgent lanes are never held back, so they must be light.
	Urgent Priority = iota

	Normal
	Low

	// Spare lanes take only what the link can carry without a queue. They are repaired by
	// resending alone.
	Spare
)

// These bound the size of a report.
const (
	MaxLanes  = 8
	MaxWindow = 1 << 20
)

// A Lane describes one stream of bytes. Both ends of a path must have the same lanes.
type Lane struct {
	Priority Priority

	// Window is how many chunks may be sent beyond those that the receiver has taken. A chunk
	// holds up to about 1 KiB. This bounds both ends' memory, and the bytes in a round trip.
	Window int

	// Blank is a few bytes that mean nothing to the lane's reader. WriteState needs it.
	Blank []byte
}

// A Path is this node's end of the way to one peer. It is not safe for concurrent use.
//
// It has two independent halves. The sending half has a secret that this node chose, and the
// receiving half has one that the peer chose. So either node can start afresh without the
// other's agreement, and only the node that seals a packet need make sure that its nonce is new.
// Each half's acknowledgements ride in the other half's packets, so data flows only once both
// nodes have both halves.
type Path struct {
	lanes  []Lane
	out    *sender   // nil until StartSending
	in     *receiver // nil until StartReceiving
	lastIn Session   // of the last receiving half, even if that has stopped

	lastLimit limit // of the last sending half that worked
}

// NewPath returns a path with neither half. It panics if the lanes exceed MaxLanes or MaxWindow.
func NewPath(lanes []Lane) *Path {
	isUnfit := func(l Lane) bool { return l.Window < 1 || l.Window > MaxWindow }
	if len(lanes) > MaxLanes || slices.ContainsFunc(lanes, isUnfit) {
		panic(fmt.Sprintf("datagram: a report on the lanes %v would not fit in a packet", lanes))
	}
	return &Path{lanes: lanes}
}

// StartSending replaces the sending half. Whatever the old one had not delivered is lost.
//
// It returns the half's secret, for the peer's StartReceiving. The secret is drawn here and cannot
// be given, because packets are numbered from zero: a secret used twice would repeat nonces.
func (p *Path) StartSending(now time.Duration) Secret {
	secret := newSecret()
	p.StopSending()
	p.out = newSender(p.lanes, secret, now)
	p.out.inherited = p.lastLimit
	return secret
}

// StopSending drops the sending half.
func (p *Path) StopSending() {
	if p.Works() {
		p.lastLimit = p.out.pacer.firm
	}
	p.out = nil
}

// ErrUsedSecret refuses a secret under which old datagrams would pass for new.
var ErrUsedSecret = errors.New("the peer offered a secret for datagrams that has been used before")

// StartReceiving replaces the receiving half. Whatever the old one held is lost.
//
// A half remembers which packets it has had, and a new one does not. So the secret must come over
// a connection that cannot be replayed, such as TLS. The path catches the two mistakes that it can
// see: the last secret offered again, and its own secret sent back.
func (p *Path) StartReceiving(secret Secret) error {
	session := secret.Session()
	isOwn := p.out != nil && session == p.out.sealer.session
	if isOwn || session == p.lastIn {
		return ErrUsedSecret
	}
	p.lastIn = session
	p.in = newReceiver(p.lanes, secret)
	return nil
}

// StopReceiving drops the receiving half.
func (p *Path) StopReceiving() { p.in = nil }

// Works reports whether the peer has acknowledged packets of full size, since StartSending or Abandon.
func (p *Path) Works() bool { return p.out != nil && p.out.health.works }

// InDoubt reports whether a path that worked has stopped delivering. The peer may be frozen,
// the link may be cut, or something may be blocking UDP. Only the caller can find out which.
func (p *Path) InDoubt(now time.Duration) bool {
	return p.Works() && (p.out.isSilent(now) || p.out.isStuck())
}

// IsPoor reports whether the path loses more than parity repairs, or is held to a rate by something that
// has no queue. Either may be aimed at UDP alone. Only the caller can find out whether another way is better.
func (p *Path) IsPoor() bool { return p.out != nil && p.out.quality.isPoor(p.out.watch.heardAt) }

// OverdueAt returns when a path that works gives the first sign of trouble, if nothing arrives
// before then. That is about a round trip after the trouble began, and long before InDoubt is sure.
func (p *Path) OverdueAt() time.Duration {
	if !p.Works() {
		return Never
	}
	return p.out.overdueAt()
}

// Abandon stops all sending but for probes and acknowledgements, until the probes show that
// the path works again. What was written is kept, and is delivered then.
func (p *Path) Abandon(now time.Duration) {
	if p.Works() {
		p.out.abandon(now)
	}
}

// Expect says that the path may at any moment have to carry so many bytes a second, and a backlog
// of them. While it carries far less, it then sounds the link, so as to start at the right rate.
func (p *Path) Expect(rate float64) {
	if p.out != nil {
		p.out.pacer.expect(rate)
	}
}

// AllowLarge says whether the sending half may try datagrams of up to LargeSize. The caller must see to it
// that those are dropped, and not fragmented, where they do not fit.
func (p *Path) AllowLarge(isAllowed bool) {
	if p.out != nil {
		p.out.sizer.isAllowed = isAllowed
		p.out.sizer.passes = p.out.sizer.passes && isAllowed
	}
}

// Wants reports whether the caller should Write to a lane. Until then its messages are better
// kept in its own queue, where they can still be dropped or sent by another way.
func (p *Path) Wants(lane int) bool { return p.Works() && p.out.streams[lane].wants() }

// Write adds bytes to a lane, and keeps the slice. The path must have a sending half.
func (p *Path) Write(lane int, data []byte) { p.out.streams[lane].write(data, ordered) }

// WriteUnordered is Write for bytes that mean the same whether or not the peer has those of the
// other such calls before them. If they fit in one chunk they are then delivered as soon as they
// arrive. They still keep their order with the bytes of Write.
func (p *Path) WriteUnordered(lane int, data []byte) { p.out.streams[lane].write(data, unordered) }

// WriteState is WriteUnordered for bytes that an urgent lane's next such write makes worthless. From then on,
// their repeats hold the lane's Blank in their place. So the peer gets either.
func (p *Path) WriteState(lane int, data []byte) { p.out.streams[lane].write(data, state) }

// Flush adds the datagrams that are due to a batch. It returns when to call it again, if
// nothing is written or received before then.
func (p *Path) Flush(now time.Duration, batch *Batch) (next time.Duration) {
	if p.out == nil {
		return Never
	}
	if now >= p.Due(now) {
		p.out.flush(now, p.in, batch)
	}
	return p.Due(now)
}

// Due returns when Flush next has something to send.
func (p *Path) Due(now time.Duration) time.Duration {
	if p.out == nil {
		return Never
	}
	due := p.out.due(now)
	if p.in != nil {
		due = min(due, p.in.ackDue)
	}
	return due
}

// Receive takes a datagram, which it may overwrite. It reports whether that was new and authentic.
// Any other datagram changes nothing, and draws no answer.
//
// The time of arrival should be the kernel's. Otherwise a reader that was held up would look
// to its peer like a queue in the network.
func (p *Path) Receive(datagram []byte, arrived time.Duration) bool {
	if p.in == nil {
		return false
	}
	report, ok := p.in.receive(datagram, arrived, p.View().RoundTrip)
	if report != nil && p.out != nil {
		p.out.acknowledge(report, arrived)
	}
	return ok
}

// Ready reports whether Take would return any bytes.
func (p *Path) Ready(lane int) bool { return p.in != nil && len(p.in.streams[lane].ready) > 0 }

// Take returns the bytes that a lane has delivered since the last call, and lets the peer send
// more. The path keeps the empty buffer that it is given, for the bytes that come next.
func (p *Path) Take(lane int, buffer []byte) []byte {
	if p.in == nil {
		return buffer
	}
	return p.in.streams[lane].take(buffer)
}

// Unacknowledged returns how many bytes of a lane have been written, and are not known to have arrived.
func (p *Path) Unacknowledged(lane int) int {
	if p.out == nil {
		return 0
	}
	return p.out.streams[lane].unacknowledged
}

// View is what the sending half has measured.
type View struct {
	RoundTrip  time.Duration
	Loss       float64       // the share of packets lately lost, before repair
	LateDelay  time.Duration // zero while no late repairs are sent
	Capacity   float64       // bytes a second; zero unless the link has lately been full
	Resent     uint64        // chunks, since StartSending
	TakesLarge bool          // a busy lane's datagrams are of LargeSize
}

// View returns the zero View if there is no sending half.
func (p *Path) View() View {
	s := p.out
	if s == nil {
		return View{}
	}
	return View{
		RoundTrip:  s.roundTrip,
		Loss:       s.pacer.loss,
		LateDelay:  s.repairs.late.delay,
		Capacity:   s.pacer.firm.capacity,
		Resent:     s.resent,
		TakesLarge: s.sizer.passes,
	}
}

// A Batch is datagrams laid end to end.
type Batch struct {
	Data  []byte
	Sizes []int
}

// Reset empties the batch, and keeps its memory.
func (b *Batch) Reset() {
	b.Data = b.Data[:0]
	b.Sizes = b.Sizes[:0]
}
