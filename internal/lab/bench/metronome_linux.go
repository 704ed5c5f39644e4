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
	timer  *os.File
	fd     int
	period time.Duration // if zero, it ticks just when a request is due
	ticks  [8]byte
}

func newMetronome(period time.Duration) (*metronome, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("creating a timer: %w", err)
	}
	m := &metronome{timer: os.NewFile(uintptr(fd), "timerfd"), fd: fd, period: period}
	if err := m.set(period); err != nil {
		m.stop()
		return nil, err
	}
	return m, nil
}

// set says how soon the next tick comes.
func (m *metronome) set(after time.Duration) error {
	times := unix.ItimerSpec{Interval: unix.NsecToTimespec(int64(m.period)), Value: unix.NsecToTimespec(int64(after))}
	if err := unix.TimerfdSettime(m.fd, 0, &times, nil); err != nil {
		return fmt.Errorf("setting a timer: %w", err)
	}
	return nil
}

func (m *metronome) wait(due instant) error {
	if m.period == 0 {
		if err := m.set(max(time.Duration(due-now()), 1)); err != nil {
			return err
		}
	}
	_, err := m.timer.Read(m.ticks[:])
	return err
}

func (m *metronome) stop() { _ = m.timer.Close() }
