package poll

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An epoll is a set of sockets that a goroutine can wait for.
//
// To wait in the kernel would take a thread from the scheduler and give it back, for
// every packet on a quiet node. So Go's own poller does the waiting, for a second set
// whose only member is the first. That member is switched off while nobody waits, lest
// each packet wake a thread that has nothing to do.
type epoll struct {
	fd, outer int
	file      *os.File // of outer
	raw       syscall.RawConn

	step  func(uintptr) bool // made once, since making it allocates
	armed bool
}

func newEpoll() (*epoll, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	outer, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	err = errors.Join(unix.SetNonblock(outer, true), unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{}))
	e := &epoll{fd: fd, outer: outer, file: os.NewFile(uintptr(outer), "epoll")}
	if e.step = e.armOrTake; err == nil {
		e.raw, err = e.file.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, e.close())
	}
	return e, nil
}

// watch adds or changes a socket. Either makes a new event of whatever it is ready for.
func (e *epoll) watch(operation, fd int, ignoresRoom bool) error {
	events := uint32(unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLPRI | unix.EPOLLET)
	if ignoresRoom {
		events &^= unix.EPOLLOUT
	}
	return unix.EpollCtl(e.fd, operation, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

func (e *epoll) remove(fd int) {
	_ = unix.EpollCtl(e.fd, unix.EPOLL_CTL_DEL, fd, nil) // closing does the same, unless a child has the socket too
}

// take returns the events that there are, as many as fit. It never waits.
func (e *epoll) take(room []unix.EpollEvent) []unix.EpollEvent { return take(e.fd, room, 0) }

// block is take, but waits for so many whole milliseconds at most, and keeps the caller's processor meanwhile.
// When Go needs that, it sends a signal, which ends the wait.
func (e *epoll) block(room []unix.EpollEvent, patience time.Duration) []unix.EpollEvent {
	return take(e.fd, room, patience)
}

func take(fd int, room []unix.EpollEvent, patience time.Duration) []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(fd), uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)), uintptr(patience.Milliseconds()), 0, 0)
	if errno != 0 {
		return nil
	}
	return room[:n]
}

// wait returns when there are events, or fails after interrupt. It goes through Go's
// poller even if there are some already, so other goroutines get their sockets' news too.
// Calls must not overlap.
func (e *epoll) wait() error {
	e.armed = false
	return e.raw.Read(e.step)
}

// armOrTake is wait's step. Taking the outer set's one event switches its member off.
func (e *epoll) armOrTake(uintptr) (done bool) {
	event := [1]unix.EpollEvent{{Events: unix.EPOLLIN | unix.EPOLLONESHOT}}
	if e.armed {
		return len(take(e.outer, event[:], 0)) > 0
	}
	e.armed = true
	_ = unix.EpollCtl(e.outer, unix.EPOLL_CTL_MOD, e.fd, &event[0]) // fails only on a bad argument
	return false
}

// interrupt ends this wait and all later ones.
func (e *epoll) interrupt() { _ = e.file.SetReadDeadline(time.Unix(1, 0)) }

func (e *epoll) close() error { return errors.Join(e.file.Close(), unix.Close(e.fd)) }
