package notify

import "github.com/perchdb/perch/internal/sys/access"

const (
	// One message may meet so many subscriptions of one listener without being counted.
	freeOverlaps = 4

	// One user may have so many more in one catching up, which take the hub about 0.3 s.
	maxOverlaps = 1 << 20

	tooManyOverlaps = "it has too many patterns that may match the same messages, at this rate of messages"
)

// overlaps keeps one connection's patterns from holding up everybody's messages and invalidations.
//
// A connection may have 30,000 patterns that begin alike, and a script may publish 3,000 messages to them. That is
// 90 million steps in the hub's turn. The bounds on queues do not end them, since a dropped listener needs the turn
// to leave, and a message that its user may not hear is never queued.
//
// So the hub counts these steps, anew each time that it catches up. While it keeps pace with the log, that is
// a few messages. Once a user is over the limit, those of its listeners that add to the count are cut.
//
// The same patterns may be spread over thousands of connections. Those that are beyond matchBudget are then
// pushed whether they match or not. So such pushes have a count of their own, while any other user listens.
type overlaps struct {
	message uint64 // numbers the one that is being routed
	byUser  map[*access.User]int
	unsure  map[*access.User]int
	excess  audience // to be cut after that message
}

func (o *overlaps) count(l *Listener) {
	if l.lastMessage != o.message {
		l.lastMessage = o.message
		l.overlaps = 0
	}
	l.overlaps++
	if l.overlaps <= freeOverlaps {
		return
	}
	o.byUser[l.user]++
	if o.byUser[l.user] > maxOverlaps {
		o.excess[l] = struct{}{}
	}
}

// countUnsure counts a push that its session has yet to match.
func (h *Hub) countUnsure(l *Listener) {
	o := &h.overlaps
	if l.overlaps > freeOverlaps || len(h.listenersOf) < 2 {
		return
	}
	o.unsure[l.user]++
	if o.unsure[l.user] > maxOverlaps {
		o.excess[l] = struct{}{}
	}
}

func (o *overlaps) reset() {
	clear(o.byUser)
	clear(o.unsure)
}

// cutExcess takes listeners' patterns out of an index at once. Their interests stay, since their sessions read those.
func (h *Hub) cutExcess(index *topics) {
	for l := range h.overlaps.excess {
		l.sink.Push(CutFor(tooManyOverlaps))
		h.index.Lock()
		for pattern := range l.interests[Pattern] {
			index.remove(Pattern, pattern, l)
		}
		h.index.Unlock()
		delete(h.overlaps.excess, l)
	}
}
