package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A rush is one user's tagged writes at every node, at a rate that the script sets. Meanwhile
// another user writes now and then at each, and reads that back from another node at once.
type rush struct {
	*trial
	capacity   float64 // the writes a second that the usual applier can run
	writers    []*Node
	sent       int
	largeValue string // if set, it is written to a key that exists, and so takes only the log's room

	// These are since the last begin.
	carried, refused int
	writes, refusals []time.Duration
	readBacks        []time.Duration
	firstAnswers     map[*Node]time.Duration // to a write that was sent since
	spared           []*Node                 // whose reads and writes do not count
}

// rushWork is what the machine charges for one of its writes.
const rushWork = 1_710

func playRush(t *testing.T, options Options, capacity float64, script func(*rush)) {
	t.Helper()
	takesLong(t)
	t.Parallel()
	playAll(t, 1, max(*trialsFlag, 1), func(seed uint64, trace io.Writer) Result {
		options := options
		options.Seed, options.Trace, options.Newest, options.MaxClockOffset, options.Buckets = seed, trace, true, ms, 1<<16
		options.Geography = cmp.Or(options.Geography, "kestrel")
		return Play(options, func(w *World) {
			r := &rush{capacity: capacity, writers: w.nodes, firstAnswers: map[*Node]time.Duration{}}
			for _, n := range w.nodes {
				r.setSpeed(n, 1)
			}
			r.trial = newTrial(w, int(seed))
			r.load.Stop()
			script(r)
			t.Log(r)
			for _, n := range w.nodes {
				n.Hardware = usualHardware
			}
		})
	})
}

// setSpeed gives a node an applier that is so many times as quick as the usual one.
func (r *rush) setSpeed(n *Node, speed float64) {
	n.ApplierDelay = time.Microsecond
	n.WorkTime = time.Duration(float64(time.Second) / (speed * r.capacity) * 1e6 / rushWork)
}

// offer runs for a time with so many times the usual applier's capacity offered, in Poisson arrivals.
func (r *rush) offer(times float64, length time.Duration) {
	const gap = 500 * time.Microsecond
	due := r.rand.ExpFloat64()
	for i := range int(length / gap) {
		for due -= times * r.capacity * gap.Seconds(); due < 0; due += r.rand.ExpFloat64() {
			r.write(pick(r.World, r.writers...))
		}
		if i%10 == 0 {
			r.writeAndReadBack(pick(r.World, r.nodes...), pick(r.World, r.nodes...))
		}
		for range 3 { // A range that is hardly read gets no stop times.
			pick(r.World, r.nodes...).send("GET", "quiet")
		}
		r.Run(gap)
	}
}

func (r *rush) write(n *Node) {
	sent := r.Now()
	done := func(_ []byte, err error) {
		switch {
		case slices.Contains(r.spared, n) && err != nil:
		case errors.Is(err, machine.ErrTryAgain):
			r.refused++
			r.refusals = append(r.refusals, r.Now()-sent)
		case err != nil:
			r.Failf("no progress: a write at %s failed: %v", n, err)
		default:
			r.carried++
			if sent >= r.start && !slices.Contains(r.spared, n) {
				r.writes = append(r.writes, r.Now()-sent)
			}
			if sent >= r.start && r.firstAnswers[n] == 0 {
				r.firstAnswers[n] = r.Now()
			}
		}
	}
	if p := n.process; p == nil || p.state != running {
		return
	} else if p.inbox.Level(p.clock().Mono) == inbox.Shedding { // as its connection would
		done(nil, machine.ErrTryAgain)
		return
	}
	r.sent++
	if r.largeValue != "" {
		n.SendAs(offender, 0, []string{"SETNX", "rush", r.largeValue}, done)
	} else {
		n.SendAs(offender, 0, []string{"SET", "rush:" + strconv.Itoa(r.sent%5000), "value"}, done)
	}
}

func (r *rush) writeAndReadBack(writer, reader *Node) {
	key := "back:" + r.unique()
	writer.send("SET", key, "value").Then(func(write *Request) {
		if write.OK() && r.largeValue == "" {
			r.carried++
		}
		r.After(0, func() {
			reader.send("GET", key).Then(func(read *Request) {
				if took := time.Duration(read.Return - read.Call); slices.Contains(r.spared, reader) {
				} else if read.OK() {
					r.readBacks = append(r.readBacks, took)
				} else {
					r.readBacks = append(r.readBacks, never)
				}
			})
		})
	})
}

// begin starts the period that is measured.
func (r *rush) begin() {
	r.start = r.Now()
	r.carried, r.refused, r.writes, r.refusals, r.readBacks = 0, 0, nil, nil, nil
	clear(r.firstAnswers)
}

