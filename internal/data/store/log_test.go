package store

import (
	"math"
	"reflect"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Whatever runs the entries fall into, each slot holds what was last saved in it.
func TestTheLogAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		d := start(t, testOptions(vfs.NewMem()))
		defer func() { d.stop() }()
		must(t, d.Save([]*machine.Save{{Checkpoint: &wire.Checkpoint{Cluster: 1}}})) // as founding does
		want := map[wire.Slot]wire.Entry{}
		var forgotten, highest, serial int
		draw := func(r *rapid.T) (save *machine.Save) {
			save = &machine.Save{}
			first := min(highest+1, rapid.IntRange(forgotten+1, highest+10).Draw(r, "first"))
			for i := range rapid.IntRange(0, 8).Draw(r, "count") {
				serial++
				padding := make([]byte, rapid.SampledFrom([]int{0, runBytes / 3}).Draw(r, "size"))
				e := entryAt(wire.Slot(first+i), strconv.AppendInt(padding, int64(serial), 10))
				save.Entries, want[e.Slot], highest = append(save.Entries, e), e, max(highest, first+i)
			}
			return save
		}
		r.Repeat(map[string]func(*rapid.T){
			"save": func(r *rapid.T) { must(t, d.SaveLog([]*machine.Save{draw(r), draw(r)})) },
			"forget": func(r *rapid.T) {
				forgotten = rapid.IntRange(forgotten, highest).Draw(r, "through")
				must(t, d.log.forget(wire.Slot(forgotten)))
				must(t, d.SaveState([]*machine.Save{{Checkpoint: &wire.Checkpoint{Cluster: 1, Slot: wire.Slot(forgotten)}}}))
			},
			"restart": func(*rapid.T) { d = d.restart() },
			"": func(r *rapid.T) {
				from := rapid.IntRange(1, highest+1).Draw(r, "from")
				var rest []wire.Entry
				for slot := from; from > forgotten && slot <= highest; slot++ {
					rest = append(rest, want[wire.Slot(slot)])
				}
				if got := d.Entries(wire.Slot(from), math.MaxInt); !reflect.DeepEqual(got, rest) {
					r.Fatalf("the %d entries from slot %d are not the %d saved", len(got), from, len(rest))
				}
			},
		})
	})
}
