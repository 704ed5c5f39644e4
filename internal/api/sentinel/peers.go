package sentinel

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// An absent peer counts as back after this long. One that has woken from a freeze
// has by then said whether it still holds a lease.
const returnTime = 300 * time.Millisecond

// A peer is what this node remembers of another between two looks at the status.
type peer struct {
	silentFor, heardFor time.Duration
	servingFor          time.Duration
	absent              bool
}

// observe takes the peer's state over the time that has passed.
func (p *peer) observe(status *replica.PeerStatus, elapsed time.Duration) *candidate {
	if status.Silent {
		p.silentFor += elapsed
		p.heardFor = 0
	} else {
		p.heardFor += elapsed
		p.silentFor = 0
	}
	if p.silentFor >= replicaPatience {
		p.absent = true
	}
	if p.heardFor >= returnTime {
		p.absent = false
	}
	p.servingFor += elapsed
	if p.absent || !status.Listing.Serving {
		p.servingFor = 0
	}
	return &candidate{Listing: status.Listing, node: status.Node, silentFor: p.silentFor, absent: p.absent, servingFor: p.servingFor}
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
