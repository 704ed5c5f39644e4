package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A node that has stopped for good, as the old side of a fork, must not serve again because a file has gone.
func TestFindingsThatAreLostOrDamagedAreNotTakenForNone(t *testing.T) {
	for harm, do := range map[string]func(f folder) error{
		"lost":    func(f folder) error { return f.fs.Remove(f.path(findingsName)) },
		"emptied": func(f folder) error { return f.write(findingsName, nil) },
		"flipped": func(f folder) error { flip(t, f, f.path(findingsName), 3); return nil },
	} {
		options := testOptions(vfs.NewMem())
		d := start(t, options)
		d.fill(3, 10)
		must(t, d.Save([]*machine.Save{{Findings: &wire.Findings{Stop: &wire.Stop{Slot: 1}}}}))
		f := d.folder
		d.stop()
		must(t, do(f))
		s, err := Open(testDir, options)
		if err == nil {
			must(t, s.Close())
		}
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: the start gave %v", harm, err)
		}
	}
}

func TestFindingsOfAnEarlierReleaseAreMissedToo(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	d.fill(3, 10)
	must(t, d.folder.saveFindings([]*machine.Save{{Findings: &wire.Findings{Stop: &wire.Stop{Slot: 1}}}})) // with no note in the log
	d = d.restart()
	f, options := d.folder, d.options
	d.stop()
	must(t, f.fs.Remove(f.path(findingsName)))
	s, err := Open(testDir, options)
	if err == nil {
		must(t, s.Close())
	}
	if !errors.Is(err, ErrDamaged) {
		t.Errorf("the start gave %v", err)
	}
}
