package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// In these tests an operator lets two voters of three recover, while both disks are good. Before the recovery gets
// anywhere, the third voter returns, and one of the two is cut off and replaced under its name. It still runs.
type replacing struct {
	*World
	owner, old, third *Node
	replacement       *Node

	showConsents func()
}

// loseTheMajority leaves the owner, which leads, with a voter that has restarted and cannot join.
// No recovery starts until showConsents is called.
func loseTheMajority(w *World) *replacing {
	leader, _ := w.cast()
	r := &replacing{World: w, owner: w.Nodes()[0], old: w.Nodes()[1], third: w.Nodes()[2]}
	if leader != r.owner {
		leader.MoveLeader(r.owner).Must()
	}
	r.owner.set("k", "v")
	w.Run(time.Second)
	split([]*Node{r.owner, r.old}, []*Node{r.third})
	r.old.restart()
	w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
		submit, ok := m.Body.(*wire.Submit)
		return ok && from == r.old && len(submit.Writes) > 0, 0
	})
	r.showConsents = w.Intercept(hideConsents)
	w.Run(2 * time.Second)
	return r
}

// regainTheMajority gives the owner the third voter in place of the old process.
func (r *replacing) regainTheMajority() {
	split([]*Node{r.owner}, []*Node{r.old})
	Between(r.owner, r.third).Mend()
	r.awaitServing(r.owner, r.third)
	if leader := r.AwaitLeader(); leader != r.owner {
		leader.MoveLeader(r.owner).Must()
	}
	r.owner.set("k", "v")
	r.Run(100 * ms)
}

func (r *replacing) catchUpTheOldProcess() {
	Between(r.owner, r.old).Mend()
	r.Run(300 * ms)
	split([]*Node{r.owner}, []*Node{r.old})
}

// replace returns once the third voter has seen the replacement's Join chosen. Operators still reach the old process.
func (r *replacing) replace() {
	r.replacement = r.old.replace()
	r.byName[r.old.Name] = r.old
	split([]*Node{r.old}, []*Node{r.replacement})
	keepOldAddress(r.replacement, r.owner, r.third)
	r.Await("the replacement's Join is chosen", 3*time.Second, func() bool {
		return r.third.Status().Members[1].Incarnation == r.replacement.process.incarnation
	})
}

// keepTheOwnerInDoubt hides from the owner all votes for its next slots.
func (r *replacing) keepTheOwnerInDoubt() (stop func()) {
	slot := r.owner.Status().Chosen + 1
	return withhold(r.owner, func(m *wire.Message) bool {
		report, ok := m.Body.(*wire.Report)
		return ok && report.Accepted >= slot
	})
}

// doubtAfter lets a node accept the slots after one, and never learn that they are chosen.
func doubtAfter(n *Node, slot wire.Slot) (stop func()) {
	stopAppends := alter(n, func(a *wire.Append) { a.Chosen = min(a.Chosen, slot) })
	stopReports := alter(n, func(r *wire.Report) {
		r.Accepted = min(r.Accepted, slot)
		r.Chosen = min(r.Chosen, slot)
		r.Released = min(r.Released, slot)
	})
	return func() {
		stopAppends()
		stopReports()
	}
}

func (r *replacing) cutOffTheOwner() Links {
	return split([]*Node{r.owner}, []*Node{r.third, r.replacement})
}

func (r *replacing) writeWithoutTheOwner() {
	r.awaitServing(r.third, r.replacement)
	r.third.set("k", "acknowledged")
}

func (r *replacing) meetTheOldProcess() {
	if !r.owner.Status().Flags.Has(wire.Consents) || !r.old.Status().Flags.Has(wire.Consents) {
		r.Failf("the script has missed its case")
	}
	r.showConsents()
	Between(r.owner, r.old).Mend()
}

// mustChooseNothing watches the owner for a while, and then ends the old process.
func (r *replacing) mustChooseNothing() {
	chosen := r.owner.Status().Chosen
	if r.Until(4*time.Second, func() bool { return r.owner.Status().Chosen > chosen }) {
		r.Failf("wrong answer: the owner has chosen a slot with a process that was replaced")
	}
	r.endTheOldProcess()
}

