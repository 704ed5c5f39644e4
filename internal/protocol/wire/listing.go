package wire

import "time"

// Listing is what a node tells all others so that they can direct clients to it: see
// package sentinel.
type Listing struct {
	Version uint64 // orders one incarnation's listings; zero if it has only Client, and is not for sentinels

	Region                    string
	Client, Replica, Sentinel string // addresses; the last two may be empty

	Serving  bool // it holds a lease, and wants readers
	Stopping bool

	// Told is the version of the masters' record whose news its sentinel has published.
	Told uint64

	// Unnamed has a profile.Resender for each library that listens to its sentinel on a connection that names no region.
	Unnamed uint32

	Masters   []string   // the regions whose seats it keeps, sorted
	Distances []Distance // sorted by region
}

// Distance is a node's round trip to a region.
type Distance struct {
	Region    string
	RoundTrip time.Duration
}

// Lane implements Body.
func (*Listing) Lane() Lane { return ControlLane }
