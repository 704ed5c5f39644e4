package sim

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/agreement"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// In these scenarios results differ, and no majority of sources agrees (R21). No node may set its data
// aside in them, since the scripts name no loser.

// mustRefuseClients fails if one of the nodes has a lease, takes a write or answers a read.
func mustRefuseClients(nodes ...*Node) {
	for _, n := range nodes {
		if n.Leased() || n.send("INCR", "gold").Wait().Outcome != history.Refused {
			n.world.Failf("wrong answer: %s still serves clients", n)
		}
		n.mustRefuse("gold")
	}
}

// mustVoteButRefuse also demands that each node says why, and that the log goes on.
func mustVoteButRefuse(nodes ...*Node) {
	mustRefuseClients(nodes...)
	for _, n := range nodes {
		n.mustSay("its data differs", "perch member remove")
	}
	nodes[0].Pin("", wire.Everyone).Must()
}

// mustNeverLease watches some nodes for a while.
func mustNeverLease(span time.Duration, nodes ...*Node) {
	w := nodes[0].world
	for end := w.Now() + span; w.Now() < end; w.Run(2 * ms) {
		for _, n := range where(nodes, (*Node).Leased) {
			w.Failf("wrong answer: %s holds a lease on data that is in doubt", n)
		}
	}
}

// A tie is one voter against a source and its copy.
type tie struct {
	lone, source, rebuilt *Node
	right                 *Node // one whose data was not altered
}

var ties = map[string]func(w *World) tie{
	"the_lone_voter_is_altered": func(w *World) tie {
		source, others := w.cast()
		alterWithoutATrace(others[0])
		others[1].rebuildFrom(source)
		return tie{lone: others[0], source: source, rebuilt: others[1], right: source}
	},
	"the_source_is_altered": func(w *World) tie {
		lone, others := w.cast()
		alterWithoutATrace(others[0])
		others[1].rebuildFrom(others[0])
		return tie{lone: lone, source: others[0], rebuilt: others[1], right: lone}
	},
	"outcomes_show_it": func(w *World) tie {
		lone, source, rebuilt := copyBeforeComparing(w, func() {})
		source.forked = false
		lone.Start()
		return tie{lone: lone, source: source, rebuilt: rebuilt, right: lone}
	},
}

func inEachTie(t *testing.T, script func(*World, tie)) {
	for name, arrange := range ties {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{KeepEntries: 4, Lenient: true}), func(w *World) {
				tie := arrange(w)
				w.Run(tickTime)
				script(w, tie)
			})
		})
	}
}

func TestR21NoNodeInADisputeAnswers(t *testing.T) {
	inEachTie(t, func(w *World, tie tie) {
		mustVoteButRefuse(w.Nodes()...)
		mustNeverLease(3*tickTime, w.Nodes()...)
		sideWith(tie.right)
	})
}

func TestR21ADisputeOutlastsSilence(t *testing.T) {
	inEachTie(t, func(w *World, tie tie) {
		links := split([]*Node{tie.lone}, w.Others(tie.lone))
		mustNeverLease(tickTime, tie.source, tie.rebuilt)
		mustVoteButRefuse(tie.source, tie.rebuilt)
		links.Mend()
		w.Run(3 * time.Second)
		sideWith(tie.right)
	})
}

func TestR21ADisputeOutlastsARestartOfAll(t *testing.T) {
	inEachTie(t, func(w *World, tie tie) {
		for _, n := range w.Nodes() {
			n.crashAfterSync()
		}
		w.Heal()
		for _, n := range w.Nodes() {
			alter(n, func(g *wire.Grant) { g.Audit = wire.Outcome{} }) // A new audit may take hours.
		}
		mustNeverLease(tickTime, w.Nodes()...)
		w.filters = nil
		mustVoteButRefuse(w.Nodes()...)
		sideWith(tie.right)
	})
}

func TestR21RemovingOneSideEndsADispute(t *testing.T) {
	inEachTie(t, func(w *World, tie tie) {
		if tie.right != tie.lone {
			expel(tie.source, tie.lone)
			w.awaitServing(tie.source, tie.rebuilt)
			return
		}
		expel(tie.lone, tie.source)
		mustRefuseClients(tie.lone, tie.rebuilt)
		expel(tie.lone, tie.rebuilt)
		w.awaitServing(tie.lone)
	})
}

