package sim

import (
	"cmp"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// These are the seeds of TestSeeds in which pipelined reads are most at risk: they have a near
// majority, and clocks that may be far enough apart for a write to overtake the stop time of another.
func TestSeedsThatOvertake(t *testing.T) {
	t.Parallel()
	var seeds []uint64
	for seed := uint64(1); len(seeds) < cmp.Or(*seedsFlag, effort(5, 150, 150)); seed++ {
		o := drawOptions(seed)
		if o.Clustered && o.Geography == "" && o.Voters > 1 && o.MaxClockOffset >= 50*ms {
			seeds = append(seeds, seed)
		}
	}
	playAll(t, 1, len(seeds), func(i uint64, trace io.Writer) Result { return Chaos(seeds[i-1], trace, *messagesFlag) })
}

// The first read waits so long that another node answers it. That shows a write which came after
// one to "hot", and the reader has carried out neither.
func TestR20ReadFollowsAForwardedRead(t *testing.T) {
	raceScenario(t, withReader, func(w *World) {
		leader, others := heat(w, "hot")
		reader := others[len(others)-1]
		hideReceipts(reader, w.Node("apn-1"))
		leader.set("busy", "first")
		withhold(reader, is[*wire.Grant]) // A new lease would make it read the clock again.
		w.Run(10 * ms)
		reads := reader.Pipeline("GET busy", "GET hot")
		leader.set("hot", "new")
		leader.set("busy", "second")
		reads[1].Wait()
	})
}

// The first read sleeps until it can show a write that came after one to "hot". The reader is late
// to carry both out, and by the time at which the first read began it could still ignore it.
func TestR20ReadFollowsAReadThatSlept(t *testing.T) {
	scenario(t, stamping, func(w *World) {
		w.AwaitLeader().Pin("cold", wire.Everyone).Must()
		leader, others := heat(w, "hot")
		slowUserAt(others[0]).hold("x", 800*ms)
		c := others[0].Connect()
		c.Lurks = true
		c.Dawdle = 1
		c.LongestDawdle = time.Second
		reads := c.Send("GET cold", "GET hot")
		w.Run(ms)
		c.Dawdle = 0
		leader.Send("MSET hot new x new").Wait()
		leader.set("cold", "new")
		if !strings.Contains(reads[0].Wait().Reply, "new") {
			w.Failf("the script's first read did not sleep: %v", reads[0])
		}
		if reads[1].Wait().OK() && !strings.Contains(reads[1].Reply, "new") {
			w.Failf("wrong answer: %v came after %v", reads[1], reads[0])
		}
	})
}

// One connection for each node carries all its reads of the hot workload.
func TestR20WaitsOfOneConnectionOverlap(t *testing.T) {
	const bound = 50 * ms
	scenario(t, Options{Geography: "kestrel", MaxClockOffset: bound, Buckets: 1 << 16}, func(w *World) {
		keys := []string{"hot:1", "hot:2", "hot:3"}
		load := &traffic{World: w}
		var reads []*Request
		for _, n := range w.Nodes() {
			connection := n.Connect()
			load.every(25*ms, func() { n.send("SET", pick(w, keys...), w.unique()) })
			load.every(10*ms, func() {
				if key := pick(w, keys...); w.Now() < 6*time.Second {
					n.send("GET", key) // until the keys are known to be hot
				} else {
					reads = append(reads, connection.Send("GET "+key)...)
				}
			})
		}
		w.Run(9*time.Second - w.Now())
		load.stopped = true
		w.Run(time.Second)
		var waits []time.Duration
		for _, r := range reads {
			if waits = append(waits, time.Duration(r.Return-r.Call)); !r.OK() {
				w.Failf("too slow: %v", r)
			}
		}
		slices.Sort(waits)
		median, p99 := waits[len(waits)/2], waits[len(waits)*99/100]
		if t.Logf("median %v, p99 %v", median, p99); p99 > bound+10*ms {
			w.Failf("too slow: reads in order have a median of %v and a p99 of %v", median, p99)
		}
	})
}

// refuseNextWrite has the loop refuse the writes that are sent in this instant.
func (c *Connection) refuseNextWrite() {
	c.Overload = 1
	c.world.After(time.Nanosecond, func() { c.Overload = 0 })
}

func TestARefusalCoversItsPipeline(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		c := w.AwaitLeader().Connect()
		pipeline := func() []string { return []string{"SET a " + w.unique(), "GET a", "SET b " + w.unique()} }
		inPackets := func(stall time.Duration) (requests []*Request) {
			requests = c.newRequests(slices.Concat(pipeline(), pipeline(), pipeline()))
			for i := range requests {
				w.After(time.Duration(i)*4*ms+time.Duration(min(i, 1))*stall, func() { c.deliver(requests[i:i+1], false) })
			}
			return requests
		}
		for _, send := range []func() []*Request{
			func() []*Request { return c.SendInTwo(pipeline(), 1, false, 5*ms) },
			func() []*Request { return c.SendInTwo(pipeline(), 1, false, 220*ms) }, // a packet is lost
			func() []*Request { return c.SendInTwo(pipeline(), 1, true, 300*ms) },
			func() []*Request { return inPackets(0) },
			func() []*Request { return inPackets(235 * ms) },
		} {
			c.refuseNextWrite()
			refused := send()
			var again []*Request
			refused[len(refused)-1].Then(func(*Request) { again = c.Send(pipeline()...) })
			w.Run(time.Second)
			if refused[0].Outcome != history.Refused || len(again) == 0 || !all(again, (*Request).OK) {
				w.Failf("no progress: after %v, the pipeline was sent again: %v", refused, again)
			}
		}
	})
}

func TestARefusalEndsOnABusyConnection(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		c := w.AwaitLeader().Connect()
		c.refuseNextWrite()
		var last *Request
		for range 40 {
			last = c.Send("SET a " + w.unique())[0]
			w.Run(3 * ms)
		}
		if !last.Wait().OK() {
			w.Failf("too slow: 120 ms after one refusal, %v", last)
		}
	})
}
