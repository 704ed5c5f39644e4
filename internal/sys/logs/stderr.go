package logs

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// unblockStderr makes a write to descriptor 2 fail where it would wait. It returns a file for the same output whose writes still wait.
//
// Go's runtime reports a crash straight to that descriptor, with every goroutine stopped. If the
// reader has stalled, the process would never exit, and so would never be started again.
//
// A failure here leaves things as they were, which is no reason not to run.
func unblockStderr() *os.File {
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode().IsRegular() {
		return os.Stderr
	}
	// Whoever gave us the descriptor shares its flags. To open the output anew gives us our own.
	if own, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_CLOEXEC, 0); err == nil {
		_ = unix.Dup2(own, unix.Stderr)
		return os.NewFile(uintptr(own), os.Stderr.Name())
	}
	if info.Mode()&fs.ModeCharDevice != 0 {
		return os.Stderr // A shell reads from that terminal, and someone is there to press Ctrl-Q.
	}
	// That leaves a socket, as from systemd, or another user's pipe, as in a container. Those are made for one service.
	shared, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return os.Stderr
	}
	_ = unix.SetNonblock(shared, true)
	return os.NewFile(uintptr(shared), os.Stderr.Name())
}
