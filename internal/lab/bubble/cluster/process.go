package cluster

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/perchdb/perch/internal/lab/bubble"
)

// A program is a node or an edge, through all its restarts. One goroutine at a time may control it.
type program struct {
	// Host is the machine, for cuts and freezes. Each start replaces it.
	Host *bubble.Host

	cluster *Cluster
	log     *slog.Logger
	current *process // nil before the first start
}

// A process is one run of a program.
type process struct {
	stop      context.CancelFunc
	ended     chan struct{}
	err       error       // set before ended is closed
	isKilled  atomic.Bool // Its goroutines wind down unseen, and whatever they report is void.
	isAwaited atomic.Bool // The test has asked for err.
}

// start runs the program until the test ends. It fails the test if the program does, unless the test has called Wait.
func (p *program) start(prepare func(*process, *slog.Logger) (run func(context.Context) error)) {
	if p.IsRunning() {
		panic("the program is already running")
	}
	if p.current != nil {
		p.Host = p.Host.Restart()
	}
	ctx, stop := context.WithCancel(context.Background())
	self, host, t := &process{stop: stop, ended: make(chan struct{})}, p.Host, p.cluster.t
	p.current = self
	run := prepare(self, slog.New(untilKilled{p.log.Handler(), self}))
	go func() {
		defer close(self.ended)
		if self.err = run(ctx); self.err != nil {
			p.cluster.Network.AllowLeaks()
		}
		host.Kill()
	}()
	t.Cleanup(func() {
		if self.hasEnded() && self.err != nil && !self.isKilled.Load() && !self.isAwaited.Load() {
			t.Errorf("a program has failed: %v", self.err)
		}
		self.kill(host.Kill)
		<-self.ended
	})
}

func (p *process) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

// kill parts the process from the world, and then lets it stop: goroutines cannot be killed.
func (p *process) kill(disconnect func()) {
	if !p.hasEnded() {
		p.isKilled.Store(true)
	}
	disconnect()
	p.stop()
}

// IsRunning reports whether the program was started, and has neither ended nor been killed.
func (p *program) IsRunning() bool {
	return p.current != nil && !p.current.isKilled.Load() && !p.current.hasEnded()
}

// Stop is SIGTERM. It returns when the program has ended.
func (p *program) Stop() {
	p.current.stop()
	<-p.current.ended
}

// Wait returns why the program has ended, once it has.
func (p *program) Wait() error {
	p.current.isAwaited.Store(true)
	<-p.current.ended
	return p.current.err
}

// untilKilled drops what a killed process logs.
type untilKilled struct {
	slog.Handler
	process *process
}

func (h untilKilled) Enabled(ctx context.Context, level slog.Level) bool {
	return !h.process.isKilled.Load() && h.Handler.Enabled(ctx, level)
}

func (h untilKilled) WithAttrs(attrs []slog.Attr) slog.Handler {
	return untilKilled{h.Handler.WithAttrs(attrs), h.process}
}
