package keeper

import (
	"os"
	"testing"
)

// The disks are fakes. Like the store when it is short of room, they take writes and drop the log that they were to keep.
func TestALongOutageLosesOnlyTheLogThatNoDiskHadRoomFor(t *testing.T) {
	const room = 50 // in entries
	w := newWorld(t)
	before := w.catalogs()[0].Reach()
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
	gaps := c.Gaps(c.Fulls[0].Last)
	if len(gaps) != 1 || gaps[0].After != before || gaps[0].Last != w.nodes["a"].trimmed {
		t.Errorf("the outage began after slot %d, and the disks have dropped the log through %d, but the gaps are %v", before, w.nodes["a"].trimmed, gaps)
	}
	if end := c.End(c.Fulls[len(c.Fulls)-1]).Last; end != w.slot {
		t.Errorf("a restore reaches slot %d of %d: %s", end, w.slot, c)
	}
}
