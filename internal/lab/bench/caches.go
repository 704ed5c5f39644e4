package bench

import (
	"math"
	"strconv"

	"github.com/perchdb/perch/client"
)

// CacheCounts are the keys that a region's caches have answered, and those that they have left to the nodes.
type CacheCounts struct {
	Hits   uint64 `json:"hits"`
	Misses uint64 `json:"misses"`

	// WhyIdle is set if a cache was not in use at the end.
	WhyIdle string `json:"why_idle,omitempty"`
}

func (c *CacheCounts) add(more CacheCounts) {
	c.Hits += more.Hits
	c.Misses += more.Misses
	c.WhyIdle = max(c.WhyIdle, more.WhyIdle)
}

func (c CacheCounts) percent() float64 { return 100 * float64(c.Hits) / float64(c.Hits+c.Misses) }

// meterCaches returns a function that gives each region's counts since the call.
func (l *load) meterCaches() func() []CacheCounts {
	before := l.cacheCounts()
	return func() []CacheCounts {
		counts := l.cacheCounts()
		for i := range counts {
			counts[i].Hits -= min(before[i].Hits, counts[i].Hits)
			counts[i].Misses -= min(before[i].Misses, counts[i].Misses)
		}
		return counts
	}
}

func (l *load) cacheCounts() []CacheCounts {
	counts := make([]CacheCounts, len(l.regions))
	if l.opts.ByEdge {
		for _, i := range l.driven {
			counts[i] = l.askEdge(l.opts.Edges[l.regions[i]])
		}
		return counts
	}
	for _, ln := range l.lanes {
		clients, _ := ln.client.(taggedClients)
		for _, c := range clients {
			s := c.CacheStats()
			counts[ln.region].add(CacheCounts{s.Hits, s.Misses, s.WhyIdle})
		}
	}
	return counts
}

// askEdge returns zeros for an edge that does not answer. The failures of its requests show that.
func (l *load) askEdge(address string) (counts CacheCounts) {
	c, err := client.New(l.ctx, l.opts.patientClient(address))
	if err != nil {
		return counts
	}
	defer c.Close()
	info, _ := c.Info(l.ctx)
	counts.Hits, _ = strconv.ParseUint(info["perch_cache_hits"], 10, 64)
	counts.Misses, _ = strconv.ParseUint(info["perch_cache_misses"], 10, 64)
	counts.WhyIdle = info["perch_cache_idle"]
	return counts
}

// coldReads is how many keys a second are read at first through empty caches.
const coldReads = 400_000

// slowdown returns how much longer than usual the gaps between requests are. Empty caches would pass a load to the
// nodes that only full ones can bear. So it grows at a steady percentage, through three quarters of the warm-up.
func (l *load) slowdown(elapsed instant) float64 {
	if l.opts.Cache == 0 && !l.opts.ByEdge {
		return 1
	}
	left := 1 - float64(elapsed)/(0.75*float64(l.opts.WarmUp))
	if left > 0 && l.opts.Reads > coldReads {
		return math.Pow(l.opts.Reads/coldReads, left)
	}
	return 1
}

// clientsOf returns how many clients a lane stands for.
func (l *load) clientsOf(ln *lane) int {
	clients := float64(l.opts.Clients)
	if clients == 0 && l.opts.Workload == Players {
		clients = l.opts.Reads / keysPerServer
	}
	if !l.opts.drives(l.regions[ln.region]) {
		return 1
	}
	return ln.part(int(math.Round(clients * l.opts.readShare(l.regions[ln.region], len(l.regions)))))
}

// runLength is how many requests in a row a pacer gives to one of its clients, at most.
const runLength = 32

// A batch is the reads that a pacer has for one caching client. They go to its QueueAll, as those of a game server's tick would.
type batch struct {
	client   *client.Client
	requests [runLength]client.Request
	count    int
	keys     []key
}

// add gives cmd other memory in place of its own.
func (b *batch) add(cmd *client.Command, r *request, keys []key) {
	c := r.lane.client.(taggedClients)[r.client]
	if c != b.client || b.count == runLength {
		b.queue()
		b.client = c
	}
	next := &b.requests[b.count]
	next.Command, *cmd = *cmd, next.Command
	next.Handler = r
	b.count++
	b.keys = append(b.keys, keys...)
}

func (b *batch) queue() {
	if b.count == 0 {
		return
	}
	l := b.requests[0].Handler.(*request).load
	l.checker.tracked.warm(b.keys)
	for i := range b.count {
		b.requests[i].Handler.(*request).beginRead()
	}
	b.client.QueueAll(l.ctx, b.requests[:b.count])
	b.count = 0
	b.keys = b.keys[:0]
}
