package sim

import (
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

// Two voters of three are left, with good disks. Their link is narrow, and one of the disks is slow.
func TestR14RecoveryEndsOnANarrowLinkWithASlowDisk(t *testing.T) {
	playSeeds(t, 8, Options{Voters: 3, RoundTrip: 20 * ms}, func(w *World) {
		left := w.Nodes()[:2]
		if leader, _ := w.cast(); leader != left[0] {
			leader.MoveLeader(left[0]).Must()
		}
		w.Run(time.Second)
		for _, n := range w.Nodes() {
			n.Crash()
		}
		w.narrowLinks(left[0].Links(), 70<<10)
		left[0].SyncTime = 1500 * ms
		for _, n := range left {
			n.Start()
		}
		recoverEightTimes(w, left)

		// Patience then comes down again, which must not unseat a leader that has got over its slow start.
		w.Run(20 * time.Second)
		ballots := w.Counters().Ballots
		w.Run(40 * time.Second)
		if more := w.Counters().Ballots - ballots; more > 0 {
			w.Failf("no progress: the voters have gone on to %d more ballots", more)
		}
	})
}

func recoverEightTimes(w *World, left []*Node) {
	for range 8 {
		w.Run(3 * time.Second)
		w.PerchRecover()
		if w.Until(32*time.Second, allServe(left)) {
			return
		}
	}
	w.Failf("no progress: eight recoveries have failed")
}

// A voter must catch up on 5 MB for the recovery, and two others are equally near. It must take one copy, from one of them.
func TestR14RecoveryEndsAfterALaggardCatchesUpOnNarrowLinks(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, 1, 8, func(seed uint64, trace io.Writer) Result { // Half of the seeds showed a fault, so -short plays all.
		options := even(5, 0, replica.Tuning{})
		options.Seed, options.Trace, options.Messages = seed, trace, *messagesFlag
		return Play(options, recoverWithALaggard)
	})
}

func recoverWithALaggard(w *World) {
	left := crashWithALaggard(w, 100)
	w.narrowLinks(w.Links(), 70<<10)
	for _, n := range left {
		n.Start()
	}
	recoverEightTimes(w, left)
}
