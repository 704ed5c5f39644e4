package wan

import (
	"context"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// An alarm wakes one goroutine at precise moments. Go's own timers will not do:
// an idle Go process sleeps in epoll_wait, which counts whole milliseconds. A
// timerfd ends that wait on time.
type alarm struct {
	file *os.File
	conn syscall.RawConn
}

// newAlarm returns an alarm that works until ctx ends.
func newAlarm(ctx context.Context) (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "alarm")
	context.AfterFunc(ctx, func() { _ = file.Close() })
	conn, err := file.SyscallConn()
	return &alarm{file, conn}, err
}

// sleepUntil reports false if the alarm's context ended first.
func (a *alarm) sleepUntil(t time.Time) bool {
	d := time.Until(t)
	if d <= 0 {
		return true
	}
	var setErr error
	err := a.conn.Control(func(fd uintptr) {
		setErr = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	})
	if err != nil || setErr != nil {
		return false
	}
	var expirations [8]byte
	_, err = a.file.Read(expirations[:])
	return err == nil
}
