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

func readSendState(fd int) sendState {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return sendState{}
	}
	state := sendState{resent: info.Total_retrans, delivered: info.Bytes_acked}
	if info.Unacked > 0 { // Otherwise they wait for the receiver to read.
		state.unsent = info.Notsent_bytes
	}
	return state
}
