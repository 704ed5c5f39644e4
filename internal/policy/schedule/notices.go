package schedule

import "time"

// maxHold is longer than any geography on Earth calls for. It bounds what a wrong distance costs.
const maxHold = 200 * time.Millisecond

// An Announcement says how one origin times its notices for one audience (R30).
//
// No slot can be released before it is seen chosen. So the aim is that every announced write is due when the last node
// sees that, whatever its audience. Then none holds up another, and no read waits beyond the clock bound.
// The origin holds a write back for as long as the receipts for its notice would otherwise be later than that.
type Announcement struct {
	Hold time.Duration // from the notice until the write is sent to the leader
	Stop time.Duration // from then until its stop time, by the origin's clock
}

// Announced returns the leader's plan for announced writes. It has only Delay and Due.
func Announced(sites []Site, c Conditions) Plan {
	due := lastChosen(sites) - c.Bound
	return Plan{Due: due, Delay: due + c.Lateness}
}

// lastChosen returns when the last site sees a write chosen, by the clocks of those who wait.
func lastChosen(sites []Site) (latest time.Duration) {
	for _, s := range sites {
		if s.Writes {
			latest = max(latest, s.Chosen+s.Ahead)
		}
	}
	return latest
}

// Announce returns an origin's timing. noticed says for each site how long after a notice it has all the receipts.
//
// The leader gives the slot the notice's stop time or a later one. So the origin errs on the early side, which costs
// nothing if the slot comes before that time. With clocks that are far apart it may not. Reads then wait from the
// notice's stop time until the slot's release, so the origin allows for a late first trip as well.
func Announce(origin Site, sites []Site, noticed []time.Duration, c Conditions) Announcement {
	unheld := origin.ToLeader + lastChosen(sites)
	delay := Announced(sites, c).Delay
	var hold, firstTrip time.Duration
	for i, s := range sites {
		if !s.Writes {
			continue
		}
		hold = max(hold, noticed[i]+s.Ahead-unheld)
		if s.Received+s.Ahead+c.Lateness > delay {
			firstTrip = c.Lateness / 3
		}
	}
	return Announcement{Hold: min(hold, maxHold), Stop: origin.ToLeader + firstTrip + delay - origin.Ahead}
}
