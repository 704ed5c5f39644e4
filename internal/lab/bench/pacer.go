package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/perchdb/perch/client"
)

const (
	// tick is how often requests that have fallen due are sent. Their wait for
	// it counts in their latency, and so in that of PING. See canBeExact for a light load.
	tick = 250 * time.Microsecond
	// maxBurst is how many overdue requests are sent before others may run.
	maxBurst = 256

	pingsPerSecond = 500 // in each region
)

// pacerCapacity is the requests a second given to one pacer. It leaves the
// pacer idle for most of each tick. A test lowers it.
var pacerCapacity = 200_000.0

// A stream is one kind of request from one region, at a steady rate.
type stream struct {
	lane *lane
	rate float64 // requests a second
	send func(p *pacer, r *request)
}

// A pacer sends requests when they are due, whatever has become of earlier ones.
// They are due at the instants of a Poisson process, as if from very many
// independent users. Such processes add up, so any number of pacers can each
// take an equal share of every stream.
type pacer struct {
	load    *load
	streams []stream
	total   float64  // of the streams' rates
	meanGap float64  // between this pacer's requests, in nanoseconds
	source  rand.PCG // by itself it would share a cache line with other pacers'
	rng     *rand.Rand
	next    atomic.Int64 // the instant before which all that was due has been sent

	batch batch
	cmd   client.Command
	keys  [mgetKeys]key

	versions versionRun
	upcoming plannedWrite

	_ cpu.CacheLinePad
}

// newPacers uses as few pacers as will do, since waking one costs more than
// many requests. If one is not enough, each region gets its own, so that a tick
// still makes one packet for a connection. So it does under a load that can be exact.
func newPacers(l *load, byRegion [][]stream) (pacers []*pacer) {
	l.exact = l.canBeExact(byRegion)
	if all := slices.Concat(byRegion...); !l.exact && totalRate(all) <= l.capacity() {
		byRegion = [][]stream{all}
	}
	for _, streams := range byRegion {
		pacers = append(pacers, shareOut(l, streams)...)
	}
	return pacers
}

// capacity returns the requests a second to give one pacer.
func (l *load) capacity() float64 {
	if l.opts.kind() == Pool {
		return pacerCapacity / 20 // each request is a system call
	}
	if l.opts.Cache > 0 && l.opts.Workload == Players {
		const writeCost = 30 // in cached keys; few reads leave the process, but every write does
		writes := l.writesPerRegion() * float64(len(l.regions))
		return 2 * pacerCapacity / (1 + writeCost*writes/max(l.opts.Reads+4*writes, 1))
	}
	return pacerCapacity
}

func totalRate(streams []stream) (total float64) {
	for _, s := range streams {
		total += s.rate
	}
	return total
}

// shareOut gives each pacer after the first a new lane. If there are several, the
// streams are all of one region.
func shareOut(l *load, streams []stream) []*pacer {
	total, region := totalRate(streams), streams[0].lane.region
	pacers := make([]*pacer, int(math.Ceil(total/l.capacity())))
	for i := range pacers {
		if i > 0 {
			ln := l.addLane(region)
			ln.nth = i
			streams = slices.Clone(streams)
			for j := range streams {
				streams[j].lane = ln
			}
		}
		streams[0].lane.siblings = len(pacers)
		p := &pacer{load: l, streams: streams, total: total, meanGap: float64(len(pacers)) * float64(time.Second) / total}
		// Pacers must not move in step, even in generators that share a seed.
		p.source.Seed(l.opts.Seed, uint64(region)<<32|uint64(i))
		p.rng = rand.New(&p.source)
		pacers[i] = p
	}
	return pacers
}

func (p *pacer) run(ctx context.Context) error {
	m, err := p.newWaiter()
	if err != nil {
		return err
	}
	defer m.stop()
	began := now()
	for due := began; ctx.Err() == nil; {
		meanGap := p.meanGap * p.load.slowdown(due-began)
		sent, choice := 0, 0
		for at := now(); due <= at && sent < maxBurst; {
			s := p.chooseStream()
			if s.lane.clients > 1 && sent%runLength == 0 {
				choice = p.rng.Int()
			}
			r := p.load.newRequest(s.lane, p.load.window.Load(), due, at)
			r.client = choice % s.lane.clients
			s.send(p, r)
			due += instant(p.rng.ExpFloat64() * meanGap)
			sent++
			if p.batch.count <= 1 || due > at { // To join a batch takes next to no time.
				at = now()
			}
		}
		p.batch.queue()
		for _, s := range p.streams {
			s.lane.client.flush()
		}
		p.next.Store(int64(due))
		if sent == maxBurst {
			runtime.Gosched()
		} else if err := m.wait(due); err != nil {
			return err
		}
	}
	return nil
}

func (p *pacer) chooseStream() *stream {
	u := p.rng.Float64() * p.total
	for i := range p.streams {
		if u -= p.streams[i].rate; u < 0 {
			return &p.streams[i]
		}
	}
	return &p.streams[0]
}

func (p *pacer) ping(r *request) { r.sendPing(&p.cmd) }

func (p *pacer) read(r *request) {
	if p.load.opts.Cache > 0 {
		r.batch = &p.batch
	}
	if w := p.load.workload; w.name == Players {
		server := p.load.opts.Seed<<32 ^ uint64(r.lane.index)<<20 ^ uint64(r.client)
		r.sendRead(&p.cmd, uncontendedReads, w.nextPlayerRead(p.keys[:0], server, r.due, p.rng)...)
		return
	}
	r.sendRead(&p.cmd, uncontendedReads, p.load.workload.nextRead(p.keys[:0], r.lane.region, p.rng)...)
}

// A plannedWrite was drawn one write early, so that the checker's memory for its key is at hand.
type plannedWrite struct {
	isDrawn bool
	key     key
	class   class
}

func (p *pacer) nextWrite(ln *lane) (key, class) {
	w := p.load.workload
	if w.name == Regional { // Only there does a write depend on its region, and on the time.
		return w.nextWrite(ln.region, p.rng)
	}
	next := &p.upcoming
	if !next.isDrawn {
		next.isDrawn = true
		next.key, next.class = w.nextWrite(ln.region, p.rng)
	}
	k, c := next.key, next.class
	next.key, next.class = w.nextWrite(ln.region, p.rng)
	p.load.checker.expect(next.key)
	return k, c
}

func (p *pacer) write(r *request) {
	k, c := p.nextWrite(r.lane)
	// A read-back would make a regional prefix one that other regions read.
	if others := len(p.load.regions) - 1; c == globalWrites && others > 0 && p.rng.Float64() < readBackShare {
		r.readBackIn = (r.lane.region + 1 + p.rng.IntN(others)) % (others + 1)
	}
	r.sendWrite(&p.cmd, &p.versions, c, k, k.family() == bans && p.rng.IntN(2) == 0)
}

// mixedPipeline sends a write that waits for all regions, and behind it one that by itself would not.
func (p *pacer) mixedPipeline(global *request) {
	ln := global.lane
	keys := p.load.workload.keys
	regional := p.load.newRequest(ln, global.window, global.due, global.sent)
	global.sendWrite(&p.cmd, &p.versions, mixedWrites, keys.anyWritable(entitlements, p.rng), false)
	regional.sendWrite(&p.cmd, &p.versions, mixedWrites, keys.anyWritable(firstRegional+family(ln.region), p.rng), false)
	ln.mixer.flush()
}
