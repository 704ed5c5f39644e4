package leadership

import "time"

const (
	// Of promise 5's second, this much is left for trips. The rest goes to missing the leader, to disks and to reports.
	tripBudget = 890 * time.Millisecond

	// A majority with longer round trips than this needs about all of that for itself.
	farthestMajority = 350 * time.Millisecond

	// Healthy regions can be this far apart, so it costs no node its local reads.
	farthestRegion = 440 * time.Millisecond
)

// SlowsTakeovers reports whether a lease holder is so far away that it alone would make a takeover last over a second.
//
// The leader's last message, the voters' word that they miss it, and their promises take three trips within
// a majority. The first write must then reach every holder, and its receipt come back. To end a lease then would take longer.
func SlowsTakeovers(holderRoundTrip, majorityRoundTrip time.Duration) bool {
	return majorityRoundTrip <= farthestMajority && holderRoundTrip > max(tripBudget-3*majorityRoundTrip/2, farthestRegion)
}

// MayOnlySlowTakeovers reports whether SlowsTakeovers can cost a node its lease, given its own round trip
// to a majority. One that would take all the time by itself is a fault, and not distance.
func MayOnlySlowTakeovers(roundTrip time.Duration) bool {
	return roundTrip > farthestRegion && roundTrip <= tripBudget
}

// TimeToSpare returns how much later than usual a takeover may begin, given the standby's round trips to the farthest
// voter and to a majority. A quarter of the second is kept for what a heavy log and horizons add.
func TimeToSpare(farthestRoundTrip, majorityRoundTrip time.Duration) time.Duration {
	return max(tripBudget-time.Second/4-3*majorityRoundTrip/2-farthestRoundTrip, 0)
}
