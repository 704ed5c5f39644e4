package poll

import "time"

const (
	// A peer with less than this in the socket is not waiting to send more.
	minStuckInput = 32 << 10

	// A client that times out sends its writes again, after 3 s or more. One that has not written can only hang.
	writersPatience = time.Second
	readersPatience = 30 * time.Second
)

// A Standoff notices when both ends of a connection wait to send, and neither reads.
// Most client libraries read nothing until they have sent a whole pipeline, and a server has only so much memory for one.
type Standoff struct {
	unacknowledged int
	since          time.Time
}

// IsHopeless is called now and then while a server has no room to read on. It reports whether the server should give up the rest of the pipeline.
func (s *Standoff) IsHopeless(socket Lender, hasWritten bool) bool {
	unacknowledged := socket.Unacknowledged()
	if unacknowledged == 0 || unacknowledged != s.unacknowledged || socket.Unread() < minStuckInput {
		s.unacknowledged, s.since = unacknowledged, time.Now()
		return false
	}
	if hasWritten {
		return time.Since(s.since) >= writersPatience
	}
	return time.Since(s.since) >= readersPatience
}
