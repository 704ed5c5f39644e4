package sim

import (
	"context"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// The operator throws the removed voter away as soon as the command returns, and the other crashes just then.
func TestARemovalIsOnDiskWhenItsCommandReturns(t *testing.T) {
	scenario(t, even(2, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		leader.set("k", "acknowledged")
		leader.SyncTime = 300 * ms
		load := w.StartLoad("k:", 50*ms, w.Nodes())
		w.Run(time.Second)
		w.Perch(w.File(), "member remove", func(ctx context.Context, c *admin.Client) error {
			return c.Remove(ctx, string(others[0].Name))
		}).Must()
		load.stopped = true
		others[0].Crash()
		leader.restart()
		w.awaitServing(leader)
		w.mustKeepWhatWasAcknowledged([]*Node{leader})
	})
}

// The first command is interrupted while the removal is unsaved. The operator takes the second at its word.
func TestARemovalIsOnDiskWhenARepeatFindsNoMember(t *testing.T) {
	raceScenario(t, even(2, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		leader.set("k", "acknowledged")
		leader.SyncTime = time.Second
		file := w.File()
		remove := func(ctx context.Context, c *admin.Client) error { return c.Remove(ctx, string(others[0].Name)) }
		first := w.Perch(file, "member remove", remove)
		w.Await("the removal is chosen", recoverWithin, func() bool { return len(leader.Status().Members) == 1 })
		first.Interrupt()
		w.Perch(file, "member remove", remove).Must()
		others[0].Crash()
		leader.SyncTime = healthySync
		leader.restart()
		w.awaitServing(leader)
		w.Perch(w.File(), "member remove", func(ctx context.Context, c *admin.Client) error { return c.Remove(ctx, "misspelt") }).mustFail("is not a member: see")
		w.mustKeepWhatWasAcknowledged([]*Node{leader})
	})
}

// addVoter starts a new node, and returns the command that makes it a voter.
func (w *World) addVoter(added *Node) *Command {
	file := FileOf(append(w.Voters(), added), nil)
	added.nominated = true
	added.Start()
	w.Run(2 * time.Second)
	return w.Perch(file, "member add", func(ctx context.Context, c *admin.Client) error { return c.Add(ctx, string(added.Name)) })
}

// All lose power just as the cluster has a new voter. That one's disk is slow.
func TestANewVotersDiskCountsInARestart(t *testing.T) { loseAllAtAPromotion(t, false) }

// The command's trial takes longer than the new disk needs. That of 0.11 makes none, so the leader must see to it.
func TestANewVotersDiskCountsInARestartWithoutATrial(t *testing.T) { loseAllAtAPromotion(t, true) }

func loseAllAtAPromotion(t *testing.T, skipsTrial bool) {
	raceScenario(t, even(1, 0, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		leader.set("k", "acknowledged")
		added := w.NewNode(leader.Region)
		added.SyncTime = 250 * ms
		load := w.StartLoad("k:", 50*ms, []*Node{leader})
		command := w.addVoter(added)
		var orderAt time.Duration
		w.Await("the promotion is chosen", recoverWithin, func() bool {
			if skipsTrial && w.Now() >= orderAt {
				orderAt = w.Now() + 50*ms
				leader.Promote(added)
			}
			return len(w.Voters()) == 2
		})
		command.Interrupt()
		load.stopped = true
		added.Crash()
		w.Run(100 * ms)
		leader.restart()
		added.Start()
		w.awaitServing(leader, added)
		w.mustKeepWhatWasAcknowledged([]*Node{leader, added})
	})
}

// All lose power as the command returns, and the leader never comes back. The others are two of three voters.
func TestAPromotionIsOnDiskWhenItsCommandReturns(t *testing.T) {
	raceScenario(t, even(2, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		leader.set("k", "acknowledged")
		left := append(others, w.NewNode(leader.Region))
		for _, n := range w.Nodes() {
			n.SyncTime = 200 * ms
		}
		load := w.StartLoad("k:", 50*ms, others)
		w.addVoter(left[1]).Must()
		load.stopped = true
		leader.Crash()
		for _, n := range left {
			n.Crash()
		}
		for _, n := range left {
			n.SyncTime = healthySync
			n.Start()
		}
		w.Run(2 * time.Second)
		w.PerchRecover().Must()
		w.awaitServing(left...)
		w.mustKeepWhatWasAcknowledged(left)
	})
}

// All lose power just as an emptied voter with a slow disk says that it is ready.
func TestAReadyVotersDiskCountsInARestart(t *testing.T) {
	raceScenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		leader.set("k", "acknowledged")
		emptied := others[1]
		emptied.Crash()
		emptied.restartOn(&Disk{})
		emptied.SyncTime = 900 * ms
		w.awaitServing(emptied)
		for _, n := range w.Nodes() {
			n.Crash()
		}
		emptied.SyncTime = healthySync
		for _, n := range w.Nodes() {
			n.Start()
		}
		w.awaitServing(w.Nodes()...)
		w.mustKeepWhatWasAcknowledged(w.Nodes())
	})
}

// A leader that has only just begun has not yet said who should follow it.
func TestALeaderIsRemovedJustAfterARestart(t *testing.T) {
	raceScenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		for _, n := range w.Nodes() {
			n.Crash()
		}
		for _, n := range w.Nodes() {
			n.Start()
		}
		w.Await("a voter leads", recoverWithin, func() bool { return w.Leader() != nil && w.Leader().Status().Flags.Has(wire.HasJoined) })
		leader := string(w.Leader().Name)
		w.Perch(w.File(), "member remove", func(ctx context.Context, c *admin.Client) error { return c.Remove(ctx, leader) }).Must()
	})
}

// Its sentinel rests on that. A node that was down at its removal has only its peers' word for it.
func TestARemovedNodeKnowsThatItIsNoMember(t *testing.T) {
	for name, wasDown := range map[string]bool{"running": false, "down": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				removed := others[1]
				if wasDown {
					removed.Crash()
				}
				leader.RemoveMember(removed).Must()
				w.Await("it stops", recoverWithin, func() bool { return !removed.Up() })
				removed.Start()
				w.Await("it knows", 5*time.Second, func() bool { return removed.Status().Outsider })
				if w.Until(10*time.Second, func() bool { return leader.Status().Outsider || removed.Up() && !removed.Status().Outsider }) {
					w.Failf("wrong answer: a node is wrong about being a member")
				}
			})
		})
	}
}
