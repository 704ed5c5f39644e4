package poll

import "golang.org/x/sys/unix"

func (s *socket) HasHungUp() bool { return s.shows(unix.POLLRDHUP) }

// shows reports whether the socket has some events, has failed or is closed.
func (s *socket) shows(events int16) bool {
	fds := []unix.PollFd{{Events: events}}
	closed := s.Control(func(fd uintptr) {
		fds[0].Fd = int32(fd)
		_, _ = unix.Poll(fds, 0) // If that fails, nothing is known.
	})
	return closed != nil || fds[0].Revents != 0
}

func (s *socket) IsReset() bool {
	if s.isUnix { // It has no resets. A write fails at once, and leaves no error behind.
		return s.shows(unix.POLLHUP)
	}
	pendingError := 0
	closed := s.Control(func(fd uintptr) {
		pendingError, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ERROR)
	})
	return closed != nil || pendingError != 0
}
