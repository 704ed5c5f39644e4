package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/sys/hugeheap"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/priority"
	"github.com/perchdb/perch/internal/sys/progress"
)

const (
	maxWrongExamples = 10

	// With fewer cores, what a higher priority gave the generator would be taken from the nodes.
	manyCores = 8

	// A heavy load's requests in flight, and the checker's records, lie scattered over this much.
	hugeHeapSize = 2 << 30
)

// A load is a running workload. It flows without a break from start to stop,
// and every answer in that time is checked. Windows are opened on it for the
// stretches to be timed, so each of those begins and ends under full load.
type load struct {
	opts     *Options
	regions  []string
	driven   []int   // indexes regions
	lanes    []*lane // the first are one for each region, and also serve read-backs
	workload *workload
	checker  *checker
	monitor  *monitor
	pacers   []*pacer
	exact    bool                   // see canBeExact
	window   atomic.Pointer[window] // nil while nothing is timed

	ctx    context.Context // ends at stop, or with the cause of a pacer's failure
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup

	stopPacers func() // returns once they send no more

	mu    sync.Mutex
	wrong Wrong
}

// A lane is a client of one region. No two pacers share one, nor its tally: at a million
// requests a second, they would spend their time taking its locks from each other.
type lane struct {
	index   int // in load.lanes
	region  int
	client  sender
	clients int          // that it stands for
	mixer   sender       // for mixed pipelines; may be nil
	reactor poll.Reactor // has the connections of client; may be nil
	// It is number nth, from zero, of its region's lanes.
	nth, siblings int
}

// part returns the lane's share of its region's connections, which is at least one.
func (ln *lane) part(conns int) int {
	return max((conns+ln.siblings-1-ln.nth)/ln.siblings, 1)
}

// startLoad loads the keys, starts the requests and returns after the warm-up.
func startLoad(ctx context.Context, opts *Options) (*load, error) {
	if err := Preload(ctx, opts); err != nil {
		return nil, err
	}
	regions, err := opts.regions()
	if err != nil {
		return nil, err
	}
	l := &load{
		opts: opts, regions: regions,
		workload: newWorkload(opts, regions),
		checker:  newChecker(opts.provenance()),
	}
	l.ctx, l.cancel = context.WithCancelCause(ctx)
	if err := l.start(); err != nil {
		l.stop()
		return nil, err
	}
	return l, nil
}

func (l *load) start() (err error) {
	for i, region := range l.regions {
		l.addLane(i)
		if l.opts.drives(region) {
			l.driven = append(l.driven, i)
		}
	}
	l.pacers = newPacers(l, l.streams())
	if err := l.connect(); err != nil {
		return err
	}
	if l.monitor, err = startMonitor(l.ctx, l.opts, &l.tasks); err != nil {
		return err
	}
	if l.opts.OwnsProcess && !l.exact {
		heap := hugeheap.Reserve(hugeHeapSize)
		l.tasks.Go(func() { heap.FaultAhead(l.ctx) })
	}
	if !l.exact {
		l.checker.arrange(l.workload.keys)
	}
	runtime.GC() // so that the garbage of loading is not collected while timing
	if l.opts.OwnsProcess && runtime.NumCPU() >= manyCores {
		l.tasks.Go(func() { priority.BoostProcess(l.ctx) })
	}
	l.startPacers()
	return progress.Sleep(l.ctx, l.opts.Progress, "warming up", l.opts.WarmUp)
}

func (l *load) startPacers() {
	ctx, cancel := context.WithCancel(l.ctx)
	var running sync.WaitGroup
	for _, p := range l.pacers {
		running.Go(func() {
			if err := p.run(ctx); err != nil {
				l.cancel(err)
			}
		})
	}
	l.tasks.Go(running.Wait)
	l.stopPacers = func() {
		cancel()
		running.Wait()
	}
}

// drain stops the requests, and waits for the writes that are on their way. One that outlived
// the run could land after the next run has loaded its keys, and be taken for a stale value.
func (l *load) drain() {
	l.stopPacers()
	_ = l.awaitWithin(l.opts.Client.Timeout+maxBehind, errUnanswered, l.checker.writesAnswered) // the figures hold either way
}

