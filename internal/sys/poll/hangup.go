package poll

import "golang.org/x/sys/unix"

// HasHungUp reports whether the kernel knows that the other end has closed, even if input is unread. The lender may be nil.
func HasHungUp(lender Lender) bool {
	if lender == nil {
		return false
	}
	fds := []unix.PollFd{{Events: hangUpEvent}}
	closed := lender.Control(func(fd uintptr) {
		fds[0].Fd = int32(fd)
		_, _ = unix.Poll(fds, 0) // If that fails, nothing is known.
	})
	return closed != nil || fds[0].Revents != 0
}
