package poll

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/sys/priority"
)

const (
	// A dedicated worker yields once in each stint. After 10 ms Go would preempt it, perhaps
	// in the middle of a round.
	stint = 5 * time.Millisecond

	// It leaves its thread when no input has come for this long.
	quietAfter = 10 * time.Millisecond

	// No worker becomes dedicated for this long after one has found a whole round.
	crowdedFor = 20 * time.Millisecond

	// Work that takes worthAWake is worth waking another thread for, and less than a third of that is not.
	worthAWake = 60 * time.Microsecond
)

// A dedicated worker waits for input in the kernel, on a thread of its own.
//
// Through Go's poller a packet wakes whichever thread is waiting there, if any is, and that
// one may have a timer or a compaction to run first. Here it wakes the worker itself, with
// a priority that lets it take a core at once (see package priority).
type dedicated struct {
	poller *poller
	round  *round
	boost  priority.Boost
	light  bool // the last stint left it idle for half of the time
	load   load // of this stint
}

// A load is what a worker has done since some time.
type load struct {
	since           time.Time
	busy            time.Duration
	rounds, sockets int
}

// advice returns +1 if there should be one more dedicated worker, and -1 if one less. Of all
// those that there are, the caller is the one that has had this load over that time.
//
// With many small packets one busy worker is best, as it then serves many for each waking.
// Large packets pay for their own waking, and should not queue behind each other. Those in
// between get another worker only when one has no time left.
func (l *load) advice(elapsed time.Duration, workers int) int {
	largePackets := l.busy >= worthAWake*time.Duration(l.sockets)
	smallPackets := l.busy < worthAWake/3*time.Duration(l.sockets)
	shortRounds := l.busy < worthAWake/3*time.Duration(l.rounds)
	switch {
	case largePackets && l.busy > elapsed/2, !smallPackets && l.busy > elapsed*7/8:
		return +1
	case workers > 1 && smallPackets && l.busy > elapsed/2:
		return -1
	case workers > 1 && (shortRounds || l.busy < elapsed/8):
		return -1
	}
	return 0
}

// dedicate makes the caller a dedicated worker, unless many sockets have lately been ready
// at once. The fewer workers wait for those, the larger their rounds and the less they cost.
func (p *poller) dedicate() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.workers-1 > p.dedicated || time.Since(p.crowded) < crowdedFor || p.dedicated >= p.maxDedicated() {
		return false
	}
	p.dedicated++
	return true
}

// maxDedicated leaves Go some threads to run goroutines on: a worker keeps its own while it waits.
func (p *poller) maxDedicated() int {
	if !p.prompt {
		return 0
	}
	return min(runtime.GOMAXPROCS(0)-SpareThreads, runtime.NumCPU())
}

// serveDedicated follows dedicate. Like workShift, it reports whether it ran out of work.
func (p *poller) serveDedicated(r *round) (idle bool) {
	d := dedicated{poller: p, round: r, light: true, load: load{since: time.Now()}}
	defer d.boost.Drop()
	var room [mostInRounds]unix.EpollEvent
	cores, places := p.size()
	for {
		if d.light {
			d.boost.Follow()
		}
		events, quiet := p.events.block(room[:places], quietAfter)
		if quiet {
			return p.undedicate(true)
		}
		if len(events) == places {
			p.hire(cores)
		}
		if !d.serve(events, places) || len(events) == places {
			return p.undedicate(false)
		}
		if time.Since(d.load.since) >= stint && !d.endStint() {
			return true
		}
	}
}

func (p *poller) undedicate(idle bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dedicated--
	return idle
}

// serve returns false if the round was rescued.
func (d *dedicated) serve(events []unix.EpollEvent, places int) bool {
	r := d.round
	served := r.serve(d.poller.claim(r.room[:0], events), time.Duration(places)*placeTime)
	d.load.busy += time.Since(r.start)
	d.load.rounds++
	d.load.sockets += len(events)
	return served
}

// endStint returns false if the worker is no longer dedicated.
//
// A worker is boosted only while it is idle for half of the time. So it never takes more
// from the protocol's loop than an ordinary thread on the same core would.
func (d *dedicated) endStint() (stays bool) {
	elapsed := time.Since(d.load.since)
	if !d.poller.follow(&d.load, elapsed) {
		return false
	}
	d.light = d.load.busy < elapsed/2
	runtime.Gosched()
	if d.light {
		d.boost.Renew()
	} else {
		d.boost.Drop()
	}
	d.load = load{since: time.Now()}
	return true
}

// follow acts on a load's advice, and returns false if the caller is the one to go.
func (p *poller) follow(l *load, elapsed time.Duration) (stays bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch advice := l.advice(elapsed, p.dedicated); {
	case advice < 0, p.dedicated > p.maxDedicated():
		p.dedicated--
		return false
	case advice > 0 && p.workers == p.dedicated && p.dedicated < p.maxDedicated():
		p.workers++
		go p.work()
	}
	return true
}
