package poll

import "golang.org/x/sys/unix"

func (s *socket) HasHungUp() bool {
	fds := []unix.PollFd{{Events: unix.POLLRDHUP}}
	closed := s.Control(func(fd uintptr) {
		fds[0].Fd = int32(fd)
		_, _ = unix.Poll(fds, 0) // If that fails, nothing is known.
	})
	return closed != nil || fds[0].Revents != 0
}

func (s *socket) IsReset() bool {
	pendingError := 0
	closed := s.Control(func(fd uintptr) {
		pendingError, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ERROR)
	})
	return closed != nil || pendingError != 0
}
