// Package sim runs the real replica, gate and state machine on simulated time,
// networks and disks, and checks what clients saw.
//
// A run is a script played on a [World]: see [Play]. [Chaos] draws a whole
// script from one seed. To read a failing seed:
//
//	go test ./internal/lab/sim -run TestSeeds -v -seed 42 [-messages]
//
// and to search for one:
//
//	go test ./internal/lab/sim -run TestSeeds -seeds 10000 -first 1
//
// With CI set in the environment, the tests run several times the seeds and trials, and with
// -all yet more trials. With -short they play one seed each, and leave out the costly ones.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// Options describes the cluster that a script starts with.
type Options struct {
	Seed uint64

	// Voters take the regions in turn, and so do readers. There are five voters
	// unless a number is given.
	Voters, Readers int

	// Geography is a name that [geo.Load] knows. Without one, each voter has a
	// region of its own, and round trips are drawn from 1 to 300 ms.
	Geography string

	// RoundTrip, if set, takes the place of the drawn round trips. No place is then
	// better than another, so the leader stays where it is.
	RoundTrip time.Duration

	// Clustered puts a majority of the drawn regions within a few milliseconds of each other, and
	// the rest far away. Writes that the far ones need not see can then overtake those that they must.
	Clustered bool

	// MaxClockOffset is the operator's promise, which wall clocks keep. It is 50 ms unless given,
	// as in perch dev. With NoClockBound there is no promise, and clocks start within 50 ms.
	NoClockBound   bool
	MaxClockOffset time.Duration

	Once once.Rule // once.Standard unless given

	// Newest runs the cluster at this build's newest feature level, as perch init does. Otherwise it is at level 0.
	Newest bool

	// Build, if set, stands in for this build. It needs Newest.
	Build Build

	// Unformed leaves the nodes empty, for the script to form a cluster of.
	Unformed bool

	// DaemonError, if set, gives each machine a time daemon that starts with this error. Nodes
	// go by it (R17), unless a MaxClockOffset is given.
	DaemonError time.Duration

	// BoundsDiffer gives many nodes' files another promise than that, or none.
	BoundsDiffer bool

	Tuning  replica.Tuning
	Buckets int // of each gate; 1024 unless given

	Scripts     bool // a chaotic run has the traffic of addScripts
	Collections bool // and that of addCollections
	BriefKeys   bool // and that of addBriefKeys

	// Spreads switches spreading on at some point, with a small window and cold keys: see spreadAtRandom. It needs Newest.
	Spreads bool

	// SplitsVoters gives voters shares and keepers before the script begins, and has faults for those: see replicas.go. It needs Newest.
	SplitsVoters bool

	// Drains has an operator drain and undrain nodes in a chaotic run. It needs Newest.
	Drains bool

	// Sessions adds clients that number their writes to a chaotic run, and Edge clients of an edge.
	Sessions, Edge bool

	Children bool // the random traffic has caches: see addChildren

	TokenMemory int64 // about what each node has for tokens; plenty unless given

	// Trace, if set, gets faults and the replicas' logs. It does not change the run.
	Trace    io.Writer
	Messages bool // trace messages and client requests too
}

// World is a cluster, its network and its clients, all on one goroutine.
//
// Everything that happens is an event in one queue, ordered by simulated time
// and then by when it was scheduled, and every choice is drawn from one
// generator. So a seed and a script decide a run completely.
//
// Time moves only inside Run, Until and the methods that say they wait. The
// others take effect at once, and may also be called from events and hooks.
type World struct {
	unbatched bool // see KeepCommandsApart

	options Options
	rand    *rand.Rand
	now     time.Duration
	events  eventQueue
	digest  digest

	// See losses.go.
	boundsLosses bool
	rollbacks    []*rollback
	servingEra   wire.Tag // of the last answer

	geography  *geo.Geography // nil if the round trips were drawn
	regions    []string
	roundTrips [][]time.Duration // by index in regions
	jitter     time.Duration
	rough      Roughness

	unmended []*Node // their disks were swapped, and they have not joined since

	nodes   []*Node // every machine there has been, members or not
	byName  map[wire.NodeID]*Node
	filters []*Filter
	spare   []*delivery // for use again

	blankMachine kv.Machine // for peek

	connections  []*Connection
	children     []*Child
	requests     []*Request
	stateTimes   []stateTime
	closings     map[wire.Slot]closing // that some node has applied
	scans        []*history.Op         // see Scan
	acknowledged int                   // writes, other than those that may be repeats
	words        int                   // counts calls of unique
	ledger       ledger
	clockRecord  *clockRecord     // nil unless the run may break the promise about clocks unnoticed
	lookout      *lookout         // may be nil
	probes       map[string]int   // how often the run has reached each rare situation
	retired      replica.Counters // the sum over processes that have ended

	operators operators

	longestWork    time.Duration // that any flush, or any step of an applier, has spent on commands
	longestCommand time.Duration // that one has kept an applier, with its waits for the disk
	unrecorded     bool          // some writes are not among the requests
	earlierRelease bool          // copies of disks are as that left them, and the script may add a removed name again
	wasHealed      bool
	forked         bool // the script has forced a fork
}

