package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// Every link takes 12 s for one voter's tail, which must reach the ballot's owner and come back.
func TestR14LongTailCrossesEachLinkOnce(t *testing.T) {
	takesLong(t)
	const crossing = 12 * time.Second
	for _, running := range []int{2, 3} { // With three, the voters restart by themselves.
		for holder := range running {
			t.Run(fmt.Sprintf("%d_run_and_number_%d_holds_it", running, holder), func(t *testing.T) {
				playSeeds(t, 1, even(3, 0, replica.Tuning{}), func(w *World) {
					voters := w.Nodes()[:running]
					leaveALongTail(voters[holder])
					w.narrowLinks(w.Links(), 2<<20/int(crossing/time.Second))
					for _, n := range voters {
						n.Start()
					}
					w.Run(3 * time.Second)
					if running == 2 {
						w.PerchRecover()
					}
					w.Await("the voters serve", 2*crossing+6*time.Second, func() bool { return all(voters, (*Node).Serving) })
					w.filters = nil
				})
			})
		}
	}
}

// A promise of 2 MiB is waited for as long as it would take at 64 KiB a second, and no longer.
func TestR14RestartGivesUpOnATailThatNeverComes(t *testing.T) {
	playSeeds(t, 1, even(3, 0, replica.Tuning{}), func(w *World) {
		holder := w.Nodes()[2]
		leaveALongTail(holder)
		w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) { return m.Body.Lane() == wire.LogLane, 0 })
		for _, n := range w.Nodes() {
			n.Start()
		}
		w.Run(5 * time.Second)
		first := holder.Status().Lead.Ballot
		if first.Quorum != wire.Disks || !holder.Status().Flags.Has(wire.LongTail) {
			w.Failf("the script has missed its case")
		}
		w.Await("another ballot begins", 35*time.Second, func() bool { return holder.Status().Lead.Ballot != first })
		w.filters = nil
		w.Await("the voters serve", 10*time.Second, func() bool { return all(w.Nodes(), (*Node).Serving) })
	})
}

// A long tail does not keep the command waiting for a source that is cut off.
func TestR14RecoveryLeavesOutASourceThatIsCutOffWithALongTail(t *testing.T) {
	playSeeds(t, 1, even(5, 0, replica.Tuning{}), func(w *World) {
		owner, rest := w.Nodes()[0], w.Nodes()[1:4]
		leaveALongTail(owner)
		w.narrowLinks(owner.Outbound(), 2<<20/12)
		owner.Start()
		for _, n := range rest {
			n.Start()
		}
		w.Run(3 * time.Second)
		w.PerchRecover()
		w.Await("it sends its tail", 5*time.Second, func() bool { return rest[0].Status().Recovery.Step == recovery.Staging })
		w.Run(time.Second)
		owner.Links().Cut(Drop)
		w.Await("the rest serve", 6*time.Second, func() bool { return all(rest, (*Node).Serving) })
		w.filters = nil
	})
}
