package bench

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"sync"
	"time"

	"github.com/perchdb/perch/client"
)

const (
	pollPeriod = 100 * time.Millisecond
	// localFor is how long reads must stay local to count as local again.
	localFor = time.Second
	// maxGap is the longest time between the answers of a node that is up.
	maxGap = time.Second
)

// The counters of INFO that the monitor follows.
const (
	readsLocal = iota
	readsHeld
	readsForwarded
	readsRefused
	leaseLapses
)

var counterNames = [...]string{
	readsLocal: "perch_reads_local", readsHeld: "perch_reads_held", readsForwarded: "perch_reads_forwarded",
	readsRefused: "perch_reads_refused", leaseLapses: "perch_lease_lapses",
}

type counters [len(counterNames)]int64

// A sample is one answer to INFO.
type sample struct {
	at       instant
	counters counters // carried over the node's restarts, so they never fall
	ballot   int64
	leased   bool
}

// A monitor polls INFO at the nodes of the driven regions, on connections of its
// own, and keeps what they said. A node that is down leaves a gap.
type monitor struct {
	mu    sync.Mutex
	nodes []*watchedNode
}

type watchedNode struct {
	name, region   string
	leader, backup string   // in its latest answer
	reported       counters // likewise
	samples        []sample // oldest first; never empty
}

func startMonitor(ctx context.Context, opts *Options, tasks *sync.WaitGroup) (*monitor, error) {
	m := new(monitor)
	for _, node := range opts.Cluster.Nodes {
		if !opts.drives(node.Region) {
			continue
		}
		c, err := client.New(ctx, opts.patientClient(node.Client))
		if err != nil {
			return nil, fmt.Errorf("node %s must be up when a run begins: %w", node.Name, err)
		}
		n := &watchedNode{name: node.Name, region: node.Region}
		if err := m.poll(ctx, c, n); err != nil {
			c.Close()
			return nil, fmt.Errorf("asking node %s for INFO: %w", node.Name, err)
		}
		m.nodes = append(m.nodes, n)
		tasks.Go(func() {
			defer c.Close()
			for sleep(ctx, pollPeriod) == nil {
				_ = m.poll(ctx, c, n) // a failure is a gap
			}
		})
	}
	return m, nil
}

func (m *monitor) poll(ctx context.Context, c *client.Client, n *watchedNode) error {
	info, err := c.Info(ctx, "perch")
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	n.add(now(), info)
	return nil
}

func (n *watchedNode) add(at instant, info map[string]string) {
	number := func(name string) int64 {
		value, _ := strconv.ParseInt(info[name], 10, 64) // a missing counter stays at zero
		return value
	}
	var reported counters
	for i, name := range counterNames {
		reported[i] = number(name)
		if reported[i] < n.reported[i] {
			n.reported = counters{} // the node has restarted
		}
	}
	s := sample{at: at, ballot: number("perch_ballot"), leased: info["perch_lease"] == "held"}
	if len(n.samples) > 0 {
		s.counters = n.samples[len(n.samples)-1].counters
	}
	for i := range reported {
		s.counters[i] += reported[i] - n.reported[i]
	}
	n.samples = append(n.samples, s)
	n.leader, n.backup, n.reported = info["perch_leader"], info["perch_backup"], reported
}

// from returns the samples from the last one taken by t onward.
func (n *watchedNode) from(t instant) []sample {
	later := sort.Search(len(n.samples), func(i int) bool { return n.samples[i].at > t })
	return n.samples[max(later-1, 0):]
}

// increase returns how far a region's counters rose between two times.
func (m *monitor) increase(region string, from, to instant) (sum counters) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.nodes {
		if n.region == region {
			before, after := n.from(from)[0], n.from(to)[0]
			for i := range sum {
				sum[i] += after.counters[i] - before.counters[i]
			}
		}
	}
	return sum
}

// ballots returns the number of ballots begun between two times.
func (m *monitor) ballots(from, to instant) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	var before, after int64
	for _, n := range m.nodes {
		before, after = max(before, n.from(from)[0].ballot), max(after, n.from(to)[0].ballot)
	}
	return max(after-before, 0)
}

// localAgain returns how long after since all of a region's nodes were answering
// reads themselves and had stopped forwarding or refusing any.
func (m *monitor) localAgain(region string, since instant) Millis {
	m.mu.Lock()
	defer m.mu.Unlock()
	slowest := unmeasured
	for _, n := range m.nodes {
		if n.region == region {
			slowest = worse(slowest, n.localAgain(since).since(since))
		}
	}
	return slowest
}

func (n *watchedNode) localAgain(since instant) instant {
	start := never // of the present run of local reads
	samples := n.from(since)
	for i, s := range samples[1:] {
		before, after := samples[i].counters, s.counters
		switch {
		case !s.leased || after[readsForwarded] > before[readsForwarded] || after[readsRefused] > before[readsRefused]:
			start = never
		case start == never && after[readsLocal] > before[readsLocal]:
			start = s.at
		case start != never && s.at >= start.add(localFor):
			return start
		}
	}
	return never
}

// leadership returns the leader and its first backup, as the leader names it.
func (m *monitor) leadership() (leader, backup string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if i := slices.IndexFunc(m.nodes, func(n *watchedNode) bool { return n.leader == n.name }); i >= 0 {
		return m.nodes[i].name, m.nodes[i].backup
	}
	return m.nodes[0].leader, m.nodes[0].backup
}

// unrest returns nil if, for the last d, every node has held its lease under
// one ballot, and all now name the same leader.
func (m *monitor) unrest(d time.Duration) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	since := now().add(-d)
	for _, n := range m.nodes {
		samples := n.from(since)
		first, last := samples[0], samples[len(samples)-1]
		switch {
		case first.at > since || hasGap(samples):
			return fmt.Errorf("%s has not been answering for long enough", n.name)
		case n.leader == "" || n.leader != m.nodes[0].leader || first.ballot != last.ballot:
			return fmt.Errorf("%s has no settled leader", n.name)
		case first.counters[leaseLapses] != last.counters[leaseLapses] ||
			slices.ContainsFunc(samples, func(s sample) bool { return !s.leased }):
			return fmt.Errorf("%s does not keep its lease", n.name)
		}
	}
	return nil
}

func hasGap(samples []sample) bool {
	next := now()
	for _, s := range slices.Backward(samples) {
		if next > s.at.add(maxGap) {
			return true
		}
		next = s.at
	}
	return false
}
