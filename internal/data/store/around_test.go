package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
)

func TestAScansStampIsOfItsOwnMoment(t *testing.T) {
	d := start(t, gatherOptions(vfs.NewMem()))
	for _, want := range []string{"t= ", "t=1 k=1 ", "t=2 k=2 "} {
		got := ""
		d.ScanAround(nil, machine.Gap{From: []byte("m"), To: []byte("n"), Stamp: []byte("t")}, func(key, value []byte) bool {
			if got += string(key) + "=" + string(value) + " "; string(key) == "t" {
				next := []byte{'1' + byte(len(value))}
				d.put("k", next)
				d.slot++
				d.settle(machine.Mutation{Space: machine.Records, Key: []byte("t"), Value: next})
				d.save()
				d.expectSaved(d.data)
			}
			return true
		})
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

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
