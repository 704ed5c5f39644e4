package sim

import (
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// These tests are of clusters that gather their reports by region. Most make a small one do so.

var gathering = replica.Tuning{Lenient: true, LargeCluster: 1}

// readersBeside returns the readers in a voter's region.
func (w *World) readersBeside(voter *Node) []*Node {
	return where(w.regionOf(voter), func(n *Node) bool { return n != voter })
}

func TestGatheredSeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	count := cmp.Or(*seedsFlag, effort(10, 60, orAll(100, 300)))
	results := playAll(t, *firstFlag, count, func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Readers, options.Tuning.LargeCluster = 3+int(seed%5), 1+int(seed%2)*(options.Voters+2+int(seed%5)) // or just large
		return chaos(options, trace, *messagesFlag)
	})
	if count >= 60 && !slices.ContainsFunc(results, func(r Result) bool { return r.Probes["receipts gathered"] > 0 }) {
		t.Error("no seed gathered receipts")
	}
}

func TestGatheredReceiptIsTheSlowestReaders(t *testing.T) {
	scenario(t, even(3, 6, gathering), func(w *World) {
		leader, others := w.cast()
		holder := w.readersBeside(others[0])[1]
		starve(holder)
		hunt(leader, holder, "k")
	})
}

func TestGatheredReceiptsAreFromOneIncarnation(t *testing.T) {
	scenario(t, even(5, 5, gathering), func(w *World) {
		speaker, _ := w.cast()
		holder := w.readersBeside(speaker)[0]
		grantors := where(w.Voters(), func(n *Node) bool { return n != speaker })
		disk := holder.CopyDisk()

		// Only the holder receives a write, and its speaker goes on saying so.
		var feeds []func()
		for _, n := range grantors {
			feeds = append(feeds, starve(n))
		}
		write := grantors[0].Send("SET k new")
		var old wire.Report
		stop := withhold(grantors[0], func(m *wire.Message) bool {
			if r, ok := m.Body.(*wire.Report); ok && m.From.Node == speaker.Name {
				old = *r
			}
			return false
		})
		w.Run(100 * ms)
		stop()
		alter(grantors[0], func(r *wire.Report) { r.Gathered, r.GatheredThrough = old.Gathered, old.GatheredThrough })

		// It starts again without the write, and gets a lease from voters that lack it too.
		starve(holder)
		holder.restartOn(disk)
		w.Await("the new incarnation has a lease", time.Second, holder.Leased)
		for _, feed := range feeds {
			feed()
		}
		write.Then(func(*Request) { holder.send("GET", "k") })
		w.Run(time.Second)
	})
}

func TestGatheredReceiptsAtAnOldBallotDoNotCount(t *testing.T) {
	scenario(t, even(5, 5, gathering), func(w *World) {
		deposed, _ := w.cast()
		holder := w.readersBeside(deposed)[0]
		rest := w.Others(deposed, holder)
		deposed.Pin("k", holder.String()).Must()

		// The two fill slots that the rest never see, and the speaker hears no more of anything.
		for _, n := range rest {
			withhold(n, sentBy(func(m *wire.Message) bool { return m.Body.Lane() == wire.LogLane }, deposed, holder))
		}
		for range 200 {
			deposed.send("SET", "other", w.unique())
		}
		w.Run(50 * ms)
		starve(holder)
		withhold(deposed, func(m *wire.Message) bool { return !is[*wire.Renew](m) })
		hunt(rest[0], holder, "k")
	})
}

// The limits are those of a small cluster, and apply to the readers whose speaker stops.
func TestANodeOfALargeClusterStops(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for role, choose := range map[string]func(*trial) *Node{"leader": (*trial).theLeader, "voter": (*trial).anotherVoter, "reader": (*trial).aReader} {
		t.Run(role, func(t *testing.T) {
			runTrials(t, Options{Geography: "kestrel", Readers: 15}, func(c *trial) Figures {
				stopped := choose(c)
				stopped.Pause()
				c.Run(2 * time.Second)
				c.Heal()
				c.Run(2 * time.Second)
				return c.judgeStop(stopped)
			})
		})
	}
}

// Without gathering, these 40 nodes send 9.5 MB a second between regions.
func TestGatheringKeepsALargeClusterQuick(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Geography: "kestrel", Readers: 35, Trace: trace}, func(w *World) {
			c := loadCluster(w)
			if m := c.meter(time.Second); m.restAbroad > 5_000_000 {
				c.Failf("too much: %d bytes of reports and leases crossed between regions in a second", m.restAbroad)
			}
			f := c.finish(c.Nodes())
			c.atMost("write p99", f.WriteP99, 283*ms)
			c.readsStayedLocal(f)
		})
	})
}

// Voters allow for a slow neighbour in a gathered receipt. That must not shelter the slow one,
// nor let one slow link hold back every write.
func TestASlowReaderIsNotGathered(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, slow := range map[string]func(reader, speaker *Node){
		"log":     func(reader, speaker *Node) { Links{speaker.Link(reader)}.Slow(70*ms, wire.LogLane) },
		"reports": func(reader, speaker *Node) { Links{reader.Link(speaker)}.Slow(100 * ms) },
	} {
		t.Run(name, func(t *testing.T) {
			runTrials(t, Options{Geography: "kestrel", Readers: 10, Tuning: replica.Tuning{LargeCluster: 1}}, func(c *trial) Figures {
				ill := c.Node("apn-2")
				slow(ill, c.Node("apn-1"))
				c.Run(3500 * ms)
				c.mark()
				c.Run(time.Second)
				f := c.finish(c.Others(ill))
				c.atMost("write p99", f.WriteP99, c.Floor(c.Nodes())+20*ms)
				c.readsStayedLocal(f)
				return f
			})
		})
	}
}

// Readers of different regions hear each other too rarely to notice it by themselves.
func TestReadsSoonGoRoundAFrozenRemoteReader(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Geography: "kestrel", Voters: 3, Readers: 47, Trace: trace}, func(w *World) {
			w.AwaitLeader().Pin("k", "usw-2", "usw-3").Must()
			w.Run(time.Second)
			asker := w.Node("use-2")
			w.Node("usw-2").Pause()
			start := w.Now()
			if r := asker.get("k"); !r.OK() {
				w.Failf("no progress: %v", r)
			}
			w.atMost("a forwarded read", w.Now()-start, 400*ms)
		})
	})
}
