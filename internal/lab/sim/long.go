package sim

import (
	"io"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

// longestTimer is the longest of the protocol's timers but one: the planner's longest
// tenure is an hour. journal/simulator.md lists them all.
const longestTimer = 10 * time.Minute

// LongChaos plays a run in which a few faults last for up to the given time, with every
// timer and horizon at its real length. Ordinary chaos comes before and after.
//
// Clients are busy when the faults begin and when they end. In between they are nearly
// silent, or the run would take as long as the faults.
func LongChaos(seed uint64, longest time.Duration, trace io.Writer, messages bool) Result {
	options := drawOptions(seed)
	options.Trace, options.Messages = trace, messages
	if seed%3 == 0 { // as a real cluster is set up
		options.Geography = "kestrel"
		options.Tuning = replica.Tuning{}
	}
	return Play(options, func(w *World) {
		n := &nemesis{World: w, traffic: w.startTraffic()}
		if seed%2 == 0 {
			n.traffic.addCommands()
		}
		if w.chance(0.5) {
			n.traffic.addPipelines()
		}
		n.start()
		w.Run(w.between(time.Second, 3*time.Second))
		n.resting = true
		w.Run(pick(w, 0, 5*time.Second)) // Faults that have yet to end may cut a long one short.
		n.strikeForLong(pick(w, longest, w.scale(10*time.Second, longest), w.scale(10*time.Second, longest)))
		n.resting = false
		w.Run(w.between(time.Second, 4*time.Second))
		n.stopped = true
		w.Heal()
		n.traffic.stopped = true
		w.outwaitSittingOut()
		w.demandProgress()
		w.demandOnceWrites()
		w.demandQuickTakeover()
	})
}

// strikeForLong returns about when its faults end. Some take longer, and are left to Heal.
func (n *nemesis) strikeForLong(length time.Duration) {
	w := n.World
	n.fixedSpan = length
	for range pick(w, 1, 1, 2, 3) {
		f := pick(w, longFaults...)
		w.Logf("for %v: %s", length, f.name)
		f.strike(n, n.victim())
	}
	n.fixedSpan = 0
	// Meanwhile the rest of the cluster may change its leader, roster or members.
	n.resting = w.chance(0.5)
	w.Run(2 * time.Second)
	n.resting = true
	n.traffic.silence = 0.997
	w.Run(length - 3*time.Second)
	n.traffic.silence = 0
	w.Run(w.between(0, 2*time.Second))
}

// longFaults are the faults that have a length.
var longFaults = []fault{
	{"pause", (*nemesis).pause},
	{"stall", (*nemesis).stall},
	{"stutter", (*nemesis).stutter},
	{"crash", (*nemesis).crash},
	{"crash of many", (*nemesis).crashMany},
	{"leave", (*nemesis).leave},
	{"old disk", (*nemesis).oldDisk},
	{"slow disk", (*nemesis).slowDisk},
	{"trim", (*nemesis).trim},
	{"slow snapshot", (*nemesis).slowSnapshot},
	{"cut", (*nemesis).cut},
	{"partition", (*nemesis).partition},
	{"delay", (*nemesis).delay},
	{"late lane", (*nemesis).lateLane},
	{"bad link", (*nemesis).badLink},
	{"clock", (*nemesis).stepClock},
}

// slowSnapshot has a node need a snapshot that no peer sends at a useful rate.
func (n *nemesis) slowSnapshot(behind *Node) {
	links := behind.Inbound()
	links.Cut(Drop)
	n.later(2*time.Second, func() {
		for _, node := range n.nodes {
			node.SnapshotRate = pick(n.World, 1, 100<<10)
			node.TrimLog()
		}
		links.Mend()
	})
}

// outwaitSittingOut allows for R10: a node that was ill for long sits out for up to 70 s more.
func (w *World) outwaitSittingOut() {
	const longestSitOut = 70 * time.Second
	// It takes a lease while no neighbour can stand in, and may hand it back when one can.
	nobody := func() bool { return all(w.nodes, func(n *Node) bool { return !n.Status().SittingOut }) }
	somebody := func() bool { return !nobody() }
	for end := w.now + longestSitOut; w.now < end && w.Until(operatorWaits, somebody); {
		w.Until(end-w.now, nobody)
	}
}

// demandOnceWrites fails if a member that is well again still states an old tick.
func (w *World) demandOnceWrites() {
	for _, n := range w.Members() {
		if r := n.send("ONCE", w.unique(), "SET", "well:"+n.String(), w.unique()).Wait(); r.Reply != "" && !r.OK() {
			w.Failf("no progress: %v, with the reply %q", r, r.Reply)
		}
	}
}

// demandQuickTakeover fails if long faults have left the voters too patient for promise 5.
// It is only for the clusters that the promise covers.
func (w *World) demandQuickTakeover() {
	tuning := w.options.Tuning
	if len(w.Voters()) < 3 || w.options.Geography != "kestrel" || tuning.Patience != 0 || tuning.LeaseMargin != 0 {
		return
	}
	w.Run(15 * time.Second)
	leader := w.AwaitLeader()
	origin := pick(w, where(w.Voters(), func(n *Node) bool { return n != leader })...)
	leader.Pause()
	r := origin.send("SET", "well:takeover", w.unique()).Wait()
	if took := time.Duration(r.Return - r.Call); !r.OK() || took > time.Second {
		w.Failf("too slow: after %s paused: %v", leader, r)
	}
}
