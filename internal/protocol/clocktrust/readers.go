package clocktrust

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Readers do not measure each other, so two of them could each be within the bound of every
// voter, and two bounds apart. The voters therefore compare them.
//
// Each renewal says what its reader has measured of that voter's clock, and the answer says
// whether that is too far from what another reader has said. Two readers that trust their clocks
// are each close to a majority, so some voter hears from both. At least one of them is then over
// half the bound from that voter, and any that is gives way. The voters' median would not do, since
// the two readers may hear different voters.

// sightingLife is how long a voter goes by what a reader has said.
const sightingLife = 2 * time.Second

type sighting struct {
	wire.Sighting
	at time.Duration // on the monotonic clock
}

// Sighting returns what this node, which is a reader, tells a voter in its next renewal.
func (j *Judge) Sighting(voter wire.NodeID) wire.Sighting {
	c := j.comparisons[voter]
	if j.promised == 0 || c == nil || c.apart || c.lastClose == (sample{}) {
		return wire.Sighting{}
	}
	margin := c.lastClose.margin()
	if !c.wasSteady {
		margin += c.lastClose.roundTrip / 2 // One way may have been held up, as when the voter froze.
	}
	return wire.Sighting{Ahead: -c.lastClose.offset, Margin: margin, Bound: j.promised}
}

// CompareReaders takes a renewal's sighting at a voter. It returns how far that reader's clock is
// ahead of another reader's, if the two break the promise, and otherwise zero.
func (j *Judge) CompareReaders(reader wire.NodeID, own wire.Sighting) (gap time.Duration) {
	delete(j.sightings, reader)
	if own.Bound == 0 {
		return 0
	}
	now := j.steps.last.Mono
	for name, other := range j.sightings {
		ahead := own.Ahead - other.Ahead
		switch {
		case now > other.at+sightingLife:
			delete(j.sightings, name)
		case ahead.Abs() > max(own.Bound, other.Bound)+own.Margin+other.Margin:
			gap = wider(gap, ahead)
		}
	}
	j.sightings[reader] = sighting{own, now}
	return gap
}

// wider does not depend on the order of its arguments, which come from a map.
func wider(a, b time.Duration) time.Duration {
	if max(a, b) >= -min(a, b) {
		return max(a, b)
	}
	return min(a, b)
}

// givesWayToReader reports whether this voter finds the node too far from another reader, and the
// node may be the one at fault.
func (c *comparison) givesWayToReader(promised time.Duration) bool {
	return c.readerGap != 0 && c.best.offset.Abs() > promised/2
}
