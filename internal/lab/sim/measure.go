package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
)

// Load is open-loop traffic at some nodes, for measuring. Each write goes to a
// key of its own, and reads go to a key that is never written, so that what is
// measured is the protocol's stalls and not contention.
type Load struct {
	world    *World
	stopped  bool
	keys     int                  // after so many they repeat, which makes a heavy load quicker to simulate
	requests map[*Node][]*Request // in the order in which they were due
}

// StartLoad has each of the nodes write under the prefix, and read, once every gap.
func (w *World) StartLoad(prefix string, gap time.Duration, nodes []*Node) *Load {
	load := &Load{world: w, keys: math.MaxInt, requests: map[*Node][]*Request{}}
	for _, n := range nodes {
		var tick func()
		tick = func() {
			if !load.stopped {
				write := n.send("SET", prefix+strconv.Itoa(len(w.requests)%load.keys), "value")
				load.requests[n] = append(load.requests[n], write, n.send("GET", prefix+"quiet"))
				w.After(gap, tick)
			}
		}
		w.After(w.between(0, gap), tick)
	}
	return load
}

// Stop ends the load, and waits for its answers.
func (l *Load) Stop() {
	l.stopped = true
	l.world.Until(answerWithin, func() bool { return all(l.world.nodes, (*Node).idle) })
}

// Figures describes the requests that were due in some period. A request that
// failed counts as endlessly slow.
type Figures struct {
	// Stall is the longest time from when a write was due until it, or a later
	// write at the same node, was answered.
	Stall time.Duration

	// Resume is the time from the period's start until the first answer to a write
	// begun after that.
	Resume time.Duration

	WriteP99, WriteMax, ReadP99 time.Duration

	FailedWrites                    int
	Local, Held, Forwarded, Refused int // reads
}

// NotLocal counts the reads that were not answered at once.
func (f Figures) NotLocal() int { return f.Held + f.Forwarded + f.Refused }

func (f Figures) String() string {
	return fmt.Sprintf("stall %s, resume %s, write p99 %s, max %s, %d failed; read p99 %s, %d local, %d held, %d forwarded, %d refused",
		millis(f.Stall), millis(f.Resume), millis(f.WriteP99), millis(f.WriteMax), f.FailedWrites,
		millis(f.ReadP99), f.Local, f.Held, f.Forwarded, f.Refused)
}

func millis(d time.Duration) string {
	if d == never {
		return "endless"
	}
	return fmt.Sprintf("%d ms", d.Milliseconds())
}

// Worst combines figures: the longest of each time, and the sum of each count.
func Worst(figures ...Figures) (w Figures) {
	for _, f := range figures {
		w = Figures{
			Stall: max(w.Stall, f.Stall), Resume: max(w.Resume, f.Resume),
			WriteP99: max(w.WriteP99, f.WriteP99), WriteMax: max(w.WriteMax, f.WriteMax), ReadP99: max(w.ReadP99, f.ReadP99),
			FailedWrites: w.FailedWrites + f.FailedWrites,
			Local:        w.Local + f.Local, Held: w.Held + f.Held, Forwarded: w.Forwarded + f.Forwarded, Refused: w.Refused + f.Refused,
		}
	}
	return w
}

// Measure returns the worst figures of the given nodes for requests due in
// [from, to). The trace gets each node's own.
func (l *Load) Measure(from, to time.Duration, nodes ...*Node) (worst Figures) {
	for _, n := range nodes {
		f := measure(l.requests[n], from, to)
		n.logf("from %s to %s: %v", seconds(from), seconds(to), f)
		worst = Worst(worst, f)
	}
	return worst
}

func measure(requests []*Request, from, to time.Duration) (f Figures) {
	var writes, reads []time.Duration
	firstAnswer := never // to any write from here on
	for _, r := range slices.Backward(requests) {
		due := time.Duration(r.Call)
		if due < from {
			break
		}
		answered := never
		if r.OK() {
			answered = time.Duration(r.Return)
		}
		if r.Path == Write {
			firstAnswer = min(firstAnswer, answered)
		}
		if due >= to {
			continue
		}
		f.count(r)
		if r.Path == Write {
			writes, f.Stall = append(writes, since(due, answered)), max(f.Stall, since(due, firstAnswer))
		} else {
			reads = append(reads, since(due, answered))
		}
	}
	f.Resume = since(from, firstAnswer)
	f.WriteP99, f.WriteMax, f.ReadP99 = percentile(writes, 99), percentile(writes, 100), percentile(reads, 99)
	return f
}

func (f *Figures) count(r *Request) {
	switch {
	case !r.OK() && r.Path == Write:
		f.FailedWrites++
	case !r.OK():
		f.Refused++
	case r.Path == Local:
		f.Local++
	case r.Path == Held:
		f.Held++
	case r.Path == Forwarded:
		f.Forwarded++
	}
}

func since(start, end time.Duration) time.Duration {
	if end == never {
		return never
	}
	return end - start
}

// percentile uses the nearest rank, so it never flatters a small sample.
func percentile(samples []time.Duration, percent int) time.Duration {
	if len(samples) == 0 {
		return 0
	}
	slices.Sort(samples)
	return samples[(len(samples)*percent+99)/100-1]
}

// Floor returns the least write latency that the worst placed of some nodes can
// have under the best leader among them, if all of them are responders.
func (w *World) Floor(nodes []*Node) time.Duration { return w.floorUnder(w.BestLeader(nodes), nodes) }

// BestLeader returns the first of the nodes that gives them their Floor.
func (w *World) BestLeader(nodes []*Node) *Node {
	return slices.MinFunc(nodes, func(a, b *Node) int { return cmp.Compare(w.floorUnder(a, nodes), w.floorUnder(b, nodes)) })
}

func (w *World) floorUnder(leader *Node, nodes []*Node) (worst time.Duration) {
	for _, client := range nodes {
		for _, responder := range nodes {
			worst = max(worst, w.OneWay(client, leader)+w.OneWay(leader, responder)+w.OneWay(responder, client))
		}
	}
	return worst
}
