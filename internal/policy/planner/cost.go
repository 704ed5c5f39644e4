package planner

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/schedule"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// Each millisecond by which a write is over budget counts this many times more.
	overBudgetWeight = 3

	// Each responding region costs every write this much, even if it is on the
	// write's way, since it can stall the write by freezing.
	responderPrice = time.Millisecond

	// A region whose writes to a range are fewer than this share does not show in
	// the range's p99.
	rareWriter = 0.01

	// A region's reads are taken to share this many connections, on which replies come in order.
	sharedConnections = 4
)

// A set is some regions, as one bit each.
type set uint64

const mostRegions = 63

func (s set) with(region int) set { return s | 1<<region }

func (s set) has(region int) bool { return s&(1<<region) != 0 }

func (s set) all(yield func(region int) bool) {
	for s != 0 && yield(bits.TrailingZeros64(uint64(s))) {
		s &= s - 1
	}
}

// load is the number of reads and writes of some keys in the window, by region.
type load struct {
	reads, writes []float64
	written       float64 // by all regions
	met           bool    // its reads meet its writes, so that stop times can gain something
}

func (pl *plan) loadOf(t traffic) load {
	l := load{written: t.writes.weight()}
	byID := make([]float64, len(pl.window.sources))
	for i := range t.writes {
		byID[t.writes[i].region] += float64(t.writes[i].weight)
	}
	for i, r := range pl.regions {
		l.reads, l.writes = append(l.reads, t.reads[i].weight()), append(l.writes, byID[r.id])
	}
	return l
}

// writers returns the regions that bring more than a share of the writes.
func (l load) writers(share float64) (s set) {
	for i, writes := range l.writes {
		if writes > share*l.written {
			s = s.with(i)
		}
	}
	return s
}

// model predicts latencies from distances, under the present leader.
//
// A write goes from its region to the leader, on to the last node that it needs,
// and back. It needs a majority of voters and every responder. A read in a region
// that does not respond takes a round trip to the nearest that does. The cost of
// a set of responders is the time that all of a range's clients wait:
//
//	  Σ writes × (latency + 3 × its excess over the budget + 1 ms a responding region)
//	+ Σ forwarded reads × round trip × the weight of a read
//
// A write's latency includes what a stop time adds, if the range is read enough to get them: see stampsPay.
// It also includes the wait for earlier writes to other ranges: see behind.go.
type model struct {
	budget  time.Duration
	price   time.Duration     // of each responding region, for every write
	chosen  []time.Duration   // by writer: when it has heard from a majority
	spared  []time.Duration   // by writer: and from one voter more
	heard   [][]time.Duration // by writer and responder: when it has that receipt
	earlier []time.Duration   // by writer: when the writes before its own are usually released
	oneWay  [][]time.Duration // from one region to another

	conditions schedule.Conditions
	horizon    time.Duration // zero if there are none
	toLeader   []time.Duration
	fromLeader []time.Duration
	ahead      []time.Duration // of the leader's clock
	readRate   []float64       // of one connection, a second
}