func TestR21EmptyingOneSideEndsADispute(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		tie := ties["the_lone_voter_is_altered"](w)
		w.Run(tickTime)
		mustRefuseClients(w.Nodes()...)
		tie.lone.Empty()
		w.awaitServing(w.Nodes()...)
	})
}

// The source and its copy are a majority of voters, and hear each other first.
func TestR21CopiesAwaitTheVoterThatMayDiffer(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{KeepEntries: 4}), func(w *World) {
		healthy, altered, laggard := copyBeforeComparing(w, func() {})
		hide := func(g *wire.Grant) {
			if g.Source == healthy.Name {
				g.Outcome = wire.Outcome{}
			}
		}
		alter(altered, hide)
		alter(laggard, hide)
		healthy.Start()
		mustNeverLease(5*time.Second, altered, laggard)
		w.filters = nil
		sideWith(healthy)
	})
}

// Only the voters' audit shows the difference, and the reader misses their results.
func TestR21AReaderThatCopiedADisputedVoterAnswersNothing(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		healthy, others := w.cast()
		altered, rebuilt, reader := others[0], others[1], others[2]
		alterWithoutATrace(altered)
		reader.rebuildFrom(altered)
		alter(reader, func(g *wire.Grant) { g.Audit = wire.Outcome{} })
		rebuilt.rebuildFrom(altered)
		w.Run(tickTime)
		mustRefuseClients(reader)
		sideWith(healthy)
	})
}

// The operator empties the altered voter, and forgets the reader that had copied it. No write meets the value.
func TestR21AReaderThatCopiedAnAlteredVoterIsMendedWithIt(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		healthy, others := w.cast()
		altered, rebuilt, reader := others[0], others[1], others[2]
		alterWithoutATrace(altered)
		reader.rebuildFrom(altered)
		rebuilt.rebuildFrom(healthy)
		w.Run(tickTime)
		w.expectFork(reader)
		altered.Empty()
		reader.mustLoseFork(3*tickTime, "gold", "500")
	})
}

// Three sources agree, so the audit that a fourth voter asks for settles the matter before any write meets the value.
func TestR21AnAuditOutvotesAnAlteredVoter(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		source, others := w.cast()
		altered := others[0]
		alterWithoutATrace(altered)
		w.expectFork(altered)
		others[1].rebuildFrom(source)
		if !w.Until(tickTime, func() bool { return !altered.forked }) {
			w.Failf("wrong answer: %s still goes on from data that has forked", altered)
		}
	})
}

// The voter that differs never learns that it has lost. One of those that outvoted it restarts, and agrees no more.
func TestR21AVoterThatWasOutvotedStopsNobodyLater(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		altered := others[0]
		w.expectFork(altered)
		altered.tamper("SET k stolen", machine.Records)
		stop := alter(altered, func(g *wire.Grant) { g.Outcome = wire.Outcome{} })
		altered.Start()
		w.Run(tickTime)
		mute := alter(leader, func(g *wire.Grant) {
			if g.Source != altered.Name && g.Source != leader.Name {
				g.Outcome = wire.Outcome{}
			}
		})
		for _, n := range others[1:3] {
			n.crashAfterSync()
			n.Start()
			w.Run(4 * time.Second)
		}
		if why := leader.Status().Waiting; strings.Contains(why, "differs") {
			w.Failf("no progress: %s waits because %s", leader, why)
		}
		mute()
		stop()
	})
}

// A voter was down while the other side of its dispute was emptied, rebuilt and confirmed.
func TestR21ADisputeEndsByAnAuditThatNoCopyAsksFor(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		w.Run(time.Second)
		leader.crashAfterSync()
		leader.disk.findings.Disputes = []wire.Dispute{{Voter: others[0].Name, Slot: leader.disk.checkpointSlot(), ByAudit: true}}
		leader.Start()
		w.awaitServing(leader)
	})
}

