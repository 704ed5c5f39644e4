package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/replica"
)

// killARecoveryOnAnOldDisk has a bare majority acknowledge two writes. One of it forgets them, and is recovered
// with the voters that missed them, as far as a step. The holders are down, and have not saved that the writes were chosen.
func killARecoveryOnAnOldDisk(w *World, step recovery.Step) (founders, holders []*Node) {
	forgetful, others := w.cast()
	behind, holders := others[:len(others)/2], others[len(others)/2:]
	forgetful.set("k", "outdated")
	w.Run(time.Second)
	disk := forgetful.CopyDisk()
	for _, n := range behind {
		n.Crash()
	}
	w.Run(3 * time.Second)
	forgetful.send("SET", "added", "v")
	forgetful.set("k", "new")
	for _, n := range holders {
		n.Crash()
	}
	w.expectFork()
	forgetful.SwapDisk(disk)
	w.Run(500 * ms) // for what is on its way to arrive

	founders = w.Others(holders...)
	for _, n := range founders {
		n.Start()
	}
	w.Run(3 * time.Second)
	w.PerchRecover().failAt(step, founders...)
	forgetful.mustRefuse("k")
	return founders, holders
}

func mustRecoverWith(w *World, returning *Node) {
	returning.Start()
	w.Run(3 * time.Second)
	w.PerchRecover().Must()
	w.awaitServing(returning)
	if !returning.readsValue("new") {
		w.Failf("wrong answer: the acknowledged write is lost")
	}
}

// The first attempt serves no client, and every voter that could have started it takes part in the last.
func TestR14ARepeatedRecoveryKeepsAWriteThatAReturnedVoterHas(t *testing.T) {
	for name, c := range map[string]struct {
		voters, repeats int
		step            recovery.Step
	}{
		"sealed":                  {voters: 3, step: recovery.Sealed},
		"committed":               {voters: 3, step: recovery.Committed},
		"again_after_restarts":    {voters: 3, step: recovery.Committed, repeats: 2},
		"without_one_of_the_five": {voters: 5, step: recovery.Committed},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(c.voters, 0, replica.Tuning{}), func(w *World) {
				founders, holders := killARecoveryOnAnOldDisk(w, c.step)
				for range c.repeats {
					for _, n := range founders {
						n.restart()
					}
					w.Run(2 * time.Second)
					w.PerchRecover().failAt(c.step, founders...)
				}
				mustRecoverWith(w, holders[0])
			})
		})
	}
}

// A leader that is cut off proposes a write, and the others acknowledge another in that slot. One of those forgets it,
// and is recovered with the first, as far as the commit.
func TestR14AKilledRecoveryLetsNoProposalOutrankAWrite(t *testing.T) {
	for name, c := range map[string]struct{ restarts, repeats int }{"at once": {}, "after restarts": {1, 0}, "killed again": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				deposed, others := w.cast()
				forgetful, holder := others[0], others[1]
				deposed.set("k", "outdated")
				w.Run(time.Second)
				disk, checkpoints := forgetful.CopyDisk(), len(holder.disk.steps)
				split([]*Node{deposed}, others)
				for range 20 {
					deposed.send("SET", "k", "proposed")
					w.Run(5 * ms)
				}
				w.Run(3 * time.Second)
				deposed.Crash()
				forgetful.set("k", "new")
				holder.disk.steps = holder.disk.steps[:checkpoints] // A crash may take back all that are not firm.
				holder.Crash()
				w.expectFork()
				forgetful.SwapDisk(disk)
				w.Run(500 * ms) // for what is on its way to arrive
				w.Links().Mend()
				deposed.Start()
				forgetful.Start()
				w.Run(3 * time.Second)
				for range 1 + c.repeats {
					w.PerchRecover().failAt(recovery.Committed, deposed, forgetful)
					for range c.restarts {
						deposed.restart()
						forgetful.restart()
						w.Run(2 * time.Second)
					}
				}
				mustRecoverWith(w, holder)
			})
		})
	}
}

func TestSalvageKeepsAWriteBehindARecoveryThatNeverStarted(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		founders, holders := killARecoveryOnAnOldDisk(w, recovery.Committed)
		if !w.salvage(founders[0].CopyDisk(), holders[0].CopyDisk())["added"] {
			w.Failf("wrong answer: the backup lacks an acknowledged write that one of its disks has")
		}
		mustRecoverWith(w, holders[0])
	})
}

// All disks are good. One founder starts the era, and only a reader hears of it before that founder loses power.
func TestR14AnOpeningThatWasChosenStays(t *testing.T) {
	for name, returns := range map[string]bool{"its_founder_returns": true, "its_founder_is_away": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
				first, others := w.cast()
				second, absent, reader := others[0], others[1], others[2]
				for _, n := range w.Voters() {
					n.crashAfterSync()
				}
				first.Start()
				second.Start()
				w.Run(3 * time.Second)
				w.PerchRecover().failAt(recovery.Committed, first, second)
				second.Links().Cut(Drop)
				first.SyncTime = time.Second
				status := first.Status()
				if err := first.process.replica.Recover(status.Moment, recovery.Order{Step: recovery.Started, Attempt: status.Recovery.Attempt}); err != nil {
					w.Failf("no progress: %v", err)
				}
				if returns {
					w.Run(900 * ms)
				} else {
					w.Run(3 * time.Second)
				}
				chosen := first.chosenLog()
				first.cutPower()
				first.SyncTime = healthySync
				reader.crashAfterSync()
				w.Run(500 * ms) // for what is on its way to arrive
				second.Links().Mend()
				absent.Start()
				if returns {
					first.Start()
				}
				w.Run(3 * time.Second)
				_ = w.PerchRecover().Wait(recoverWithin) // If the start was saved, all voters restart by themselves.
				w.awaitServing(second)
				if recovery.Compare(chosen, second.chosenLog()) != recovery.Agree {
					w.Failf("the log forks: a recovery on good disks has replaced a slot that %s had seen chosen", first)
				}
			})
		})
	}
}

// The first recovery finishes on the old disk, so the writes are lost. The next pushes them out of the holder's log.
func TestR14TheOperatorIsToldOfDisplacedWrites(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		founders, holders := killARecoveryOnAnOldDisk(w, recovery.Committed)
		w.PerchRecover().Must()
		founders[0].set("k", "newer")
		founders[0].crashAfterSync()
		founders[1].crashAfterSync()
		w.Run(500 * ms) // for what is on its way to arrive
		founders[1].Start()
		holders[0].Start()
		w.Run(3 * time.Second)
		var notes, status strings.Builder
		var command *Command
		command = w.Perch(w.File(), "recover", func(ctx context.Context, _ *admin.Client) error {
			c := admin.NewLinkedClient(w.File(), operatorLink{command}, &notes)
			if err := c.Recover(ctx, func(_, _ []string) error { return nil }); err != nil {
				return err
			}
			return c.Survey(ctx).Print(&status)
		})
		command.Must()
		for _, said := range []string{notes.String(), status.String()} {
			if !strings.Contains(said, "displaced writes from the log of "+string(holders[0].Name)) {
				w.Failf("wrong answer: acknowledged writes are gone without a word:\n%s", said)
			}
		}
	})
}
