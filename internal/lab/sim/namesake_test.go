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
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// In these tests two voters of three lose their majority, while both disks are good. Before a recovery gets
// anywhere, the third voter returns, and one of the two is cut off and replaced under its name. It still runs.
type replacing struct {
	*World
	owner, old, third *Node
	replacement       *Node
}

// loseTheMajority leaves the owner, which leads, with a voter that has restarted and cannot join.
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

func (r *replacing) cutOffTheOwner() Links {
	return split([]*Node{r.owner}, []*Node{r.third, r.replacement})
}

func (r *replacing) writeWithoutTheOwner() {
	r.awaitServing(r.third, r.replacement)
	r.third.set("k", "acknowledged")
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

// A command is under way before the replacement joins, and has sealed the old process or not. When the owner
// meets that process again, the command must stop and ask, however the owner knows of the Join.
func TestR14RecoverDoesNotGoOnWithAVoterThatIsReplacedMeanwhile(t *testing.T) {
	takesLong(t)
	for _, old := range []string{"sealed", "not_sealed", "restarts"} {
		for _, join := range []string{"chosen", "in_the_tail", "trimmed"} {
			for _, operator := range []string{"unattended", "says_no"} {
				t.Run(old+"/"+join+"/"+operator, func(t *testing.T) {
					playSeeds(t, 2, even(3, 0, replica.Tuning{KeepEntries: 1}), func(w *World) {
						replaceMeanwhile(w, old, join, operator == "unattended")
					})
				})
			}
		}
	}
}

func replaceMeanwhile(w *World, old, join string, unattended bool) {
	r := loseTheMajority(w)
	asked := 0
	command := w.Perch(w.File(), "recover", func(ctx context.Context, c *admin.Client) error {
		c.Unattended = unattended
		return c.Recover(ctx, func(_, _ []string) error {
			if asked++; asked > 1 && !unattended {
				return errors.New("no")
			}
			return nil
		})
	})
	held := true
	command.Filter = func(n *Node, verb string, _ bool) (bool, time.Duration) {
		isHeld := held && (asked > 0 && r.owner.Serving() || verb != verbStatus && (n == r.owner || old == "not_sealed"))
		return n == r.third || isHeld, 0
	}
	w.Await("the operator agrees", 5*time.Second, func() bool { return asked > 0 })
	if old != "not_sealed" {
		w.awaitStep(recovery.Sealed, r.old)
	}
	r.regainTheMajority()
	if join == "in_the_tail" {
		r.keepTheOwnerInDoubt()
	}
	r.replace()
	if join == "trimmed" {
		for range 10 {
			r.owner.set("k", w.unique())
		}
		w.Run(100 * ms)
		r.owner.TrimLog()
	}
	r.cutOffTheOwner()
	r.writeWithoutTheOwner()
	Between(r.owner, r.old).Mend()
	if old == "restarts" {
		r.old.restart()
	}
	held = false
	chosen := r.owner.Status().Chosen
	err := command.Wait(15 * time.Second)
	if err == nil || !strings.Contains(err.Error(), "another process") || r.owner.Status().Chosen > chosen {
		w.Failf("wrong answer: the command went on with a process that was replaced, and ended with: %v", err)
	}
	r.mustChooseNothing()
}

// The Join is that of the voter's own predecessor, which crashed before it could save it. All disks are good, so the
// recovery must go on with no further question, also from the folder of a release that listed no processes.
func TestR14RecoveryGoesOnPastAPredecessorsJoin(t *testing.T) {
	for _, how := range []string{"remembered", "earlier_release"} {
		t.Run(how, func(t *testing.T) {
			scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				voter, lost, rest := others[0], others[1], others[2:]
				if how == "earlier_release" {
					w.runAnEarlierRelease(voter)
				}
				leader.set("k", "acknowledged")
				w.Run(time.Second)
				for _, n := range others[1:] {
					n.Crash()
				}
				feed := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) { return is[*wire.Append](m), 0 })
				voter.restart()
				w.Run(time.Second) // The leader alone now holds its Join.
				if how == "earlier_release" {
					voter.leaveAnEarlierReleasesFolder()
					voter.unlisted = false
				}
				voter.restart()
				for _, n := range rest {
					n.Start()
				}
				w.Run(2 * time.Second)
				command := w.recoverUnattended()
				w.Await("it is sealed", 5*time.Second, func() bool { return command.Ended || voter.disk.vote.Attempt != 0 })
				feed()
				command.Must()
				w.awaitServing(w.Others(lost)...)
				leader.get("k")
				w.nothingWasSetAside()
			})
		})
	}
}

// runAnEarlierRelease restarts a node, and has its processes take their numbers as earlier releases did.
func (w *World) runAnEarlierRelease(n *Node) {
	w.cast()
	n.unlisted = true
	n.restart()
	w.awaitServing(n)
	w.Run(time.Second)
	for _, other := range w.Nodes() {
		other.TrimLog() // No checkpoint then names a process of this release.
	}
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
				if !named || r.old.Status().Recovery.Sealed || r.owner.Status().Chosen > chosen {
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
				if how == "earlier_release" {
					w.runAnEarlierRelease(voter)
				}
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
					voter.unlisted = false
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

// A power cut takes a voter's new disk back to before a process of its former disk joined. A peer's log still names that process.
func TestR14RecoverTrustsADiskWhoseCheckpointTrailsAPeers(t *testing.T) {
	raceScenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		voter, laggard := others[0], others[1]
		disk := voter.CopyDisk()
		voter.restart()
		w.awaitServing(voter)
		former := voter.process.incarnation
		leader.set("k", "earlier")
		w.Run(time.Second)
		voter.restartOn(disk)
		w.awaitServing(voter)
		leader.set("k", "acknowledged")
		w.Run(time.Second)
		for _, n := range w.Nodes() {
			n.Crash()
		}
		laggard.forgetCheckpointsSince(voter.disk.history.Processes)
		voter.forgetCheckpointsSince(voter.disk.history.Processes)
		voter.forgetCheckpointsSince([]wire.Incarnation{former})
		voter.Start()
		laggard.Start()
		w.Run(2 * time.Second)
		if err := w.recoverUnattended().Wait(recoverWithin); err != nil {
			w.Failf("no progress: %v", err)
		}
		w.mustKeepWhatWasAcknowledged([]*Node{voter, laggard})
	})
}

// forgetCheckpointsSince takes a stopped node's state back, as a power cut may, to before the last of some processes joined.
func (n *Node) forgetCheckpointsSince(processes []wire.Incarnation) {
	d := n.disk
	isLast := func(m wire.Member) bool { return m.Incarnation == processes[len(processes)-1] }
	for len(d.steps) > max(d.firm, 1) && slices.ContainsFunc(d.checkpoint().Members, isLast) {
		d.steps = d.steps[:len(d.steps)-1]
	}
}
