package transport

import "time"

const (
	// wideWindow lets the largest value pass in one trip, with the writes that follow it.
	wideWindow = 1280 << 10

	// A link is wide if it carries this many bytes a second, which is about what a busy log has.
	wideRate = 3 << 20

	// Below this round trip, a window grows soon enough when it is needed.
	shortRoundTrip = 20 * time.Millisecond

	// A new lane first sends what has waited for it. Then it is opened, in small steps.
	openingDelay = time.Second
	openingStep  = 4 * time.Millisecond

	// A voter's lanes with readers begin about this far apart.
	openingSpacing = time.Second

	// Fillers keep this many bytes in flight at first, and a quarter more in each round trip.
	firstFlight = 16 << 10

	// A link is full if packets queue for fullQueue, and narrow if it is full in so many round trips below wideRate.
	fullQueue   = 20 * time.Millisecond
	narrowTrips = 2

	// An opening ends after this many round trips, whatever it has found.
	longestOpening = 30

	// A spell of losses can shrink a window again. A link that was full most likely would be again.
	reopenAfter = time.Minute
	retryAfter  = 10 * time.Minute
)

// An opening widens the window of a new lane by sending fillers, or finds that its link is narrow.
//
// TCP lets a new connection send ten packets, and doubles that with each round trip in which it is
// used. So one large value would take seven round trips from its origin to the leader, and as many
// from there on, which is too long for a takeover. Only BBR keeps a window that is not used, so
// no other lane is opened.
//
// Fillers only make up what the lane's messages leave of a flight, and the flight grows more slowly than
// the window. So messages find room in the window, and a narrow link shows a queue before it drops packets.
type opening struct {
	hasTurn   bool
	wasOpened bool // by an earlier opening of this connection
	isWide    bool // the link has carried wideRate

	trips, fullTrips int
	tripBegan        time.Time
	flight           int  // bytes
	sent             int  // bytes of fillers, in this round trip
	queued           bool // packets have queued in this round trip

	survey *survey // that is under way, after the opening has ended
}

type openingResult int

const (
	goesOn openingResult = iota
	opened
	gaveUp // the link is not narrow, but does not hold a wide window
	tooNarrow
)

// step returns how many bytes of fillers to send now.
func (o *opening) step(now time.Time, state sendState) (padding int, _ openingResult) {
	seemsOpen := state.window >= wideWindow/2 || state.repairing // A repair holds it down for a moment.
	if state.leastRoundTrip < shortRoundTrip || (o.wasOpened && seemsOpen) {
		return 0, opened
	}
	o.wasOpened = false
	if now.Sub(o.tripBegan) >= state.roundTrip {
		o.beginTrip(now, state)
	}
	// The peer delays its acknowledgements of the first few packets, which looks like a queue.
	if o.trips > 1 && state.roundTrip > state.leastRoundTrip+fullQueue {
		o.queued = true
	}
	isFull := o.fullTrips >= narrowTrips
	willBeOpen := state.window+state.windowUsed >= wideWindow // Each packet that arrives adds one to the window.
	switch {
	case isFull && !o.isWide:
		*o = opening{}
		return 0, tooNarrow
	case isFull, o.trips > longestOpening:
		*o = opening{wasOpened: true}
		return 0, gaveUp
	case o.isWide && willBeOpen:
		*o = opening{wasOpened: true}
		return 0, opened
	case o.queued, state.unsent > 0, state.repairing:
		return 0, goesOn
	}
	due := int(float64(o.flight) * float64(now.Sub(o.tripBegan)) / float64(state.roundTrip))
	padding = min(due-o.sent, o.flight-state.inFlight, state.window-state.windowUsed, o.flight/4)
	if padding < usualSegment {
		return 0, goesOn
	}
	o.sent += padding
	return padding, goesOn
}

func (o *opening) beginTrip(now time.Time, state sendState) {
	wideFlight := int(wideRate * state.roundTrip.Seconds())
	o.isWide = o.isWide || state.inFlight >= wideFlight
	switch {
	case o.trips < 2:
		o.flight = firstFlight
	case o.queued:
		o.fullTrips++
		o.flight /= 2
	default:
		o.flight = min(o.flight+o.flight/4, wideFlight+wideWindow)
	}
	o.trips++
	o.tripBegan = now
	o.sent = 0
	o.queued = false
}
