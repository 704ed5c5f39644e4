package devcluster

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// trapSyncs makes every fsync and fdatasync of this thread, and of processes
// that it starts, wait for our permission, which comes after the current delay.
// It uses seccomp's user notification (see seccomp_unotify(2)), which needs no
// privilege and no help from the process, and leaves other system calls alone.
// The trap cannot be removed, so the thread must be locked and never reused.
func trapSyncs(ctx context.Context, delay *atomic.Int64) error {
	fd, err := installSyncFilter()
	if err != nil {
		return fmt.Errorf("it takes Linux 5.19 or later, with seccomp notifications allowed: %w", err)
	}
	_ = unix.SetNonblock(fd, true) // cannot fail on a descriptor that is open
	_, listener, err := pollable(ctx, fd)
	if err == nil {
		go admitSyncs(listener, delay)
	}
	return err
}

func installSyncFilter() (listener int, err error) {
	const (
		loadCallNumber = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		jumpIfEqual    = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
		verdict        = unix.BPF_RET | unix.BPF_K
	)
	filter := []unix.SockFilter{
		{Code: loadCallNumber},
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: verdict, K: unix.SECCOMP_RET_ALLOW},
		{Code: verdict, K: unix.SECCOMP_RET_USER_NOTIF},
	}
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

// The kernel's struct seccomp_notif and struct seccomp_notif_resp.
type (
	trappedCall struct {
		id uint64
		_  [72]byte
	}
	trapVerdict struct {
		id    uint64
		_     int64
		errno int32 // negated
		flags uint32
	}
)

// admitSyncs lets trapped calls go on, until the listener is closed. Its ioctls
// fail when the caller has meanwhile been interrupted or killed; then there is
// nothing to answer.
func admitSyncs(listener syscall.RawConn, delay *atomic.Int64) {
	admit := func(fd uintptr, id uint64) {
		v := trapVerdict{id: id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		_ = ioctl(fd, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&v))
	}
	_ = listener.Read(func(fd uintptr) (done bool) {
		for readable(fd) { // receiving would block, whatever the descriptor's mode
			var call trappedCall
			if ioctl(fd, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) != nil {
				continue
			}
			if d := time.Duration(delay.Load()); d == 0 {
				admit(fd, call.id)
			} else if d == failingSync {
				_ = ioctl(fd, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&trapVerdict{id: call.id, errno: -int32(unix.EIO)}))
			} else {
				time.AfterFunc(d, func() { _ = listener.Control(func(fd uintptr) { admit(fd, call.id) }) })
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