// TestDisputeSeeds alters one voter, and then rebuilds, restarts and cuts off nodes at random. No node with
// right data may set it aside. Once a write has met the altered value, the nodes that answer must all have the same.
func TestDisputeSeeds(t *testing.T) {
	t.Parallel()
	const usual = 40
	sweepSeeds(t, effort(6, usual, 120), usual, playDispute, "ended in a dispute", "the altered data was outvoted")
}

func playDispute(seed uint64, trace io.Writer, messages bool) Result {
	options := even([]int{3, 3, 4, 5}[seed%4], int(seed/4%2), replica.Tuning{KeepEntries: 4})
	options.Seed, options.Trace, options.Messages = seed, trace, messages
	return Play(options, func(w *World) {
		w.cast()
		voters := shuffled(w, w.Voters())
		anchor, altered := voters[0], voters[1] // The first keeps its folder.
		run := func(span time.Duration) {
			for end := w.Now() + span; w.Now() < end; w.Run(20 * ms) {
				for _, n := range w.nodes {
					n.forked = hasStolenGold(n)
				}
			}
		}
		w.expectFork()
		altered.tamper("SET gold stolen", pick(w, []machine.Space{machine.Data}, []machine.Space{machine.Data, machine.Records})...)
		altered.forked = true
		pick(w, altered.Start, func() {})()
		for range 1 + w.rand.IntN(4) {
			disturbDispute(w, anchor, run)
		}
		w.Heal()
		run(tickTime)
		if whole := where(voters, func(n *Node) bool { return n.disk.vote.Whole }); len(whole) <= len(voters)/2 {
			// One voter was emptied just as the altered one set its data aside. That is beyond any promise, and takes a restore.
			w.probes["too few disks were left"]++
			sideWith(anchor)
			run(tickTime)
		}
		if w.recoverIfShortOfDisks() { // A voter was emptied during a dispute, and the others have restarted.
			run(tickTime)
		}
		for _, n := range w.nodes {
			n.send("APPEND", "gold", "!")
		}
		run(tickTime)
		answering := where(w.nodes, (*Node).Leased)
		wrong := where(w.nodes, hasStolenGold)
		if slices.ContainsFunc(answering, hasStolenGold) {
			w.Failf("wrong answer: %v answer, and %v have altered data", answering, wrong)
		}
		w.probeIf(len(answering) == 0, "ended in a dispute")
		w.probeIf(len(wrong) == 0, "the altered data was outvoted")
		for _, n := range where(w.Voters(), func(n *Node) bool { return n.Status().Waiting == agreement.WhyNoSnapshot }) {
			anchor.bury(n)
		}
		removeInTurn(anchor, wrong, run)
	})
}

func disturbDispute(w *World, anchor *Node, run func(time.Duration)) {
	n := pick(w, w.Others(anchor)...)
	others := w.Others(n)
	switch w.rand.IntN(4) {
	case 0:
		links := split([]*Node{pick(w, w.nodes...)}, some(w, w.nodes))
		run(w.between(0, 3*time.Second))
		links.Mend()
	case 1:
		for _, n := range some(w, w.nodes) {
			n.crashAfterSync()
		}
	default:
		if all(others, func(other *Node) bool { return other.Status().Flags.Has(wire.HasJoined) }) {
			stop := withhold(n, sentBy(anything, w.Others(pick(w, others...))...))
			n.Empty()
			run(2 * time.Second)
			stop()
		}
	}
	w.Heal()
	run(w.between(0, 5*time.Second))
}

// removeInTurn plays the operator, who repeats an order that is refused for now. A node that is outvoted meanwhile mends itself.
func removeInTurn(asked *Node, nodes []*Node, run func(time.Duration)) {
	w := asked.world
	for round := 0; len(nodes) > 0; round++ {
		if round == 40 {
			w.Failf("no progress: %v cannot be removed%s", nodes, w.excuses())
		}
		n := nodes[round%len(nodes)]
		if !n.forked || asked.RemoveMember(n).Wait() == nil {
			nodes = where(nodes, func(other *Node) bool { return other != n })
		}
		run(2 * time.Second)
	}
}

func hasStolenGold(n *Node) (found bool) {
	n.disk.state().Scan(machine.Data, nil, nil, func(_, value []byte) bool {
		found = bytes.Contains(value, []byte("stolen"))
		return !found
	})
	return found
}
