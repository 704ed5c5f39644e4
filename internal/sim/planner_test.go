package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// These tests hold the planner to its promises, with its usual policy. Nothing is
// pinned, and the rates are low, which makes evidence slow to gather.

// A flow is Poisson traffic of one command, from a node that may change.
type flow struct {
	node     *Node
	stopped  bool
	requests []*Request
}

type workload struct {
	*World
	flows []*flow

	reads, writes map[*Node]*flow // of the keys that all regions use
}

func playWorkload(t *testing.T, geography string, script func(*workload)) {
	t.Helper()
	if testing.Short() {
		t.Skip("it takes a minute of simulated traffic")
	}
	t.Parallel()
	playAll(t, 1, max(*trialsFlag, 1), func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Geography: geography, Trace: trace}, func(w *World) {
			l := &workload{World: w, reads: map[*Node]*flow{}, writes: map[*Node]*flow{}}
			for _, n := range w.Nodes() {
				l.reads[n], l.writes[n] = l.start(n, 200, "GET ent:%d"), l.start(n, 5, "SET ent:%d v")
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
	f := &flow{node: n}
	l.flows = append(l.flows, f)
	var next func()
	next = func() {
		if !f.stopped {
			f.requests = append(f.requests, f.node.Send(fmt.Sprintf(command, l.rand.IntN(1_000_000))))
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

// nearFloor compares writes with the path through the nearest majority of voters.
func (l *workload) nearFloor(writer *Node, f Figures) {
	leader := l.AwaitLeader()
	var paths []time.Duration
	for _, voter := range l.Voters() {
		paths = append(paths, (l.RoundTrip(writer, leader)+l.RoundTrip(leader, voter)+l.RoundTrip(voter, writer))/2)
	}
	slices.Sort(paths)
	if floor := max(paths[len(paths)/2], l.RoundTrip(writer, leader)); f.WriteP99 > floor+20*ms {
		l.Failf("writes from %s have a floor of %s, and: %v", writer, millis(floor), f)
	}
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
				reads, writes, audits := map[*Node]*flow{}, map[*Node]*flow{}, map[*Node]*flow{}
				for _, n := range l.Nodes() {
					own := strings.Replace(key, "REGION", n.Region, 1)
					reads[n], writes[n] = l.start(n, 25, "GET "+own), l.start(n, 10, "SET "+own+" v")
					audits[n] = l.start(n, 10, "SET audit:%d v")
					l.start(n, 0.02, "GET audit:%d")
				}
				l.Run(35 * time.Second)
				during := l.watch(10 * time.Second)
				for _, n := range l.Nodes() {
					l.nearFloor(n, during(writes[n]))
					l.nearFloor(n, during(audits[n]))
					l.local(n.Region+"'s own reads", during(reads[n]))
					l.local("the reads of all", measure(l.reads[n].requests, 0, l.Now()-time.Second))
				}
			})
		})
	}
}

func TestTheRosterFollowsReaders(t *testing.T) {
	playWorkload(t, "kestrel", func(l *workload) {
		old, next, bystander := l.Node("apn-1"), l.Node("euw-1"), l.Node("sae-1")
		moving, others := l.start(old, 25, "GET match:apn:%d"), l.start(bystander, 25, "GET match:sae:%d")
		l.start(old, 10, "SET match:apn:%d v")
		otherWrites := l.start(bystander, 10, "SET match:sae:%d v")
		respond := func(n *Node) func() bool { return func() bool { return respondsAlone(n, "match:apn:") } }
		l.Await("apn alone responds", time.Minute, respond(old))
		l.Run(5 * time.Second)

		moved := l.Now()
		moving.node = next
		l.Run(2 * time.Second)
		l.Await("euw alone responds", 40*time.Second, respond(next))
		l.local("the moved reads", measure(moving.requests, moved+2*time.Second, l.Now()-time.Second))
		l.local("another range's reads", measure(others.requests, 0, l.Now()-time.Second))
		l.nearFloor(bystander, measure(otherWrites.requests, moved, l.Now()-time.Second))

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
