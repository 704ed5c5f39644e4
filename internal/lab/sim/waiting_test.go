package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/replica"
)

// narrowFlight has room for about a hundred small writes from each origin.
var narrowFlight = replica.Tuning{FlightBytes: 16 << 10}

func TestABriefPauseAnywhereRefusesNoWrite(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Voters: 3, RoundTrip: 20 * ms, Tuning: narrowFlight}, func(w *World) {
		load := w.StartLoad("k", ms/2, w.Nodes())
		start := w.Now()
		for _, n := range w.Nodes() {
			w.Run(400 * ms)
			n.Pause()
			w.Run(150 * ms)
			n.Wake()
		}
		load.Stop()
		if f := load.Measure(start, w.Now(), w.Nodes()...); f.FailedWrites > 0 {
			w.Failf("no progress: %v", f)
		}
		if w.probes["a write waited for room"] == 0 {
			w.Failf("the script has missed its case")
		}
	})
}

// The first packet waits in vain. There is room again before the second has waited as long.
func TestAWriteThatWaitedInVainTakesItsPipelineAlong(t *testing.T) {
	tuning := narrowFlight
	tuning.Lenient = true
	scenario(t, even(3, 0, tuning), func(w *World) {
		leader, others := w.cast()
		feed := starve(others[0])
		leader.send("SET", "large", strings.Repeat("v", tuning.FlightBytes))
		requests := leader.Connect().SendInTwo([]string{"SET a 1", "SET b 1"}, 1, true, 900*ms)
		w.Run(inbox.MaxWait + 50*ms)
		feed()
		for _, r := range requests {
			if r.Wait().Outcome != history.Refused {
				w.Failf("wrong answer: %v", r)
			}
		}
	})
}

func TestWritesThatWaitForRoomKeepTheirOrder(t *testing.T) {
	scenario(t, Options{Voters: 3, RoundTrip: 20 * ms, Tuning: narrowFlight}, func(w *World) {
		_, others := w.cast()
		c := others[0].Connect()
		var requests []*Request
		for i := range 800 {
			requests = append(requests, c.Send(fmt.Sprint("INCR n", i/4))...)
			w.Run(ms / 16)
		}
		expectIncrements(w, requests)
		if w.probes["a write waited for room"] == 0 {
			w.Failf("the script has missed its case")
		}
	})
}

// Its client would do better elsewhere, so it must not be kept waiting.
func TestAFullNodeThatIsCutOffRefusesAtOnce(t *testing.T) {
	scenario(t, even(3, 0, narrowFlight), func(w *World) {
		_, others := w.cast()
		origin := others[0]
		origin.Links().Cut(Drop)
		origin.send("SET", "large", strings.Repeat("v", narrowFlight.FlightBytes))
		w.Run(500 * ms)
		if r := origin.Send("SET k v"); r.Outcome != history.Refused {
			w.Failf("too slow: the write waits")
		}
	})
}

func TestALightUserDoesNotWaitWithAHeavyOne(t *testing.T) {
	scenario(t, Options{Voters: 3, RoundTrip: 40 * ms, Tuning: replica.Tuning{FlightBytes: 512 << 10}}, func(w *World) {
		leader, _ := w.cast()
		value := strings.Repeat("v", 16<<10)
		for range 100 {
			leader.SendAs(offender, 0, []string{"SET", "flood", value}, func([]byte, error) {})
		}
		sent := w.Now()
		leader.set("k", "v")
		w.atMost("a light user's write", w.Now()-sent, 70*ms)
	})
}

// The slow node's own inbox holds back only the writes that are sent there.
func TestLargeWritesAtOtherNodesDoNotOutrunAVerySlowDisk(t *testing.T) {
	underAttack(t, withOneSlowDisk(14<<20), func(a *attack) {
		value := strings.Repeat("v", 750_000)
		for end := a.Now() + 8*time.Second; a.Now() < end; a.await() {
			for i, n := range where(a.Nodes(), func(n *Node) bool { return n.DiskRate == 0 }) {
				a.send(n, uint64(i+1), "SETNX", "k", value)
			}
		}
	})
}

// The load needs about twice the least window.
func TestWritesThatAreSlowWithoutAQueueAreNotRefused(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, c := range map[string]struct {
		options         Options
		syncTime, limit time.Duration
	}{
		"a responder is far": {Options{Voters: 1, Readers: 4, Geography: "wide"}, 0, 240 * ms},
		"the disks are slow": {Options{Voters: 3, RoundTrip: 20 * ms}, 140 * ms, 330 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			playSeeds(t, 1, c.options, func(w *World) {
				leader, _ := w.cast()
				for _, n := range w.Nodes() {
					n.SyncTime = max(n.SyncTime, c.syncTime)
				}
				write := []string{"SETNX", "k", strings.Repeat("v", 64<<10)}
				var slowest time.Duration
				for i := range 2000 {
					sent := w.Now()
					leader.SendAs(offender, 0, write, func(_ []byte, err error) {
						if err != nil {
							w.Failf("no progress: %v", err)
						}
						if i >= 1000 {
							slowest = max(slowest, w.Now()-sent)
						}
					})
					w.Run(3 * ms)
				}
				w.atMost("the slowest write of the second half", slowest, c.limit)
			})
		})
	}
}
