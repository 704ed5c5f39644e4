package planner

import (
	"cmp"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/protocol/roster"
)

// The evidence that a drop needs, in samples, at a Policy.Evidence of 1.
const (
	// A prefix is looked at if it has this many sampled writes, and this share of all.
	fewestWrites     = 16
	leastWritesShare = 0.002

	// No region is dropped from keys with fewer writes than this in the window. To get it back takes
	// several reads of a round trip each, and fewer writes would not have gained as much as those lose.
	// The keys go back to every region at an eighth of it.
	minWrites = 64

	// A region that has been seen to read a prefix n times may well read it n+3 times
	// in the next such sample: no samples in a Poisson count bound its mean at 3.
	doubt = 3

	// Had the region's reads been spread like the writes over all keys, the prefix
	// would have had twenty times as many. That tells a family of keys that it does
	// not read from the cold tail of one that it does.
	contrast = 20

	// Had they been so spread over the enclosing prefix, it would have had at least
	// this many, and contrastNearby times as many as it has. That keeps the gaps
	// between a few scattered reads from being taken for prefixes.
	expectedNearby = 12
	contrastNearby = 8
)

// A cell is a prefix that some regions do not read.
type cell struct {
	roster.Span
	unread set
	writes float64
}

// A drop is some keys, and those of their responders that it keeps.
type drop struct {
	keyRange
	kept set
}

// narrow drops regions from the prefixes that they do not read, most written first.
//
// While other writes wait for a region, dropping it gains little. But if every region has a prefix
// of its own, all the drops may gain together where none would alone. So narrow first finds the
// drops that would pay if no write waited for another, and judges each as if all those were made.
// With notices no write waits for another, so it tries that first.
func (pl *plan) narrow() {
	if len(pl.all.writes) == 0 || pl.now.Sub(pl.window.unreadAt) < pl.policy.Shortest {
		return
	}
	cells := pl.cellsUnder(pl.all, 0, 0)
	slices.SortStableFunc(cells, func(a, b cell) int { return cmp.Compare(b.writes, a.writes) })
	var possible []drop
	for _, c := range cells {
		for _, k := range pl.partsOf(c.Span) {
			possible = append(possible, drop{k, k.responders &^ c.unread})
		}
	}
	drops := pl.paying(pl.model.announced(), possible)
	if !pl.notices && !pl.noticesPay(drops) {
		hoped := pl.paying(pl.model.behind(nil), possible)
		drops = pl.paying(pl.model.behind(pl.streams(pl.model, hoped)), hoped)
	}
	for _, d := range drops {
		pl.change(&d.keyRange, d.kept)
	}
}

// paying returns as much of each drop as pays by a model, for as long as the roster has room.
func (pl *plan) paying(m *model, drops []drop) (paying []drop) {
	forwarded := make([]float64, len(pl.regions))
	for r, region := range pl.regions {
		forwarded[r] = region.forwarded
	}
	for _, d := range drops {
		d.kept = pl.fewer(m, &d.keyRange, d.responders&^d.kept, forwarded)
		if d.kept != d.responders && pl.roomFor(d.Span, len(paying)) {
			paying = append(paying, d)
		}
	}
	return paying
}

// cellsUnder walks the radix tree of the sampled writes, whose keys all share
// their first depth bytes. It assumes nothing of how keys are spelt: a prefix is
// wherever they branch. A branch is split only if that finds more regions that do
// not read a part of it, and what lies between the parts is then left as it is.
func (pl *plan) cellsUnder(parent traffic, depth int, unread set) (cells []cell) {
	fewest := pl.fewestWrites()
	for rest := parent.writes; len(rest) >= fewest; {
		// A branch that is large enough includes this write, or starts after it.
		key := rest[fewest-1].key
		if len(key) == depth {
			rest = rest[fewest:]
			continue
		}
		branch := prefixSpan(key[:depth+1])
		if writes := parent.writes.within(branch); len(writes) >= fewest {
			cells = append(cells, pl.cellsOf(parent, writes, depth, unread)...)
		}
		if branch.End == "" {
			break
		}
		rest = rest[rest.search(branch.End):]
	}
	return cells
}

func (pl *plan) cellsOf(parent traffic, writes series, depth int, unread set) []cell {
	shared := commonPrefix(writes[0].key, writes[len(writes)-1].key)
	// The prefix is as long as the writes allow, so that it takes in no strangers.
	span := prefixSpan(shared[:max(len(withoutCounter(shared)), depth+1)])
	t := parent.within(span)
	for r := range (pl.everyone() &^ unread).all {
		if pl.ignores(r, t, parent) {
			unread = unread.with(r)
		}
	}
	parts := pl.cellsUnder(t, len(shared), unread)
	switch {
	case slices.ContainsFunc(parts, func(c cell) bool { return c.unread != unread }):
		return parts
	case unread == 0:
		return nil
	}
	return []cell{{span, unread, t.writes.weight()}}
}

