package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// A heartbeat is the backups' location, as the nodes find it.
type heartbeat struct {
	slot  wire.Slot
	era   wire.Tag
	hangs bool
}

func (*heartbeat) MayHaveLocation() bool                 { return true }
func (*heartbeat) NoteSkew(time.Duration, calendar.Skew) {}

func (h *heartbeat) KeptLog() (wire.Slot, wire.Tag, bool) {
	if h.hangs {
		return 0, 0, false
	}
	return h.slot, h.era, true
}

// backUpLogOf gives all nodes a location that has a node's log so far.
func (w *World) backUpLogOf(n *Node) *heartbeat {
	h := &heartbeat{slot: n.Status().Released, era: n.Status().Lead.Ballot.Era.Tag()}
	for _, n := range w.Nodes() {
		n.Backups = h
	}
	return h
}

func (n *Node) mustRefuseOldData() {
	n.world.Run(10 * time.Second)
	if n.readsValue("outdated") {
		n.world.Failf("wrong answer: %s answers from old data", n)
	}
}

func TestR14TheBackupsStopAnOldDiskWithAnOldFile(t *testing.T) {
	for name, delay := range map[string]time.Duration{"prompt": 0, "slow": 4 * time.Second} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
				first, disk, promoted := outgrowAValue(w)
				split([]*Node{first}, promoted)
				w.Run(200 * ms) // for what is on its way to arrive
				location := w.backUpLogOf(promoted[0])
				location.hangs = true
				w.expectFork(first)
				first.File = FileOf([]*Node{first}, promoted)
				first.restartOn(disk)
				w.After(delay, func() { location.hangs = false })
				first.mustRefuseOldData()
				if why := first.Status().Waiting; !strings.Contains(why, "scheduled backups have more") {
					w.Failf("it says: %s", why)
				}

				w.Links().Mend()
				w.awaitServing(first)
				if first.readsValue("outdated") {
					w.Failf("wrong answer: it has not caught up")
				}
			})
		})
	}
}

// rollBackAllVoters leaves a reader down, with a write that the voters' disks lack.
func rollBackAllVoters(w *World, beforeStart func()) (reader *Node) {
	leader, _ := w.cast()
	leader.set("k", "outdated")
	w.Run(time.Second)
	var disks []*Disk
	for _, n := range w.Voters() {
		disks = append(disks, n.CopyDisk())
	}
	leader.set("k", "new")
	w.Run(time.Second)
	beforeStart()
	reader = w.Nodes()[3]
	w.expectFork(reader)
	reader.Crash()
	for i, n := range w.Voters() {
		n.SwapDisk(disks[i])
	}
	for _, n := range w.Voters() {
		n.Start()
	}
	return reader
}

func TestR14TheBackupsStopARollbackOfAllVoters(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		var location *heartbeat
		reader := rollBackAllVoters(w, func() { location = w.backUpLogOf(w.Nodes()[0]) })
		w.Nodes()[0].mustRefuseOldData()
		reader.Start() // Its disk may have the write, and not say that it was chosen.
		w.Nodes()[0].mustRefuseOldData()
		location.slot = 0 // so that the run can end
	})
}

func TestAReaderMendsARollbackThatTheBackupsHaveStopped(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		reader := rollBackAllVoters(w, func() {
			w.backUpLogOf(w.Nodes()[0])
			w.Nodes()[3].crashAfterSync() // Its disk then says that the write was chosen.
		})
		w.Nodes()[0].mustRefuseOldData()
		reader.Start()
		w.awaitServing(w.Nodes()...)
		if !w.Nodes()[0].readsValue("new") {
			w.Failf("wrong answer: the reader's write is lost")
		}
	})
}

func TestR14TheBackupsStopARecoveryOfAnOldDiskAndARemovedVoter(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.cast()
		former, running := w.Nodes()[:2], w.Nodes()[2:]
		forgetful, removed := former[0], former[1]
		forgetful.set("k", "outdated")
		w.Run(time.Second)
		disk, file := forgetful.CopyDisk(), w.File()
		removed.Crash()
		w.awaitServing(w.Others(removed)...)
		running[0].Promote(running[1]).Must()
		w.Run(time.Second)
		running[0].RemoveMember(removed).Must()
		running[0].set("k", "new")
		w.backUpLogOf(running[0])

		w.expectFork(former...)
		split(former, running)
		w.Run(200 * ms) // for what is on its way to arrive
		forgetful.File, removed.File = file, file
		forgetful.restartOn(disk)
		removed.Start()
		for _, n := range running {
			n.Crash()
		}
		w.Run(2 * time.Second)
		err := w.Perch(file, "recover --yes", func(ctx context.Context, c *admin.Client) error {
			c.Unattended = true
			return c.Recover(ctx, func(_, _ []string) error { return nil })
		}).Wait(recoverWithin)
		if err == nil || !strings.Contains(err.Error(), "scheduled backups have writes") {
			w.Failf("wrong answer: the recovery ended with %v", err)
		}
		forgetful.mustRefuseOldData()
	})
}

func TestTheBackupsHoldUpNoRestartFromGoodDisks(t *testing.T) {
	for name, hangs := range map[string]bool{"up_to_date": false, "hung": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
				leader, _ := w.cast()
				leader.set("k", "new")
				w.backUpLogOf(leader).hangs = hangs
				for _, n := range w.Nodes() {
					n.Crash()
				}
				for _, n := range w.Voters() {
					n.Start()
				}
				w.Run(5 * time.Second)
				w.awaitServing(w.Voters()...)
			})
		})
	}
}

// The operator has accepted the loss, and the nodes stop again before they have written a new heartbeat.
func TestAHeartbeatFromBeforeARecoveryHoldsUpNoRestart(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		before := leader.Status().Lead.Ballot.Era.Tag()
		for _, n := range w.Nodes() {
			n.Crash()
		}
		leader.Start()
		others[0].Start()
		w.Run(2 * time.Second)
		leader.Recover()
		w.awaitServing(leader)
		others[1].Start()
		w.awaitServing(w.Nodes()...)
		*w.backUpLogOf(leader) = heartbeat{slot: 1 << 20, era: before}
		for _, n := range w.Nodes() {
			n.Crash()
		}
		for _, n := range w.Nodes() {
			n.Start()
		}
		w.awaitServing(w.Nodes()...)
	})
}
