package store

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// overwrite is a write that goes by an input.
func (d *driver) overwrite(key, stated string) {
	d.CompareInput(d.slot+1, []byte(key), xxh3.HashString(key), []byte(stated), math.MaxInt)
	d.put(key, []byte("new"))
}

func TestAnInputIsComparedWithWhatItsWriteReplaces(t *testing.T) {
	d := start(t, spreadOptions(t, vfs.NewMem(), "all"))
	d.put("first", []byte("kept"))
	d.put("second", []byte("kept"))
	d.save()
	must(t, d.show(d.view.Load().state, d.slot)) // Those two are now only on the disk.
	d.view.Load().warm.Store(false)
	save := func() {
		d.queued.Checkpoint.Members = []wire.Member{{Node: "use-1"}}
		d.save()
	}
	d.put("hot", []byte("kept"))
	save()

	d.overwrite("hot", "kept")
	d.overwrite("first", "kept")
	d.overwrite("absent", "")
	save()
	if stats := d.Stats(); d.Contradictions() != 0 || stats.InputsCompared != 3 {
		t.Fatalf("of %d true inputs, %d were contradicted", stats.InputsCompared, d.Contradictions())
	}

	d.overwrite("hot", "")
	d.overwrite("second", "altered")
	save()
	d = d.restart()
	eventually(t, "the file is named", func() bool { return d.Contradicted() != "" })
	lines, err := d.folder.read(contradictedName)
	must(t, err)
	for _, want := range []string{`key "hot": the log had "", and this node "new"`, `key "second": the log had "altered", and this node "kept"`} {
		if !strings.Contains(string(lines), want) {
			t.Errorf("the file lacks %s:\n%s", want, lines)
		}
	}
	must(t, d.folder.fs.Remove(d.Contradicted()))
	eventually(t, "the file is forgotten", func() bool { return d.Contradicted() == "" })
}

// Pebble would read a whole filter for each, which took a tenth of a busy node's processor time.
func TestAColdInputIsComparedByWayOfTheCatalog(t *testing.T) {
	d := start(t, spreadOptions(t, vfs.NewMem(), "all"))
	d.fillBeyondMemory()
	cold := 0
	for d.inMemory(keyOf(cold)) {
		cold++
	}
	before := d.Stats()
	d.overwrite(keyOf(cold), "altered")
	d.save()
	if after := d.Stats(); d.Contradictions() != 1 || after.UnindexedMisses != before.UnindexedMisses {
		t.Errorf("%d contradictions, and %d reads through Pebble", d.Contradictions(), after.UnindexedMisses-before.UnindexedMisses)
	}
}

func TestTwoKeepersOfEachKeyReadTheirDisks(t *testing.T) {
	var state stateDB
	state.seed.Store(uint64(testSeed))
	members := []wire.Member{{Node: "a"}, {Node: "b"}, {Node: "c", Share: share.None}, {Node: "d", Share: shareOf(t, "1/2")}, {Node: "e", Share: shareOf(t, "2/2")}}
	state.latest.Store(&wire.Checkpoint{Members: members})
	for i := range 100 {
		key, checkers := fmt.Append(nil, i), 0
		for _, m := range members {
			if m.Share.Stores(testSeed, key) && state.isDiskChecker(m.Node, key, xxh3.Hash(key)) {
				checkers++
			}
		}
		if checkers != diskCheckers {
			t.Fatalf("key %s has %d checkers", key, checkers)
		}
	}
}