func (r *replacing) endTheOldProcess() {
	r.filters = nil
	r.old.Crash()
	r.byName[r.old.Name] = r.replacement
}

// The replacement joins before the forced ballot begins, so the owner takes the old process for an elder. If the
// ballot then chose a slot, the other two would follow it, and go on in its era while the owner did too.
func TestR14VoterThatIsReplacedBeforeTheBallotDoesNotCount(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		r := loseTheMajority(w)
		r.owner.Recover().Must()
		r.regainTheMajority()
		r.replace()
		w.Run(200 * ms)
		toOwner := r.cutOffTheOwner()
		between := split([]*Node{r.third}, []*Node{r.replacement})
		r.meetTheOldProcess()
		chosen := r.owner.Status().Chosen
		if w.Until(3*time.Second, func() bool { return r.owner.Status().Chosen > chosen }) {
			From([]*Node{r.owner}, []*Node{r.third, r.replacement}).Mend()
			w.Run(200 * ms)
			toOwner.Cut(Drop)
			if !r.third.Status().Lead.Ballot.Era.SameLog(r.owner.Status().Lead.Ballot.Era) {
				w.Failf("the script has missed its case")
			}
		}
		between.Mend()
		r.owner.send("SET", "k", "stranded")
		r.writeWithoutTheOwner()
		r.endTheOldProcess()
	})
}

// The old process gets the Join from the owner's tail, and votes for later slots before it hears that any is chosen.
func TestR14ReplacedVoterIsOutBeforeItSeesTheJoinChosen(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		r := loseTheMajority(w)
		r.owner.Recover().Must()
		r.regainTheMajority()
		r.catchUpTheOldProcess()
		hearVotes := r.keepTheOwnerInDoubt()
		r.replace()
		r.cutOffTheOwner()
		r.writeWithoutTheOwner()
		hearVotes()
		doubtAfter(r.old, r.old.Status().Chosen)
		r.meetTheOldProcess()
		r.mustChooseNothing()
	})
}

// The Join is in no log any more when the old process catches up.
func TestR14VoterThatLearnsOfItsReplacementByASnapshotDoesNotCount(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{KeepEntries: 1}), func(w *World) {
		r := loseTheMajority(w)
		r.owner.Recover().Must()
		r.regainTheMajority()
		r.replace()
		for range 10 {
			r.owner.set("k", w.unique())
		}
		w.Run(100 * ms)
		r.owner.TrimLog()
		r.cutOffTheOwner()
		r.writeWithoutTheOwner()
		r.meetTheOldProcess()
		r.mustChooseNothing()
	})
}

// The owner never applies the Join. It passes that slot by a snapshot, which it takes from the old process.
func TestR14OwnerThatPassesAReplacementByASnapshotChoosesNothing(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{KeepEntries: 1}), func(w *World) {
		r := loseTheMajority(w)
		r.owner.Recover().Must()
		r.regainTheMajority()
		hearVotes := r.keepTheOwnerInDoubt()
		r.replace()
		r.cutOffTheOwner()
		r.awaitServing(r.third, r.replacement)
		for range 10 {
			r.third.set("k", w.unique())
		}
		between := split([]*Node{r.third}, []*Node{r.replacement})
		Between(r.third, r.old).Mend()
		w.Await("the old process catches up", 3*time.Second, func() bool { return r.old.Status().Saved >= r.third.Status().Chosen })
		split([]*Node{r.third}, []*Node{r.old})
		r.old.TrimLog()
		between.Mend()
		r.writeWithoutTheOwner()
		hearVotes()
		r.showConsents()
		Between(r.owner, r.old).Mend()
		w.Await("the owner catches up", 3*time.Second, func() bool { return r.owner.Status().Chosen >= r.old.Status().Chosen })
		if !r.owner.Status().Flags.Has(wire.Consents) || w.probes["snapshot installed"] < 2 {
			w.Failf("the script has missed its case")
		}
		r.mustChooseNothing()
	})
}

