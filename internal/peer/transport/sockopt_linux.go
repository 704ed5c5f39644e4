package transport

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

func setAckTimeout(fd int, d time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(d/time.Millisecond))
}

// setCongestionControl takes the first of the names that the system allows, and reports whether there was one.
func setCongestionControl(fd int, names []string) bool {
	for _, name := range names {
		if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil {
			return true
		}
	}
	return false
}

func setMaxRate(fd int, rate float64) {
	limit := -1 // none
	if rate > 0 && rate < math.MaxInt32 {
		limit = int(rate)
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, limit)
}

func readSendState(fd int) sendState {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return sendState{}
	}
	unacknowledged, _ := unix.IoctlGetInt(fd, unix.SIOCOUTQ) // it fails only for a listener
	roundTrip := time.Duration(info.Rtt) * time.Microsecond
	return sendState{
		window:     int(info.Snd_cwnd) * int(info.Snd_mss),
		inFlight:   max(unacknowledged-int(info.Notsent_bytes), 0),
		windowUsed: int(info.Unacked) * int(info.Snd_mss),
		unsent:     int(info.Notsent_bytes),
		delivered:  info.Bytes_acked,
		resent:     info.Total_retrans,
		repairing:  info.Ca_state != 0,
		roundTrip:  roundTrip,

		// Until it has measured one, the kernel gives 0 for the first and the largest number for this.
		leastRoundTrip: min(time.Duration(info.Min_rtt)*time.Microsecond, roundTrip),
	}
}
