package sentinel

import (
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

const (
	// An absent peer counts as back after this long. One that has woken from a freeze
	// has by then said whether it still holds a lease.
	returnTime = 300 * time.Millisecond

	// When this node is cut off, all its peers fall silent within this time of each other.
	cutSpread = 150 * time.Millisecond

	probeTimeout = time.Second

	// A master's port is probed this often while it is silent, and otherwise only until that has worked once.
	silentProbeInterval = 100 * time.Millisecond
	firstProbeInterval  = 5 * time.Second
)

// A peer is what this node remembers of another between two looks at the status.
type peer struct {
	silentFor, heardFor time.Duration
	missedFor           time.Duration // the part of silentFor in which this node was not cut off
	absent, gone        bool
	probe               probe
	link                link
}

// A link is up while this node and a peer hear each other. So both ends see it return at about the same time.
type link struct{ upFor, downFor time.Duration }

// observe does not count the time for which a peer is away after a clean stop, since it comes back with no guesses.
func (l *link) observe(status *replica.PeerStatus, self wire.NodeID, elapsed time.Duration) (upFor time.Duration, rejoined bool) {
	if status.Silent || !status.Report.Hears(self) {
		if l.upFor >= rejoinTime || l.downFor < replicaPatience && l.upFor > 0 {
			l.downFor = 0
		}
		if !status.Listing.Stopping && status.Listing.Sentinel != "" {
			l.downFor += elapsed
		}
		l.upFor = 0
		return 0, false
	}
	l.upFor += elapsed
	return l.upFor, l.downFor >= replicaPatience && l.upFor < rejoinTime
}

// observe takes the peer's state over the time that has passed.
//
// If this node is cut off, neither a peer's silence nor a refusal at its port shows that the peer has
// failed. Its clients may still be writing to it, and would resend their writes if it were replaced.
// What this node had found out before the cut still counts.
func (p *peer) observe(status *replica.PeerStatus, elapsed time.Duration, cutOff bool) *candidate {
	if status.Silent {
		if !cutOff {
			p.missedFor += elapsed
		}
		if !cutOff || p.silentFor < replicaPatience || p.missedFor >= replicaPatience {
			p.silentFor += elapsed
		}
		p.heardFor = 0
	} else {
		p.heardFor += elapsed
		p.silentFor = 0
		p.missedFor = 0
		p.gone = false
	}
	suspect := p.silentFor >= cutSpread && !cutOff
	if !suspect {
		p.probe.refused.Store(false)
	}
	if suspect && p.probe.refused.Load() {
		p.gone = true
	}
	if p.silentFor >= replicaPatience {
		p.absent = true
	}
	if p.heardFor >= returnTime {
		p.absent = false
	}
	if len(status.Listing.Masters) > 0 {
		p.probe.tend(status.Listing.Client, suspect)
	}
	return &candidate{
		Listing: status.Listing, node: status.Node,
		silentFor: p.silentFor, absent: p.absent, gone: p.gone,
	}
}

// hearsMajority reports whether most of the voters are heard, counting this node if it is one.
func hearsMajority(status *replica.Status) bool {
	voters, heard := 0, 0
	for _, m := range status.Members {
		if !m.Voter {
			continue
		}
		voters++
		isHeard := func(p replica.PeerStatus) bool { return p.Node == m.Node && !p.Silent }
		if m.Node == status.Node || slices.ContainsFunc(status.Peers, isHeard) {
			heard++
		}
	}
	return 2*heard > voters
}

// isHeardByMajority reports whether most of the voters say that they hear this node, or a node that can pass its words on.
func isHeardByMajority(status *replica.Status) bool {
	reached := []wire.NodeID{status.Node}
	for next := 0; next < len(reached); next++ {
		for i := range status.Peers {
			p := &status.Peers[i]
			if !p.Silent && p.Report.Hears(reached[next]) && !slices.Contains(reached, p.Node) {
				reached = append(reached, p.Node)
			}
		}
	}
	voters, hearing := 0, 0
	for _, m := range status.Members {
		if !m.Voter {
			continue
		}
		voters++
		if slices.Contains(reached, m.Node) {
			hearing++
		}
	}
	return 2*hearing > voters
}

// A probe tells a dead process from a frozen one, whose kernel still accepts connections.
// A firewall may refuse them too, so a refusal counts only at a port that has accepted one.
type probe struct {
	last time.Time

	running, reached, refused atomic.Bool
}

func (p *probe) tend(address string, suspect bool) {
	due := time.Since(p.last) >= firstProbeInterval
	if p.reached.Load() {
		due = suspect && !p.refused.Load() && time.Since(p.last) >= silentProbeInterval
	}
	if !due || !p.running.CompareAndSwap(false, true) {
		return
	}
	p.last = time.Now()
	go func() {
		defer p.running.Store(false)
		socket, err := net.DialTimeout("tcp", address, probeTimeout)
		if err == nil {
			p.reached.Store(true)
			_ = socket.Close()
		}
		p.refused.Store(p.reached.Load() && errors.Is(err, syscall.ECONNREFUSED))
	}()
}

// measureDistances returns this node's round trips to the regions. It keeps a known one
// while the region is silent, and until it is clearly wrong: each change may move clients.
func measureDistances(status *replica.Status, regions []string, known []wire.Distance) (distances []wire.Distance) {
	regionOf := map[wire.NodeID]string{}
	for _, m := range status.Members {
		regionOf[m.Node] = m.Region
	}
	measured := map[string]time.Duration{}
	for _, p := range status.Peers {
		region := regionOf[p.Node]
		if best, ok := measured[region]; !p.Silent && (!ok || p.RoundTrip < best) {
			measured[region] = p.RoundTrip
		}
	}
	for _, d := range known {
		slack := d.RoundTrip/8 + 2*time.Millisecond
		if now, ok := measured[d.Region]; !ok || (now-d.RoundTrip).Abs() <= slack {
			measured[d.Region] = d.RoundTrip
		}
	}
	for _, region := range regions {
		if roundTrip, ok := measured[region]; ok {
			distances = append(distances, wire.Distance{Region: region, RoundTrip: roundTrip})
		}
	}
	return distances
}
