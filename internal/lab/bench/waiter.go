package bench

import (
	"runtime"
	"time"

	"github.com/perchdb/perch/internal/sys/poll"
)

// maxExactRate is the requests a second that one thread can send one by one, and hear the replies to, with time to spare.
const maxExactRate = 15_000

// A waiter is how a pacer passes the time between requests.
type waiter interface {
	// wait is told when the next request is due. It may return sooner, or up to a tick later.
	wait(due instant) error
	stop()
}

// canBeExact reports whether each request can leave at its own instant, and not at the next tick. That takes a
// processor for each region, and two for all else. With ticks and one pacer, most of the latency of a
// light load is the generator's own: see journal/read-latency.md.
func (l *load) canBeExact(byRegion [][]stream) bool {
	if !l.opts.OwnsProcess || runtime.GOOS != "linux" {
		return false
	}
	for _, streams := range byRegion {
		if totalRate(streams) > min(maxExactRate, l.capacity()) {
			return false
		}
	}
	return runtime.GOMAXPROCS(0) >= len(byRegion)+2
}

func (p *pacer) newWaiter() (waiter, error) {
	if reactor := p.streams[0].lane.reactor; reactor != nil {
		return receiver{reactor}, nil
	}
	if p.load.exact {
		return newMetronome(0)
	}
	return newMetronome(tick)
}

// A receiver takes its lane's replies while it waits, so none of them has to wake a second thread.
type receiver struct{ poll.Reactor }

func (r receiver) wait(due instant) error {
	const longest = 10 * time.Millisecond // The pacer must see that the load has ended.
	return r.Serve(min(time.Duration(due-now()), longest))
}

func (r receiver) stop() { r.Relieve(false) }
