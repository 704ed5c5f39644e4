package keeper

import (
	"os"
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// The disks are fakes. Like the store when it is short of room, they take writes and drop the log that they were to keep.
func TestEveryPositionOfALongOutageCanBeRestored(t *testing.T) {
	knownbug.Shows(t, "long-outage-of-the-backups-leaves-a-gap", "the kept log has gaps", func(t *testing.T) {
		const room = 50 // in entries
		w := newWorld(t)
		w.check(os.Rename(w.dir, w.dir+"-away"))
		for range 10 {
			w.rounds(1, everyone...)
			for _, n := range w.nodes {
				if w.slot > n.kept+room {
					n.isShort, n.trimmed = true, w.slot-room
				}
			}
		}
		w.check(os.Rename(w.dir+"-away", w.dir))
		w.rounds(20, everyone...)

		c := w.catalogs()[0]
		if c.Reach() != w.slot {
			t.Fatalf("the backups did not resume: %s", c)
		}
		if gaps := c.Gaps(c.Fulls[0].Last); len(gaps) > 0 {
			t.Errorf("the kept log has gaps: %v", gaps)
		}
	})
}