// An order that was on its way must not bring the consent back.
func TestR14OrderFromBeforeAReplacementGivesNoConsent(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		r := loseTheMajority(w)
		r.owner.Recover().Must()
		seen := r.old.Status().Moment
		r.regainTheMajority()
		r.replace()
		w.Run(200 * ms)
		r.cutOffTheOwner()
		r.writeWithoutTheOwner()
		r.meetTheOldProcess()
		w.Run(500 * ms)
		r.old.order("recover", func(r *replica.Replica, done machine.Done) { done(nil, r.Recover(seen)) })
		r.mustChooseNothing()
	})
}

// Nor must the command, if it is still running. That holds even if the old process restarts, and so forgets when it learned.
func TestR14RecoverDoesNotRenewTheConsentOfAReplacedVoter(t *testing.T) {
	for _, how := range []string{"unattended", "operator_says_no", "old_process_restarts"} {
		t.Run(how, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				r := loseTheMajority(w)
				asked := 0
				command := w.Perch(w.File(), "recover", func(ctx context.Context, c *admin.Client) error {
					c.Unattended = how != "operator_says_no"
					return c.Recover(ctx, func(_, _ []string) error {
						if asked++; asked > 1 && !c.Unattended {
							return errors.New("no")
						}
						return nil
					})
				})
				restarting := false
				command.Filter = func(n *Node, _ string, _ bool) (bool, time.Duration) { return n == r.third || restarting, 0 }
				w.Await("it consents", 5*time.Second, func() bool { return r.old.Status().Flags.Has(wire.Consents) })
				r.regainTheMajority()
				r.replace()
				w.Run(200 * ms)
				r.cutOffTheOwner()
				r.writeWithoutTheOwner()
				r.meetTheOldProcess()
				if how == "old_process_restarts" {
					restarting = true
					w.Run(500 * ms)
					r.old.restart()
					restarting = false
				}
				w.Run(300 * ms)
				chosen := r.owner.Status().Chosen
				err := command.Wait(10 * time.Second)
				if err == nil || !strings.Contains(err.Error(), "another process") || r.owner.Status().Chosen > chosen {
					w.Failf("wrong answer: the command went on with a process that was replaced, and ended with: %v", err)
				}
				r.mustChooseNothing()
			})
		})
	}
}

// The old process promises before it has received the Join. If that counted for later slots, the owner would propose its
// own write for one of them under a high ballot. The next recovery, on good disks, would prefer that to the acknowledged one.
func TestR14PromiseOfAReplacedVoterEndsAtTheJoin(t *testing.T) {
	for _, join := range []string{"in_the_tail", "chosen"} {
		t.Run(join, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				r := loseTheMajority(w)
				r.owner.Recover().Must()
				if join == "chosen" {
					// A voter that lags is counted on for a new attempt only if it is in another era.
					release := withhold(r.owner, is[*wire.Promise])
					r.showConsents()
					w.Await("it promises", 3*time.Second, func() bool { return r.old.disk.vote.Promised.Quorum == wire.Forced })
					split([]*Node{r.owner}, []*Node{r.old})
					w.Run(50 * ms)
					release()
				}
				r.regainTheMajority()
				hearVotes := func() {}
				if join == "in_the_tail" {
					r.catchUpTheOldProcess()
					hearVotes = r.keepTheOwnerInDoubt()
				}
				r.replace()
				if join == "chosen" {
					w.Run(50 * ms)
				}
				r.cutOffTheOwner()
				for range 5 {
					r.owner.send("SET", "other", w.unique())
				}
				r.awaitServing(r.third, r.replacement)
				stopDoubting := doubtAfter(r.third, r.third.Status().Chosen)
				r.replacement.set("k", "acknowledged")
				r.third.cutPower()
				stopDoubting()
				r.replacement.Crash()
				hearVotes()
				starve(r.old)
				withhold(r.old, func(m *wire.Message) bool { // It stays in its era until the next attempt.
					report, ok := m.Body.(*wire.Report)
					return ok && report.Lead.Ballot.Quorum != wire.Forced
				})
				r.meetTheOldProcess()
				w.Run(4 * time.Second)
				if r.owner.Status().Lead.Ballot.Quorum != wire.Forced {
					w.Failf("the script has missed its case")
				}

				r.endTheOldProcess()
				Between(r.owner, r.third).Mend()
				r.owner.restart()
				r.third.Start()
				w.Run(2 * time.Second)
				w.PerchRecover().Must()
				w.mustKeepWhatWasAcknowledged([]*Node{r.owner, r.third})
			})
		})
	}
}

