package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

// The only voter is rolled back, so that a reader has the last copy of a write. When the reader returns,
// the voter's lineage no longer reaches back to it, and no change of members shows the difference.
func TestR21ASnapshotSetsAsideWhatItCannotBeComparedWith(t *testing.T) {
	playSeeds(t, 2, even(1, 1, replica.Tuning{KeepEntries: 4}), func(w *World) {
		voter, others := w.cast()
		reader := others[0]
		disk := voter.CopyDisk()
		voter.set("k", "only at the reader")
		w.Run(time.Second)
		reader.crashAfterSync()
		w.expectFork()
		w.Run(200 * ms) // for what is on its way to arrive
		voter.restartOn(disk)
		w.awaitServing(voter)
		for range 10 {
			voter.set("other", w.unique())
		}
		ageLineage(w, []*Node{voter})
		voter.TrimLog()
		reader.Start()
		w.awaitServing(reader)
		if w.probes["kept a copy of its data"] != 1 {
			w.Failf("wrong answer: a snapshot has destroyed the last copy of a write")
		}
	})
}
