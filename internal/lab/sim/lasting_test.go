package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// TestSeeds demands progress only once it has healed every fault. Here a minority falls ill and
// stays so, and the other voters, which are healthy and connected, must go on writing meanwhile.
func TestProgressWhileFaultsLast(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(10, 60, 200)), playLastingFaults)
}

// Each of these seeds has shown a healthy voter whose writes failed for seconds, or for good.
func TestProgressWhileFaultsLastWithSeedsThatFailed(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, seed := range []uint64{
		5, 20, 33, 45, 61, 80, 128, 132, 135, 137, 152, 190, 194, 699, 993, 1056, 1061, 1088, 1172, 1381, 1396, 1709, 1983, 2848, 3054, 4146, 4636, 5856,
		20664, 21376, 21506, 27020858, 27020938,
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playAll(t, seed, 1, playLastingFaults)
		})
	}
}

// The leader's links from two of five voters turn narrow, and a third voter pauses 1.3 s later. They are 300 ms apart.
func TestProgressWhenTheLeadersLinksNarrowAndAVoterPauses(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, 28021646, 1, playLastingFaults)
}

const (
	// The illnesses begin within onset of each other, and last for illFor.
	onset  = 2 * time.Second
	illFor = 25 * time.Second
)

// stallLimit depends on what is sick. A node that stops costs a takeover, or the wait for its lease to end.
// A link that is cut or late needs a detour. One on which only the log's lane is bad takes 2 s to
// find, and the first link that is then tried may be another sick node's.
func stallLimit(ills []illness) time.Duration {
	links := where(ills, func(i illness) bool { return i.strikes != theNode })
	lanes := where(ills, func(i illness) bool { return i.strikes == oneLane })
	switch {
	case len(links) == 0:
		return 1500 * ms
	case len(lanes) == 0:
		return 3 * time.Second
	case len(links) == 1:
		return 4 * time.Second
	}
	return 5500 * ms
}

func playLastingFaults(seed uint64, trace io.Writer) Result {
	options := Options{Seed: seed, Trace: trace, Messages: *messagesFlag}
	options.Voters = []int{3, 5, 4, 5, 7}[seed%5]
	options.Readers = []int{0, 0, 2}[seed%3]
	if options.Voters <= 5 {
		options.Geography = []string{"kestrel", "wide", "far", "local"}[seed%4]
	} else {
		options.RoundTrip = 60 * ms
	}
	return Play(options, func(w *World) {
		w.Voters()[0].Pin("", wire.Everyone).Must()
		w.Run(w.between(3*time.Second, 5*time.Second))
		sick := w.drawSickMinority()
		healthy := where(w.Voters(), func(n *Node) bool { return !slices.Contains(sick, n) })
		load := w.StartLoad("k:", pick(w, 100*ms, 100*ms, 1500*ms), w.Nodes())
		w.Run(time.Second)
		start := w.Now()
		var ills []illness
		for _, n := range sick {
			w.After(pick(w, 0, w.between(0, onset)), func() {
				ill := pick(w, illnesses...)
				ills = append(ills, ill)
				ill.begin(w, n)
			})
		}
		w.Run(illFor)
		end := w.Now() - 5*time.Second // so that no write is saved by the end of the load
		load.stopped = true
		w.Run(answerWithin)
		f := load.Measure(start, end, healthy...)
		w.atMost("write stall of the healthy voters", f.Stall, stallLimit(ills))
	})
}

// drawSickMinority favours the voters that matter most: the leader and its first backups.
func (w *World) drawSickMinority() []*Node {
	leader := w.AwaitLeader()
	voters := []*Node{leader}
	for _, name := range leader.Status().Backups {
		if name != leader.Name {
			voters = append(voters, w.Node(name))
		}
	}
	if w.chance(0.5) {
		voters = shuffled(w, voters)
	}
	sick := voters[:(len(w.Voters())-1)/2]
	if readers := w.Others(w.Voters()...); len(readers) > 0 && w.chance(0.5) {
		sick = append(slices.Clip(sick), pick(w, readers...))
	}
	return sick
}

// someLinks draws links of a node: to all its peers or to some, and in one direction or both.
func (w *World) someLinks(n *Node) Links {
	peers := pick(w, w.nodes, some(w, w.nodes))
	out := From([]*Node{n}, peers)
	in := From(peers, []*Node{n})
	return pick(w, out, in, slices.Concat(out, in))
}

type illness struct {
	strikes part
	begin   func(*World, *Node)
}

// A part is what an illness strikes.
type part int

const (
	theNode part = iota
	wholeLinks
	oneLane
)

var illnesses = []illness{
	{theNode, func(_ *World, n *Node) { n.Crash() }},
	{theNode, func(_ *World, n *Node) { n.Pause() }},
	{wholeLinks, func(w *World, n *Node) { w.someLinks(n).Cut(pick(w, Drop, Hold)) }},
	{wholeLinks, func(w *World, n *Node) { w.someLinks(n).Slow(w.scale(200*ms, 8*time.Second)) }},
	{oneLane, func(w *World, n *Node) {
		w.someLinks(n).Slow(w.scale(200*ms, 8*time.Second), pick(w, wire.LogLane, wire.ControlLane))
	}},
	{oneLane, func(w *World, n *Node) { w.dropLog(w.someLinks(n)) }},
	{oneLane, func(w *World, n *Node) {
		links := w.someLinks(n)
		w.Logf("narrow: %v", links)
		w.narrowLinks(links, pick(w, trickle, 4*trickle))
	}},
	{theNode, func(w *World, n *Node) {
		n.DiskHangs = true
		n.MaxBacklog = pick(w, 4<<10, usualHardware.MaxBacklog)
		n.logf("the disk hangs, with room for %d bytes", n.MaxBacklog)
	}},
	{theNode, func(w *World, n *Node) {
		n.SyncTime = w.scale(300*ms, 5*time.Second)
		n.logf("a sync takes %v", n.SyncTime)
	}},
}
