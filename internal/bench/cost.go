package bench

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/config"
	"github.com/perchdb/perch/internal/lab/wan"
)

// A Cost is what the whole cluster spent while a run was timed. A part is nil if it is unknown.
type Cost struct {
	Nodes *NodeCost `json:"nodes,omitempty"`
	Wire  *WireCost `json:"wire,omitempty"`
}

// A NodeCost is by the nodes' own metrics.
type NodeCost struct {
	Cores float64 `json:"cpu_cores"`
	// Bytes went to peers in other regions. The kernel's headers and retransmissions are not among them.
	Bytes float64 `json:"bytes_per_second_between_regions"`
}

// A WireCost is by the emulated network, for the traffic between regions. See wan.Traffic.
type WireCost struct {
	Bytes      float64 `json:"bytes_per_second"`
	Packets    float64 `json:"packets_per_second"`
	Lost       float64 `json:"fraction_lost"`
	Overflowed float64 `json:"fraction_overflowed"`
	Cores      float64 `json:"cpu_cores"`
	Lateness   Millis  `json:"lateness_p99_ms"`
}

// A reading holds the totals behind a Cost at one moment.
type reading struct {
	at    time.Time
	nodes *NodeCost
	wire  *wan.Traffic
}

func takeReading(ctx context.Context, opts *Options) reading {
	r := reading{at: time.Now()}
	if opts.Traffic != nil {
		if traffic, err := opts.Traffic(); err == nil {
			r.wire = &traffic
		}
	}
	if opts.Operator == nil {
		return r
	}
	ctx, cancel := context.WithTimeout(ctx, maxGap)
	defer cancel()
	pages := make([][]byte, len(opts.Cluster.Nodes))
	var asking sync.WaitGroup
	for i, n := range opts.Cluster.Nodes {
		asking.Go(func() { pages[i], _ = opts.Operator.Metrics(ctx, n) })
	}
	asking.Wait()
	var sum NodeCost
	for i, page := range pages {
		if len(page) == 0 {
			return r
		}
		sum.add(opts.Cluster, opts.Cluster.Nodes[i], string(page))
	}
	r.nodes = &sum
	return r
}

// add takes in the totals of one node's page of metrics.
func (c *NodeCost) add(cluster *config.Cluster, from config.Node, metrics string) {
	c.Cores += metric(metrics, "process_cpu_seconds_total")
	for _, to := range cluster.Nodes {
		if to.Region != from.Region {
			c.Bytes += metric(metrics, fmt.Sprintf("perch_peer_sent_bytes_total{peer=%q}", to.Name))
		}
	}
}

// metric returns the value of a series, or zero if there is none.
func metric(page, series string) float64 {
	_, rest, _ := strings.Cut(page, "\n"+series+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

func (r reading) since(before reading) (c Cost) {
	seconds := r.at.Sub(before.at).Seconds()
	if r.nodes != nil && before.nodes != nil {
		c.Nodes = &NodeCost{
			Cores: (r.nodes.Cores - before.nodes.Cores) / seconds,
			Bytes: (r.nodes.Bytes - before.nodes.Bytes) / seconds,
		}
	}
	if r.wire != nil && before.wire != nil {
		t := r.wire.Since(*before.wire)
		packets := float64(max(t.Packets, 1))
		c.Wire = &WireCost{
			Bytes:      float64(t.Bytes) / seconds,
			Packets:    float64(t.Packets) / seconds,
			Lost:       float64(t.Lost) / packets,
			Overflowed: float64(t.Overflowed) / packets,
			Cores:      t.Busy.Seconds() / seconds,
			Lateness:   unmeasured,
		}
		if late := t.Lateness(0.99); late > 0 {
			c.Wire.Lateness = millis(late)
		}
	}
	return c
}

func (c Cost) print(p *page) {
	if n := c.Nodes; n != nil {
		p.line("The nodes used %.2f cores, and sent %.2f MB a second to other regions.", n.Cores, n.Bytes/1e6)
	}
	if w := c.Wire; w != nil {
		p.line("The emulated network took %.2f MB a second between regions, in %.0f packets. It lost %.3f%%, and dropped %.3f%% at full queues.",
			w.Bytes/1e6, w.Packets, 100*w.Lost, 100*w.Overflowed)
		if w.Lateness.measured() {
			p.line("It used %.2f cores, and delivered 99%% of the packets within %v ms of their time.", w.Cores, w.Lateness)
		}
	}
}

func (c Cost) headline() (pairs string) {
	if n := c.Nodes; n != nil {
		pairs += fmt.Sprintf(" cores=%.2f sent_mb_per_s=%.2f", n.Cores, n.Bytes/1e6)
	}
	if w := c.Wire; w != nil {
		pairs += fmt.Sprintf(" wire_mb_per_s=%.2f wire_late_p99_ms=%v", w.Bytes/1e6, w.Lateness)
	}
	return pairs
}
