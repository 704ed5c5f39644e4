package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/sublease"
	"github.com/perchdb/perch/internal/replica"
)

// A cache goes on renewing its sub-lease, with a key that it has hit, at a node whose disk has been replaced.
func TestAnEmptyNodeRejoinsWhileACacheRenewsAtIt(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		leader.set("k", "v")
		n := others[0]
		n.Crash()
		n.Links().Cut(Drop)
		n.Empty()
		for range 20 {
			account := n.process.lender.Account("", []string{""})
			account.Grant(n.process.clock().Mono, sublease.Position{})
			account.NoteHit([]byte("k"))
			w.Run(100 * ms)
		}
		n.mustRefuse("k")
		n.Links().Mend()
		w.Await("the empty node serves", 10*time.Second, n.Serving)
	})
}
