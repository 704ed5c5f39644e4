package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// In these tests something that was true a while ago is heard only now.

// leadAHigherEra has two of three voters recover twice. It returns their leader, the other one with its disk
// from before that, and the voter that was down all along.
func leadAHigherEra(w *World) (leader, forgetful, absent *Node, old *Disk) {
	w.cast()
	w.acceptLosses()
	absent, forgetful, leader = w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
	absent.Crash()
	w.awaitServing(forgetful, leader)
	old = forgetful.CopyDisk()
	w.withAFastClock(func() { recoverTwice(w, []*Node{forgetful, leader}) })
	if w.AwaitLeader() != leader {
		forgetful.MoveLeader(leader).Must()
	}
	w.Run(time.Second)
	return leader, forgetful, absent, old
}

// recoverBehindItsBack starts an era that ranks below the leader's, and acknowledges a write in it.
func recoverBehindItsBack(forgetful, absent *Node, old *Disk) {
	w := absent.world
	forgetful.restartOn(old)
	absent.Start()
	w.Run(2 * time.Second)
	absent.Recover().Must()
	w.awaitServing(absent, forgetful)
	absent.set("k", "acknowledged")
}

// The leader wakes, and the last that it has heard of its partner is from before the freeze. It must not
// tell the other voter that a majority has replaced it, whether or not that voter's own partner runs.
func TestR14WokenLeaderSetsNobodyAside(t *testing.T) {
	for name, partnerIsDown := range map[string]bool{"running_majority": false, "partner_is_down": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				leader, forgetful, absent, old := leadAHigherEra(w)
				leader.Pause()
				w.Run(50 * ms) // for the partner's last reports to be waiting
				links := split([]*Node{leader}, []*Node{forgetful, absent})
				recoverBehindItsBack(forgetful, absent, old)
				if partnerIsDown {
					forgetful.Crash()
					w.Run(time.Second)
				}
				From([]*Node{leader}, []*Node{absent}).Mend()
				From([]*Node{absent}, []*Node{leader}).Mend()
				leader.Wake()
				w.Run(500 * ms)
				w.nothingWasSetAside()
				links.Mend()
				forgetful.Start()
				w.mustKeepWhatWasAcknowledged([]*Node{absent, forgetful})
				w.demandProgress()
				w.ledger.newest = w.AwaitLeader().disk.checkpoint() // The lost log may have been longer.
			})
		})
	}
}

// The leader says truly that a majority has replaced the absent voter's ballot. That arrives only after the
// voter has gone on in another era.
func TestR14LateProofSetsNobodyAside(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, forgetful, absent, old := leadAHigherEra(w)
		var late *wire.Message
		withhold(absent, func(m *wire.Message) bool {
			if m.From.Node == leader.Name && is[*wire.Report](m) {
				late = m
			}
			return m.From.Node == leader.Name || m.From.Node == forgetful.Name
		})
		for range 20 { // so that the leader's log is the longer
			leader.set("k", w.unique())
		}
		absent.Start()
		w.Run(time.Second)
		leader.Crash()
		forgetful.Crash()
		w.Run(100 * ms)
		w.filters = nil
		recoverBehindItsBack(forgetful, absent, old)
		for absent.Status().Chosen < late.Body.(*wire.Report).Chosen {
			absent.set("k", "acknowledged")
		}
		leader.Link(absent).carry(late, 0)
		w.Run(500 * ms)
		w.nothingWasSetAside()
		leader.Start()
		w.mustKeepWhatWasAcknowledged([]*Node{absent, forgetful})
	})
}

// The orders of a command that was given up arrive much later. They must start no recovery, neither at the
// processes that the command saw nor at later ones.
func TestR14LateOrderToRecoverSealsNobody(t *testing.T) {
	for name, c := range map[string]struct {
		delay    time.Duration
		restarts bool
	}{"same_process": {12 * time.Second, false}, "later_process": {4 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				leader, survivors := w.cast()
				leader.Crash()
				survivors[0].restart()
				w.Run(3 * time.Second)
				command := w.PerchRecover()
				command.Filter = func(_ *Node, verb string, isAnswer bool) (bool, time.Duration) {
					if verb == "recover" && !isAnswer {
						return false, c.delay
					}
					return false, 0
				}
				w.Run(time.Second)
				command.Interrupt()
				if c.restarts {
					survivors[0].restart()
					survivors[1].restart()
				}
				w.Run(c.delay + 5*time.Second)
				survivors[0].mustRefuse("k")
				if survivors[0].disk.vote.Sealed {
					w.Failf("wrong answer: a late order has sealed %s", survivors[0])
				}
			})
		})
	}
}

// A relay goes on delivering what a dead process sent. That must not hide its successor from a recovery.
func TestR14LateReportsOfADeadProcessDoNotHideItsSuccessor(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		lost, survivors := w.cast()
		restarted, other := survivors[0], survivors[1]
		var late *wire.Message
		stop := withhold(other, func(m *wire.Message) bool {
			if m.From.Node == restarted.Name && is[*wire.Survey](m) {
				late = m
			}
			return false
		})
		w.Await("it has sent a survey", 5*time.Second, func() bool { return late != nil })
		stop()
		lost.Crash()
		restarted.restart()
		recovered := false
		var deliver func()
		deliver = func() {
			if !recovered {
				restarted.Link(other).carry(late, 0)
				w.After(2*ms, deliver)
			}
		}
		deliver()
		w.Run(3 * time.Second)
		w.PerchRecover().Must()
		w.awaitServing(survivors...)
		recovered = true
	})
}
