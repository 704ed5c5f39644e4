package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/machine"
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

// Only the voters' audit shows the difference.
func TestR21AReaderThatCopiedADisputedVoterAnswersNothing(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		healthy, others := w.cast()
		altered, rebuilt, reader := others[0], others[1], others[2]
		alterWithoutATrace(altered)
		reader.rebuildFrom(altered)
		rebuilt.rebuildFrom(altered)
		w.Run(tickTime)
		mustRefuseClients(reader)
		sideWith(healthy)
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
