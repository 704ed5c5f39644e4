package planner

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/schedule"
	"github.com/perchdb/perch/internal/protocol/lending"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// With notices (R30), no write waits for an earlier one. But each waits until the last region sees it chosen, the
// nodes send more messages, and a failed origin or leader holds reads for longer. So the planner asks for
// notices only while they make the writes to narrow ranges clearly quicker, or keep reads from waiting.

// Notices are worth their cost if narrow ranges take so many writes a second, and those gain so much on average.
const (
	minNarrowRate = 50
	minNarrowGain = 20 * time.Millisecond
)

// Notices start when reads are this near to waiting, and end when they are this far from it.
const (
	startHeadroom = 3 * time.Millisecond
	endHeadroom   = 12 * time.Millisecond
)

// announced returns the model for writes that have notices. Its latencies include their stop times.
//
// Some writes wait for each region anyway, so one that freezes stalls all of them whatever it responds for. A region
// that makes a range's writes no slower is therefore worth keeping: readers who move there are never forwarded.
func (m *model) announced() *model {
	a := m.behind(nil)
	a.conditions.Bound = 0
	a.price = -responderPrice
	a.chosen = nil
	a.heard = nil
	// These are by the clock of the region that waits, since stop times are.
	var lastChosen time.Duration
	lastHeard := make([]time.Duration, len(m.chosen)) // from when a responder has a notice
	for region, chosen := range m.chosen {
		lastChosen = max(lastChosen, chosen-m.toLeader[region]+m.ahead[region])
		for responder, ways := range m.oneWay {
			lastHeard[responder] = max(lastHeard[responder], ways[region]+m.ahead[region])
		}
	}
	for writer := range m.chosen {
		var heard []time.Duration
		for responder, onward := range lastHeard {
			heard = append(heard, m.oneWay[writer][responder]+onward-m.ahead[writer])
		}
		a.chosen = append(a.chosen, m.toLeader[writer]+lastChosen-m.ahead[writer])
		a.heard = append(a.heard, heard)
	}
	return a
}

func (pl *plan) adviseNotices(c Cluster, handicap time.Duration) {
	// The model counts on every vote. Without one, announced writes may be the slower.
	lacksVoter := slices.ContainsFunc(c.View.Voters, func(v wire.Peer) bool { return c.Silent(v.Node) })
	pl.sparesReads = !lacksVoter && !c.HasHorizons && pl.noticesSpareReads(handicap+c.Lingering)
	pl.notices = pl.noticesPay(nil)
}

// noticesSuitCaches reports whether every node that lends keys would have a notice for a whole term before its stop time.
// Any other would soon stop lending, which costs its caches far more than notices gain.
func (pl *plan) noticesSuitCaches(c Cluster) bool {
	m := pl.model
	return c.Lends == nil || !slices.ContainsFunc(c.View.Members, func(member wire.Member) bool {
		if c.Silent(member.Node) || !c.Lends(member.Node) {
			return false
		}
		// An origin sees to it only that this node's receipt reaches the last region by the time of the release.
		lender := pl.index(member.Region)
		var onward time.Duration
		for region, way := range m.oneWay[lender] {
			onward = max(onward, way+m.ahead[region]-m.ahead[lender])
		}
		return onward-m.conditions.Bound < lending.FullTerm
	})
}

// noticesSpareReads reports whether some range's reads wait because its writes cannot afford a later stop time, and
// notices would help. They do where the way by the leader is a long detour, since receipts no longer take it.
func (pl *plan) noticesSpareReads(handicap time.Duration) bool {
	without := *pl.model
	with := pl.model.announced()
	headroom := startHeadroom
	minGain := pl.policy.Worthwhile + without.conditions.Bound/2 // Reads wait for the bound anyway.
	if pl.sparesReads {
		headroom = endHeadroom
		minGain -= pl.policy.Worthwhile
	}
	lateness := min(without.conditions.Lateness, schedule.MaxOrdinaryLateness) + headroom // Notices would only add to an overload.
	without.conditions.Lateness = lateness
	without.conditions.Handicap = handicap
	for i := range pl.ranges {
		k := &pl.ranges[i]
		if len(k.writes) == 0 || k.stamping.Unread {
			continue
		}
		p := without.schedule(k.load, k.responders, k.stamping.Contended)
		announced := with.latency(pl.slowestWriter(with, k), k.responders) + lateness
		tooEarly := p.Due + lateness - p.Delay
		if p.Delay > 0 && tooEarly > 0 && p.Write+tooEarly > announced+minGain {
			return true
		}
	}
	return false
}

// noticesPay judges notices for the roster as some drops would leave it. Half as much keeps them as starts them.
func (pl *plan) noticesPay(drops []drop) bool {
	if !pl.canAnnounce {
		return false
	}
	if pl.sparesReads {
		return true
	}
	without := pl.model.behind(pl.streams(pl.model, drops))
	with := pl.model.announced()
	var narrow, gain float64 // writes, and the time that they would save
	count := func(l load, responders set, sign float64) {
		saved := without.meanStampedLatency(l, responders) - with.meanLatency(l, responders) - with.conditions.Lateness
		if responders == pl.everyone() {
			saved = min(saved, 0) // Notices are not for these, but may slow them.
		} else {
			narrow += sign * l.written
		}
		gain += sign * l.written * float64(saved)
	}
	for i := range pl.ranges {
		count(pl.ranges[i].load, pl.ranges[i].responders, 1)
	}
	for i := range drops {
		count(drops[i].load, drops[i].responders, -1)
		count(drops[i].load, drops[i].kept, 1)
	}
	needed := 1.0
	if pl.notices {
		needed = 0.5
	}
	if narrow < needed*minNarrowRate*pl.seconds() {
		return false
	}
	return gain > needed*max(float64(minNarrowGain)*narrow, float64(pl.policy.Worthwhile)*pl.all.writes.weight())
}

// meanStampedLatency is meanLatency with the stop times that the load's reads call for.
func (m *model) meanStampedLatency(l load, responders set) (mean time.Duration) {
	stamps := m.schedule(l, responders, false)
	for w := range l.writers(0).all {
		mean += time.Duration(l.writes[w] / l.written * float64(stamps.Latency(m.site(w, responders))))
	}
	return mean
}

// present returns the model for writes as they are now sent.
func (pl *plan) present() *model {
	if pl.notices {
		return pl.model.announced()
	}
	return pl.model
}

// explainNotices is explainStamps and explainEarlierWrites for announced writes.
func (pl *plan) explainNotices(a *Account) {
	a.Latency += pl.model.conditions.Lateness
	a.Wait = pl.model.conditions.Bound
	a.StopTimes = "yes; all writes are announced before they are ordered, so that none waits behind those to other ranges"
}
