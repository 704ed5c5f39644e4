package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setAckTimeout(fd int, d time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(d/time.Millisecond))
}

// avoidPacing picks a congestion control that goes by loss, whatever the system's default.
// BBR all but stops each connection for 200 ms in every ten seconds, to measure the
// round trip, and every write waits for every connection. Any user may have Reno.
func avoidPacing(fd int) {
	for _, name := range [...]string{"cubic", "reno"} {
		if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil {
			return
		}
	}
}
