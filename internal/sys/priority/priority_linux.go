package priority

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// slice is below the kernel's least default, and long enough for a round of reads.
	slice = 500 * time.Microsecond

	// niceStep makes a thread weigh nine times as much.
	niceStep = 10
)

var (
	// ordinary is what threads have without a boost. While it is nil, boosts do nothing.
	ordinary atomic.Pointer[unix.SchedAttr]

	niceRefused atomic.Bool
)

// AllowBoosts lets boosts take effect, unless the operator has chosen a scheduling policy for the process.
func AllowBoosts() {
	given, err := unix.SchedGetAttr(0, 0)
	if err == nil && given.Policy == unix.SCHED_NORMAL {
		ordinary.CompareAndSwap(nil, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: given.Nice})
	}
}

// Follow moves the boost to the caller's thread, if that has changed. It is cheap otherwise.
func (b *Boost) Follow() {
	if unix.Gettid() != b.thread {
		b.Renew()
	}
}

// Renew boosts the caller's thread even if it should be so already. Another Boost may have
// left that thread since, and taken the priority away.
func (b *Boost) Renew() {
	usual := ordinary.Load()
	if usual == nil {
		return
	}
	if thread := unix.Gettid(); thread != b.thread {
		b.Drop()
		b.thread = thread
	}
	boosted := unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: usual.Nice - niceStep, Runtime: uint64(slice)}
	if niceRefused.Load() || !set(b.thread, boosted) {
		niceRefused.Store(true)
		boosted.Nice = usual.Nice
		set(b.thread, boosted)
	}
}

// Drop gives the boosted thread its ordinary priority back.
func (b *Boost) Drop() {
	if b.thread != 0 {
		set(b.thread, *ordinary.Load())
		b.thread = 0
	}
}

// set keeps a thread from passing a boost on to one that it starts.
func set(thread int, attr unix.SchedAttr) (ok bool) {
	attr.Size = unix.SizeofSchedAttr
	attr.Flags = unix.SCHED_FLAG_RESET_ON_FORK
	_, _, errno := unix.RawSyscall(unix.SYS_SCHED_SETATTR, uintptr(thread), uintptr(unsafe.Pointer(&attr)), 0)
	return errno == 0
}
