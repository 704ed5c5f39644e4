package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/policy/planner"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// These tests hold the planner to its promises, with its usual policy. Nothing is
// pinned, and the rates are low, which makes evidence slow to gather.

// A flow is Poisson traffic of one command, from a node that may change.
type flow struct {
	node     *Node
	stopped  bool
	requests []*Request

	announced map[*Request]bool // the writes that were sent while the node gave notices

	// responders are those for which its writes should wait, once the roster has settled.
	responders []*Node
}

type workload struct {
	*World
	flows []*flow

	reads, writes map[*Node]*flow // of the keys that all regions use

	// isApart keeps reads from the keys that are written. A chance meeting brings stop times for 30 s, which no
	// floor here allows for. TestR30RegionalWritesDoNotWaitForGlobalOnes has reads that meet writes.
	isApart bool
}

func playWorkload(t *testing.T, geography string, script func(*workload)) {
	t.Helper()
	takesLong(t) // It takes a minute of simulated traffic.
	t.Parallel()
	playAll(t, 1, max(*trialsFlag, 1), func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Geography: geography, Trace: trace}, func(w *World) {
			l := &workload{World: w, reads: map[*Node]*flow{}, writes: map[*Node]*flow{}}
			for _, n := range w.Nodes() {
				l.reads[n], l.writes[n] = l.start(n, 200, "GET ent:%d"), l.start(n, 5, "SET ent:%d v")
				l.writes[n].responders = w.Nodes()
			}
			script(l)
			for _, f := range l.flows {
				f.stopped = true
				if got := measure(f.requests, 0, w.Now()-time.Second); got.FailedWrites+got.Refused > 0 {
					w.Failf("requests failed at %s: %v", f.node, got)
				}
			}
		})
	})
}

// start draws a number for each command.
func (l *workload) start(n *Node, perSecond float64, command string) *flow {
	f := &flow{node: n, announced: map[*Request]bool{}}
	l.flows = append(l.flows, f)
	isWrite := strings.HasPrefix(command, "SET")
	var next func()
	next = func() {
		if !f.stopped {
			number := l.rand.IntN(1_000_000)
			if l.isApart && isWrite == (number%2 == 0) {
				number ^= 1
			}
			r := f.node.Send(fmt.Sprintf(command, number))
			if f.requests = append(f.requests, r); isWrite {
				f.announced[r] = f.node.Status().Announcing
			}
			l.After(time.Duration(l.rand.ExpFloat64()/perSecond*float64(time.Second)), next)
		}
	}
	next()
	return f
}

// watch lets time pass, and returns a function that measures a flow over that time.
func (l *workload) watch(d time.Duration) func(*flow) Figures {
	from := l.Now()
	l.Run(d + time.Second)
	return func(f *flow) Figures { return measure(f.requests, from, from+d) }
}

func (l *workload) local(what string, f Figures) {
	if f.Forwarded > 0 || f.ReadP99 > 2*ms {
		l.Failf("%s are not local: %v", what, f)
	}
}

// floor returns how long after the leader orders a write a node can release it: that is the path
// through the nearest majority of voters, and through each responder.
func (l *workload) floor(leader, at *Node, responders []*Node) time.Duration {
	through := func(n *Node) time.Duration { return (l.RoundTrip(leader, n) + l.RoundTrip(n, at)) / 2 }
	var paths []time.Duration
	for _, voter := range l.Voters() {
		paths = append(paths, through(voter))
	}
	slices.Sort(paths)
	floor := max(paths[len(paths)/2], through(leader))
	for _, n := range responders {
		floor = max(floor, through(n))
	}
	return floor
}

// nearFloor compares writes with the path through the nearest majority of voters.
func (l *workload) nearFloor(writer *Node, f Figures) {
	leader := l.AwaitLeader()
	if floor := l.RoundTrip(writer, leader)/2 + l.floor(leader, writer, nil); f.WriteP99 > floor+20*ms {
		l.Failf("writes from %s have a floor of %s, and: %v", writer, millis(floor), f)
	}
}

// announcedFloor is floor while writes have notices (R30). Their stop time is when the last region sees them
// chosen, by its clock, and a node waits for that by its own.
func (l *workload) announcedFloor(leader, at *Node) (floor time.Duration) {
	for _, n := range l.Nodes() {
		floor = max(floor, l.floor(leader, n, nil)+n.wallError-at.wallError)
	}
	return floor
}

