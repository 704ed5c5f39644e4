package wire

import "time"

// Listing is what a node tells all others so that they can direct clients to it: see
// package sentinel. No answer's correctness rests on it.
type Listing struct {
	Version uint64 // orders one incarnation's listings

	Region                    string
	Client, Replica, Sentinel string // addresses; the last two may be empty

	Serving  bool // it holds a lease, and wants clients
	Stopping bool
	InUse    bool // some client of this cluster has asked a sentinel

	Masters   []string   // the regions whose writers it hosts, sorted
	Distances []Distance // sorted by region
}

// Distance is a node's round trip to a region.
type Distance struct {
	Region    string
	RoundTrip time.Duration
}

// Lane implements Body.
func (*Listing) Lane() Lane { return ControlLane }
