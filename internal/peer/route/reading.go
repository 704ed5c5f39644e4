package route

import "time"

// A Reading is what a transport knows of the log's lane on its direct link with one peer.
// The zero Reading says that nothing is known.
type Reading struct {
	// Datagrams says that the lane goes over UDP. Otherwise it goes over TCP, which is slow to start.
	Datagrams bool

	// RoundTrip is the transport's own measure, or zero. It includes the network's queues, but not the sender's.
	RoundTrip time.Duration

	// Backlog says that bytes are waiting for the link, and not for a peer that has stopped or takes nothing.
	Backlog bool

	// Delivered counts the bytes that the peer has acknowledged, and Received those that have come from it.
	// Both include parts of messages. Either may start again from zero.
	Delivered, Received uint64
}
