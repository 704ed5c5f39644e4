package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/lab/wan"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// stopTimeout is how long a node has to exit after SIGTERM.
const stopTimeout = 20 * time.Second

// A node is one member of the cluster, or an edge, through all of its processes.
type node struct {
	config.Node
	command    []string
	logPath    string
	log        *sharedLog
	noSlowSync bool
	machine    *wan.Machine // nil if it runs on the host
	isEdge     bool
	valve      *valve // of an edge; may be nil

	reshared  atomic.Pointer[share.Share] // takes the place of Share in the files
	renames   atomic.Int64                // see Cluster.Rename
	logStart  atomic.Int64                // where in the log the latest process began
	syncDelay atomic.Int64                // nanoseconds; it is the disk's, so it outlives a process

	mu          sync.Mutex
	process     *process        // nil if never started, or stopped by us
	afflictions map[Kind]func() // each ends a slowness fault, and waits for that
	crashed     error           // the first exit that we did not ask for
	retired     bool            // the cluster has stopped: start nothing more
}

// restart replaces the node's process, if any, and waits until the new one listens.
func (n *node) restart(ctx context.Context) error {
	p, err := n.replace()
	if err != nil {
		return err
	}
	if n.isEdge {
		return n.awaitEdge(ctx, p)
	}
	return awaitOK(ctx, []config.Node{n.Node}, "/healthz", func() error { return n.exitOf(p) })
}

func (n *node) replace() (*process, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.retired {
		return nil, errors.New("the cluster has been stopped")
	}
	if old := n.takeProcess(); old != nil {
		old.kill()
	}
	file, err := os.OpenFile(n.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err == nil {
		n.logStart.Store(info.Size())
	}
	cmd := exec.Command(n.command[0], n.command[1:]...)
	if !n.isEdge {
		cmd.Args = append(cmd.Args, "--node", n.memberName())
	}
	cmd.Stdout = n.log.tee(file, n.Name)
	cmd.Stderr = cmd.Stdout
	syncDelay := &n.syncDelay
	if n.noSlowSync {
		syncDelay = nil
	}
	p, err := spawn(cmd, syncDelay, n.machine)
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("cannot start %s: %w", n.Name, err)
	}
	context.AfterFunc(p.life, func() { _ = file.Close() })
	n.process = p
	return p, nil
}

// takeProcess hands over the node's process, if it still runs, for the caller
// to end. The caller holds mu.
func (n *node) takeProcess() *process {
	n.noteCrash()
	p := n.process
	n.process = nil
	if p == nil || p.exited() {
		return nil
	}
	return p
}

func (n *node) noteCrash() {
	// A node that is removed from the cluster stops by itself, with success.
	if p := n.process; n.crashed == nil && p != nil && p.exited() && !p.cmd.ProcessState.Success() {
		n.crashed = n.exitOf(p)
	}
}

// crash returns the first exit that nobody asked for. It is remembered across
// restarts, so that a fault schedule cannot paper over a panic.
func (n *node) crash() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.noteCrash()
	return n.crashed
}

// exitOf describes how p exited, or is nil while it runs.
func (n *node) exitOf(p *process) error {
	if !p.exited() {
		return nil
	}
	return fmt.Errorf("%s stopped with %v; from %s:\n%s", n.Name, p.cmd.ProcessState, n.logPath, lastWords(n.logPath, n.logStart.Load()))
}

func (n *node) kill() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if p := n.takeProcess(); p != nil {
		p.kill()
	}
}

func (n *node) retire() {
	n.mu.Lock()
	n.retired = true
	n.mu.Unlock()
	n.kill()
	n.heal()
	n.valve.close()
}

func (n *node) terminate() error {
	if _, err := n.running(); err != nil {
		return err
	}
	return n.shutDown()
}

// shutDown stops the node in good order, if it runs.
func (n *node) shutDown() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.takeProcess()
	if p == nil {
		return nil
	}
	p.signal(syscall.SIGTERM)
	p.setFrozen(Pause, false)
	if clock.Sleep(p.life, stopTimeout) {
		p.kill()
		return fmt.Errorf("%s was killed, %v after SIGTERM; see %s", n.Name, stopTimeout, n.logPath)
	}
	if !p.cmd.ProcessState.Success() {
		return n.exitOf(p)
	}
	return nil
}

func (n *node) running() (*process, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil || n.process.exited() {
		return nil, fmt.Errorf("%s is not running: restart it first", n.Name)
	}
	return n.process, nil
}

func (n *node) isDown() bool {
	p, err := n.running()
	return err != nil || p.isFrozen(Pause)
}

// setPaused has nothing to do for a node that is not running, so that "all" can
// be resumed whatever else has happened.
func (n *node) setPaused(paused bool) error {
	p, err := n.running()
	if err == nil {
		p.setFrozen(Pause, paused)
	} else if paused {
		return err
	}
	return nil
}

func (n *node) slowSync(d time.Duration) error {
	if n.noSlowSync {
		return errors.New("the cluster was started with NoSlowSync")
	}
	if p, err := n.running(); err == nil && p.syncErr != nil {
		return fmt.Errorf("cannot slow the fsyncs of %s: %w", n.Name, p.syncErr)
	}
	n.syncDelay.Store(int64(d))
	return nil
}

// failingSync is the syncDelay of a disk whose fsyncs fail.
const failingSync time.Duration = -1

func (n *node) failSync() error {
	p, err := n.running()
	if err == nil {
		err = n.slowSync(failingSync)
	}
	if err != nil {
		return err
	}
	defer n.syncDelay.Store(0)
	if clock.Sleep(p.life, stopTimeout) {
		return fmt.Errorf("%s still runs, %v after its fsyncs began to fail; it makes none unless there are writes", n.Name, stopTimeout)
	}
	if p.cmd.ProcessState.ExitCode() != 1 { // a panic gives 2
		return n.exitOf(p)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == p {
		n.process = nil
	}
	return nil
}

// An affliction begins to slow a process down. The function that it returns
// keeps that up until ctx ends, and then undoes it.
type affliction func(ctx context.Context, p *process) (sustain func(), err error)

// afflict replaces any affliction of the same kind. It lasts until heal, or
// until the process exits.
func (n *node) afflict(kind Kind, begin affliction) error {
	p, err := n.running()
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if end := n.afflictions[kind]; end != nil {
		end()
	}
	ctx, cancel := context.WithCancel(p.life)
	sustain, err := begin(ctx, p)
	if err != nil {
		cancel()
		return fmt.Errorf("cannot %s %s: %w", kind, n.Name, err)
	}
	var wg sync.WaitGroup
	wg.Go(sustain)
	if n.afflictions == nil {
		n.afflictions = map[Kind]func(){}
	}
	n.afflictions[kind] = func() { cancel(); wg.Wait() }
	return nil
}

func (n *node) heal() {
	n.syncDelay.Store(0)
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, end := range n.afflictions {
		end()
	}
	clear(n.afflictions)
}
