package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/queue"
)

// The machine may keep one part in so many of the heap for its mutations.
const heapPerSpare = 16

// An applier is the goroutine on which an apply.Applier runs.
type applier struct {
	*apply.Applier
	bell    queue.Bell
	courier *courier
	probe   Probe
	worked  atomic.Int64 // nanoseconds
}

func (n *node) newApplier(m *kv.Machine) *applier {
	m.ReuseSaved(func() wire.Slot { return n.disk.copied() }, int(min(n.memory.heapSize/heapPerSpare, kv.MaxSpare)))
	a := &applier{bell: queue.NewBell(), courier: newCourier(), probe: n.opts.Probe}
	started := time.Now()
	host := apply.Host{
		Wake:  a.bell.Ring,
		Reply: a.courier.take,
		EndStep: func(hasNews bool) {
			a.courier.endStep()
			n.fetcher.Advance()
			if hasNews {
				n.bell.Ring()
			}
		},
		MayBlock:   func() bool { return !n.store.AllInMemory() || a.probe.stepTime() > 0 },
		DiskBehind: func() bool { return n.disk.behind() },
		Stopwatch:  func() time.Duration { return time.Since(started) },
	}
	a.Applier = apply.New(apply.Config{Host: host, Machine: m, Gate: n.gate, Hints: n.store})
	return a
}

// start returns a function that ends the goroutine, and waits for its last step.
func (a *applier) start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go a.courier.run()
	go func() {
		defer close(ended)
		a.run(ctx)
	}()
	return func() {
		cancel()
		<-ended
		a.courier.close()
	}
}

func (a *applier) run(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		time.Sleep(a.probe.stepTime())
		before := a.Backlog()
		more := a.Step()
		if a.probe.WriteTime > 0 {
			time.Sleep(a.probe.WriteTime * time.Duration(before-a.Backlog()))
		}
		if a.worked.Add(int64(time.Since(began))); more {
			continue
		}
		select {
		case <-a.bell:
		case <-ctx.Done():
		}
	}
}
