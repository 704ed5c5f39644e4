package apply

import (
	"sync"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

const (
	// A command that takes minWait longer than its work explains has waited for the disk.
	minWait           = 50 * time.Microsecond
	workPerNanosecond = 2
)

// A Wait is some of the time for which a user's commands have kept the applier waiting for the disk.
type Wait struct {
	User machine.User
	Work int // what could have been done meanwhile; it is negative if it corrects an earlier Wait
}

// A meter counts waits. A command's work cannot, because nodes differ in what they have cached.
//
// A DEL of 2,000 keys may wait for seconds. Its user's next commands should be held back
// meanwhile, and other users spared. So the loop takes that time as it passes.
type meter struct {
	mu    sync.Mutex
	waits []Wait

	// These are of the command that is running, if its user is known beforehand.
	isRunning bool
	user      machine.User
	since     time.Duration
	taken     time.Duration
}

func (m *meter) begin(user machine.User, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isRunning = true
	m.user = user
	m.since = now
}

// end follows every command that may have waited, with or without begin. It returns the whole wait, as work.
func (m *meter) end(user machine.User, work int, took time.Duration) int {
	waited := took - time.Duration(work/workPerNanosecond)
	if waited < minWait {
		waited = 0
	}
	if waited == 0 && !m.isRunning { // Only this goroutine changes that.
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.add(user, waited-m.taken)
	m.isRunning = false
	m.taken = 0
	return workPerNanosecond * int(waited)
}

func (m *meter) add(user machine.User, waited time.Duration) {
	if waited != 0 {
		m.waits = append(m.waits, Wait{user, workPerNanosecond * int(waited)})
	}
}

// TakeWaits returns those since its last call.
func (a *Applier) TakeWaits() []Wait {
	m := &a.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isRunning {
		soFar := a.cfg.Stopwatch() - m.since
		m.add(m.user, soFar-m.taken)
		m.taken = soFar
	}
	waits := m.waits
	m.waits = nil
	return waits
}