const (
	clusterID     = 0x9e4c4
	formWithin    = 20 * time.Second
	pollInterval  = 10 * time.Millisecond
	defaultOffset = 50 * time.Millisecond
)

// alwaysAnnounce is for the flag -announce.
var alwaysAnnounce bool

func newWorld(options Options) *World {
	options.Tuning.AlwaysAnnounce = options.Tuning.AlwaysAnnounce || alwaysAnnounce
	options.Voters = cmp.Or(options.Voters, 5)
	options.Once = cmp.Or(options.Once, once.Standard)
	if !options.NoClockBound && options.DaemonError == 0 {
		options.MaxClockOffset = cmp.Or(options.MaxClockOffset, defaultOffset)
	}
	options.Buckets = cmp.Or(options.Buckets, 1024)
	return &World{
		options: options,
		rand:    rand.New(rand.NewPCG(options.Seed, clusterID)),
		byName:  map[wire.NodeID]*Node{},
		ledger:  newLedger(),
		probes:  map[string]int{},
	}
}

// form starts the nodes, founds the cluster and waits until all are ready.
func (w *World) form() {
	if w.options.Geography == "" {
		w.drawGeography()
	} else {
		w.loadGeography()
	}
	var members []wire.Member
	for i := range w.options.Voters + w.options.Readers {
		member := w.NewNode(w.regions[i%len(w.regions)]).member()
		member.Voter = i < w.options.Voters
		members = append(members, member)
	}
	if w.options.Unformed {
		return
	}
	slices.SortFunc(members, func(a, b wire.Member) int { return cmp.Compare(a.Node, b.Node) })
	for _, n := range w.nodes {
		w.After(w.between(0, 100*time.Millisecond), func() {
			n.onLoop(fromOperator, func(p *process) {
				if err := p.replica.Found(clusterID, slices.Clone(members)); err != nil {
					w.Failf("%s refused to found the cluster: %v", n, err)
				}
			})
		})
	}
	w.Await("the new cluster is ready", formWithin, func() bool { return all(w.nodes, (*Node).Serving) })
	if w.options.Newest {
		w.raiseToNewest()
	}
}

func (w *World) loadGeography() {
	g, err := geo.Load(w.options.Geography)
	if err != nil {
		w.Failf("%v", err)
	}
	w.geography = g
	w.regions, w.jitter = g.Regions, g.Jitter
	w.rough = Roughness{Loss: g.Loss, BurstLoss: g.BurstLoss, Late: g.Late, LateBy: g.LateBy}
	w.setRoundTrips(func(a, b int) time.Duration { return g.RoundTrip(g.Regions[a], g.Regions[b]) })
}

// drawGeography heeds no triangle inequality: the internet does not either.
func (w *World) drawGeography() {
	for i := range w.options.Voters {
		w.regions = append(w.regions, string(rune('a'+i)))
	}
	longest := pick(w, 5*time.Millisecond, 50*time.Millisecond, 300*time.Millisecond, 300*time.Millisecond)
	w.jitter = w.between(0, 2*time.Millisecond)
	w.setRoundTrips(func(a, b int) time.Duration {
		switch {
		case !w.options.Clustered:
			return cmp.Or(w.options.RoundTrip, w.between(time.Millisecond, longest))
		case max(a, b) <= w.options.Voters/2:
			return w.between(time.Millisecond, 5*time.Millisecond)
		}
		return w.between(100*time.Millisecond, 300*time.Millisecond)
	})
}

func (w *World) setRoundTrips(between func(a, b int) time.Duration) {
	const withinRegion = 200 * time.Microsecond
	for a := range w.regions {
		w.roundTrips = append(w.roundTrips, make([]time.Duration, len(w.regions)))
		w.roundTrips[a][a] = withinRegion
		for b := range a {
			d := max(between(a, b), withinRegion)
			w.roundTrips[a][b], w.roundTrips[b][a] = d, d
		}
	}
	w.Logf("regions %v, round trips %v", w.regions, w.roundTrips)
}

