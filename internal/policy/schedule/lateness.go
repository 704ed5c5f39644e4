package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A new leader starts from about what batching and a quiet network add, unless it inherits more.
	firstLateness = 6 * time.Millisecond

	// MaxOrdinaryLateness is the most that jitter explains. More comes from a fault or an overload.
	MaxOrdinaryLateness = 20 * time.Millisecond

	// latenessMemory is 15 surveys.
	latenessMemory = 3 * time.Second

	// One of this many of a node's findings may be later than the estimate. A pause or a change
	// of route spoils only one or two, so it does not slow the writes that come after it.
	ignoreOneIn = 4

	// A node with fewer findings than this counts as firstLateness, since none of them would be ignored.
	minFindings = ignoreOneIn
)

// Lateness is the leader's estimate of how much later than distances explain the responders have
// all that they need to release a write. Jitter, repairs of lost packets, queues and slow disks add to it.
//
// Distances alone predict when that is, and follow a new route or a new leader within a second. The
// leader puts each release some margin beyond the prediction, and remembers that margin. In each
// survey, a responder names the write whose reports came latest, measured against its release.
// The two add up to the margin that this write would have needed. That sum does not depend on
// the margin that it had, so the estimate does not chase itself.
type Lateness struct {
	margins  []margin // in log order
	findings map[wire.NodeID][]finding

	inherited time.Duration
}

// Inherit takes the last leader's estimate, which stands in for the findings that have yet to come.
func (l *Lateness) Inherit(o *Overruns) { l.inherited = min(o.allowed, MaxOrdinaryLateness) }

// A margin holds from its slot until the next.
type margin struct {
	slot wire.Slot
	at   awake.Time
	size time.Duration
}

type finding struct {
	at     awake.Time
	needed time.Duration
}

// Stamped notes that a slot's release was put some time beyond the prediction.
func (l *Lateness) Stamped(now awake.Time, slot wire.Slot, beyond time.Duration) {
	for len(l.margins) > 1 && l.margins[1].at < now.Add(-latenessMemory) {
		l.margins = l.margins[1:]
	}
	if n := len(l.margins); n == 0 || l.margins[n-1].size != beyond {
		l.margins = append(l.margins, margin{slot, now, beyond})
	}
}

// Hear takes a responder's finding.
func (l *Lateness) Hear(now awake.Time, node wire.NodeID, latest wire.Overrun) {
	i, exact := slices.BinarySearchFunc(l.margins, latest.Slot, func(m margin, slot wire.Slot) int { return cmp.Compare(m.slot, slot) })
	if !exact {
		i--
	}
	if i < 0 {
		return // It names no slot, or one that another leader stamped.
	}
	if l.findings == nil {
		l.findings = map[wire.NodeID][]finding{}
	}
	l.findings[node] = append(l.recent(now, node), finding{now, l.margins[i].size + latest.By})
}

func (l *Lateness) recent(now awake.Time, node wire.NodeID) []finding {
	findings := l.findings[node]
	for len(findings) > 0 && findings[0].at < now.Add(-latenessMemory) {
		findings = findings[1:]
	}
	return findings
}

// Estimate returns the margin that would have served the responder that needs the most.
func (l *Lateness) Estimate(now awake.Time) time.Duration {
	return max(slices.Max(l.estimates(now)), 0)
}

// Common returns the margin that half of the responders need.
func (l *Lateness) Common(now awake.Time) time.Duration {
	estimates := l.estimates(now)
	slices.Sort(estimates)
	return max(estimates[(len(estimates)-1)/2]-firstLateness, 0)
}

// estimates returns one margin or more.
func (l *Lateness) estimates(now awake.Time) []time.Duration {
	first := max(firstLateness, l.inherited)
	var estimates []time.Duration
	for node := range l.findings {
		findings := l.recent(now, node)
		if len(findings) >= minFindings {
			latestFirst := slices.SortedFunc(slices.Values(findings), func(a, b finding) int { return cmp.Compare(b.needed, a.needed) })
			estimates = append(estimates, latestFirst[len(findings)/ignoreOneIn].needed)
		} else if len(findings) > 0 { // The near responders, which need least, are the first to have enough.
			estimates = append(estimates, first)
		}
	}
	if len(estimates) == 0 {
		return []time.Duration{first}
	}
	return estimates
}

// Overruns is a responder's part in Lateness.
type Overruns struct {
	latest  wire.Overrun
	allowed time.Duration
}

// HearLeader takes the leader's estimate, in case this node is the next to lead.
func (o *Overruns) HearLeader(lateness time.Duration) { o.allowed = lateness }

// Note takes how long after a slot's planned release its reports were complete.
func (o *Overruns) Note(slot wire.Slot, by time.Duration) {
	if o.latest.Slot == 0 || by > o.latest.By {
		o.latest = wire.Overrun{Slot: slot, By: by}
	}
}

// Tell returns the greatest since the last call.
func (o *Overruns) Tell() wire.Overrun {
	latest := o.latest
	o.latest = wire.Overrun{}
	return latest
}
