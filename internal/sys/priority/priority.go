// Package priority asks the kernel to run a thread as soon as it wakes. It does nothing on
// other systems than Linux.
//
// Linux does not always wake a thread on an idle core. On a virtual machine it passes over
// the cores that the host has put to sleep, and queues the thread behind one that is
// running. A compaction then keeps its core until the next tick, up to 4 ms later, while a
// read waits beside three idle cores. Two settings together prevent that:
//
//   - A short time slice lets a thread that wakes take the core at once, from Linux 6.12 on.
//   - A lower nice value lets it do so again right away, when it would otherwise owe the
//     other thread a turn. This one needs CAP_SYS_NICE or RLIMIT_NICE, and goes only as far as those allow.
//
// All of this is advice. A kernel that refuses it costs speed, never a right answer.
package priority

// A Boost is the higher priority of one goroutine's thread.
//
// It follows the goroutine from thread to thread. Locking the two together would be
// simpler, but Go preempts every goroutine now and then, and a locked one runs again only
// after some other thread, of ordinary priority, has woken up to hand it a processor.
//
// The zero value is ready, and belongs to the goroutine that uses it.
type Boost struct {
	thread int // that has the priority, or zero
}
