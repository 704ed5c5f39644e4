package sim

import (
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// The two good disks are far apart, and both are near a reader. The recovery must not
// carry the log that both have.
func TestR14ARecoveryThatAVoterHearsOfAtSecondHand(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		w.cast()
		n := w.Nodes()
		owner, emptied, far := n[0], n[1], n[2]
		Between(owner, far).Slow(80 * ms)
		load := w.StartLoad("k:", 20*ms, n)
		w.Run(2 * time.Second)
		load.Stop()
		owner.restart()
		emptied.Crash()
		emptied.restartOn(&Disk{})
		w.Run(5 * time.Second)
		brought := 0
		w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			if p, ok := m.Body.(*wire.Page); ok && len(p.Entries) > 0 && p.Entries[0].Slot <= w.Node(m.To).Status().Chosen {
				brought = len(p.Entries)
			}
			return false, 0
		})
		owner.Recover().Must()
		w.awaitServing(n...)
		if brought > 0 {
			w.Failf("too slow: a page brought %d entries that its receiver had", brought)
		}
	})
}

// The seed that showed it.
func TestR14ARecoveryThatASeedHeardOfAtSecondHand(t *testing.T) {
	playAll(t, 28302934, 1, func(seed uint64, trace io.Writer) Result { return Chaos(seed, trace, false) })
}

// One voter hears of the recovery from another, and never hears its owner. The owner hears it, and waits for its promise.
func TestR14ARecoveryBesideAVoterThatCannotHearItsOwner(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		n := w.Nodes()
		n[0].set("k", "acknowledged")
		w.Run(time.Second)
		for _, node := range n {
			node.Crash()
		}
		From(n[:1], n[2:4]).Cut(Drop)
		From(n[1:2], n[3:4]).Cut(Drop)
		for _, node := range n[:4] {
			node.Start()
		}
		w.Run(5 * time.Second)
		n[0].Recover().Must()
		w.Await("the recovery ends", 8*time.Second, n[1].Serving)
	})
}