// The Join is that of the voter's own predecessor, which crashed before it could save it. All disks are good, so the
// recovery must go on. If neither the disk nor the command knows of that process, it might be a replacement, and the operator must say.
func TestR14RecoveryGoesOnPastAPredecessorsJoin(t *testing.T) {
	for how, decisions := range map[string]int{"remembered": 1, "remembered_and_known": 1, "known": 1, "asked_again": 2, "run_again": 2} {
		t.Run(how, func(t *testing.T) {
			scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				voter, lost, rest := others[0], others[1], others[2:]
				leader.set("k", "acknowledged")
				w.Run(time.Second)
				lost.Crash()
				for _, n := range rest {
					n.Crash()
				}
				feed := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) { return is[*wire.Append](m), 0 })
				showConsents := w.Intercept(hideConsents)
				voter.restart()
				w.Run(time.Second) // The leader alone now holds its Join.
				if !strings.HasPrefix(how, "remembered") {
					voter.leaveAnEarlierReleasesFolder()
				}
				voter.restart()
				for _, n := range rest {
					n.Start()
				}
				w.Run(2 * time.Second)

				asked := 0
				command := w.Perch(w.File(), "recover", func(ctx context.Context, c *admin.Client) error {
					c.Unattended = how != "asked_again"
					return c.Recover(ctx, func(_, _ []string) error { asked++; return nil })
				})
				command.Filter = func(n *Node, _ string, _ bool) (bool, time.Duration) {
					return n == leader && !strings.HasSuffix(how, "known") && asked == 0, 0
				}
				w.Await("it consents", 5*time.Second, func() bool { return voter.Status().Flags.Has(wire.Consents) })
				feed()
				w.Run(time.Second)
				showConsents()
				if command.Wait(recoverWithin) != nil {
					asked++
					w.PerchRecover().Must()
				}
				w.awaitServing(w.Others(lost)...)
				if asked != decisions {
					w.Failf("no progress: the operator decided %d times, and not %d", asked, decisions)
				}
				leader.get("k")
				w.nothingWasSetAside()
			})
		})
	}
}

// The same with one order, which no command renews. Seeds 321 and 402 of TestSeeds found this.
func TestR14AVoterKeepsItsConsentAtItsOwnPredecessorsJoin(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		voter, lost, rest := others[0], others[1], others[2:]
		leader.set("k", "acknowledged")
		w.Run(time.Second)
		for _, n := range others[1:] {
			n.Crash()
		}
		feed := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) { return is[*wire.Append](m), 0 })
		showConsents := w.Intercept(hideConsents)
		voter.restart()
		w.Run(time.Second) // The leader alone now holds its Join.
		voter.restart()
		for _, n := range rest {
			n.Start()
		}
		w.Run(2 * time.Second)
		voter.Recover().Must()
		feed()
		w.Run(time.Second)
		if !voter.Status().Flags.Has(wire.Consents) {
			w.Failf("no progress: it has withdrawn its consent")
		}
		showConsents()
		w.awaitServing(w.Others(lost)...)
		leader.get("k")
	})
}

// leaveAnEarlierReleasesFolder crashes the node, and takes away what its disk remembers of its processes.
func (n *Node) leaveAnEarlierReleasesFolder() {
	n.Crash()
	n.disk.history, n.disk.noted = machine.History{}, false
}

