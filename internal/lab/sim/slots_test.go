package sim

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/policy/batching"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// loadEvenly spreads so many writes a second over all nodes, with stop times.
func loadEvenly(w *World, rate int) *trial {
	c := newTrial(w, 0)
	c.load.stopped = true
	c.load = w.StartLoad("k:", time.Duration(len(w.nodes))*time.Second/time.Duration(rate), w.Nodes())
	c.load.keys = 1000
	c.keepStamping()
	w.Run(2 * time.Second)
	c.mark()
	return c
}

// slotsInASecond lets that time pass.
func (c *trial) slotsInASecond() int {
	before := c.leader.Status().Highest
	c.Run(time.Second)
	return int(c.leader.Status().Highest - before)
}

// The budget is a fifth of the usual, and so are the nodes and the writes.
func TestR26OriginsShareABudgetOfSlots(t *testing.T) {
	takesLong(t)
	const budget = batching.DefaultSlotRate / 5
	for _, c := range []struct {
		name    string
		options Options
		slower  time.Duration
	}{
		{"kestrel", Options{Geography: "kestrel", Readers: 1}, 6 * ms},
		{"no distance", Options{RoundTrip: ms, Readers: 1}, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			play := func(slotRate int) (slots int, f Figures) {
				c.options.Seed, c.options.Tuning.SlotRate = 1, slotRate
				result := Play(c.options, func(w *World) {
					load := loadEvenly(w, 5*budget)
					slots, f = load.slotsInASecond(), load.finish(w.Nodes())
				})
				if result.Err != nil {
					t.Fatal(result.Err)
				}
				return slots, f
			}
			many, quick := play(math.MaxInt)
			slots, f := play(budget)
			t.Logf("%d slots a second, and %v; without a budget %d, and %v", slots, f, many, quick)
			if f.WriteP99 > quick.WriteP99+c.slower {
				t.Errorf("write p99 rose from %v to %v", quick.WriteP99, f.WriteP99)
			}
			if c.slower > 0 && (many < 4*budget || slots > budget*13/10) {
				t.Errorf("the log has %d slots a second, and %d without a budget", slots, many)
			}
		})
	}
}

// withGaps makes every origin wait for as long as it may, once the log has any writes.
func withGaps(options Options) Options {
	options.Tuning.SlotRate = 1
	return options
}

// noteSubmits returns when each of an origin's batches first leaves from now on.
func noteSubmits(origin *Node) (times *[]time.Duration) {
	times = new([]time.Duration)
	origin.world.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
		if s, ok := m.Body.(*wire.Submit); ok && from == origin && len(s.Writes) > 0 {
			*times = append(*times, origin.world.now)
		}
		return false, 0
	})
	return times
}

func TestR26ALoneWriteLeavesAtOnceAndTheNextAfterTheGap(t *testing.T) {
	scenario(t, withGaps(Options{Voters: 3, RoundTrip: 160 * ms}), func(w *World) {
		leader, others := w.cast()
		load := w.StartLoad("k:", 20*ms, []*Node{leader})
		w.Run(time.Second)
		left, start := noteSubmits(others[0]), w.now
		others[0].Send("SET a 1")
		w.Run(3 * ms)
		others[0].Send("SET b 1")
		w.Run(3 * ms)
		others[0].Send("SET c 1").Wait()
		load.Stop()
		if len(*left) != 2 || (*left)[0] > start+2*ms || (*left)[1] > start+14*ms {
			w.Failf("too slow: from %v on, batches left at %v", start, *left)
		}
	})
}

func TestR26AHeldWritePassesNoneThatIsGathering(t *testing.T) {
	options := withGaps(announcing)
	options.Geography, options.RoundTrip = "", 200*ms // Writes are then held for less than the gap.
	scenario(t, options, func(w *World) {
		leader, others := w.cast()
		w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			if report, ok := m.Body.(*wire.Report); ok && from == leader && w.now/(100*ms)%2 == 0 {
				without := *report
				without.Flags &^= wire.WantsNotices
				m.Body = &without
			}
			return false, 0
		})
		requests := make([][]*Request, len(others))
		for i, n := range others {
			connection := n.Connect()
			for at := range time.Duration(1000) {
				w.After(at*ms, func() { requests[i] = append(requests[i], connection.Send(fmt.Sprint("INCR n", i, ":", at/50))...) })
			}
		}
		w.Run(time.Second)
		for _, pipeline := range requests {
			for i, r := range pipeline {
				if r.Wait().Reply != fmt.Sprintf(":%d\r\n", i%50+1) {
					w.Failf("wrong answer: write %d of its connection is %v", i, r)
				}
			}
		}
	})
}

func TestSeedsWithGaps(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const usual = 40
	play := func(seed uint64, trace io.Writer, messages bool) Result {
		options := withGaps(drawOptions(seed))
		options.Edge = seed%4 == 1
		options.Sessions = seed%4 == 2
		if seed%3 == 0 {
			options = withNotices(options)
		}
		return chaos(options, trace, messages)
	}
	sweepSeeds(t, effort(8, usual, 100), usual, play, "roster change chosen", "snapshot installed")
}

// TestExperimentSlots makes the table in journal/larger-slots.md.
func TestExperimentSlots(t *testing.T) {
	if !*experimentsFlag {
		t.Skip("needs -experiments")
	}
	for _, nodes := range []int{5, 30} {
		for _, rate := range []int{2_000, 25_000} {
			t.Run(fmt.Sprint(nodes, "/", rate), func(t *testing.T) {
				t.Parallel()
				options := Options{Seed: 1, Geography: "kestrel", Readers: nodes - 5, Newest: true, MaxClockOffset: ms, Buckets: 1 << 16}
				result := Play(options, func(w *World) {
					c := loadEvenly(w, rate)
					sent, received := map[*Node]map[string]int{}, map[*Node]int{}
					stop := w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
						if sent[from] == nil {
							sent[from] = map[string]int{}
						}
						sent[from][strings.TrimPrefix(fmt.Sprintf("%T", m.Body), "*wire.")]++
						received[to]++
						return false, 0
					})
					slots := c.slotsInASecond()
					stop()
					t.Logf("%d slots a second; %v", slots, c.load.Measure(c.start, c.Now()-500*ms, c.Nodes()...))
					for _, n := range []*Node{c.leader, c.Others(c.leader)[0], c.nodes[nodes-1]} {
						line := fmt.Sprintf("%s receives %d messages a second, and sends", n, received[n])
						for _, kind := range slices.Sorted(maps.Keys(sent[n])) {
							line += fmt.Sprintf(" %s %d", kind, sent[n][kind])
						}
						t.Log(line)
					}
					t.Skip("not audited")
				})
				if result.Err != nil {
					t.Error(result.Err)
				}
			})
		}
	}
}
