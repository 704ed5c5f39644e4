package sim

import (
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/replica"
)

// strandBesideARemovedVoter has a recovery of four voters choose the removal of one, which alone starts and so sees that.
// The other three begin another attempt, and lose one of them. The two that are left are a majority
// of the true voters, but believe that there are four.
func strandBesideARemovedVoter(w *World) (removed, lost *Node, left []*Node) {
	leader, _ := w.cast()
	removed = w.Nodes()[0]
	rest := w.Others(removed)
	if leader == removed {
		leader.MoveLeader(rest[0]).Must()
		leader = rest[0]
	}
	leader.set("k", "v")
	w.Run(time.Second)
	for _, n := range w.Nodes() {
		keepInDoubt(n)
	}
	leader.RemoveMember(removed)
	w.Run(50 * ms)
	for _, n := range w.Nodes() {
		n.Crash()
	}
	w.Run(time.Second) // for what they sent to be gone
	w.filters = nil

	first, late := []*Node{rest[0], rest[1], removed}, rest[2]
	for _, n := range first {
		n.Start()
	}
	w.Run(3 * time.Second)
	command := w.PerchRecover()
	release := command.holdAt(recovery.Committed)
	w.awaitStep(recovery.Committed, first...)
	command.keepOrdersFrom(rest...)
	w.Run(100 * ms)
	split([]*Node{removed}, rest)
	release()
	w.Await("the removed voter sees its removal chosen", 10*time.Second, func() bool { return len(removed.Status().Members) == 3 })
	w.interruptCommands()

	late.Start()
	w.Run(3 * time.Second)
	command = w.PerchRecover()
	command.Filter = func(to *Node, _ string, _ bool) (bool, time.Duration) { return to == removed, 0 }
	command.failAt(pick(w, recovery.Sealed, recovery.Staged), rest...)
	lost = pick(w, rest...)
	lost.Crash()
	w.Run(time.Second)
	w.filters = nil
	w.Links().Mend()
	w.Run(3 * time.Second)
	return removed, lost, w.Others(removed, lost)
}

// Three good disks of four run, and two of them are a majority of the three voters that remain.
func TestR14RecoveryGoesOnBesideAVoterThatAloneSawItsRemoval(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) {
		_, _, left := strandBesideARemovedVoter(w)
		w.recoverFrom(left...)
		left[0].get("k")
	})
}

// The seed that first showed it. Any change to the protocol may move its draws.
func TestSeedThatStrandsARecoveryBesideARemovedVoter(t *testing.T) {
	playAll(t, 27040421, 1, func(seed uint64, trace io.Writer) Result { return recoverAfterChanges(seed, trace, *messagesFlag) })
}

// There are two ways on: a backup from the folders that are left, and a recovery with the third voter.
func TestR14WaysOnBesideAVoterThatAloneSawItsRemoval(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) {
		removed, lost, left := strandBesideARemovedVoter(w)
		disks := []*Disk{left[0].CopyDisk(), left[1].CopyDisk(), removed.CopyDisk()}
		if !w.salvage(disks...)["k"] || !w.salvage(disks[:2]...)["k"] {
			w.Failf("wrong answer: the backup lacks an acknowledged write")
		}
		w.recoverFrom(lost, left[0], left[1])
		w.nothingWasSetAside()
		lost.get("k")
	})
}

// Nodes restart, return or are cut off at any moment around the recovery.
func TestSeedsThatRecoverBesideARemovedVoter(t *testing.T) {
	recoverBesideARemovedVoter(t, 6*time.Second, 14*time.Second)
}

// These faults come while the command is still at work.
func TestSeedsThatStrikeARecoveryBesideARemovedVoter(t *testing.T) {
	recoverBesideARemovedVoter(t, 0, 2*time.Second)
}

func recoverBesideARemovedVoter(t *testing.T, firstFault, orAsLateAs time.Duration) {
	playRecoverySeeds(t, func(seed uint64, trace io.Writer, messages bool) Result {
		options := even(4, 0, replica.Tuning{})
		options.Seed, options.Trace, options.Messages = seed, trace, messages
		return Play(options, func(w *World) {
			_, lost, left := strandBesideARemovedVoter(w)
			w.PerchRecover()
			w.Run(w.between(firstFault, orAsLateAs))
			for range 4 {
				switch n := pick(w, w.Nodes()...); {
				case n.halted:
				case w.chance(0.3):
					n.Links().Cut(pick(w, Drop, Hold))
				case n == lost && n.process == nil:
					n.Start()
				default:
					n.restart()
				}
				w.Run(w.scale(10*ms, 3*time.Second))
			}
			w.interruptCommands()
			w.Links().Mend()
			w.Run(3 * time.Second)
			_ = w.recoverWithFile(w.Nodes()).Wait(recoverWithin) // It refuses if they need no help.
			w.awaitServing(left...)
			w.nothingWasSetAside()
			mustHaveTheWrite(left[0])
		})
	})
}
