package poll

import (
	"io"
	"net"
	"time"
)

const (
	// A peer with less than this in the socket is seldom waiting to send more.
	minStuckInput = 32 << 10

	// A Unix socket bills each write as up to a kilobyte, and wakes its writer when a quarter is left. That may be some 50 commands.
	minStuckUnixInput = 512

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
func (s *Standoff) IsHopeless(socket Lender, hasWritten, isResender bool) bool {
	unread, least := socket.Unread(), minStuckInput
	if socket.LocalAddr().Network() == "unix" {
		least = minStuckUnixInput
	}
	isSending := unread >= least || unread > 0 && isResender
	unacknowledged := socket.Unacknowledged()
	if unacknowledged == 0 || unacknowledged != s.unacknowledged || !isSending {
		s.unacknowledged, s.since = unacknowledged, time.Now()
		return false
	}
	if hasWritten {
		return time.Since(s.since) >= writersPatience
	}
	return time.Since(s.since) >= readersPatience
}

// Discard drops some input, and reports whether there was any. The socket's reads must be hurried.
func Discard(socket net.Conn) bool {
	giveUpInput(socket)
	n, _ := io.CopyN(io.Discard, socket, 1<<20) // It ends when the socket is empty.
	return n > 0
}