func (pl *plan) newModel(c Cluster, regions []string) *model {
	// A voter stands for its region if there is one, as distances to voters are measured.
	nodes := make([]wire.NodeID, len(regions))
	for _, m := range c.View.Members {
		if i := slices.Index(regions, m.Region); m.Voter || nodes[i] == "" {
			nodes[i] = m.Node
		}
	}
	m := &model{budget: pl.budget, price: responderPrice, conditions: c.Stamps, ahead: make([]time.Duration, len(nodes))}
	m.earlier = make([]time.Duration, len(nodes))
	for i, writer := range nodes {
		m.toLeader = append(m.toLeader, c.Distance(writer, c.Leader))
		m.fromLeader = append(m.fromLeader, c.Distance(c.Leader, writer))
		m.readRate = append(m.readRate, pl.all.reads[i].weight()/pl.seconds()/sharedConnections)
		if c.Ahead != nil {
			m.ahead[i] = c.Ahead(writer) - c.Ahead(c.Leader)
		}
		through := func(node wire.NodeID) time.Duration {
			return c.Distance(writer, c.Leader) + c.Distance(c.Leader, node) + c.Distance(node, writer)
		}
		var votes, heard, oneWay []time.Duration
		for _, voter := range c.View.Voters {
			votes = append(votes, through(voter.Node))
		}
		for _, node := range nodes {
			heard = append(heard, through(node))
			oneWay = append(oneWay, c.Distance(writer, node))
		}
		chosen, spared := schedule.Votes(votes, len(votes), 0)
		m.chosen = append(m.chosen, max(chosen, through(writer)))
		m.spared = append(m.spared, spared)
		m.heard = append(m.heard, heard)
		m.oneWay = append(m.oneWay, oneWay)
	}
	if c.HasHorizons {
		m.horizon, _ = schedule.ChooseHorizon(m.sites(nil, 0, m.everyone()), m.conditions)
	}
	return m
}

func (m *model) everyone() set { return 1<<len(m.oneWay) - 1 }

func (m *model) roundTrip(a, b int) time.Duration { return m.oneWay[a][b] + m.oneWay[b][a] }

func (m *model) latency(writer int, responders set) time.Duration {
	return max(m.ownLatency(writer, responders), m.earlier[writer])
}

// ownLatency is that of a write that waits for no other.
func (m *model) ownLatency(writer int, responders set) time.Duration {
	latency := m.chosen[writer]
	for r := range responders.all {
		latency = max(latency, m.heard[writer][r])
	}
	return latency
}

// queued returns how many more reads wait as long, on average, when one of a region's does.
func (m *model) queued(region int, wait time.Duration) float64 {
	return m.readRate[region] * wait.Seconds() / 2
}

// meanLatency is that of all of a load's writes.
func (m *model) meanLatency(l load, responders set) (mean time.Duration) {
	for w := range l.writers(0).all {
		mean += time.Duration(l.writes[w] / l.written * float64(m.latency(w, responders)))
	}
	return mean
}

func (m *model) cost(l load, responders set, readWeight float64) (cost float64) {
	if responders == 0 {
		return math.Inf(1)
	}
	price := m.price * time.Duration(bits.OnesCount64(uint64(responders)))
	var stamps schedule.Plan
	if l.met {
		if p := m.schedule(l, responders, false); m.stampsPay(l, responders, p, readWeight) >= 1 {
			stamps = p
		}
	}
	for i := range l.writes {
		latency := stamps.Latency(m.site(i, responders))
		cost += l.writes[i] * float64(latency+overBudgetWeight*max(latency-m.budget, 0)+price)
		nearest := time.Duration(math.MaxInt64)
		for r := range responders.all {
			nearest = min(nearest, m.roundTrip(i, r))
		}
		cost += l.reads[i] * float64(nearest) * readWeight
	}
	return cost
}

// cheapest adds optional regions to the required ones for as long as that pays.
// Starting from the few finds the gain in dropping two far regions together, where
// dropping either alone would gain nothing.
func (m *model) cheapest(l load, required, optional set, readWeight float64) set {
	for {
		best, least := required, m.cost(l, required, readWeight)
		for r := range (optional &^ required).all {
			if cost := m.cost(l, required.with(r), readWeight); cost < least {
				best, least = required.with(r), cost
			}
		}
		if best == required {
			return best
		}
		required = best
	}
}

// fitting returns the regions that can respond without holding any of the writers
// beyond a budget, or beyond what a majority takes anyway.
func (m *model) fitting(writers set, budget time.Duration) (fit set) {
	for r := range m.heard {
		fits := true
		for w := range writers.all {
			fits = fits && m.heard[w][r] <= max(budget, m.chosen[w])
		}
		if fits {
			fit = fit.with(r)
		}
	}
	return fit
}
