package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/wire"
)

func (w *World) narrow(rate int) { w.narrowLinks(w.Links(), rate) }

func (w *World) narrowLinks(links Links, rate int) (mend func()) {
	return w.Intercept(w.narrowing(links, rate))
}

// narrowing gives the log of each link, and its parcels, so many bytes a second. As in package
// transport, messages queue for it in order, and are dropped once the queue is full.
func (w *World) narrowing(links Links, rate int) Filter {
	const queueLimit = 64 << 20
	takes := func(bytes int) time.Duration { return time.Duration(bytes) * time.Second / time.Duration(rate) }
	freeAt := map[*Link]time.Duration{}
	return func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		_, isParcel := m.Body.(*wire.Parcel)
		if (m.Body.Lane() != wire.LogLane && !isParcel) || !slices.Contains(links, from.Link(to)) {
			return false, 0
		}
		wait := max(freeAt[from.Link(to)]-w.Now(), 0)
		if wait >= takes(queueLimit) {
			return true, 0
		}
		wait += takes(m.Weight())
		freeAt[from.Link(to)] = w.Now() + wait
		from.Link(to).occupy(w.Now()+wait, m.Weight())
		return false, wait
	}
}

// A burst that a link takes seconds to carry makes the leader seem slow, and each new
// ballot sends all of it again.
func TestBurstOnNarrowLinksPasses(t *testing.T) {
	const rate, burst = 512 << 10, 2 << 20
	value := strings.Repeat("v", 64<<10)
	for _, c := range []struct {
		voters  int
		proxied bool
	}{{3, false}, {5, false}, {3, true}, {5, true}} {
		t.Run(fmt.Sprint(c.voters, " voters, proxied ", c.proxied), func(t *testing.T) {
			scenario(t, Options{Voters: c.voters, RoundTrip: 100 * ms}, func(w *World) {
				_, others := w.cast()
				w.narrow(rate)
				w.Links().Set("proxied or not", func(l *Link) { l.Proxied = c.proxied })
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

func TestOnlyLinksThatStayFullRefuseWrites(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newBusyTrial(w, func(*Link) {})
		narrowFor := func(length time.Duration) Figures {
			start := c.Now()
			c.Links().Set("narrow", func(l *Link) { l.Rate = 512 << 10 })
			c.Run(length)
			c.Links().Set("wide", func(l *Link) { l.Rate = 0 })
			c.Run(3 * time.Second)
			return c.load.Measure(start, c.Now()-time.Second, c.Nodes()...)
		}
		refusing := func(n *Node) bool { return n.Status().Flags.Has(wire.Refusing) }
		c.After(1500*ms, func() {
			if slices.ContainsFunc(c.Nodes(), refusing) {
				c.Failf("too soon: a moment's queue had writes refused")
			}
		})
		narrowFor(200 * ms)

		c.After(2*time.Second, func() {
			if !slices.ContainsFunc(c.Nodes(), refusing) {
				c.Failf("too slow: the links are full, and no write is refused")
			}
		})
		f := narrowFor(6 * time.Second)
		c.load.Stop()
		c.readsStayedLocal(f)
		if changes := c.leaderChanges(); changes > 0 {
			c.Failf("too slow: nodes saw %d changes of leader", changes)
		}
	})
}

// While the log's lane carries nothing, ballots fail and patience grows. A promise that
// is lost meanwhile may be long, and so not due to be repeated for long either.
func TestWritesResumeSoonAfterALongPromiseWasLost(t *testing.T) {
	value := strings.Repeat("v", 64<<10)
	for _, outage := range []time.Duration{time.Minute, 2 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			scenario(t, Options{Voters: 3, RoundTrip: 100 * ms}, func(w *World) {
				leader, others := w.cast()
				setSyncTime := func(d time.Duration) {
					for _, n := range w.Nodes() {
						n.SyncTime = d
					}
				}
				setSyncTime(time.Second) // so the burst reaches all, and is not chosen in this ballot
				for i := range 32 {
					leader.send("SET", fmt.Sprint(i), value)
				}
				w.Run(100 * ms)
				setSyncTime(ms)
				mend := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) { return m.Body.Lane() == wire.LogLane, 0 })
				w.Run(outage)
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

// A large value waits a few hundredths of a second even for a wide link. That must not excuse
// the leader until the next one comes.
func TestLargeValuesOnWideLinksDoNotShieldALeader(t *testing.T) {
	value := strings.Repeat("v", 600<<10)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.Links().Set("limit", func(l *Link) { l.Rate = datagram.FirstRate })
		writer := c.anotherVoter()
		var large func()
		large = func() {
			if !c.load.stopped {
				writer.send("SET", "large", value)
				writer.send("SET", "larger", value)
				w.After(time.Second, large)
			}
		}
		large()
		c.Run(3 * time.Second)
		c.mark()
		mend := c.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			if from == c.leader && m.Body.Lane() == wire.LogLane {
				return false, 700 * ms
			}
			return false, 0
		})
		c.Run(4 * time.Second)
		mend()
		c.atMost("write stall", c.finish(c.Others(c.leader)).Stall, time.Second)
	})
}
