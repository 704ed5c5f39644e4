package sim

import "iter"

// A fiber runs blocking code, such as an operator's command, inside the simulator.
//
// It is a coroutine: it runs only while the event that resumed it waits, so the world
// still does one thing at a time, in an order that the seed decides.
type fiber struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
}

// killed is the panic that unwinds a fiber which was stopped while it waited.
type killed struct{}

// newFiber returns a fiber that starts at the first resume.
func newFiber(run func()) *fiber {
	f := &fiber{}
	f.next, f.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (killed{}) {
				panic(cause)
			}
		}()
		f.yield = yield
		run()
	})
	return f
}

// resume runs the fiber until it next waits. It does nothing to one that has ended.
func (f *fiber) resume() { f.next() }

// wait is called on the fiber, and returns at the next resume.
func (f *fiber) wait() {
	if !f.yield(struct{}{}) {
		panic(killed{})
	}
}
