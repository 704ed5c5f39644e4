package replica

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// listingSpacing, times the number of peers, is how often an unchanged listing is repeated.
const listingSpacing = 10 * time.Millisecond

// advertiser carries the host's listing to every peer. The replica does not look inside.
type advertiser struct {
	sent    *wire.Listing
	repeats awake.Timer
}

func (r *Replica) advertise() {
	if r.cfg.Listing == nil {
		return
	}
	a := &r.reports.listing
	listing := r.cfg.Listing()
	repeat := a.repeats.Due(r.awake, max(peers.SurveyInterval, listingSpacing*time.Duration(len(r.peers.Others()))))
	if listing == nil || listing == a.sent && !repeat {
		return
	}
	a.sent = listing
	for _, p := range r.peers.Others() {
		r.send(p, listing)
	}
}
