package sim

import (
	"time"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file says what lost and late packets do to messages.
//
// To run package datagram on every link would cost several times the rest of a run. So a message's packets
// are only drawn, and it is as late as that package's repairs would make it at worst. Each lane keeps its order,
// although real reports may pass each other. TestTheModelIsNoKinderThanDatagrams compares the two.
//
// A link that neither loses nor delays single packets takes none of this. It has no limit on its rate either.

// Roughness is the shares of a link's packets that are lost or late. See geo.Geography.
type Roughness struct {
	Loss, BurstLoss, Late float64
	LateBy                time.Duration
}

const (
	// Late parity has left this long after the chunks that an outage took.
	lateRepair = 32 * time.Millisecond

	// With headers and parity, a link carries so many bytes for each of a message's.
	usualOverhead  = 1.35
	outageOverhead = 2.6

	// A packet may not pass those before it, and acknowledgements and repeats are always among them.
	// So its jitter is the worst of at least so many draws, and at most so many count.
	minJitterDraws = 8
	maxJitterDraws = 32
)

// roughness adds the link's faults to those of the geography.
func (l *Link) roughness() Roughness {
	var r Roughness
	if l.from.region != l.to.region {
		r = l.from.world.rough
	}
	r.Loss += l.PacketLoss
	return r
}

// hasDatagrams reports whether the link uses UDP. Within a region, nodes use TCP.
func (l *Link) hasDatagrams() bool {
	return l.from.region != l.to.region && !l.BlocksUDP && l.FirstWindow == 0
}

// carryPackets works out when a message arrives over a rough link.
func (l *Link) carryPackets(m *wire.Message, r Roughness) {
	w, lane := l.from.world, m.Body.Lane()
	leaves := w.now
	priority := datagram.Urgent
	if lane != wire.ControlLane {
		priority = datagram.Normal
		leaves = l.pace(m.Weight(), r)
	}
	isBacklog := leaves > w.now
	measuredLoss := l.measuredLoss(r)
	var repair time.Duration
	packets := 0
	for bytes := m.Weight(); bytes > 0; {
		cover := datagram.CoverFor(bytes, priority, measuredLoss, isBacklog)
		repair = max(repair, l.repairTime(cover, r), l.outageTime(cover, r, isBacklog))
		bytes -= cover.Bytes
		packets += cover.Data
	}
	l.packets += packets
	var jitter time.Duration
	for range min(minJitterDraws*packets, maxJitterDraws) {
		jitter = max(jitter, w.between(0, w.jitter))
	}
	l.clearAt[lane] = max(l.clearAt[lane], leaves+l.distance(lane)+jitter+repair)
}

// measuredLoss returns the loss for which the sender chooses its parity. It learns that from the packets that it has sent.
func (l *Link) measuredLoss(r Roughness) float64 {
	const learntAfter = 512
	return r.Loss * min(float64(l.packets)/learntAfter, 1)
}

// pace returns when the last of so many bytes leaves. A real sender would speed up from its first rate.
func (l *Link) pace(bytes int, r Roughness) time.Duration {
	const burst = 2 * time.Millisecond
	overhead := usualOverhead
	if r.BurstLoss > 0 {
		overhead = outageOverhead
	}
	now := l.from.world.now
	l.pacedUntil = max(l.pacedUntil, now-burst) + time.Duration(overhead*float64(bytes)/datagram.FirstRate*float64(time.Second))
	return max(l.pacedUntil, now)
}

// repairTime draws the fate of one block's packets, and returns how much later than usual the block is whole.
func (l *Link) repairTime(c datagram.Cover, r Roughness) time.Duration {
	w := l.from.world
	var wait time.Duration
	prompt, late := 0, 0
	for sent := range c.Data + c.Spare {
		if sent == c.Data || (sent > c.Data && c.OneByOne) {
			wait += c.Wait
		}
		switch {
		case w.chance(r.Loss):
		case w.chance(r.Late):
			late++
		default:
			prompt++
		}
		if prompt == c.Data {
			return wait
		}
	}
	if prompt+late >= c.Data {
		return wait + r.LateBy
	}
	return wait + l.resendTime() + l.repairTime(c, r)
}

// outageTime returns how much later an outage makes a block.
// A link has late parity only after its first outage, and may have no room for it behind a backlog.
func (l *Link) outageTime(c datagram.Cover, r Roughness, isBacklog bool) time.Duration {
	w := l.from.world
	if !w.chance(2 * r.BurstLoss) { // It may take the block, or the parity of one before it.
		return 0
	}
	isFirst := !l.hadOutage
	l.hadOutage = true
	if isBacklog { // The sender may take the outage for a full queue, and slow down too.
		return c.Wait + lateRepair + 2*l.resendTime()
	}
	if isFirst || w.chance(r.BurstLoss) {
		return c.Wait + lateRepair + l.resendTime()
	}
	return lateRepair
}

// stallTime returns for how long TCP holds back a packet, and all behind it.
func (l *Link) stallTime(r Roughness) (stall time.Duration) {
	w := l.from.world
	for w.chance(r.Loss + r.BurstLoss) {
		stall += l.resendTime()
	}
	if w.chance(r.Late) {
		stall += r.LateBy
	}
	return stall
}

// resendTime is what a loss costs if the sender must learn of it. It does so from a later
// packet's acknowledgement, and allows a quarter of a round trip for reordering.
func (l *Link) resendTime() time.Duration {
	return l.from.world.RoundTrip(l.from, l.to)*5/4 + 10*time.Millisecond
}
