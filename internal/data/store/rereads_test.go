package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/lab/tool"
)

func TestASetIsSealedBeforeItsRedoWouldReadTooMuch(t *testing.T) {
	tool.SkipIfShort(t)
	options := gatherOptions(vfs.NewMem())
	options.isCopy = true // so that no cataloguer changes the table's limit
	d := start(t, options).found()
	d.view.Load().table.Cede(d.options.tableSize())
	d.unpin()
	d.fill(1, 8)
	g := &d.state().gatherer
	sealsAfterReading := func(keys int) bool {
		before := g.open
		for i := range maxRereads * 11 / 10 {
			if key := keyOf(i % keys); xxh3.HashString(key)%rereadSampling == 0 { // The others would only take time.
				d.read(key)
			}
		}
		d.rereads.since = time.Time{}
		d.fill(1, 8)
		return g.open != before
	}
	if sealsAfterReading(1000) {
		t.Error("a few hot keys sealed the set")
	}
	if !sealsAfterReading(2 * maxRereads) {
		t.Error("the set stayed open")
	}
}
