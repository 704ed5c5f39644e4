package priority

import (
	"context"
	"os"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// slice is below the kernel's least default, and long enough for a round of reads.
	slice = 300 * time.Microsecond

	// A Boost lowers the nice value by threadStep, and BoostProcess by processStep. Ten make a thread weigh nine times as much.
	threadStep, processStep = 20, 10

	minNice = -20
)

// ordinary is what threads have without a boost. It is nil if the operator has chosen a
// scheduling policy for the process, or a filter of system calls forbids a change, and then boosts do nothing.
var ordinary = findOrdinary()

// refused counts the lowest nice values that the kernel has refused.
var refused atomic.Int32

func findOrdinary() *unix.SchedAttr {
	if !survivesCalls() {
		return nil
	}
	given, err := unix.SchedGetAttr(0, 0)
	if err != nil || given.Policy != unix.SCHED_NORMAL {
		return nil
	}
	return &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: given.Nice}
}

// Follow moves the boost to the caller's thread, if that has changed. It is cheap otherwise.
func (b *Boost) Follow() {
	if thread := unix.Gettid(); thread != b.thread {
		b.Drop()
		b.thread = thread
		raise(thread, threadStep)
	}
}

// Drop gives the boosted thread its ordinary priority back.
func (b *Boost) Drop() {
	if b.thread != 0 {
		restore(b.thread)
		b.thread = 0
	}
}

// BoostProcess boosts all threads of this process, though less than a Boost would. It returns
// when ctx has ended, and they are ordinary again. Child processes inherit nothing.
func BoostProcess(ctx context.Context) {
	const newThreadsEvery = 250 * time.Millisecond
	defer eachThread(restore)
	for more := true; more; more = clock.Sleep(ctx, newThreadsEvery) {
		eachThread(func(thread int) { raise(thread, processStep) })
	}
}

func eachThread(do func(thread int)) {
	entries, _ := os.ReadDir("/proc/self/task") // a failure costs only speed
	for _, entry := range entries {
		if thread, err := strconv.Atoi(entry.Name()); err == nil {
			do(thread)
		}
	}
}

func raise(thread int, step int32) {
	if ordinary == nil {
		return
	}
	if ordinary.Nice > 0 { // The operator wants this process to give way to others.
		step = 0
	}
	for nice := max(ordinary.Nice-step, minNice+refused.Load()); nice <= ordinary.Nice; nice++ {
		if set(thread, unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: nice, Runtime: uint64(slice)}) != unix.EPERM {
			return
		}
		refused.Store(nice + 1 - minNice)
	}
}

func restore(thread int) {
	if ordinary != nil {
		_ = set(thread, *ordinary) // whoever may raise a priority may lower it
	}
}

// set keeps a thread from passing a boost on to one that it starts.
func set(thread int, attr unix.SchedAttr) unix.Errno {
	attr.Size = unix.SizeofSchedAttr
	attr.Flags = unix.SCHED_FLAG_RESET_ON_FORK
	_, _, errno := unix.RawSyscall(unix.SYS_SCHED_SETATTR, uintptr(thread), uintptr(unsafe.Pointer(&attr)), 0)
	return errno
}
