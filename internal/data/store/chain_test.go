package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A past is what a driver has had: the data as of each checkpoint, and the entry
// that ended up in each slot.
type past struct {
	data    map[wire.Slot]map[string]string
	entries map[wire.Slot]string
}

// write saves each slot twice, as when a new ballot replaces an entry.
func (p past) write(d *driver, slots int) {
	for range slots {
		d.queued.Entries = []wire.Entry{entryAt(d.slot+1, []byte("never chosen"))}
		d.save()
		d.put(keyOf(int(d.slot)), randomValue(40))
		p.data[d.slot], p.entries[d.slot] = maps.Clone(d.data), string(d.queued.Entries[0].Command)
		d.save()
	}
}

// check demands that a folder is called damaged, or else is true to some moment.
func (p past) check(t *testing.T, disk vfs.FS) (damaged bool) {
	s, err := Open(testDir, testOptions(disk))
	if errors.Is(err, ErrDamaged) {
		return true
	}
	must(t, err)
	d := &driver{Store: s, t: t, slot: slotOf(s.boot.Checkpoint)}
	defer d.stop()
	d.expectSaved(p.data[d.slot])
	for slot := wire.Slot(1); slot <= d.slot; slot++ {
		if entries := d.Entries(slot, 1); len(entries) > 0 && string(entries[0].Command) != p.entries[slot] {
			t.Fatalf("slot %d is settled, and a peer would be fed %q for it", slot, entries[0].Command)
		}
	}
	return false
}

func TestAFileThatLostItsSyncedEndGivesNoWrongAnswer(t *testing.T) {
	tool.SkipIfShort(t)
	flush := func(d *driver) { must(t, errors.Join(d.log.db.Flush(), d.view.Load().state.db.Flush())) }
	for name, live := range map[string]func(past, *driver){
		"flushed once": func(p past, d *driver) {
			p.write(d, 2)
			flush(d)
			p.write(d, 2)
		},
		"flushed often": func(p past, d *driver) {
			for range 3 {
				p.write(d, 2)
				flush(d)
			}
			p.write(d, 2)
		},
		"from a snapshot": func(p past, d *driver) {
			peer := start(t, testOptions(vfs.NewMem()))
			p.write(peer, 3)
			d.catchUp(peer)
			p.write(d, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := past{map[wire.Slot]map[string]string{}, map[wire.Slot]string{}}
			d := start(t, testOptions(vfs.NewMem()))
			live(p, d)
			f, state := d.folder, stateName(d.view.Load().state.generation)
			d.stop()
			if p.check(t, f.copyWith(t, "", nil)) {
				t.Fatal("the folder is damaged to begin with")
			}
			for _, database := range []string{logName, state} {
				for _, path := range slices.Concat(f.files(t, database, ".log"), []string{f.manifest(t, database)}) {
					p.checkEachCut(t, f, path)
				}
			}
		})
	}
}

// checkEachCut shortens a file, at steps that are smaller than any record.
func (p past) checkEachCut(t *testing.T, f folder, path string) {
	file, err := f.fs.Open(path)
	must(t, err)
	content, err := io.ReadAll(file)
	must(t, errors.Join(err, file.Close()))
	for end := 0; end < len(content); end += 23 {
		for how, rest := range map[string]int{"cut": 0, "zeroed": math.MaxInt} {
			t.Run(fmt.Sprint(strings.TrimPrefix(path, f.path()), " ", how, " at ", end), func(t *testing.T) {
				p.check(t, f.copyWith(t, path, slices.Concat(content[:end], make([]byte, min(rest, len(content)-end)))))
			})
		}
	}
}

// copyWith copies the folder to a new disk, with other content in one file if it is named.
func (f folder) copyWith(t testing.TB, path string, content []byte) vfs.FS {
	disk := vfs.NewMem()
	_, err := vfs.Clone(f.fs, disk, testDir, testDir)
	must(t, err)
	if path != "" {
		must(t, folder{disk, testDir}.write(strings.TrimPrefix(path, f.path()+"/"), content))
	}
	return disk
}

// Such a node would start as an empty one, without its log, yet claim a whole disk (R14).
func TestAStateThatLostAllItsWritesIsNotAnEmptyOne(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	d.queued.Vote = &wire.Vote{Whole: true}
	d.fill(200, 40)
	d.expectLossOfStateToShow()
}

// A start forgets the entries up to the checkpoint if the log has lost its end.
func TestALogThatForgetsEntriesRemembersTheFounding(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	d.queued.Vote = &wire.Vote{Whole: true}
	d.fill(200, 40)
	must(t, d.log.forget(d.slot))
	d.expectLossOfStateToShow()
}

func (d *driver) expectLossOfStateToShow() {
	t, f := d.t, d.folder
	d.stop()
	s, err := Open(testDir, testOptions(f.copyWith(t, f.files(t, stateName(0), ".log")[0], nil)))
	if err == nil {
		t.Errorf("it opens with checkpoint %v and vote %+v", s.boot.Checkpoint, s.boot.Vote)
		must(t, s.Close())
	} else if !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}
