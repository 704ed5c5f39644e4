package route

import (
	"time"

	"github.com/perchdb/perch/internal/sys/awake"
)

// A Reading is what a transport knows of the log's lane on its direct link with one peer.
// The zero Reading says that nothing is known.
type Reading struct {
	// Datagrams says that the lane goes over UDP. Otherwise it goes over TCP, which is slow to start.
	Datagrams bool

	// Loses says that TCP has lately lost packets on a far link. Each stops its lane for over a round trip.
	Loses bool

	// Received counts the bytes that have come from the peer, parts of messages included. It may start again from zero.
	Received uint64
}

// largeMessage is the size from which a message takes the narrowest usable link half a second.
const largeMessage = MinCarried / 4

// largeMessageWake is how long the messages that waited behind a large one may take to follow it.
const largeMessageWake = 500 * time.Millisecond

// arrival is how much has come of the next message on the log's lane from one peer.
type arrival struct {
	since   awake.Time // when the last whole one came
	bytes   uint64
	isFresh bool // the next reading still counts the end of that one

	wakeEnds awake.Time // that of the last large one
}

// noteWholeMessage starts on the next.
func (a *arrival) noteWholeMessage(now awake.Time) {
	if a.isLarge(now) {
		a.wakeEnds = now.Add(largeMessageWake)
	}
	*a = arrival{since: now, isFresh: true, wakeEnds: a.wakeEnds}
}

func (a *arrival) isLarge(now awake.Time) bool {
	return a.bytes >= largeMessage && float64(a.bytes) >= minRate*(now.Sub(a.since)).Seconds()
}

// Read takes the transport's latest reading of the link with n.
func (n *Node) Read(r Reading) {
	if !n.arrival.isFresh {
		n.arrival.bytes += r.Received - min(n.reading.Received, r.Received)
	}
	n.arrival.isFresh = false
	n.reading = r
}

// HasDatagrams reports whether the link with n is known to use UDP.
func (n *Node) HasDatagrams() bool { return n.reading.Datagrams }

func (n *Node) stopsForLosses() bool { return n.reading.Loses && !n.reading.Datagrams }

// IsSendingLargeMessage reports whether one is coming from n at a usable rate, or has only just come.
// The protocol sees no progress until all of it has come, so the link only seems to be stuck.
func (n *Node) IsSendingLargeMessage(now awake.Time) bool {
	return n.arrival.isLarge(now) || now < n.arrival.wakeEnds
}