// RoundTrip returns the round trip between two nodes, without jitter or faults.
func (w *World) RoundTrip(a, b *Node) time.Duration { return w.roundTrips[a.region][b.region] }

// OneWay returns the part of that from a to b.
func (w *World) OneWay(a, b *Node) time.Duration {
	if w.geography == nil {
		return w.RoundTrip(a, b) / 2
	}
	from, to := w.regions[a.region], w.regions[b.region]
	return (w.RoundTrip(a, b) + w.geography.OneWay(from, to) - w.geography.OneWay(to, from)) / 2
}

// Now returns the true time since the run began.
func (w *World) Now() time.Duration { return w.now }

// After schedules an event.
func (w *World) After(d time.Duration, do func()) { w.events.push(w.now+d, do) }

// Run lets time pass.
func (w *World) Run(d time.Duration) {
	end := w.now + d
	for w.events.due(end) {
		e := w.events.pop()
		w.now = e.at
		e.do()
	}
	w.now = end
}

// Until lets time pass until the condition holds, and reports whether it did so
// within the limit. It looks every 10 ms.
func (w *World) Until(limit time.Duration, condition func() bool) bool {
	for end := w.now + limit; !condition(); w.Run(min(pollInterval, end-w.now)) {
		if w.now >= end {
			return false
		}
	}
	return true
}

// Await is Until for a condition without which the run fails.
func (w *World) Await(what string, limit time.Duration, condition func() bool) {
	if !w.Until(limit, condition) {
		w.Failf("no progress: waited %v until %s%s", limit, what, w.excuses())
	}
}

// Nodes returns every machine, in the order in which they were made.
func (w *World) Nodes() []*Node { return slices.Clone(w.nodes) }

// Others returns every machine but those given.
func (w *World) Others(but ...*Node) []*Node {
	return where(w.nodes, func(n *Node) bool { return !slices.Contains(but, n) })
}

// Node finds a machine by its name, such as "use-1".
func (w *World) Node(name wire.NodeID) *Node {
	n := w.byName[name]
	if n == nil {
		w.Failf("there is no node %q", name)
	}
	return n
}

// Members returns the members as of the newest checkpoint on any disk.
func (w *World) Members() []*Node { return w.membersWhere(func(wire.Member) bool { return true }) }

// Voters returns the voters among Members.
func (w *World) Voters() []*Node { return w.membersWhere(func(m wire.Member) bool { return m.Voter }) }

func (w *World) membersWhere(keep func(wire.Member) bool) []*Node {
	var nodes []*Node
	for _, m := range where(w.ledger.newest.Members, keep) {
		nodes = append(nodes, w.Node(m.Node))
	}
	return nodes
}

// Leader returns the node that leads at the highest lead, or nil if none does.
func (w *World) Leader() *Node {
	var leader *Node
	var highest wire.Lead
	for _, n := range w.nodes {
		if s := n.Status(); s.Flags.Has(wire.Leading) && s.Lead.Compare(highest) >= 0 {
			leader, highest = n, s.Lead
		}
	}
	return leader
}

// AwaitLeader lets time pass until a node leads.
func (w *World) AwaitLeader() *Node {
	w.Await("there is a leader", time.Second, func() bool { return w.Leader() != nil })
	return w.Leader()
}

// Counters returns the sum of the counters of every process there has been.
func (w *World) Counters() replica.Counters {
	sum := w.retired
	for _, n := range w.nodes {
		addCounters(&sum, n.Status().Counters)
	}
	return sum
}

func addCounters(sum *replica.Counters, c replica.Counters) {
	sum.Ballots += c.Ballots
	sum.Handovers += c.Handovers
	sum.LeaseLapses += c.LeaseLapses
	sum.Lapsed += c.Lapsed
	sum.Doubts.Add(c.Doubts)
	sum.Stamped += c.Stamped
	sum.Announced += c.Announced
	sum.Closings += c.Closings
	sum.Planned += c.Planned
	sum.Forwarded += c.Forwarded
	sum.ReadsLogged += c.ReadsLogged
	sum.Differences += c.Differences
}

// excuses lists why nodes are not serving, for a failure's one-line reason.
func (w *World) excuses() (text string) {
	for _, n := range w.nodes {
		if n.Up() && !n.Serving() {
			text += fmt.Sprintf("; %s: %s", n, cmp.Or(n.Status().Waiting, "no lease"))
		}
	}
	return text
}