// nearFloorInOrder gives each of a flow's writes since some time a floor of its own: the latest
// of those of itself and of the writes that the leader ordered before it (R5).
// Notices may raise those, but must not make a region's writes slower on average.
func (l *workload) nearFloorInOrder(f *flow, from time.Duration) {
	const jitter = 5 * ms // by which writes may change places on their ways to the leader
	leader := l.AwaitLeader()
	orderedAt := func(r *Request) time.Duration { return time.Duration(r.Call) + l.RoundTrip(r.node, leader)/2 }
	writes := where(f.requests, func(r *Request) bool {
		return time.Duration(r.Call) >= from && time.Duration(r.Call) < l.Now()-time.Second
	})
	due, plainDue := make([]time.Duration, len(writes)), make([]time.Duration, len(writes))
	for _, other := range l.flows {
		floor := l.floor(leader, f.node, other.responders)
		for _, earlier := range where(other.requests, func(r *Request) bool { return r.Path == Write }) {
			at, own := orderedAt(earlier), floor
			if other.announced[earlier] {
				own = max(floor, l.announcedFloor(leader, f.node))
			}
			for i, r := range writes {
				if at <= orderedAt(r)+jitter {
					due[i], plainDue[i] = max(due[i], at+own), max(plainDue[i], at+floor)
				}
			}
		}
	}
	var excess []time.Duration
	var mean time.Duration
	for i, r := range writes {
		excess = append(excess, time.Duration(r.Return)-due[i])
		mean += (time.Duration(r.Return) - plainDue[i]) / time.Duration(len(writes))
	}
	l.atMost(fmt.Sprintf("the p99 of the time by which writes from %s miss their floors", f.node), percentile(excess, 99), 20*ms)
	l.atMost(fmt.Sprintf("the mean time by which writes from %s miss their floors without notices", f.node), mean, 12*ms)
}

func responds(n *Node, prefix string) bool {
	return slices.ContainsFunc(n.Status().Roster, func(r wire.Range) bool { return r.Start == prefix && slices.Contains(r.Responders, n.Region) })
}

func respondsAlone(n *Node, prefix string) bool {
	return slices.ContainsFunc(n.Status().Roster, func(r wire.Range) bool {
		return r.Start == prefix && slices.Equal(r.Responders, []string{n.Region})
	})
}

func TestNarrowWritesAreNearTheirFloor(t *testing.T) {
	for name, key := range map[string]string{"region_first": "REGION/%d", "region_inside": "live.matchREGION%x"} {
		t.Run(name, func(t *testing.T) {
			playWorkload(t, "kestrel", func(l *workload) {
				l.isApart = true
				reads, writes, audits, checks := map[*Node]*flow{}, map[*Node]*flow{}, map[*Node]*flow{}, map[*Node]*flow{}
				for _, n := range l.Nodes() {
					own := strings.Replace(key, "REGION", n.Region, 1)
					reads[n], writes[n] = l.start(n, 25, "GET "+own), l.start(n, 10, "SET "+own+" v")
					writes[n].responders = []*Node{n}
					audits[n] = l.start(n, 10, "SET audit:%d v")
					checks[n] = l.start(n, 0.02, "GET audit:%d")
				}
				l.Run(35 * time.Second)
				from := l.Now()
				// A region whose rare reads have come in a bunch may not have been dropped yet.
				kept := where(l.Nodes(), func(n *Node) bool {
					isRecent := func(r *Request) bool { return time.Duration(r.Call) > from-planner.Careful.Window }
					return responds(n, "audit:") && len(where(checks[n].requests, isRecent)) > 1
				})
				for _, f := range audits {
					f.responders = kept
				}
				hadNotices := l.Counters().Announced > 0
				during := l.watch(10 * time.Second)
				if !hadNotices && l.Counters().Announced > 0 { // The first few writes with notices take up to 50 ms longer.
					l.Run(time.Second)
					from = l.Now()
					l.Run(11 * time.Second)
				}
				for _, n := range l.Nodes() {
					l.nearFloorInOrder(writes[n], from)
					l.nearFloorInOrder(audits[n], from)
					l.local(n.Region+"'s own reads", during(reads[n]))
					l.local("the reads of all", measure(l.reads[n].requests, 0, l.Now()-time.Second))
				}
			})
		})
	}
}

