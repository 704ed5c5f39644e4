package sim

import (
	"cmp"
	"io"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/planner"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// Chaos plays the run that a seed stands for: a cluster, its traffic and its
// faults are all drawn from it. The trace may be nil.
func Chaos(seed uint64, trace io.Writer, messages bool) Result {
	options := drawOptions(seed)
	if shortTicks(seed) {
		options = shortenTicks(options)
	}
	return chaos(options, trace, messages)
}

func chaos(options Options, trace io.Writer, messages bool) Result {
	options.Trace, options.Messages = trace, messages
	return Play(options, func(w *World) {
		n := &nemesis{World: w, traffic: w.startTraffic()}
		if options.Seed%2 == 0 {
			n.traffic.addCommands()
		}
		if options.Collections {
			n.traffic.addCollections()
		}
		if options.Scripts {
			n.traffic.addScripts()
		}
		if options.BriefKeys {
			n.traffic.addBriefKeys()
		}
		if options.Edge {
			n.traffic.addEdge()
		}
		if options.Sessions {
			n.traffic.addSessions()
		}
		if w.chance(0.5) {
			n.traffic.addPipelines()
		}
		if options.Clustered {
			n.traffic.addRelays()
			w.Run(w.between(0, 6*time.Second)) // They need no fault, and most faults spoil them.
		}
		n.attackClocks()
		n.attackDaemons()
		n.shiftPlans()
		if options.Drains {
			n.tendDrains()
		}
		n.start()
		if options.Seed%3 == 0 {
			n.strain()
		}
		w.Run(w.between(4*time.Second, 12*time.Second))
		n.stopped = true
		w.Heal()
		w.Run(w.between(0, time.Second)) // Getting well has its own races.
		n.traffic.stopped = true
	})
}

// rashPlanner changes the roster on next to no evidence, so that it does so again and
// again in the few seconds of a run.
var rashPlanner = planner.Policy{Window: time.Second, ReadWeight: 0.01, Trivial: 0.3}

func drawOptions(seed uint64) Options {
	w := newWorld(Options{Seed: ^seed}) // only for its generator
	const ms = time.Millisecond
	options := Options{
		Seed:           seed,
		Voters:         pick(w, 1, 3, 3, 3, 3, 3, 5, 5, 5, 7),
		Readers:        pick(w, 0, 0, 1, 1, 2),
		Geography:      pick(w, "", "", "", "kestrel", "wide", "far"),
		MaxClockOffset: pick(w, 0, 0, ms, 50*ms),
		BoundsDiffer:   seed%3 == 0,
		Newest:         seed%7 >= 2, // as new clusters are
		Buckets:        pick(w, 1, 4, 64),
		Tuning: replica.Tuning{
			Patience:    pick(w, 0, 0, 0, w.scale(10*ms, 500*ms)),
			LeaseMargin: pick(w, 0, 0, 0, w.scale(150*ms, 2000*ms)),
			Lenient:     w.chance(0.5),
			KeepEntries: pick(w, 0, 1, 4, 32),
			Planner:     pick(w, planner.Careful, planner.Careful, rashPlanner),
		},
		Clustered: w.chance(0.3),
	}
	options.NoClockBound = options.MaxClockOffset == 0
	if alwaysSpread {
		options.Newest, options.Spreads = true, true
	}
	return options
}

// nemesis brings faults on a chaotic run.
//
// Each run gets only a few kinds of fault, because a bug that needs three of one
// kind in a row hides in a run that has all kinds. And since the protocol is at
// its most delicate just after certain messages, many faults lie in wait for one.
type nemesis struct {
	*World
	traffic *traffic
	stopped bool

	faults  []fault
	moments []moment
	gap     time.Duration // between faults, on average
	aimed   float64       // the chance that a fault waits for a moment
	repeats float64       // the chance that it is repeated at once
	ambush  *ambush       // nil if no fault is waiting

	fixedSpan time.Duration // if set, how long each fault lasts
	resting   bool          // no new fault strikes

	copies   map[*Node]*Disk // old ones
	damaged  []*Node         // have a bad disk, and have not yet rejoined
	changes  []*Order        // promotions and removals
	resizing bool
}

// A fault strikes one node, or starts from it. It arranges its own end.
type fault struct {
	name   string
	strike func(*nemesis, *Node)
}

// A moment recognises a message around which a fault might do most harm.
type moment func(wire.Body) bool

type ambush struct {
	moment moment
	fault  fault
}

var moments = []moment{
	func(b wire.Body) bool { g, ok := b.(*wire.Grant); return ok && g.Length+g.TimedLength > 0 },
	func(b wire.Body) bool { _, ok := b.(*wire.Promise); return ok },
	func(b wire.Body) bool { _, ok := b.(*wire.Rewind); return ok },
	carries(func(e wire.Entry) bool { return e.Command != nil }),
	carries(func(e wire.Entry) bool { return e.Roster != nil || e.Members != nil }),
	carries(func(e wire.Entry) bool { return e.Join != nil }),
}

func carries(wanted func(wire.Entry) bool) moment {
	return func(b wire.Body) bool {
		a, ok := b.(*wire.Append)
		return ok && slices.ContainsFunc(a.Entries, wanted)
	}
}

func (n *nemesis) start() {
	w := n.World
	n.faults = shuffled(w, faults)[:pick(w, 1, 2, 3, 4, 6, 9, len(faults))]
	if w.options.SplitsVoters {
		n.faults = append(n.faults, shuffled(w, replicaFaults)[:pick(w, 1, 2, 3, len(replicaFaults))]...)
		n.keepTrimming()
	}
	if w.options.Once != once.Standard {
		n.faults = append(n.faults, fault{"outlast the tokens", (*nemesis).outlastTokens})
	}
	n.moments, n.aimed = some(w, moments), pick(w, 0, 0.5, 0.9)
	n.gap, n.copies = w.scale(100*time.Millisecond, 1500*time.Millisecond), map[*Node]*Disk{}
	w.clockRecord = cmp.Or(w.clockRecord, newClockRecord(w))
	n.repeats = pick(w, 0, 0, 0.5, 0.8)
	w.Logf("faults: %s, one every %v", describeAll(n.faults, func(f fault) string { return f.name }), n.gap)
	w.Intercept(n.watch)
	n.later(w.between(0, n.gap), n.next)
}

// later schedules a fault or its end. Both are void once the faults have stopped.
func (n *nemesis) later(d time.Duration, do func()) {
	n.After(d, func() {
		if !n.stopped {
			do()
		}
	})
}

func (n *nemesis) next() {
	w := n.World
	f := pick(w, n.faults...)
	if n.resting {
		n.ambush = nil
	} else if n.ambush == nil && w.chance(n.aimed) {
		waiting := &ambush{pick(w, n.moments...), f}
		n.ambush = waiting
		n.later(2*time.Second, func() {
			if n.ambush == waiting {
				n.ambush = nil
			}
		})
	} else {
		n.strike(f, n.victim())
	}
	n.later(time.Duration(w.rand.ExpFloat64()*float64(n.gap)), n.next)
}

func (n *nemesis) victim() *Node {
	if leader := n.Leader(); leader != nil && n.chance(0.3) {
		return leader
	}
	return pick(n.World, n.nodes...)
}

// watch springs the ambush: on the sender as the message leaves, or on either end
// about when it arrives.
func (n *nemesis) watch(from, to *Node, m *wire.Message) (drop bool, delay time.Duration) {
	if a, w := n.ambush, n.World; a != nil && a.moment(m.Body) {
		n.ambush = nil
		target, trip := pick(w, from, to), w.RoundTrip(from, to)/2
		n.later(pick(w, 0, trip+w.between(0, 4*time.Millisecond), w.between(0, 3*trip)), func() { n.strike(a.fault, target) })
	}
	return false, 0
}

// span draws how long a fault lasts: mostly about as long as a lease or a
// takeover, which is when their races happen.
func (n *nemesis) span() time.Duration {
	if n.fixedSpan > 0 {
		return n.fixedSpan
	}
	if n.chance(0.5) {
		return n.between(200*time.Millisecond, 1200*time.Millisecond)
	}
	return n.scale(5*time.Millisecond, 5*time.Second)
}
