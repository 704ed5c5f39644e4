package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestDisplacedWritesOutlastRestarts(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	for i, value := range []string{"one", "two\n\xff"} {
		d.put("k", []byte("v"))
		words := [][]byte{[]byte("SET"), []byte("k"), []byte(value)}
		d.queued.Displaced = []machine.Displaced{{Slot: wire.Slot(7 + i), Words: words}}
		d.save()
		d = d.restart()
	}
	got, err := d.folder.read(displacedName)
	must(t, err)
	const want = `slot 7: "SET" "k" "one"
slot 8: "SET" "k" "two\n\xff"
`
	if string(got) != want {
		t.Errorf("the file has\n%s", got)
	}
}
