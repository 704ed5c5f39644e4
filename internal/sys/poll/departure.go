package poll

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"time"
)

// So a pipeline of replies costs few system calls.
const lookMemory = 200 * time.Microsecond

// A Departure finds out whether a client has hung up, before it is sent something that must not be lost.
//
// A client that has closed only its sending half counts as gone. Behind a proxy, nothing tells the two apart.
//
// One goroutine at a time may use it. The zero value is ready.
type Departure struct {
	presentUntil time.Time
	hasHappened  bool
}

// HasHappened asks the kernel, which knows even while input is unread. The lender may be nil.
func (d *Departure) HasHappened(lender Lender) bool {
	if now := time.Now(); !d.hasHappened && !now.Before(d.presentUntil) {
		d.presentUntil, d.hasHappened = now.Add(lookMemory), HasHungUp(lender)
	}
	return d.hasHappened
}

// HidesItsEnd reports whether a connection can end unknown to the kernel. TLS has an alert for that, which only a read finds.
func HidesItsEnd(socket net.Conn) bool {
	_, isTLS := socket.(*tls.Conn)
	return isTLS && LenderOf(socket) != nil
}

// ReadAhead reads what input there is, as far as there is space, and reports whether the stream has ended. Reads must be hurried.
func ReadAhead(socket net.Conn, space []byte) (read int, hasEnded bool) {
	for read < len(space) {
		n, err := socket.Read(space[read:])
		if read += n; err != nil {
			return read, err != ErrEmpty && !errors.Is(err, os.ErrDeadlineExceeded)
		}
	}
	return read, false
}