// share returns the part of the usual applier's capacity that has been carried.
func (r *rush) share() float64 {
	return float64(r.carried) / (r.Now() - r.start).Seconds() / r.capacity
}

func (r *rush) String() string {
	both := func(times []time.Duration) string {
		return fmt.Sprint(percentile(times, 50).Round(ms/10), "; ", percentile(times, 99).Round(ms/10))
	}
	return fmt.Sprintf("%.0f%% carried in %s, %d refused in %s, read-backs in %s, %d lapses, %d changes of leader",
		100*r.share(), both(r.writes), r.refused, both(r.refusals), both(r.readBacks), r.lapses(), r.leaderChanges())
}

func (r *rush) lapses() (sum uint64) {
	sum = r.Counters().LeaseLapses - r.before.LeaseLapses
	for _, n := range r.spared {
		sum -= n.Status().Counters.LeaseLapses
	}
	return sum
}

// expectCalm fails unless a share of the capacity is carried, and nobody but the writers that are refused can tell that there is more.
func (r *rush) expectCalm(share float64) {
	r.expectCarried(share)
	r.atMost("the p99 of read-backs", percentile(r.readBacks, 99), 5*ms)
	r.atMost("the p99 of writes that are taken", percentile(r.writes, 99), 350*ms)
	r.atMost("the p99 of refusals", percentile(r.refusals, 99), 0)
}

func (r *rush) expectCarried(share float64) {
	if r.share() < share || r.lapses() > 0 || r.leaderChanges() > 0 {
		r.Failf("too slow: %v", r)
	}
}

func (r *rush) expectNoRefusal() {
	if r.refused > 0 {
		r.Failf("no progress: %v", r)
	}
}

// overload goes from an ordinary load to three times the capacity at once. It returns when the queues of that step have gone.
func (r *rush) overload() {
	r.offer(0.4, time.Second)
	r.offer(3, 5*time.Second)
	r.begin()
}

// writeLargeValues makes the log heavy, and leaves the appliers idle.
func (r *rush) writeLargeValues() {
	r.largeValue = strings.Repeat("v", 8<<10)
	for _, n := range r.nodes {
		r.setSpeed(n, 100)
	}
}

// uneven gives the slowest nodes the usual applier.
func (r *rush) uneven() {
	speeds := []float64{1.4, 1, 1.2, 1.5, 1.1, 1.7, 1.3}
	for i, n := range r.nodes {
		r.setSpeed(n, speeds[i%len(speeds)])
	}
}

func TestThreeTimesTheCapacitySlowsOnlyWrites(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		options  Options
		capacity float64
		prepare  func(*rush)
	}{
		"five nodes":   {Options{}, 10_000, func(*rush) {}},
		"uneven":       {Options{}, 10_000, (*rush).uneven},
		"one origin":   {Options{}, 10_000, func(r *rush) { r.writers = []*Node{r.aResponder()} }},
		"thirty nodes": {Options{Readers: 25}, 4000, (*rush).uneven},
		"shares": {Options{}, 6000, func(r *rush) {
			_, keepers := castInHalves(r.World)
			r.writers = r.nodes
			for _, n := range r.nodes {
				r.setSpeed(n, 2)
			}
			for _, n := range keepers {
				r.setSpeed(n, 1)
			}
			r.mark()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			playRush(t, c.options, c.capacity, func(r *rush) {
				c.prepare(r)
				r.overload()
				r.offer(3, 2*time.Second)
				r.expectCalm(0.9)
			})
		})
	}
}

func TestOneSickNodeHoldsBackNoWrite(t *testing.T) {
	playRush(t, Options{}, 10_000, func(r *rush) {
		sick := r.aResponder()
		r.setSpeed(sick, 0.4)
		r.spared, r.writers = []*Node{sick}, r.Others(sick)
		r.offer(0.75, 7*time.Second)
		r.expectNoRefusal()
		r.overload()
		r.offer(3, 2*time.Second)
		r.expectCarried(0.9)
	})
}

func TestDrainedNodesHoldBackNoWrite(t *testing.T) {
	playRush(t, Options{Readers: 2}, 10_000, func(r *rush) {
		r.spared, r.writers = r.nodes[5:], r.nodes[:5]
		for _, n := range r.spared {
			r.leader.Drain(wire.Drain{Target: string(n.Name)}).Must()
			r.setSpeed(n, 0.7)
		}
		r.overload()
		r.offer(3, 2*time.Second)
		r.expectCarried(0.9)
		for _, n := range r.spared {
			r.leader.Drain(wire.Drain{Target: string(n.Name), Ends: true}).Must()
		}
	})
}

