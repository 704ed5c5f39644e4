package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// The other windows' keys are written too often to be cached. So edges get windows of their own, in the same history.
//
// Each edge has an untagged client, whose reads the edge answers in turn, and a tagged one. An edge hands
// tagged commands straight to a Go client with a cache of its own. So that is a caching Go client,
// in a process that can be frozen.

// cachedLanes are beyond those of the other traffic.
var cachedLanes = []int{10, 11, 12}

const (
	// One draw in so many is a write.
	drawsPerWrite = 10

	// Reads of keys that nobody writes keep a cache paying for its sub-leases. So many go to each cache in a second.
	quietRate = 500
	quietKeys = 64
)

// EdgeReport says how hard a run tried its caches.
type EdgeReport struct {
	Edges, Faults int
	Reads         int // that were answered and judged
	Hits, Misses  int // as the edges counted them, with the reads that were not recorded
}

func (e EdgeReport) String() string {
	return fmt.Sprintf("%d edges had %d faults and answered %d of the recorded reads; %.0f%% of all their reads were hits",
		e.Edges, e.Faults, e.Reads, 100*float64(e.Hits)/float64(max(e.Hits+e.Misses, 1)))
}

// cachedBurst is burst for the edges' clients.
func (w *workload) cachedBurst(edges []*client) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	win := w.window(pick(w.random, cachedLanes))
	size := 1 + w.random.IntN(3)
	if w.random.IntN(drawsPerWrite) == 0 {
		size = w.writeUnderCaches(win, edges)
	} else {
		c := pick(w.random, edges)
		for range size {
			c.submit(w.read(win))
		}
	}
	win.ops += size
	return size
}

// writeUnderCaches reads a key in every cache, writes it, and reads it there again the moment that is acknowledged.
func (w *workload) writeUnderCaches(win *window, edges []*client) (requests int) {
	write := request{window: win.number, args: w.writeCommand(win)}
	read := request{window: win.number, args: []string{pick(w.random, []string{"GET", "GET", "MGET", "EXISTS"}), write.args[1]}}
	readAll := func() {
		for _, c := range edges {
			c.submit(read)
		}
	}
	write.then = func(got reply) {
		if history.OutcomeOf(got.raw) == history.Done {
			readAll()
		}
	}
	readAll()
	writers := pick(w.random, [][]*client{w.clients, w.clients, w.clients, edges})
	pick(w.random, writers).submit(write)
	return 1 + 2*len(edges)
}

func quietLoad(random *rand.Rand, clients []*client) func() int {
	return func() int {
		key := fmt.Sprintf("%squiet:%d", pick(random, prefixes), random.IntN(quietKeys))
		pick(random, clients).submit(request{window: unrecorded, args: []string{"GET", key}})
		return 1
	}
}

// An edgeKeeper harms one edge, whatever is being done to the nodes meanwhile, and follows its counters.
type edgeKeeper struct {
	*run
	edge   config.Node
	random *rand.Rand

	faults, hits, misses int
}

func (r *run) keepEdges(sending, connected context.Context) {
	var keepers sync.WaitGroup
	for i, edge := range r.Edges {
		k := &edgeKeeper{run: r, edge: edge, random: r.random(uint64(100 + i))}
		keepers.Go(func() { k.keep(sending, connected) })
	}
	keepers.Wait()
}

func (k *edgeKeeper) keep(sending, connected context.Context) {
	for clock.Sleep(sending, k.upTo(4*time.Second)) {
		if !k.EdgeFaults {
			continue
		}
		if err := k.harm(sending, connected); err != nil {
			k.judge.trouble(fmt.Errorf("harming %s: %w", k.edge.Name, err))
			return
		}
		k.faults++
	}
	k.count(connected)
	k.judge.mu.Lock()
	defer k.judge.mu.Unlock()
	report := &k.judge.report.Caches
	report.Edges++
	report.Faults += k.faults
	report.Hits += k.hits
	report.Misses += k.misses
}

func (k *edgeKeeper) upTo(limit time.Duration) time.Duration {
	return time.Duration(k.random.Int64N(int64(limit)))
}

// harm lasts for about a sub-lease, a write or a node's lease.
func (k *edgeKeeper) harm(sending, connected context.Context) error {
	c := k.Cluster
	kill := func(name string) error {
		k.count(connected)
		return c.Kill(name)
	}
	fault := pick(k.random, []struct{ begin, end func(string) error }{
		{c.Pause, c.Resume}, {c.Pause, c.Resume}, {c.Pause, c.Resume},
		{c.Cut, c.Resume}, {c.Deafen, c.Resume}, {c.Deafen, c.Resume},
		{kill, c.Restart},
	})
	if err := fault.begin(k.edge.Name); err != nil {
		return err
	}
	clock.Sleep(sending, k.upTo(pick(k.random, []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second})))
	return fault.end(k.edge.Name)
}

var cacheCounters = regexp.MustCompile(`perch_cache_hits:(\d+)\s+perch_cache_misses:(\d+)`)

// count comes at the end of each of the edge's lives. It gets no answer if all nodes are down.
func (k *edgeKeeper) count(ctx context.Context) {
	c := caller{address: k.edge.Client, login: k.Login}
	defer c.close()
	info, _ := c.call(ctx, "INFO")
	if counters := cacheCounters.FindStringSubmatch(info.text); counters != nil {
		hits, _ := strconv.Atoi(counters[1])
		misses, _ := strconv.Atoi(counters[2])
		k.hits += hits
		k.misses += misses
	}
}

// forgetSessions takes off the numbers that edges gave to writes which their clients sent without tokens.
// Those are then known by their words, like any others. The run's own tokens have no colon.
func forgetSessions(log []history.Entry) {
	for i := range log {
		if strings.Contains(log[i].Token, ":") {
			log[i].Token = ""
		}
	}
}
