package loader

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/queue"
)

const (
	loadersPerCore = 2

	// From this size on, a value takes the processor more than the disk.
	largeValue = 16 << 10

	// A loader keeps no larger buffer between reads.
	maxBuffer = 64 << 10
)

// A Pool is a Queue with goroutines that serve it.
type Pool struct {
	*Queue
	bell    queue.Bell
	stop    context.CancelFunc
	running sync.WaitGroup

	// After a large value, a loader rests for this many times as long as it took. All of
	// them together then use half of the cores at most, and do not crowd out the loop.
	rest time.Duration
}

// NewPool starts the loaders.
func NewPool(source Source) *Pool {
	cores := runtime.GOMAXPROCS(0)
	count := max(MinLoaders, loadersPerCore*cores)
	ctx, stop := context.WithCancel(context.Background())
	p := &Pool{bell: queue.NewBell(), stop: stop, rest: time.Duration(2*count/cores - 1)}
	p.Queue = NewQueue(source, count, p.bell.Ring)
	for range count {
		p.running.Go(func() { p.serve(ctx) })
	}
	return p
}

// Close returns once no loader is reading.
func (p *Pool) Close() {
	p.stop()
	p.running.Wait()
}

func (p *Pool) serve(ctx context.Context) {
	var buffer []byte
	for ctx.Err() == nil {
		task, found := p.Take()
		if !found {
			select {
			case <-ctx.Done():
			case <-p.bell:
			}
			continue
		}
		if !p.IsNeeded(task) {
			p.Finish(task, 0)
			continue
		}
		if p.hasTasks() {
			p.bell.Ring() // A ring wakes only one loader.
		}
		start := time.Now()
		buffer = p.Read(buffer[:0], task)
		if len(buffer) >= largeValue {
			clock.Sleep(ctx, p.rest*min(time.Since(start), maxReadTime))
		}
		if cap(buffer) > maxBuffer {
			buffer = nil
		}
		p.Finish(task, time.Since(start))
	}
}

func (q *Queue) hasTasks() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.lines) > 0
}
