package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setAckTimeout(fd int, d time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(d/time.Second))
}

// This system has one congestion control, which goes by loss.

func setCongestionControl(int, []string) bool { return false }
func setMaxRate(int, float64)                 {}
func readSendState(int) sendState             { return sendState{} }
