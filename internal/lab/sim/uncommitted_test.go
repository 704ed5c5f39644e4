package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/recovery"
)

// A minority of the voters has old disks. Recoveries that count them are begun, overlap and fail, and none commits.
// The last one has a majority of good disks. The run is checked as strictly as one without any recovery.
func TestSeedsThatFailOnOldDisks(t *testing.T) {
	playRecoverySeeds(t, func(seed uint64, trace io.Writer, messages bool) Result {
		options := recoveryOptions(seed, trace, messages)
		options.Voters = []int{3, 3, 5}[seed%3]
		return Play(options, failOnOldDisks)
	}, "an attempt on an old disk was staged")
}

func failOnOldDisks(w *World) {
	voters := shuffled(w, w.Voters())
	half := len(voters) / 2
	forgetful, holder, laggards := voters[:half], voters[half], voters[half+1:]
	good := voters[half:]
	traffic := w.startTraffic()
	traffic.silence = 0.8
	w.Run(w.between(0, 2*time.Second))

	var old []*Disk
	for _, n := range forgetful {
		old = append(old, n.CopyDisk())
	}
	for _, n := range laggards {
		pick(w, n.Crash, func() { n.Links().Cut(Drop) })()
	}
	w.Run(w.between(time.Second, 4*time.Second))
	pick(w, holder.TrimLog, func() {})()
	for _, n := range w.Nodes() {
		pick(w, n.Crash, n.cutPower)()
	}
	w.Run(time.Second) // for what is on its way to arrive
	w.Links().Mend()
	for i, n := range forgetful {
		n.SwapDisk(old[i])
	}

	for range 1 + w.rand.IntN(4) {
		failWith(w, shuffled(w, pick(w, w.Voters(), where(w.Voters(), func(n *Node) bool { return n != holder })))[:half+1], forgetful)
	}
	for _, n := range forgetful {
		n.Crash()
	}
	for _, n := range good {
		n.Start()
	}
	w.Run(2 * time.Second)
	w.PerchRecover().Must()
	w.Heal()
	w.Run(w.between(0, 2*time.Second))
	traffic.stopped = true
}

// failWith runs only some voters, and has up to two commands get as far as they can without a commit.
func failWith(w *World, founders, forgetful []*Node) {
	for _, n := range w.Voters() {
		if !slices.Contains(founders, n) || w.chance(0.3) {
			pick(w, n.Crash, n.cutPower)()
		}
	}
	for _, n := range founders {
		n.Start()
	}
	w.Run(w.between(0, 2*time.Second))
	step := pick(w, recovery.Sealed, recovery.Staged, recovery.Staged)
	for range pick(w, 1, 1, 2) {
		command := w.PerchRecover()
		command.holdAt(step)
	}
	staged := w.Until(w.between(0, 5*time.Second), func() bool {
		return all(founders, func(n *Node) bool { return n.stepInLatestAttempt() == recovery.Staged })
	})
	isOld := func(n *Node) bool { return slices.Contains(forgetful, n) }
	w.probeIf(staged && slices.ContainsFunc(founders, isOld), "an attempt on an old disk was staged")
	w.awaitQuietOperators()
}
