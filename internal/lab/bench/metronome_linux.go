package bench

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A metronome ticks more often than Go's timers can on Linux, where an idle
// runtime sleeps in whole milliseconds. A timerfd wakes it as a socket would.
type metronome struct {
	timer *os.File
	ticks [8]byte
}

func newMetronome(period time.Duration) (*metronome, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("creating a timer: %w", err)
	}
	m := &metronome{timer: os.NewFile(uintptr(fd), "timerfd")}
	every := unix.NsecToTimespec(period.Nanoseconds())
	if err := unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Interval: every, Value: every}, nil); err != nil {
		m.stop()
		return nil, fmt.Errorf("setting a timer: %w", err)
	}
	return m, nil
}

func (m *metronome) wait() error {
	_, err := m.timer.Read(m.ticks[:])
	return err
}

func (m *metronome) stop() { _ = m.timer.Close() }
