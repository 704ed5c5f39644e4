package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setAckTimeout(fd int, d time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(d/time.Millisecond))
}

// setCongestionControl takes the first of the names that the system allows, if any.
func setCongestionControl(fd int, names []string) {
	for _, name := range names {
		if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil {
			return
		}
	}
}

// sendState returns the bytes that wait for the window, and the packets ever sent again.
func sendState(fd int) (unsent, resent uint32) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	return info.Notsent_bytes, info.Total_retrans
}
