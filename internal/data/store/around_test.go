package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
)

func TestAScanAroundAGapSeesOneMoment(t *testing.T) {
	d := start(t, gatherOptions(vfs.NewMem()))
	for _, key := range []string{"a", "m", "mm", "n"} {
		d.put(key, []byte{})
	}
	d.save()
	for _, scan := range []struct{ from, want string }{{"", "an"}, {"", "nz"}, {"ma", "nz"}, {"o", "z"}} {
		got := ""
		d.ScanAround([]byte(scan.from), machine.Gap{From: []byte("m"), To: []byte("n")}, func(key, _ []byte) bool {
			if got += string(key); got == "a" {
				d.put("a", nil)
				d.put("z", []byte{})
				d.save()
				d.expectSaved(d.data)
			}
			return true
		})
		if got != scan.want {
			t.Errorf("from %q: got %q, want %q", scan.from, got, scan.want)
		}
	}
}
