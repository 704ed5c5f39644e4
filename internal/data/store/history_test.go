package store

import (
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestHistoryOutlivesARestartUnlessItIsDamaged(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	want := machine.History{Processes: []wire.Incarnation{1, 1<<64 - 1}, Since: 7}
	must(t, d.Save([]*machine.Save{{History: &want}}))
	d = d.restart()
	if got := d.Boot().History; !reflect.DeepEqual(got, want) {
		t.Errorf("booted with %+v", got)
	}
	must(t, d.folder.write(historyName, []byte("{\"processes\":[2],\"since\":7}\n00000000\n")))
	d = d.restart()
	if got := d.Boot().History; !reflect.DeepEqual(got, machine.History{Since: 1}) {
		t.Errorf("a damaged file was read as %+v", got)
	}
	must(t, d.folder.fs.Remove(d.folder.path(historyName)))
	if got := d.restart().Boot().History; !reflect.DeepEqual(got, machine.History{}) {
		t.Errorf("an earlier release's folder was read as %+v", got)
	}
}

func TestALostHistoryIsToldFromOneThatWasNeverKept(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	must(t, d.Save([]*machine.Save{{Checkpoint: &wire.Checkpoint{Cluster: 1}}}))
	d = d.restart()
	if got := d.Boot().NextHistory(1); got.Since != 0 {
		t.Errorf("an earlier release's folder goes on with %+v", got)
	}
	must(t, d.Save([]*machine.Save{{History: &machine.History{Processes: []wire.Incarnation{1}, Since: 7}}}))
	must(t, d.folder.fs.Remove(d.folder.path(historyName)))
	want := machine.History{Processes: []wire.Incarnation{2}, Since: 1}
	if got := d.restart().Boot().NextHistory(2); !reflect.DeepEqual(got, want) {
		t.Errorf("a folder that has lost the file goes on with %+v", got)
	}
}
