package poll

import (
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A reactor is a listener without a port, and with a timer among its events.
type reactor struct {
	*listener
	timer   int
	yielded time.Time
}

// NewReactor returns a Reactor, which the caller must close.
func NewReactor() (Reactor, error) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd", err)
	}
	p, err := startPoller(1, false)
	if err != nil {
		return nil, errors.Join(err, unix.Close(timer))
	}
	r := &reactor{listener: p.newListener(nil), timer: timer}
	if err := p.events.watch(unix.EPOLL_CTL_ADD, timer, false); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *reactor) Adopt(conn *net.TCPConn) (Lender, error) { return r.adopt(conn) }

func (r *reactor) Serve(span time.Duration) error {
	start := time.Now()
	if !r.relieved {
		r.Relieve(true)
		leavePoller()
	}
	// The timer is set after the start, so it never rings too soon. Zero would switch it off.
	ring := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(span, 1)))}
	if err := unix.TimerfdSettime(r.timer, 0, &ring, nil); err != nil {
		return os.NewSyscallError("timerfd", err)
	}
	var room [leastRound]unix.EpollEvent
	for more := true; more; more = time.Since(start) < span {
		if time.Since(r.yielded) >= stint {
			goyield()
			r.yielded = time.Now()
		}
		if events := r.poller.events.block(room[:], stint); len(events) > 0 {
			r.poller.serve(&r.sweeping, events, len(room))
		}
	}
	return nil
}

func (r *reactor) Close() error {
	defer r.release()
	r.Relieve(false)
	return unix.Close(r.timer)
}
