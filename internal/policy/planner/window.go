package planner

import (
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// mostSamples bounds each series. Nodes that keep to their Quota stay below it.
	mostSamples = 64 << 10

	// So many points are sorted in as they come, which spreads that work over the
	// leader's rounds.
	mostFresh = 256

	// With fewer reads than this in the window, the cluster is not being read. It
	// may be being loaded, which says nothing of who will read it.
	fewestReads = 100
)

// A point is one sampled read or write.
type point struct {
	key    string
	at     awake.Time
	weight float32 // how many it stands for
	region int32   // a source's id
	before float64 // the sum of the weights before it in the whole series
}

// A series is points sorted by key, so that those of any span are a part of it.
type series []point

func (s series) within(span roster.Span) series {
	if span.End != "" {
		s = s[:s.search(span.End)]
	}
	return s[s.search(span.Start):]
}

func (s series) search(key string) int {
	return sort.Search(len(s), func(i int) bool { return s[i].key >= key })
}

func (s series) weight() float64 {
	if len(s) == 0 {
		return 0
	}
	last := &s[len(s)-1]
	return last.before + float64(last.weight) - s[0].before
}

// since returns the number and the weight of the points from a time on.
func (s series) since(at awake.Time) (count int, weight float64) {
	for i := range s {
		if s[i].at >= at {
			count, weight = count+1, weight+float64(s[i].weight)
		}
	}
	return count, weight
}

// A store is a series and the points that have yet to be sorted into it.
type store struct {
	sorted, fresh series
}

func (s *store) add(now awake.Time, region int32, sample wire.Sample) {
	if len(s.sorted)+len(s.fresh)+len(sample.Keys) > mostSamples {
		return
	}
	for _, key := range sample.Keys {
		s.fresh = append(s.fresh, point{key: key, at: now, weight: float32(weightOf(sample)), region: region})
	}
	if len(s.fresh) >= mostFresh {
		s.merge()
	}
}

func weightOf(s wire.Sample) float64 { return max(float64(s.Of)/float64(max(len(s.Keys), 1)), 1) }

func (s *store) merge() {
	slices.SortFunc(s.fresh, func(a, b point) int { return strings.Compare(a.key, b.key) })
	unmoved := len(s.sorted)
	s.sorted = append(s.sorted, s.fresh...)
	for i, p := range slices.Backward(s.fresh) {
		at := s.sorted[:unmoved].search(p.key)
		copy(s.sorted[at+i+1:], s.sorted[at:unmoved])
		s.sorted[at+i], unmoved = p, at
	}
	s.fresh = s.fresh[:0]
}

// update returns all the points from a time on, and drops the rest.
func (s *store) update(oldest awake.Time) series {
	s.merge()
	kept, sum := 0, 0.0
	for i := range s.sorted {
		if p := &s.sorted[i]; p.at >= oldest {
			p.before, sum = sum, sum+float64(p.weight)
			s.sorted[kept], kept = *p, kept+1
		}
	}
	clear(s.sorted[kept:])
	s.sorted = s.sorted[:kept]
	return s.sorted
}

// traffic is the samples of some span of keys.
type traffic struct {
	reads  []series // by region
	writes series
}

func (t traffic) within(span roster.Span) traffic {
	part := traffic{reads: make([]series, len(t.reads)), writes: t.writes.within(span)}
	for i, reads := range t.reads {
		part.reads[i] = reads.within(span)
	}
	return part
}

// window keeps the recent samples, and how well each node was watched: no sample of
// a key means nothing from a node that was not heard.
type window struct {
	sources map[string]*source // by region
	writes  store
	batches []batch // oldest first

	first    awake.Time // when the first batch began
	unreadAt awake.Time // when the cluster was last found not to be read
}

type source struct {
	id    int32
	reads store
}

// A batch is what is remembered of one message besides its keys.
type batch struct {
	from   wire.NodeID
	at     awake.Time
	period time.Duration
	stride float64 // how many local reads each sampled one stands for
	reads  uint64
}

func newWindow() window { return window{sources: map[string]*source{}} }

func (w *window) source(region string) *source {
	if w.sources[region] == nil {
		w.sources[region] = &source{id: int32(len(w.sources))}
	}
	return w.sources[region]
}

func (w *window) observe(now awake.Time, from wire.Member, t *wire.Traffic) {
	if len(w.batches) == mostSamples {
		return
	}
	if w.first == 0 {
		w.first, w.unreadAt = now.Add(-Interval), now.Add(-Interval)
	}
	s := w.source(from.Region)
	s.reads.add(now, s.id, t.Local)
	s.reads.add(now, s.id, t.Forwarded)
	w.writes.add(now, s.id, t.Writes)
	w.batches = append(w.batches, batch{from.Node, now, t.Period, weightOf(t.Local), t.Local.Of + t.Forwarded.Of})
}

// region is what a plan knows of one region as a whole.
type region struct {
	name string
	id   int32

	// watched is how much of the window the samples of its worst watched node cover.
	// It is zero if all its nodes are silent.
	watched time.Duration

	stride    float64 // the most reads that one of its samples stands for
	recent    float64 // its reads of late
	forwarded float64 // the share of its reads that the roster leaves to others
}

// survey brings the window up to date, and returns all of it.
func (w *window) survey(now awake.Time, policy Policy, c Cluster, names []string) (regions []region, all traffic) {
	oldest := now.Add(-policy.Window)
	w.batches = slices.DeleteFunc(w.batches, func(b batch) bool { return b.at < oldest })
	all.writes = w.writes.update(oldest)
	sampled := 0
	for _, name := range names {
		s := w.source(name)
		all.reads = append(all.reads, s.reads.update(oldest))
		regions = append(regions, w.describe(now, c, name))
		sampled += len(s.reads.sorted)
	}
	if float64(sampled) < fewestReads*policy.Evidence {
		w.unreadAt = now
	}
	return regions, all
}

func (w *window) describe(now awake.Time, c Cluster, name string) region {
	r := region{name: name, id: w.sources[name].id, stride: 1}
	var watches []time.Duration
	for _, m := range c.View.Members {
		if m.Region != name {
			continue
		}
		var watched time.Duration
		for _, b := range w.batches {
			if b.from != m.Node {
				continue
			}
			watched, r.stride = watched+b.period, max(r.stride, b.stride)
			if b.at >= now.Add(-lately) {
				r.recent += float64(b.reads)
			}
		}
		if !c.Silent(m.Node) {
			watches = append(watches, watched)
		}
	}
	if len(watches) > 0 {
		r.watched = slices.Min(watches)
	}
	return r
}