func TestALoadBelowThePeakIsNotHeldBack(t *testing.T) {
	playRush(t, Options{}, 10_000, func(r *rush) {
		r.begin()
		for _, times := range []float64{0.85, 0.25, 0.85} {
			r.offer(times, 2*time.Second)
		}
		r.expectNoRefusal()
		r.atMost("the p99 of writes", percentile(r.writes, 99), 300*ms)
	})
}

// Each node has a third of its speed for a second now and then, or freezes.
func TestNoiseIsNotTakenForAnOverload(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*rush){
		"hiccups": func(r *rush) {
			r.After(8*time.Second, r.startHiccups(r.nodes, crowdedHosts).stop)
		},
		"starved hosts": func(r *rush) {
			for _, n := range r.nodes {
				for at := r.between(0, 2*time.Second); at < 7*time.Second; at += r.between(2*time.Second, 4*time.Second) {
					r.After(at, func() { r.setSpeed(n, 0.3) })
					r.After(at+r.between(200*ms, 1500*ms), func() { r.setSpeed(n, 1) })
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			playRush(t, Options{}, 10_000, func(r *rush) {
				r.begin()
				disturb(r)
				r.offer(0.5, 10*time.Second)
				r.expectNoRefusal()
			})
		})
	}
}

func TestHiccupsCostAnOverloadLittle(t *testing.T) {
	playRush(t, Options{Readers: 10}, 5000, func(r *rush) {
		r.overload()
		noise := r.startHiccups(r.nodes, hiccup{30 * time.Second, 50 * ms, 300 * ms}) // as often as among 30 nodes
		r.offer(3, 8*time.Second)
		noise.stop()
		if r.share() < 0.85 {
			r.Failf("too slow: %v", r)
		}
	})
}

// The appliers have time to spare, and the leader's way out is the limit.
func TestAnOverloadOfLinksLeavesNoQueue(t *testing.T) {
	playRush(t, Options{}, 3000, func(r *rush) {
		const copies = 4
		r.writeLargeValues()
		r.queueUplinks(copies * len(r.largeValue) * int(r.capacity))
		r.overload()
		r.offer(3, 10*time.Second) // long enough for the origins to try a higher rate
		r.expectCarried(0.9)
		r.atMost("the p99 of writes that are taken", percentile(r.writes, 99), 350*ms)
		r.atMost("the p90 of read-backs", percentile(r.readBacks, 90), 5*ms)
	})
}

func TestATroubleOnTheWayLeavesNoLimitBehind(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(r *rush, step int){
		"delays rise": func(r *rush, step int) {
			From(r.nodes, r.nodes).Slow(time.Duration(step+1)*5*ms, wire.LogLane)
		},
		"syncs grow slow, and recover": func(r *rush, step int) {
			for _, n := range r.nodes {
				n.SyncTime = healthySync + time.Duration(step%9)*25*ms
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			playRush(t, Options{}, 1500, func(r *rush) {
				r.writeLargeValues()
				r.offer(1, 3*time.Second)
				for step := range 10 {
					trouble(r, step)
					r.offer(1, 150*ms)
				}
				r.offer(1, time.Second)
				r.begin()
				r.offer(1, 2*time.Second)
				r.expectNoRefusal()
				r.atMost("the typical write", percentile(r.writes, 50), 500*ms)
				r.atMost("the p99 of writes", percentile(r.writes, 99), 600*ms)
			})
		})
	}
}

func TestOneSlowRegionHoldsBackNoWrite(t *testing.T) {
	playRush(t, Options{Voters: 3, Readers: 3}, 5000, func(r *rush) {
		r.spared = r.regionOf(r.aResponder())
		r.writers = r.Others(r.spared...)
		for _, n := range r.spared {
			r.setSpeed(n, 0.3)
		}
		r.offer(0.6, 5*time.Second)
		r.expectNoRefusal()
	})
}

func TestWritesResumeWhenTheLeaderPausesAtThreeTimesTheCapacity(t *testing.T) {
	playRush(t, Options{}, 10_000, func(r *rush) {
		r.overload()
		r.spared = []*Node{r.leader}
		r.leader.Pause()
		r.offer(3, 1500*ms)
		for _, n := range r.Others(r.leader) {
			r.atMost("resume at "+n.String(), since(r.start, cmp.Or(r.firstAnswers[n], never)), time.Second)
		}
		r.offer(3, 2500*ms)
		r.begin()
		r.offer(3, time.Second)
		if r.share() < 0.85 {
			r.Failf("too slow: after the takeover, %v", r)
		}
	})
}
