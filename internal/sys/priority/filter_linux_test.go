package priority

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// underFilter runs a command that is killed if it makes one system call.
func underFilter(call uint32, cmd *exec.Cmd) ([]byte, error) {
	runtime.LockOSThread() // The filter stays on this thread, which so ends with its goroutine.
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_KILL_PROCESS},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return nil, err
	}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return nil, errno
	}
	return cmd.CombinedOutput()
}

func TestAFilterOfSystemCallsCostsAtMostTheBoost(t *testing.T) {
	const isChild = "PERCH_TEST_FILTERED"
	if os.Getenv(isChild) != "" {
		var b Boost
		b.Follow()
		b.Drop()
		fmt.Println("safe:", survivesCalls())
		return
	}
	for call, isSafe := range map[uint32]bool{unix.SYS_SCHED_GETATTR: false, unix.SYS_SCHED_SETATTR: false, unix.SYS_SWAPON: true} {
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), isChild+"=1")
		t.Run(fmt.Sprint(call), func(t *testing.T) {
			out, err := underFilter(call, cmd)
			if cmd.Process == nil {
				t.Skipf("this system has no such filters: %v", err)
			}
			if err != nil || !strings.Contains(string(out), fmt.Sprint("safe: ", isSafe)) {
				t.Errorf("it ended with %v, and said %q", err, out)
			}
		})
	}
}

func TestOnlyThePerchCommandMayProbe(t *testing.T) {
	if mayProbe("example.com/game") || !mayProbe("github.com/perchdb/perch/cmd/perch") {
		t.Error("only the perch command may run a copy of itself")
	}
}

// The application has this package by way of the Go client. A probe would be its child, whose usage it would then show.
func TestAnApplicationOfTheGoClientIsNotStartedTwice(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds a program")
	}
	program := filepath.Join(t.TempDir(), "game")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", program, "./testdata/game").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	cmd := exec.Command(program)
	out, err := underFilter(unix.SYS_SWAPON, cmd)
	if cmd.Process == nil {
		t.Skipf("this system has no such filters: %v", err)
	}
	if err != nil || string(out) != "had a child: false\n" {
		t.Errorf("it ended with %v, and said %q", err, out)
	}
}