// recoverUnattended is `perch recover --yes`.
func (w *World) recoverUnattended() *Command {
	return w.Perch(w.File(), "recover", func(ctx context.Context, c *admin.Client) error {
		c.Unattended = true
		return c.Recover(ctx, func(_, _ []string) error { return nil })
	})
}

// The replacement has joined before the command starts. One of the nodes that the command asks knows of that.
func TestR14RecoverNamesAVoterThatWasReplacedEarlier(t *testing.T) {
	for _, how := range []string{"chosen", "in_the_tail", "old_process_lags", "old_process_restarts", "upgraded"} {
		t.Run(how, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				if how == "upgraded" {
					w.cast()
					n := w.Nodes()[1]
					n.leaveAnEarlierReleasesFolder()
					n.Start()
					w.awaitServing(n)
				}
				r := loseTheMajority(w)
				r.regainTheMajority()
				if how == "in_the_tail" {
					r.keepTheOwnerInDoubt()
				}
				r.replace()
				if how != "in_the_tail" {
					w.Run(200 * ms)
				}
				r.cutOffTheOwner()
				r.writeWithoutTheOwner()
				r.showConsents()
				if how != "old_process_lags" {
					Between(r.owner, r.old).Mend()
				}
				w.Run(2 * time.Second)
				if how == "old_process_restarts" {
					r.old.restart()
					w.Run(time.Second)
				}
				chosen := r.owner.Status().Chosen
				command := w.recoverUnattended()
				command.Filter = func(n *Node, _ string, _ bool) (bool, time.Duration) { return n == r.third, 0 }
				err := command.Wait(10 * time.Second)
				named := err != nil && strings.Contains(err.Error(), "under the name of "+string(r.old.Name)+",")
				if !named || r.old.Status().Flags.Has(wire.Consents) || r.owner.Status().Chosen > chosen {
					w.Failf("wrong answer: the command went on with a process that was replaced, and ended with: %v", err)
				}
				Between(r.owner, r.old).Mend()
				r.mustChooseNothing()
			})
		})
	}
}

// All disks are good, whatever other disks the voter has had, so nobody needs to be asked.
func TestR14RecoverTrustsADiskThatHasRejoined(t *testing.T) {
	for _, how := range []string{"emptied", "old_copy", "checkpoint_trails", "earlier_release", "crash_loop"} {
		t.Run(how, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				voter, laggard := others[0], others[1]
				disk := &Disk{}
				if how == "old_copy" {
					disk = voter.CopyDisk()
				}
				voter.restart()
				w.awaitServing(voter)
				w.Run(time.Second)
				voter.SwapDisk(disk)
				voter.Start()
				w.awaitServing(voter)
				leader.set("k", "acknowledged")
				w.Run(time.Second)
				for _, n := range w.Nodes() {
					n.Crash()
				}
				// The laggard's checkpoint still names a process of the voter's former disk.
				laggard.forgetCheckpointsSince(voter.disk.history.Processes)
				switch how {
				case "checkpoint_trails":
					voter.forgetCheckpointsSince(voter.disk.history.Processes)
				case "earlier_release":
					voter.leaveAnEarlierReleasesFolder()
				case "crash_loop":
					for range 100 {
						voter.Start()
						voter.Crash()
					}
				}
				voter.Start()
				laggard.Start()
				w.Run(2 * time.Second)
				if err := w.recoverUnattended().Wait(recoverWithin); err != nil {
					w.Failf("no progress: %v", err)
				}
				w.mustKeepWhatWasAcknowledged([]*Node{voter, laggard})
			})
		})
	}
}

// forgetCheckpointsSince takes a stopped node's state back, as a power cut may, to before the last of some processes joined.
func (n *Node) forgetCheckpointsSince(processes []wire.Incarnation) {
	d := n.disk
	isLast := func(m wire.Member) bool { return m.Incarnation == processes[len(processes)-1] }
	for len(d.steps) > max(d.firm, 1) && slices.ContainsFunc(d.checkpoint().Members, isLast) {
		d.steps = d.steps[:len(d.steps)-1]
	}
}
