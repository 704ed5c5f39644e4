//go:build !linux

package devcluster

import (
	"context"
	"errors"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"

	"github.com/perchdb/perch/internal/lab/trap"
)

var errNeedsLinux = errors.New("this fault needs Linux")

// startTethered starts cmd so that it is killed if we die. With no help from
// the kernel, that takes a watchdog, which waits on a pipe that only we hold.
// It is dismissed when life ends.
func startTethered(life context.Context, cmd *exec.Cmd) error {
	if err := cmd.Start(); err != nil {
		return err
	}
	watchdog := exec.CommandContext(life, "/bin/sh", "-c", `read _; kill -9 "$0"`, strconv.Itoa(cmd.Process.Pid))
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

// syncTraps returns a stand-in, which fails to install.
func syncTraps(*atomic.Int64) trap.Handlers { return trap.Handlers{0: nil} }

func starve(context.Context, *process) (func(), error) { return nil, errNeedsLinux }
