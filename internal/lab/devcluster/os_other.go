//go:build !linux

package devcluster

import (
	"context"
	"errors"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
)

var errNeedsLinux = errors.New("this fault needs Linux")

// startTethered starts cmd so that it is killed if we die. With no help from
// the kernel, that takes a watchdog, which waits on a pipe that only we hold.
// It is dismissed when life ends.
func startTethered(life context.Context, cmd *exec.Cmd) error {
	if err := cmd.Start(); err != nil {
		return err
	}
	watchdog := exec.CommandContext(life, "sh", "-c", `read _; kill -9 "$0"`, strconv.Itoa(cmd.Process.Pid))
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	_, err := watchdog.StdinPipe() // open until Wait returns
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		return errors.Join(err, cmd.Process.Kill(), cmd.Wait())
	}
	go func() { _ = watchdog.Wait() }()
	return nil
}

// An alarm wakes one goroutine at precise moments. Here Go's own timers do
// that, since kqueue counts nanoseconds.
type alarm struct{ ctx context.Context }

func newAlarm(ctx context.Context) (*alarm, error) { return &alarm{ctx}, nil }

func (a *alarm) sleepUntil(t time.Time) bool { return clock.Sleep(a.ctx, time.Until(t)) }

func trapSyncs(context.Context, *atomic.Int64) error { return errNeedsLinux }

func starve(context.Context, *process) (func(), error) { return nil, errNeedsLinux }
