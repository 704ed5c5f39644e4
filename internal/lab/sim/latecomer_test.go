package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// A stage is how far the owner of a forced ballot gets before it is cut off.
type stage string

const (
	inPhase1      stage = "in_phase_1"
	nothingChosen stage = "nothing_chosen"
	joinsChosen   stage = "joins_chosen"
)

// holdAt keeps the owner of the next forced ballot from passing a stage. The last of its
// majority is the pivot. It returns a test of whether the stage is reached.
func holdAt(s stage, owner, pivot *Node) (reached func() bool, release func()) {
	follows := func() bool { return pivot.disk.vote.Promised.Quorum == wire.Forced }
	switch s {
	case inPhase1:
		return follows, withhold(owner, is[*wire.Promise])
	case nothingChosen:
		return func() bool { return follows() && owner.Status().Flags.Has(wire.Leading) }, starve(pivot)
	default:
		hideJoins := alter(owner, func(r *wire.Report) { r.Flags &^= wire.HasJoined })
		return func() bool { return follows() && owner.Status().Flags.Has(wire.HasJoined) }, hideJoins
	}
}

func hideConsents(_, _ *Node, m *wire.Message) (bool, time.Duration) {
	if r, ok := m.Body.(*wire.Report); ok {
		changed := *r
		changed.Flags &^= wire.Consents
		m.Body = &changed
	}
	return false, 0
}

// The owner of a forced ballot is cut off, and a joined majority goes on in its era under an ordinary
// ballot. One of that majority then comes back on an old disk, meets the owner, and gets a new consent.
// The recovery may lose what the majority wrote, but only in a new era. Seed 27031758 of the episodes met that.
func TestR14LateConsentBeginsANewEra(t *testing.T) {
	for _, voters := range []int{3, 5} {
		for _, s := range []stage{inPhase1, nothingChosen, joinsChosen} {
			for _, copied := range []string{"before", "during"} {
				t.Run(fmt.Sprintf("%d_voters/%s/copied_%s", voters, s, copied), func(t *testing.T) {
					scenario(t, even(voters, 0, replica.Tuning{}), func(w *World) { consentLate(w, s, copied == "during") })
				})
			}
		}
	}
}

func consentLate(w *World, s stage, copyHasPromised bool) {
	leader, _ := w.cast()
	w.acceptLosses()
	nodes := w.Nodes()
	half := len(nodes) / 2
	stale, pivot, rest := nodes[:half], nodes[half], nodes[half+1:]
	owner := stale[0]
	if leader != owner {
		leader.MoveLeader(owner).Must() // No other voter then has unchosen slots, which would keep it out of the era.
	}
	owner.set("k", "old")
	w.Run(time.Second)
	old := pivot.CopyDisk()

	split(nodes[:half+1], rest)
	for _, n := range stale {
		n.restart()
	}
	w.Run(2 * time.Second)
	reached, release := holdAt(s, owner, pivot)
	owner.Recover().Must()
	w.Await("the recovery gets that far", 3*time.Second, reached)
	forced := owner.Status().Lead.Ballot
	if copyHasPromised {
		old = pivot.CopyDisk()
	}

	toPivot := split(stale, []*Node{pivot})
	w.Run(100 * ms)
	chosen := max(owner.Status().Chosen, pivot.Status().Chosen)
	release()
	showConsents := w.Intercept(hideConsents) // They then start no attempt of their own.
	for _, n := range rest {
		Between(pivot, n).Mend()
	}
	w.Run(300 * ms)
	for _, n := range rest {
		n.consent()
	}
	w.awaitServing(nodes[half:]...)
	pivot.set("k", "lost")
	w.Run(time.Second)
	ordinary := pivot.Status().Lead.Ballot
	if !ordinary.Era.SameLog(forced.Era) || owner.Status().Lead.Ballot != forced {
		w.Failf("the script has missed its case")
	}

	for _, n := range rest {
		n.Crash()
	}
	w.Run(100 * ms) // Their last messages would tell of their ballot.
	showConsents()
	w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
		r, ok := m.Body.(*wire.Report)
		if ok && r.Lead.Ballot == forced && r.Chosen > chosen {
			w.Failf("wrong answer: one era has two logs, under %v and %v", ordinary, forced)
		}
		return false, 0
	})
	pivot.restartOn(old)
	toPivot.Mend()
	w.Run(500 * ms)
	w.PerchRecover().Must()
	owner.set("other", "v")
	if ballot := owner.Status().Lead.Ballot; ballot.Era.SameLog(ordinary.Era) {
		w.Failf("wrong answer: one era has two logs, under %v and %v", ordinary, ballot)
	}
	w.Heal()
	w.awaitServing(nodes...)
	rest[0].mustHaveKeptItsEra("old")
}

// With good disks, voters restart in the middle of a recovery. The same command must still finish it.
func TestR14RecoveryGoesOnAfterItsVotersRestart(t *testing.T) {
	for _, s := range []stage{inPhase1, nothingChosen} {
		for _, third := range []string{"stays_down", "returns"} {
			t.Run(fmt.Sprintf("%s/third_%s", s, third), func(t *testing.T) {
				scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
					w.cast()
					owner, pivot, absent := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
					owner.set("k", "v")
					absent.Crash()
					owner.restart()
					w.Run(2 * time.Second)
					reached, release := holdAt(s, owner, pivot)
					command := w.PerchRecover()
					w.Await("the recovery gets that far", 3*time.Second, reached)
					pivot.restart()
					if third == "returns" {
						absent.Start()
						w.Run(200 * ms)
						owner.Recover().Must()
					}
					release()
					if err := command.Wait(8 * time.Second); err != nil {
						w.Failf("no progress: %v", err)
					}
					pivot.get("k")
					w.nothingWasSetAside()
				})
			})
		}
	}
}

