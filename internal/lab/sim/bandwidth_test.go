package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func (w *World) narrow(rate int) { w.narrowLinks(w.Links(), rate) }

func (w *World) narrowLinks(links Links, rate int) (mend func()) {
	return w.Intercept(w.narrowing(links, rate))
}

// isBulk reports whether a narrow link holds a message back. Here parcels share the log's queue, though real lanes take turns.
func isBulk(m *wire.Message) bool { return m.Body.Lane() == wire.LogLane || is[*wire.Parcel](m) }

// narrowing gives the log's lane of each link so many bytes a second. As in package
// transport, messages queue for it in order, and are dropped once the queue is full.
func (w *World) narrowing(links Links, rate int) Filter {
	const queueLimit = 64 << 20
	takes := func(bytes int) time.Duration { return time.Duration(bytes) * time.Second / time.Duration(rate) }
	freeAt := map[*Link]time.Duration{}
	return func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		if !isBulk(m) || !slices.Contains(links, from.Link(to)) {
			return false, 0
		}
		wait := max(freeAt[from.Link(to)]-w.Now(), 0)
		if wait >= takes(queueLimit) {
			return true, 0
		}
		from.Link(to).occupy(w.Now()+wait, w.Now()+wait+takes(m.Weight()), m.Weight())
		wait += takes(m.Weight())
		freeAt[from.Link(to)] = w.Now() + wait
		return false, wait
	}
}

// A burst that a link takes seconds to carry makes the leader seem slow, and each new
// ballot sends all of it again.
func TestBurstOnNarrowLinksPasses(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const rate, burst = 512 << 10, 2 << 20
	value := strings.Repeat("v", 64<<10)
	for _, voters := range []int{3, 5} {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
			scenario(t, Options{Voters: voters, RoundTrip: 100 * ms}, func(w *World) {
				_, others := w.cast()
				w.narrow(rate)
				for _, n := range w.Nodes() {
					for i := range burst / len(value) {
						n.send("SET", fmt.Sprint(n, i), value)
					}
				}
				w.Await("writes resume", 2*time.Minute, func() bool { return others[0].Send("SET k v").Wait().OK() })
			})
		})
	}
}

// While the log's lane carries nothing, ballots fail and patience grows. A promise that
// is lost meanwhile may be long, and so not due to be repeated for long either.
func TestWritesResumeSoonAfterALongPromiseWasLost(t *testing.T) {
	takesLong(t)
	t.Parallel()
	// Values of over 42 KiB keep the first ballot for longer, so only the smaller ones are sure to make a promise long.
	for _, c := range []struct {
		size   int
		outage time.Duration
	}{{32 << 10, time.Minute}, {32 << 10, 2 * time.Minute}, {64 << 10, time.Minute}, {64 << 10, 2 * time.Minute}} {
		value := strings.Repeat("v", c.size)
		t.Run(fmt.Sprint(c.size, "_bytes_", c.outage), func(t *testing.T) {
			scenario(t, Options{Voters: 3, RoundTrip: 100 * ms}, func(w *World) {
				leader, others := w.cast()
				setSyncTime := func(d time.Duration) {
					for _, n := range w.Nodes() {
						n.SyncTime = d
					}
				}
				setSyncTime(time.Second) // so the burst reaches all, and is not chosen in this ballot
				for i := range 2 << 20 / c.size {
					leader.send("SET", fmt.Sprint(i), value)
				}
				w.Run(100 * ms)
				setSyncTime(ms)
				mend := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) { return m.Body.Lane() == wire.LogLane, 0 })
				w.Run(c.outage)
				mend()
				mended := w.Now()
				others[0].set("k", "v")
				w.atMost("the wait for a write", w.Now()-mended, time.Second)
			})
		})
	}
}

// A voter that falls behind is passed by. If the way to its region is what holds it up,
// each further copy of the log makes that worse.
func TestOnlyOneReaderPassesByAVoterOnANarrowWay(t *testing.T) {
	takesLong(t)
	runTrials(t, Options{Geography: "kestrel", Readers: 20}, func(c *trial) Figures {
		voter := c.anotherVoter()
		var freeAt time.Duration
		var sent int
		mend := c.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
			a, isLog := m.Body.(*wire.Append)
			if !isLog || to.Region != voter.Region || from.Region == voter.Region {
				return false, 0
			}
			freeAt = max(freeAt, c.Now()) + time.Duration(len(a.Entries))*loadGap/time.Duration(len(c.nodes))*5/4
			sent += len(a.Entries)
			// The queue comes before the link. A filter's delay comes after its jitter, and would reorder messages.
			c.After(freeAt-c.Now(), func() { from.Link(to).carry(m, 0) })
			return true, 0
		})
		c.Run(2 * time.Second)
		first, before := c.leader.Status().Received, sent
		c.Run(time.Second)
		ordered := int(c.leader.Status().Received - first)
		if got := sent - before; got > 2*ordered*11/10 {
			c.Failf("%d entries were sent into %s while %d were ordered", got, voter.Region, ordered)
		}
		mend()
		c.load.Stop()
		return Figures{}
	})
}
