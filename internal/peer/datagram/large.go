package datagram

import "time"

const (
	// A lane's chunks are bundled once it sends so many bytes a second, and until it sends under half
	// of that. A block of 5 ms then has six packets, and never under three. With fewer, its parity
	// would take more bytes than its data. But on a clean link a block has one shard of parity, and behind a backlog it is longer.
	bundlingRate      = 10e6
	cleanBundlingRate = 3e6

	// A lane's rate is averaged over about this long. A new leader's backlog reaches it within 30 ms.
	rateMemory = 50 * time.Millisecond

	// The wait between two large probes doubles from the first of these to the second.
	firstLargeProbe  = 250 * time.Millisecond
	steadyLargeProbe = 30 * time.Second

	// A large packet that has arrived vouches for the path for this long.
	largeMemory = 100 * time.Second

	// After a retreat, large packets are next tried this much later. That doubles with each retreat.
	firstRetreat   = 2 * time.Second
	longestRetreat = 10 * time.Minute

	// Large packets are given up if over this share is lost, and so many times the share of small ones.
	// A tunnel that cuts each into six loses six times as many.
	largeLoss     = 0.03
	largeLossGain = 3

	// Only a packet of LargeSize shows that all bundles pass. So one is padded to that if there has been none for this long.
	witnessGap = 15 * time.Millisecond

	// A queue that overflows takes small packets too. So bundles vanish only if they do for this long while small packets meet no queue.
	vanishTime = 10 * time.Millisecond

	// A receiver reports a large packet for this long.
	largeNews = time.Second
)

// A sizer finds out whether a path takes datagrams of LargeSize, in the manner of RFC 8899.
//
// Some networks cost as much for a small packet as for a large one, as a tunnel in software does.
// There the full log needs large ones. So a busy lane puts several chunks into one bundle, which
// is one packet and one shard. The chunks stay as they are, and any can be sent again by itself.
// Reports and urgent lanes never ride in a large packet, so they outlive a black hole, and tell of it.
//
// Probes have numbers of their own, so one that vanishes counts as no loss. A peer that knows nothing
// of large packets drops them, and is therefore never sent a bundle.
type sizer struct {
	isAllowed bool
	passes    bool // bundles may be sent

	probeAt   time.Duration
	probeWait time.Duration

	arrived time.Duration // when the newest packet of LargeSize left that is known to have arrived

	// Bundles have left from the first of these times to the second.
	since, sent time.Duration

	fullAt  time.Duration // the last packet of LargeSize left
	smallAt time.Duration // the first packet left that is known to have arrived since that of arrived

	smallLoss float64 // the link's loss when it last carried no bundles

	retreatedAt time.Duration
	retreat     time.Duration // how long that one was to last
}

func (z *sizer) probeDue() time.Duration {
	if !z.isAllowed {
		return Never
	}
	return z.probeAt
}

func (z *sizer) noteProbe(now time.Duration) {
	z.probeWait = min(max(2*z.probeWait, firstLargeProbe), steadyLargeProbe)
	z.probeAt = now + z.probeWait
}

func (z *sizer) noteBundle(now time.Duration) {
	if now > z.sent+largeNews {
		z.since = now
	}
	z.sent = now
}

// observe takes a report, and the link's steady loss. It is also told when the oldest chunk that must be sent
// again first left, or Never, and when the last packet of LargeSize did that the report covers, and what queue its packet met.
// It reports whether bundles have just been found to vanish.
func (z *sizer) observe(r *report, loss float64, lostAt, coveredAt, queue, now time.Duration) (isBlackHole bool) {
	z.arrived = max(z.arrived, r.large)
	if z.smallAt <= z.arrived || queue > firstSwell {
		z.smallAt = r.sent
	}
	isInUse := z.passes && z.sent > z.retreatedAt && r.sent < z.sent+largeNews
	if !isInUse {
		z.smallLoss = loss
		z.passes = z.isAllowed && z.arrived > z.retreatedAt && now < z.arrived+largeMemory
		return false
	}
	isBlackHole = max(z.arrived, z.since) <= lostAt && lostAt <= z.sent && coveredAt >= z.smallAt+vanishTime
	isLossy := loss > max(largeLoss, largeLossGain*z.smallLoss)
	if !isBlackHole && !isLossy {
		return false
	}
	if now > z.retreatedAt+z.retreat+provenAfter {
		z.retreat = 0
	}
	z.passes = false
	z.retreatedAt = now
	z.retreat = min(max(2*z.retreat, firstRetreat), longestRetreat)
	z.probeAt = now + z.retreat
	z.probeWait = 0
	return isBlackHole
}

// A gauge says whether a lane is busy enough for bundles.
type gauge struct {
	bytes  float64 // sent in about the last rateMemory
	at     time.Duration
	isBusy bool
}

// review forgets what is old. It is told whether a block's parity would be light even in large packets.
func (g *gauge) review(isCheap bool, now time.Duration) {
	g.bytes *= max(1-(now-g.at).Seconds()/rateMemory.Seconds(), 0)
	g.at = now
	rate := g.bytes / rateMemory.Seconds()
	least := bundlingRate
	if isCheap {
		least = cleanBundlingRate
	}
	g.isBusy = rate >= least || (g.isBusy && rate >= least/2)
}
