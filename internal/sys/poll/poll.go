// Package poll makes small messages on TCP and Unix sockets cheap.
//
// With one request in a packet, a read's own work is a tenth of its cost. The rest is
// the kernel's, and Go's habits add as much again: a goroutine for each connection
// wakes a thread for nearly every packet, and each system call wakes the scheduler's
// monitor. So on Linux a connection that has nothing to do is lent to a few workers,
// which serve all that are ready in rounds, and use no more threads than the load needs.
// Elsewhere that changes nothing.
//
// The package also knows how much input each connection has read, and so can date it: see [Date].
package poll

import (
	"net"
	"syscall"
	"time"
)

// A Listener's connections are Lenders, on Linux.
//
// A goroutine that wakes often anyway can do the workers' job, and then no packet wakes
// anything. These methods are for one such goroutine, while the listener is open.
type Listener interface {
	net.Listener

	// Relieve says whether the caller takes the workers' place. While it does, reads
	// and writes that are waiting may not go on until it calls Sweep.
	Relieve(bool)

	// Sweep serves the sockets that are ready, and waits for no more. It starts no round
	// after a millisecond, but on few cores a round may take several. Unlike a worker, its
	// caller is not replaced if a guest is stuck.
	Sweep()
}

// A Port is a *net.TCPListener or a *net.UnixListener.
type Port interface {
	net.Listener
	syscall.Conn
	SetDeadline(time.Time) error
}

// A stream is what a Port accepts.
type stream interface {
	net.Conn
	syscall.Conn
	CloseRead() error
	CloseWrite() error
}

// Listen takes over a listener, unless it fails.
func Listen(port Port) (Listener, error) {
	listeners, err := takeOver([]Port{port}, false)
	if err != nil {
		return nil, err
	}
	return listeners[0], nil
}

// A Proxy's workers serve both its clients and its connections to servers. So a request and its reply pass
// through one core's caches, and wake no second thread.
type Proxy interface {
	Listen(Port) Listener

	// Dialed is the function of that name, but LenderOf finds a Lender in its result. The workers
	// look at that socket every millisecond, however many clients are waiting for them.
	Dialed(net.Conn) net.Conn

	// Close lets the workers end with the last listener and socket.
	Close()
}

// KeptProcessors is what the caller of ListenForReads should add to GOMAXPROCS.
const KeptProcessors = 1

// ListenForReads is Listen for ports whose guests must wait for nothing else that the process does.
// They share their workers. While guests send replies, one of those keeps a thread of high priority.
func ListenForReads(ports ...Port) ([]Listener, error) { return takeOver(ports, true) }

// A Reactor has connections that were dialled. Workers serve their guests, until one goroutine takes that over.
type Reactor interface {
	// Adopt closes a connection, and returns one in its place. Any goroutine may call it.
	Adopt(*net.TCPConn) (Lender, error)

	// Serve relieves the workers, and serves guests for so long, to within microseconds. It keeps
	// the caller's thread and processor meanwhile, so Go must have others.
	Serve(time.Duration) error

	// Relieve is as for a Listener.
	Relieve(bool)

	Close() error
}

// A Lender is a connection whose input can be left to the workers.
type Lender interface {
	net.Conn

	// Lend lets the workers call the guest whenever there is input. It returns when
	// the guest declines, or there is any other cause for the owner to read again.
	// It fails as a Read would, at the deadline or on Close.
	Lend(Guest) error

	// Unread returns how many bytes of input the kernel holds.
	Unread() int

	// Unacknowledged returns how many bytes of output the other machine is not yet known to have.
	Unacknowledged() int

	// HasHungUp reports whether the kernel knows that the other end has closed, even if input is unread.
	HasHungUp() bool

	// IsReset reports whether the kernel knows that no output can reach the other end.
	IsReset() bool

	// Control calls f with the socket's descriptor, unless it is closed.
	Control(f func(fd uintptr)) error

	// WriteParts is like a Write of each part, in fewer system calls. It is not for a
	// guest, and it changes the slice.
	WriteParts(parts [][]byte) (sent int, err error)

	// HurryReads says whether Read returns ErrEmpty where it would have waited.
	HurryReads(bool)

	// HurryWrites says whether Write keeps what does not fit in the socket, where it
	// would have waited. It is for a guest: Lend sends those bytes, and returns.
	HurryWrites(bool)
}

// A Trier is a connection from outside this package that supports TryWrite.
type Trier interface {
	TryWrite([]byte) int
}

// Waiting is a Guest that is to know when Lend sends what it has left, which takes as long as the client likes.
// Both calls come on the owner's goroutine.
type Waiting interface {
	BeginWait()
	EndWait()
}

// A Guest does a connection's work on a worker's time. Other connections are waiting, so
// it does only what is quick.
//
// A worker has all of a round's guests receive before any sends. Replies that leave
// together wake their clients less often.
type Guest interface {
	// Receive returns false to leave the rest to the owner.
	Receive() bool

	// Send follows each Receive that returned true.
	Send()
}

// A Grouped guest leaves the rest of its work until a few more have received. Each may have only one
// request, whose cache misses take longer than all else that it needs. Together, those overlap.
type Grouped interface {
	Guest

	// Expect says that a call of Receive or Send is near, so that the guest can prefetch its own state.
	Expect()

	// Misses returns about how many cache misses the input that was received will cost.
	Misses() int

	// Prefetch is called on one guest of a group. All are from one call of Listen or ListenForReads, and have received.
	Prefetch(group []Grouped)

	// Answer comes between Receive and Send, unless the round has no time left. If it returns
	// false, the rest is left to the owner, and Send is not called.
	Answer() bool
}

// ErrEmpty says that there is no input yet, where a Read would have waited.
// It counts as temporary, so a TLS connection survives it.
var ErrEmpty net.Error = emptyError{}

type emptyError struct{}

func (emptyError) Error() string   { return "there is no input yet" }
func (emptyError) Timeout() bool   { return false }
func (emptyError) Temporary() bool { return true }