func (l *load) connect() error {
	for _, ln := range l.lanes {
		ln.clients = l.clientsOf(ln)
		c, err := l.newSender(ln)
		if err != nil {
			return err
		}
		ln.client = c
		if ln.mixer, err = l.newMixer(ln); err != nil {
			return err
		}
	}
	return nil
}

func (l *load) addLane(region int) *lane {
	ln := &lane{index: len(l.lanes), region: region, siblings: 1}
	l.lanes = append(l.lanes, ln)
	return ln
}

func (l *load) streams() (byRegion [][]stream) {
	for _, i := range l.driven {
		streams := []stream{
			{l.lanes[i], l.keysRead(i) * l.workload.requestsPerKey(), (*pacer).read},
			{l.lanes[i], l.writesPerRegion(), (*pacer).write},
			{l.lanes[i], pingsPerSecond, (*pacer).ping},
		}
		if l.opts.MixedPipelines > 0 {
			streams = append(streams, stream{l.lanes[i], l.opts.MixedPipelines, (*pacer).mixedPipeline})
		}
		byRegion = append(byRegion, streams)
	}
	return byRegion
}

// keysRead returns how many keys a region reads in a second.
func (l *load) keysRead(region int) float64 {
	return l.opts.Reads * l.opts.readShare(l.regions[region], len(l.regions))
}

func (l *load) writesPerRegion() float64 { return l.opts.Writes / float64(len(l.regions)) }

// stop ends the load and returns the wrong answers of its whole life.
func (l *load) stop() Wrong {
	l.cancel(nil)
	l.tasks.Wait()
	for _, ln := range l.lanes {
		if ln.client != nil {
			ln.client.close()
		}
		if ln.mixer != nil {
			ln.mixer.close()
		}
		if ln.reactor != nil {
			_ = ln.reactor.Close() // nothing is left to hear of a failure
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.wrong
}

func (l *load) noteWrong(region int, k key, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wrong.Count++
	if len(l.wrong.Examples) < maxWrongExamples {
		name := l.workload.keys.appendName(nil, k)
		l.wrong.Examples = append(l.wrong.Examples, fmt.Sprintf("%s in %s: %v", name, l.regions[region], err))
	}
}

// timed returns the timings of all requests that fall due while during runs.
func (l *load) timed(during func() error) (*window, error) {
	w := newWindow(len(l.lanes))
	w.from = now()
	l.window.Store(w)
	if err := during(); err != nil {
		return nil, err
	}
	// A pacer that is behind must still send, and be seen to be late with,
	// what was due in the window.
	if err := l.awaitPacers(); err != nil {
		return nil, err
	}
	l.window.Store(nil)
	w.to = now()
	if err := l.awaitPacers(); err != nil {
		return nil, err
	}
	// An acknowledged write starts a read-back in another region, possibly
	// one already found idle. That starts nothing, so two rounds are enough.
	for _, t := range slices.Concat(w.lanes, w.lanes) {
		if err := l.awaitWithin(l.opts.Client.Timeout+maxBehind, errUnanswered, func() bool { return t.unanswered.Load() == 0 }); err != nil {
			return nil, err
		}
	}
	w.regions = w.lanes[:len(l.regions)]
	for _, ln := range l.lanes[len(l.regions):] {
		w.regions[ln.region].merge(w.lanes[ln.index])
	}
	return w, nil
}

// awaitPacers returns once everything that is due by now has been sent.
func (l *load) awaitPacers() error {
	called := int64(now())
	return l.awaitWithin(maxBehind, errFarBehind, func() bool {
		return !slices.ContainsFunc(l.pacers, func(p *pacer) bool { return p.next.Load() <= called })
	})
}

// maxBehind is how long a measurement waits at its end for a generator that has fallen behind.
const maxBehind = time.Minute

var (
	errFarBehind  = errors.New("the generator is over a minute behind: lower the rates, or give it idle cores")
	errUnanswered = errors.New("some requests have neither ended nor timed out: lower the rates, or give the generator idle cores")
)

func (l *load) awaitWithin(limit time.Duration, late error, done func() bool) error {
	ctx, cancel := context.WithTimeoutCause(l.ctx, limit, late)
	defer cancel()
	return await(ctx, done)
}
