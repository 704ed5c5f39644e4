package priority

import (
	"bytes"
	"os"
	"runtime/debug"
	"syscall"

	"golang.org/x/sys/unix"
)

// probeName is what a copy of this program is called that only tries the system calls of a boost.
const probeName = "perch-priority-probe"

func tryCallsAndExit() {
	_ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) // If it is killed, a core dump would be of no use.
	_, _ = unix.SchedGetAttr(0, 0)                   // To be refused does no harm.
	_ = set(0, unix.SchedAttr{})
	syscall.Exit(0)
}

// mayProbe is false for an application that has this package by way of the Go client, and must not be started twice.
func mayProbe(program string) bool {
	const module = "github.com/perchdb/perch/"
	return program == module+"cmd/perch" || program == module+"internal/sys/priority.test"
}

// survivesCalls reports whether those calls are safe to make. A filter of system calls may kill
// for them, as systemd's ~@resources does, and the only way to find out is to let it kill another process.
func survivesCalls() bool {
	if build, ok := debug.ReadBuildInfo(); !ok || !mayProbe(build.Path) {
		return true
	}
	if len(os.Args) == 1 && os.Args[0] == probeName {
		tryCallsAndExit()
	}
	status, _ := os.ReadFile("/proc/self/status") // Without it, there is no way to know.
	if !bytes.Contains(status, []byte("\nSeccomp:\t2")) {
		return true
	}
	probe, err := syscall.ForkExec("/proc/self/exe", []string{probeName}, &syscall.ProcAttr{Env: os.Environ()})
	if err != nil {
		return false
	}
	for {
		var end syscall.WaitStatus
		if _, err := syscall.Wait4(probe, &end, 0, nil); err != syscall.EINTR {
			return err == nil && end.ExitStatus() == 0
		}
	}
}
