package loader

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/queue"
)

const (
	loadersPerCore = 2

	// maxRound is how many keys a loader asks for before it waits for any.
	maxRound = 32

	// From this size on, a value takes the processor more than the disk.
	largeValue = 16 << 10

	// A loader keeps no larger buffer between reads.
	maxBuffer = 64 << 10
)

// A Summoner is a Source that can ask the disk for a key without waiting for it.
type Summoner interface {
	Source
	NewSummons() machine.Summons
}

// A Pool is a Queue with goroutines that serve it.
//
// To sleep on the disk and wake again costs more than the read itself. So a loader works in rounds:
// it asks the disk for all the keys that wait, up to maxRound, and only then waits for them. Under
// a light load a round is one key, and is as quick as the disk. Under a heavy one most keys have come
// by the time that the loader looks, and the disk has a hundred reads to work on at once.
type Pool struct {
	*Queue
	asking  atomic.Int32 // loaders that will look at the queue before they next wait
	bell    queue.Bell
	stop    context.CancelFunc
	running sync.WaitGroup

	// Asking is most of a loader's work. It gets half of the cores at most, so that reads which hit go on in an overload.
	maxAsking int32

	// After a large value, a loader rests for this many times as long as it took. All of
	// them together then use half of the cores at most, and do not crowd out the loop.
	rest time.Duration
}

// NewPool starts the loaders.
func NewPool(source Summoner) *Pool {
	cores := runtime.GOMAXPROCS(0)
	count := max(MinLoaders, loadersPerCore*cores)
	ctx, stop := context.WithCancel(context.Background())
	p := &Pool{maxAsking: int32(max(cores/2, 1)), bell: queue.NewBell(), stop: stop, rest: time.Duration(2*count/cores - 1)}
	p.Queue = NewQueue(source, count, p.wakeLoader)
	for range count {
		p.running.Go(func() { p.serve(ctx, source.NewSummons()) })
	}
	return p
}

// Close returns once no loader is reading.
func (p *Pool) Close() {
	p.stop()
	p.running.Wait()
}

func (p *Pool) wakeLoader() {
	if p.asking.Load() == 0 {
		p.bell.Ring()
	}
}

// A round is the keys that one loader has taken together.
type round struct {
	machine.Summons
	taken  int
	coming []Task
	away   []Task
	buffer []byte
}

func (p *Pool) serve(ctx context.Context, summons machine.Summons) {
	defer summons.Close()
	r := round{Summons: summons}
	for ctx.Err() == nil {
		start := time.Now()
		p.ask(&r)
		if r.taken > 0 {
			p.await(ctx, &r)
			p.noteReads(r.taken, time.Since(start))
			runtime.Gosched() // for the connections that it has woken
			continue
		}
		select {
		case <-ctx.Done():
		case <-p.bell:
		}
	}
}

// ask begins a round. A key that is Away ends it, so that such keys are spread over the loaders.
func (p *Pool) ask(r *round) {
	r.taken = 0
	if !p.beginAsking() {
		return
	}
	defer p.endAsking()
	defer r.Start()
	for ; r.taken < maxRound && len(r.away) == 0; r.taken++ {
		task, found := p.Take()
		if !found {
			return
		}
		p.summon(r, task)
		r.taken += task.walkKeys
	}
}

func (p *Pool) beginAsking() bool {
	for {
		asking := p.asking.Load()
		if asking >= p.maxAsking {
			return false
		}
		if p.asking.CompareAndSwap(asking, asking+1) {
			return true
		}
	}
}

// endAsking leaves the rest of the queue to another loader, since this one may now wait.
func (p *Pool) endAsking() {
	p.asking.Add(-1)
	if p.hasTasks() {
		p.bell.Ring()
	}
}

func (p *Pool) summon(r *round, task Task) {
	whereabouts := machine.Away
	if task.walk == nil {
		whereabouts = r.Ask(task.key, task.hash)
	}
	switch whereabouts {
	case machine.Here:
		p.Finish(task, 0)
	case machine.Coming:
		r.coming = append(r.coming, task)
	case machine.Away:
		r.away = append(r.away, task)
	}
}

func (p *Pool) await(ctx context.Context, r *round) {
	for len(r.coming) > 0 {
		r.Wait()
		awaited := len(r.coming)
		for i := range awaited {
			p.summon(r, r.coming[i])
		}
		r.coming = slices.Delete(r.coming, 0, awaited)
		r.Start()
	}
	r.Reset()
	for _, task := range r.away {
		start := time.Now()
		r.buffer = p.Read(r.buffer[:0], task)
		p.Finish(task, 0)
		if len(r.buffer) >= largeValue {
			clock.Sleep(ctx, p.rest*min(time.Since(start), maxReadTime))
		}
		if cap(r.buffer) > maxBuffer {
			r.buffer = nil
		}
	}
	r.away = slices.Delete(r.away, 0, len(r.away))
}

func (q *Queue) hasTasks() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.lines) > 0
}