// ignores reports whether the samples show that a region hardly reads a prefix.
func (pl *plan) ignores(r int, t, parent traffic) bool {
	region, policy := pl.regions[r], pl.policy
	watched := min(region.watched, pl.now.Sub(pl.window.unreadAt))
	samples := func(t traffic) float64 { return t.reads[r].weight() / region.stride }
	spreadOver := func(wider traffic) float64 { return samples(wider) * t.writes.weight() / wider.writes.weight() }
	seen, unseen := samples(t), doubt*policy.Evidence
	switch {
	case watched < policy.Shortest:
		return false
	case pl.whole(watched) && samples(pl.all) == 0:
		return true
	case pl.whole(watched): // waiting would bring no more
		unseen = 0
	}
	return seen+unseen <= policy.Trivial*samples(pl.all) &&
		t.reads[r].weight()*policy.ReadWeight <= t.writes.weight() &&
		(seen+2)*contrast*policy.Evidence <= spreadOver(pl.all) &&
		max(expectedNearby, seen*contrastNearby)*policy.Evidence <= spreadOver(parent)
}

func (pl *plan) fewestWrites() int {
	return max(int(fewestWrites*pl.policy.Evidence), int(leastWritesShare*float64(len(pl.all.writes))), 1)
}

// partsOf cuts a span where the operator's orders for it differ, and leaves out what
// is pinned. A part's responders are those of any of its keys.
func (pl *plan) partsOf(span roster.Span) (parts []keyRange) {
	for i, k := range pl.ranges {
		if k.pinned || !k.Overlaps(span) {
			continue
		}
		common := k.Intersect(span)
		if n := len(parts) - 1; n >= 0 && parts[n].End == common.Start && parts[n].strict == k.strict {
			parts[n].End, parts[n].responders = common.End, parts[n].responders|k.responders
		} else {
			parts = append(parts, keyRange{Span: common, responders: k.responders, strict: pl.view.Ranges[i].Budget})
		}
	}
	for i := range parts {
		parts[i].traffic = pl.all.within(parts[i].Span)
		parts[i].load = pl.loadOf(parts[i].traffic)
	}
	return parts
}

// fewer returns a range's responders less those that do not pay for themselves.
// Reads count double here, so that widen will not want them back. It adds to
// the share of its reads that each region forwards.
func (pl *plan) fewer(m *model, k *keyRange, unread set, forwarded []float64) set {
	var optional set
	for r := range (k.responders & unread).all {
		region, share := pl.regions[r], pl.share(r, k.reads[r])
		if (share == 0 || forwarded[r]+share <= pl.policy.Trivial) && !pl.tenures.has(pl.now, k.Span, region.name) {
			optional = optional.with(r)
		}
	}
	if optional == 0 || len(k.writes) < pl.fewestWrites() || k.load.written < minWrites*pl.policy.Evidence {
		return k.responders
	}
	kept := pl.withinBudget(k, m.cheapest(k.load, k.responders&^optional, optional, 2*pl.policy.ReadWeight))
	gain := m.meanLatency(k.load, k.responders) - m.meanLatency(k.load, kept)
	if k.responders == pl.everyone() && gain < pl.policy.Worthwhile {
		return k.responders
	}
	for r := range (k.responders &^ kept).all {
		forwarded[r] += pl.share(r, k.reads[r])
	}
	return kept
}

// roomFor reports whether the roster stays within its bound if a span is changed after some others.
func (pl *plan) roomFor(span roster.Span, others int) bool {
	isRange := slices.ContainsFunc(pl.ranges, func(k keyRange) bool { return k.Span == span })
	return isRange || len(pl.ranges)+2*(others+1) <= mostRanges
}

func prefixSpan(prefix string) (s roster.Span) {
	s.Start, s.End = roster.Interval(prefix)
	return s
}

func commonPrefix(a, b string) string {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:n]
}

// withoutCounter cuts a run of digits off a prefix. They may be the top of a counter or a
// time, and the prefix would then have to be found again whenever they rolled over.
func withoutCounter(prefix string) string {
	const fewestDigits = 3 // "v2" is a name
	if rest := strings.TrimRight(prefix, "0123456789"); len(prefix)-len(rest) >= fewestDigits {
		return rest
	}
	return prefix
}
