package gate

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// promise gives a node timed grants, and horizons that are so far ahead. It then ends a round of the loop.
func (n *node) promise(ahead time.Duration) {
	n.OpenUnder(Lease{Until: leaseEnd, Horizon: n.now.Mono + ahead, At: n.now}, allKeys)
	n.EndDoubts(n.now.Mono)
	n.Resume()
}

func (n *node) pass(d time.Duration) { n.now.Mono, n.now.Wall = n.now.Mono+d, n.now.Wall+d }

func TestAReadInDoubtWaitsForTheMarksThatComeMeanwhile(t *testing.T) {
	n := newNode(1024)
	n.promise(-ms)
	k, j := n.hold("k"), n.hold("j")
	n.pass(10 * ms)
	later := n.hold("j")
	n.mark(1, "k")
	n.promise(-5 * ms)
	k.want(t, Held)
	j.want(t, Answered)
	later.want(t, Held)
	n.apply(1)
	k.want(t, Answered)
}

// R33. The node's clock is slow, and a closing was released before the read arrived.
func TestAReadInDoubtHeedsAClosingThatComesMeanwhile(t *testing.T) {
	n := newTimedNode(deadline - 500)
	n.promise(-ms)
	r := n.readK()
	n.MarkClosing(1, deadline, Stamp{})
	n.promise(ms)
	r.want(t, Held)
	n.close(1, deadline)
	r.want(t, Answered)
}

func TestAReadInDoubtIsRefusedWhenTheLeaseEnds(t *testing.T) {
	n := newNode(1024)
	n.promise(-ms)
	r := n.hold("k")
	n.pass(leaseEnd)
	n.EndDoubts(n.now.Mono)
	n.Resume()
	r.want(t, Refused)
}

// The loop may be paused while the wall clock steps. A step back must not leave an earlier read in doubt for ever.
func TestAHorizonEndsByEitherClock(t *testing.T) {
	n := newNode(1024)
	n.promise(50 * ms)
	n.pass(ms)
	n.want(t, Answered, "k")
	n.now.Wall += time.Hour
	r := n.hold("k")
	r.want(t, Held)
	n.now.Wall -= time.Hour
	n.pass(ms)
	n.promise(50 * ms)
	r.want(t, Answered)
}

// Each write is released when the clock passes its number, and marked only later, just before the horizon passes it too.
func TestReadsInDoubtRaceWithTheLoop(t *testing.T) {
	const writes = 300
	var clock, value atomic.Int64
	now := func() wire.Time { return wire.Time{Mono: time.Duration(clock.Load())} }
	g := New(now, 16)
	promise := func(through int64) {
		g.OpenUnder(Lease{Until: time.Hour, Horizon: time.Duration(through + 1), At: wire.Time{Mono: time.Hour}}, allKeys)
		g.EndDoubts(now().Mono)
	}
	promise(0)
	var readers sync.WaitGroup
	var ended atomic.Int32
	for range 3 {
		readers.Go(func() {
			defer ended.Add(1)
			answers := make(chan bool, 1)
			for arrival := now(); arrival.Mono < writes; arrival = now() {
				var seen int64
				g.Hold(g.Ticket(arrival, split("k")), split("k"), blind(func() { seen = value.Load() }), func(ok bool) { answers <- ok })
				if ok := <-answers; !ok || seen < int64(arrival.Mono) {
					t.Errorf("a read that arrived at %d saw %d; answered: %v", arrival.Mono, seen, ok)
					return
				}
			}
		})
	}
	for write := int64(1); write <= writes; write++ {
		clock.Store(write)
		runtime.Gosched()
		g.Mark(wire.Slot(write), split("k"), Stamp{})
		promise(write)
		g.Start(wire.Slot(write))
		value.Store(write)
		g.Finish(wire.Slot(write))
		g.Resume()
	}
	for ended.Load() < 3 {
		promise(writes)
		g.Resume()
		runtime.Gosched()
	}
	readers.Wait()
}
