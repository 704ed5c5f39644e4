// Package trap stops chosen system calls of a child process, and lets its parent decide what
// becomes of them. It uses seccomp's user notification (see seccomp_unotify(2)), which needs no
// privilege and no help from the child, and leaves all other calls alone.
package trap

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Handlers gives, for each number of a system call, what to do with it. Every call must get a
// Continue or a Fail, at once or later. A process's handlers run one at a time.
type Handlers map[int]func(*Call)

// Install traps the calls of this thread, and of the processes that it starts, until ctx ends.
// The trap cannot be removed and a thread can have only one, so the thread must be locked and
// never reused.
func Install(ctx context.Context, handlers Handlers) error {
	fd, err := installFilter(handlers)
	if err != nil {
		return fmt.Errorf("it takes Linux 5.19 or later, with seccomp notifications allowed: %w", err)
	}
	_ = unix.SetNonblock(fd, true) // cannot fail on a descriptor that is open
	file := os.NewFile(uintptr(fd), "trap")
	context.AfterFunc(ctx, func() { _ = file.Close() })
	listener, err := file.SyscallConn()
	if err == nil {
		go dispatch(listener, handlers)
	}
	return err
}

func installFilter(handlers Handlers) (listener int, err error) {
	const (
		loadCallNumber = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		jumpIfEqual    = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
		verdict        = unix.BPF_RET | unix.BPF_K
	)
	filter := []unix.SockFilter{{Code: loadCallNumber}}
	for number := range handlers {
		filter = append(filter,
			unix.SockFilter{Code: jumpIfEqual, K: uint32(number), Jf: 1},
			unix.SockFilter{Code: verdict, K: unix.SECCOMP_RET_USER_NOTIF})
	}
	filter = append(filter, unix.SockFilter{Code: verdict, K: unix.SECCOMP_RET_ALLOW})
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	// SPEC_ALLOW keeps the kernel from taking the filter for a sandbox and
	// slowing the process with mitigations. With WAIT_KILLABLE_RECV, a signal does
	// not restart a held call, and so its delay, just as on a slow disk.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		return 0, errno
	}
	return int(fd), nil
}

// The kernel's struct seccomp_notif, seccomp_notif_resp and seccomp_notif_addfd.
type (
	notice struct {
		id     uint64
		thread uint32
		_      uint32
		number int32
		_      uint32
		_      uint64
		args   [6]uint64
	}
	response struct {
		id    uint64
		_     int64
		errno int32 // negated
		flags uint32
	}
	addition struct {
		id                           uint64
		flags, source, fd, fileFlags uint32
	}
)

// dispatch hands out calls until the listener is closed.
func dispatch(listener syscall.RawConn, handlers Handlers) {
	_ = listener.Read(func(fd uintptr) (done bool) {
		for readable(fd) { // receiving would block, whatever the descriptor's mode
			call := &Call{listener: listener}
			if ioctl(fd, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call.notice)) == nil {
				handlers[int(call.number)](call)
			}
		}
		return false
	})
}

// readable must not give up on a signal: the poller would not wake us again for
// a call that is already waiting.
func readable(fd uintptr) bool {
	for {
		fds := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		_, err := unix.Poll(fds, 0)
		if interrupted := errors.Is(err, unix.EINTR) || fds[0].Revents&unix.POLLERR != 0; !interrupted {
			return fds[0].Revents&unix.POLLIN != 0
		}
	}
}

// A Call is a system call that waits for a decision. If its caller has meanwhile been killed,
// the decision comes to nothing.
type Call struct {
	notice
	listener syscall.RawConn
}

// Arg returns the call's i-th argument, counting from 0.
func (c *Call) Arg(i int) uint64 { return c.args[i] }

// Continue lets the kernel carry out the call.
func (c *Call) Continue() {
	c.respond(response{id: c.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE})
}

// Fail makes the call return an error.
func (c *Call) Fail(errno syscall.Errno) { c.respond(response{id: c.id, errno: -int32(errno)}) }

func (c *Call) respond(r response) { _ = c.control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&r)) }

// Read fills into from the caller's memory.
func (c *Call) Read(address uint64, into []byte) error {
	local := []unix.Iovec{{Base: &into[0]}}
	local[0].SetLen(len(into))
	_, err := unix.ProcessVMReadv(int(c.thread), local, []unix.RemoteIovec{{Base: uintptr(address), Len: len(into)}}, 0)
	return err
}

// CopyFile returns a descriptor of ours for one of the caller's. It must be closed.
func (c *Call) CopyFile(fd int) (int, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.thread))
	if err != nil {
		return -1, err
	}
	_, rest, _ := bytes.Cut(status, []byte("\nTgid:\t"))
	field, _, _ := bytes.Cut(rest, []byte("\n"))
	pid, err := strconv.Atoi(string(field))
	if err != nil {
		return -1, err
	}
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return -1, err
	}
	defer func() { _ = unix.Close(process) }()
	return unix.PidfdGetfd(process, fd, 0)
}

// ReplaceFile makes the caller's descriptor fd stand for the same file as our own.
func (c *Call) ReplaceFile(fd, own int) error {
	a := addition{id: c.id, flags: unix.SECCOMP_ADDFD_FLAG_SETFD, source: uint32(own), fd: uint32(fd), fileFlags: unix.O_CLOEXEC}
	return c.control(unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&a))
}

func (c *Call) control(request uintptr, arg unsafe.Pointer) (err error) {
	closed := c.listener.Control(func(fd uintptr) { err = ioctl(fd, request, arg) })
	return errors.Join(closed, err)
}

func ioctl(fd, request uintptr, arg unsafe.Pointer) error {
	for {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(arg))
		if errno == 0 {
			return nil
		}
		if errno != unix.EINTR {
			return errno
		}
	}
}
