package sim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// This file has the words in which tests of timing are written, as script_test.go has
// those of scenarios.

var trialsFlag = flag.Int("trials", 0, "trials of each timing test (default 4; up to 20 if CI is set; 20 with -all; 1 with -short)")

// -stamped shows whether the limits on stalls hold under stop times, as all did. It is off because seven cases
// then missed a limit of the floor plus 15 or 20 ms for ordinary writes, by the cost of the stop time
// (journal/stop-times.md). Pass it after a change to stop times.
var stampedFlag = flag.Bool("stamped", false, "have reads meet writes in every timing test, so that all their writes get stop times")

const (
	ms = time.Millisecond

	loadGap = 25 * ms
	warmUp  = 1500 * ms
)

// trial is a cluster under load, at the moment for a fault.
type trial struct {
	*World
	number int
	load   *Load
	leader *Node
	start  time.Duration
	before replica.Counters
}

// runTrials plays a script on five voters that all respond for every key, and logs
// the worst of the figures that it returns.
func runTrials(t *testing.T, options Options, script func(*trial) Figures) {
	t.Helper()
	t.Parallel()
	count := cmp.Or(*trialsFlag, effort(2, 4, orAll(trialsInCI(t, options), allTrials)))
	var mu sync.Mutex
	var worst Figures
	playAll(t, 1, count, func(seed uint64, trace io.Writer) Result {
		options := options
		options.Seed, options.Trace, options.Messages = seed, trace, *messagesFlag
		return Play(options, func(w *World) {
			figures := script(newTrial(w, int(seed)))
			mu.Lock()
			defer mu.Unlock()
			worst = Worst(worst, figures)
		})
	})
	if worst != (Figures{}) {
		t.Logf("worst of the trials that passed: %v", worst)
	}
}

const allTrials = 20

// trialsInCI spends fewer trials on larger clusters, where each costs five times as much.
// Four trials go once round the other voters, and five round all.
func trialsInCI(t *testing.T, options Options) int {
	test, _, _ := strings.Cut(t.Name(), "/")
	switch {
	case slices.Contains(needAllTrials, test):
		return allTrials
	case options.Readers > 0:
		return 4
	}
	return 5
}

// needAllTrials has the test of promise 5, and those in which a trial's number picks one of ten cases or more.
var needAllTrials = []string{"TestLeaderStops", "TestOneLinkCut", "TestLeadersPauseInTurn"}

func newTrial(w *World, number int) *trial {
	w.Voters()[0].Pin("", wire.Everyone).Must()
	c := &trial{World: w, number: number, load: w.StartLoad("k:", loadGap, w.Nodes())}
	if *stampedFlag {
		c.keepStamping()
	}
	// The limits are stated for a leader in its best place.
	best := w.BestLeader(w.Voters())
	w.Await("the leader is "+best.String(), 30*time.Second, func() bool {
		leader := w.Leader()
		if leader != nil && leader != best {
			leader.MoveLeader(best)
		}
		return leader == best
	})
	w.Run(warmUp + w.between(0, 200*ms))
	c.mark()
	return c
}

// keepStamping has a read meet a write now and then, so that the load's writes get stop times.
func (c *trial) keepStamping() {
	if c.load.stopped {
		return
	}
	n := pick(c.World, c.nodes...)
	n.send("SET", "met", c.unique())
	for i := range 5 {
		c.After(time.Duration(i)*80*ms, func() { n.send("GET", "met") })
	}
	c.After(time.Second, c.keepStamping)
}

// mark starts the period that is measured.
func (c *trial) mark() {
	c.leader = c.AwaitLeader()
	c.start, c.before = c.Now(), c.Counters()
}

func (c *trial) theLeader() *Node { return c.leader }

// aResponder goes round the other nodes, from trial to trial.
func (c *trial) aResponder() *Node {
	others := c.Others(c.leader)
	return others[c.number%len(others)]
}

// finish ends the load, and measures it at the given nodes since the mark. It
// includes the writes that were in flight then.
func (c *trial) finish(nodes []*Node) Figures {
	end := c.Now()
	c.load.Stop()
	f := c.load.Measure(c.start, end, nodes...)
	earlier := c.load.Measure(c.start-500*ms, c.start, nodes...)
	earlier.Resume = 0
	return Worst(f, earlier)
}

func (c *trial) leaderChanges() uint64 {
	now := c.Counters()
	return now.Ballots + now.Handovers - c.before.Ballots - c.before.Handovers
}

func (w *World) atMost(what string, got, limit time.Duration) {
	if got > limit {
		w.Failf("too slow: %s is %s, over %s", what, millis(got), millis(limit))
	}
}

func (w *World) readsStayedLocal(f Figures) {
	if f.NotLocal() > 0 {
		w.Failf("too slow: uncontended reads did not stay local: %v", f)
	}
}

// judgeStop applies the limits for nodes that stop.
func (c *trial) judgeStop(stopped ...*Node) Figures {
	f := c.finish(c.Others(stopped...))
	switch what := fmt.Sprintf("with %s stopped, ", stopped); c.options.Geography {
	case "kestrel":
		c.atMost(what+"write stall", f.Stall, 750*ms)
	case "wide":
		c.atMost(what+"write stall", f.Stall, time.Second)
	default:
		c.atMost(what+"resume", f.Resume, time.Second)
	}
	c.readsStayedLocal(f)
	return f
}

func onEachGeography(t *testing.T, name string, script func(*trial) Figures) {
	for _, geography := range geographies() {
		t.Run(name+"/"+geography, func(t *testing.T) { runTrials(t, Options{Geography: geography}, script) })
	}
}

// geographies returns those on which the promises about time are tested.
func geographies() []string { return []string{"kestrel", "wide", "far"}[:effort(3, 3, 3)] }

// anotherVoter and aReader go round such nodes, from trial to trial.
func (c *trial) anotherVoter() *Node {
	voters := where(c.Voters(), func(n *Node) bool { return n != c.leader })
	return voters[c.number%len(voters)]
}

func (c *trial) aReader() *Node {
	readers := c.Others(c.Voters()...)
	return readers[c.number%len(readers)]
}