// A recovery is held up until its consents have lapsed. It must not then finish by itself.
func TestR14ElderWhoseConsentHasLapsedDoesNotCount(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		owner, pivot := w.Nodes()[0], w.Nodes()[1]
		w.Nodes()[2].Crash()
		owner.restart()
		w.Run(2 * time.Second)
		feed := starve(pivot)
		owner.Recover().Must()
		w.Run(11 * time.Second)
		feed()
		w.Run(5 * time.Second)
		owner.mustRefuse("k")
		w.PerchRecover().Must()
	})
}

// A recovery finds its owner's removal in the log, and another voter then restarts. The
// owner can no longer start the attempt that would count that voter, so the others must.
func TestR14RecoveryGoesOnAfterItsOwnerIsRemoved(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) { removeTheOwner(w, false) })
}

// The same, but the absent voter returns. All disks are then heard, so a restart must take over.
func TestR14RestartFollowsARecoveryWhoseOwnerIsRemoved(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) { removeTheOwner(w, true) })
}

func removeTheOwner(w *World, absentReturns bool) {
	leader, _ := w.cast()
	owner, pivot, absent := w.Nodes()[0], w.Nodes()[2], w.Nodes()[3]
	if leader != absent {
		leader.MoveLeader(absent).Must()
	}
	absent.set("k", "v")
	w.Run(time.Second)
	removal := absent.Status().Chosen + 1
	hideVotes := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
		r, ok := m.Body.(*wire.Report)
		return ok && r.Accepted >= removal, 0
	})
	absent.RemoveMember(owner)
	w.Run(50 * ms)
	absent.Crash()
	for _, n := range w.Others(absent) {
		n.restart()
	}
	hideVotes()
	w.Run(2 * time.Second)

	admitJoins := withhold(owner, is[*wire.Submit])
	command := w.PerchRecover()
	w.Await("the removal is chosen", 3*time.Second, func() bool { return pivot.Status().Chosen >= removal })
	if pivot.Status().Lead.Leader.Node != owner.Name {
		w.Failf("the script has missed its case")
	}
	pivot.restart()
	if absentReturns {
		absent.Start()
	} else {
		w.Run(100 * ms)
	}
	admitJoins()
	if err := command.Wait(8 * time.Second); err != nil {
		w.Failf("no progress: %v", err)
	}
	pivot.get("k")
}

// A process that was replaced under its name is like an old disk. It may cost writes, but only in a new era.
func TestR14ReplacedElderThatStillRunsDoesNotCount(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.acceptLosses()
		replaceAnElder(w)
	})
}

// No disk was swapped, so it should cost nothing at all.
func TestR14ReplacedVoterThatStillConsentsLosesNothing(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), replaceAnElder)
}

// The operator lets the replaced process count after all. That is a recovery on an old disk, so it needs a new era.
func TestR14ReplacedElderThatConsentsAnewBeginsANewEra(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.acceptLosses()
		replaceAnElderAnd(w, func(elder *Node) {
			w.Run(300 * ms)
			elder.consent() // It has halted instead, if it had joined.
		})
	})
}

// replaceAnElder cuts off an elder before it has joined, and replaces it under its name while it still runs. The
// replacement and the third voter go on in the era without the owner, which then meets the elder again.
func replaceAnElder(w *World) { replaceAnElderAnd(w, func(*Node) {}) }

// replaceAnElderAnd calls onMeeting when the owner can reach the elder again.
func replaceAnElderAnd(w *World, onMeeting func(elder *Node)) {
	leader, _ := w.cast()
	owner, elder, third := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
	if leader != owner {
		leader.MoveLeader(owner).Must()
	}
	owner.set("k", "v")
	w.Run(time.Second)
	third.Crash()
	owner.restart()
	elder.restart()
	w.Run(2 * time.Second)
	w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
		submit, ok := m.Body.(*wire.Submit)
		return ok && from == elder && len(submit.Writes) > 0, 0
	})
	reached, _ := holdAt(joinsChosen, owner, elder)
	owner.Recover().Must()
	w.Await("the owner joins", 3*time.Second, reached)
	third.Start()
	w.Await("the third voter joins", 3*time.Second, func() bool { return third.Status().Flags.Has(wire.HasJoined) })

	split([]*Node{elder}, []*Node{third})
	toElder := split([]*Node{elder}, []*Node{owner})
	replacement := elder.replace()
	split([]*Node{elder}, []*Node{replacement})
	forced, before := owner.Status().Lead.Ballot, owner.Status().Chosen
	w.Intercept(func(from, to *Node, _ *wire.Message) (bool, time.Duration) {
		return to == owner && from != elder && from.Up() && from.Status().Lead.Ballot.Compare(forced) > 0, 0
	})
	w.Await("the replacement's Join is chosen", 3*time.Second, func() bool { return owner.Status().Chosen > before })
	split([]*Node{owner}, []*Node{third, replacement})
	owner.send("SET", "k", "stranded")
	w.awaitServing(third, replacement)
	third.set("k", "acknowledged")
	if owner.Status().Lead.Ballot != forced {
		w.Failf("the script has missed its case")
	}

	chosen := owner.Status().Chosen
	w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
		r, ok := m.Body.(*wire.Report)
		if ok && r.Lead.Ballot == forced && r.Chosen > chosen {
			w.Failf("wrong answer: one era has two logs")
		}
		return false, 0
	})
	keepOldAddress(elder, owner)
	toElder.Mend()
	onMeeting(elder)
	w.Run(2 * time.Second)
	w.filters = nil
	elder.Crash()
}