// The account is what perch roster show prints.
func TestTheRosterTellsHowLongNarrowWritesTake(t *testing.T) {
	playWorkload(t, "kestrel", func(l *workload) {
		writer := l.Node("usw-1")
		writer.Pin("near:", "usw").Must()
		writes := l.start(writer, 30, "SET near:%d v")
		l.Run(10 * time.Second)
		got := l.watch(10 * time.Second)(writes).WriteP99
		accounts := l.AwaitLeader().Status().Accounts
		told := accounts[slices.IndexFunc(accounts, func(a planner.Account) bool { return a.Start == "near:" })]
		if (told.Latency - got).Abs() > 20*ms {
			l.Failf("writes have a p99 of %s, and are explained as %+v", millis(got), told)
		}
	})
}

func TestTheRosterFollowsReaders(t *testing.T) {
	playWorkload(t, "kestrel", func(l *workload) {
		old, next, bystander := l.Node("apn-1"), l.Node("euw-1"), l.Node("sae-1")
		moving, others := l.start(old, 25, "GET match:apn:%d"), l.start(bystander, 25, "GET match:sae:%d")
		l.start(old, 10, "SET match:apn:%d v").responders = []*Node{old, next}
		otherWrites := l.start(bystander, 10, "SET match:sae:%d v")
		otherWrites.responders = []*Node{bystander}
		respond := func(n *Node) func() bool { return func() bool { return respondsAlone(n, "match:apn:") } }
		l.Await("apn alone responds", time.Minute, respond(old))
		l.Run(5 * time.Second)

		moved := l.Now()
		moving.node = next
		l.Run(2 * time.Second)
		l.Await("euw alone responds", 40*time.Second, respond(next))
		l.local("the moved reads", measure(moving.requests, moved+2*time.Second, l.Now()-time.Second))
		l.local("another range's reads", measure(others.requests, 0, l.Now()-time.Second))
		l.nearFloorInOrder(otherWrites, moved)

		// Neither time nor a leader without figures changes anything.
		planned := l.Counters().Planned
		l.AwaitLeader().MoveLeader(l.Node("usw-1")).Must()
		l.Run(45 * time.Second)
		if now := l.Counters().Planned; now != planned {
			l.Failf("%d changes to the roster under steady traffic", now-planned)
		}
	})
}

func TestTheLeaderMovesToALoneWriter(t *testing.T) {
	for _, perSecond := range []float64{12, 100} { // the first is barely enough to go by
		t.Run(fmt.Sprint(perSecond), func(t *testing.T) {
			playWorkload(t, "wide", func(l *workload) {
				writer := l.Node("aps-1")
				for _, f := range l.writes {
					f.stopped = true
				}
				l.start(writer, 25, "GET order:%d")
				writes := l.start(writer, perSecond, "SET order:%d v")
				l.Await("the writer leads, and alone responds", time.Minute, func() bool { return l.Leader() == writer && respondsAlone(writer, "order:") })
				l.Run(time.Second)
				handovers := l.Counters().Handovers
				f := l.watch(40 * time.Second)(writes)
				l.Logf("under its own lead: %v", f)
				l.nearFloor(writer, f)
				if l.Counters().Handovers != handovers {
					l.Failf("the leader moved on, to %s", l.Leader())
				}
			})
		})
	}
}

func TestTheLeaderLeavesTheWorstRegion(t *testing.T) {
	for _, geography := range []string{"kestrel", "wide", "far"} {
		t.Run(geography, func(t *testing.T) {
			playWorkload(t, geography, func(l *workload) {
				nodes := l.Nodes()
				worst := slices.MaxFunc(nodes, func(a, b *Node) int { return int(l.floorUnder(a, nodes) - l.floorUnder(b, nodes)) })
				l.Run(2 * time.Second)
				l.AwaitLeader().MoveLeader(worst).Must()
				l.Run(20 * time.Second)
				during := l.watch(10 * time.Second)
				for _, n := range nodes {
					if f := during(l.writes[n]); f.WriteP99 > l.Floor(nodes)+35*ms {
						l.Failf("the best floor is %s, and %s has: %v", millis(l.Floor(nodes)), n, f)
					}
					l.local("reads", during(l.reads[n]))
				}
			})
		})
	}
}
