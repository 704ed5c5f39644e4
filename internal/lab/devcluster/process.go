package devcluster

import (
	"context"
	"maps"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/lab/trap"
	"github.com/perchdb/perch/internal/lab/wan"
	"github.com/perchdb/perch/internal/sys/clock"
)

// A process is a child that cannot outlive us.
type process struct {
	cmd     *exec.Cmd
	life    context.Context // ends when the process has exited and been reaped
	syncErr error           // why its fsyncs cannot be slowed, if they cannot

	mu     sync.Mutex
	frozen map[Kind]bool // why it is stopped; it runs while this is empty
}

// spawn starts cmd. If syncDelay is not nil, each fsync of the process takes
// that many nanoseconds longer. If machine is not nil, it runs there.
func spawn(cmd *exec.Cmd, syncDelay *atomic.Int64, machine *wan.Machine) (*process, error) {
	life, exited := context.WithCancel(context.Background())
	p := &process{cmd: cmd, life: life, frozen: map[Kind]bool{}}
	started := make(chan error)
	go func() {
		defer exited()
		// The child gets a thread of its own, which is never unlocked and so ends
		// with this goroutine. Linux kills the child when the thread that
		// started it ends, and the child inherits that thread's traps.
		runtime.LockOSThread()
		err := p.start(syncDelay, machine)
		started <- err
		if err == nil {
			_ = cmd.Wait() // the outcome is in cmd.ProcessState
		}
	}()
	return p, <-started
}

func (p *process) start(syncDelay *atomic.Int64, machine *wan.Machine) error {
	traps := trap.Handlers{}
	if syncDelay != nil {
		maps.Copy(traps, syncTraps(syncDelay))
	}
	if machine != nil {
		maps.Copy(traps, machine.Traps())
	}
	if len(traps) > 0 {
		p.syncErr = trap.Install(p.life, traps)
	}
	// In a group of its own, Ctrl-C reaches only us, and we stop it in order.
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	start := func() error { return startTethered(p.life, p.cmd) }
	if machine == nil {
		return start()
	}
	if p.syncErr != nil {
		return p.syncErr
	}
	return machine.Start(p.cmd, start)
}

func (p *process) exited() bool { return p.life.Err() != nil }

// signal can fail only if the process has exited, which life tells.
func (p *process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

func (p *process) kill() {
	p.signal(syscall.SIGKILL)
	<-p.life.Done()
}

// setFrozen keeps reasons apart, so that the end of a stutter does not end a pause.
func (p *process) setFrozen(reason Kind, frozen bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if frozen {
		p.frozen[reason] = true
		p.signal(syscall.SIGSTOP)
		return
	}
	delete(p.frozen, reason)
	if len(p.frozen) == 0 {
		p.signal(syscall.SIGCONT)
	}
}

func (p *process) isFrozen(reason Kind) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.frozen[reason]
}

func (p *process) stutter(ctx context.Context, frozen, period time.Duration) {
	for ctx.Err() == nil {
		p.setFrozen(Stutter, true)
		clock.Sleep(ctx, frozen)
		p.setFrozen(Stutter, false)
		clock.Sleep(ctx, period-frozen)
	}
}
