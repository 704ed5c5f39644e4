package harness

import (
	"os"
	"os/exec"
	"runtime"
)

// A Process is a program that a test has started, usually `perch serve`.
// On Linux it is killed if the test's own process dies, as at a panic or a timeout.
type Process struct {
	*exec.Cmd

	// Exited is closed once the program has ended. Err then says how.
	Exited chan struct{}
	Err    error
}

// Start starts a command, and appends its standard error to a file.
func Start(cmd *exec.Cmd, logPath string) (*Process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stderr = log
	tether(cmd)
	p := &Process{Cmd: cmd, Exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The tether is to the thread that starts the child, so that thread must last.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			p.Err = cmd.Wait()
			close(p.Exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// Signal fails if the program has ended.
func (p *Process) Signal(signal os.Signal) error { return p.Process.Signal(signal) }

// Kill returns once the program has ended. It does nothing to one that has, or to a nil Process.
func (p *Process) Kill() {
	if p == nil {
		return
	}
	_ = p.Process.Kill() // it may have exited
	<-p.Exited
}

// Wait returns Err, once the program has ended.
func (p *Process) Wait() error {
	<-p.Exited
	return p.Err
}
