package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// spoilings change a write-ahead log whose last batch begins at an offset.
var spoilings = map[string]func(wal []byte, last int) []byte{
	"a flipped bit": func(wal []byte, last int) []byte { wal[last+longWALHeader+markOffset] ^= 1; return wal },
	"zeros":         func(wal []byte, last int) []byte { clear(wal[last:]); return wal },
	"a cut":         func(wal []byte, last int) []byte { return wal[:last] },
}

// This write is too large to have a copy.
func TestASoleVoterTellsADamagedLastWriteFromATornOne(t *testing.T) {
	disk := vfs.NewCrashableMem()
	options := testOptions(disk)
	options.Irreplaceable = true
	d := start(t, options)
	d.foundAt(version.LogCopies)
	d = d.restart()
	name, _, err := d.folder.newestWAL(logName)
	must(t, err)
	before, err := d.folder.read(name)
	must(t, err)
	countBefore, err := d.folder.read(syncedName)
	must(t, err)
	d.queued.Entries = []wire.Entry{entryAt(2, make([]byte, copyPlaceSize))}
	d.save()

	for how, spoil := range spoilings {
		for _, wasSynced := range []bool{true, false} {
			options.FS = disk.CrashClone(vfs.CrashCloneCfg{}) // a power cut
			f := folder{options.FS, testDir}
			wal, err := f.read(name)
			must(t, err)
			must(t, f.write(name, spoil(wal, len(before))))
			if !wasSynced {
				must(t, f.write(syncedName, countBefore))
			}
			for range 2 { // A start that is refused must not hide the loss.
				s, err := Open(testDir, options)
				if err == nil {
					must(t, s.Close())
				}
				if !wasSynced {
					must(t, err)
				} else if !errors.Is(err, ErrDamaged) {
					t.Errorf("with %s in a synced write, Open returned %v", how, err)
				}
			}
		}
	}
}

// soleVoter has synced so often that its write-ahead log lies over zeros.
type soleVoter struct {
	*driver
	wal    string
	starts map[wire.Slot]int // where each entry's batch begins in that
}

func startSoleVoter(t *testing.T, disk vfs.FS) *soleVoter {
	return startSoleVoterAt(t, disk, version.LogCopies)
}

func (d *driver) foundAt(level wire.Level) {
	d.put(keyOf(0), randomValue(10))
	d.queued.Checkpoint.Levels.Active = level
	d.save()
}

func startSoleVoterAt(t *testing.T, disk vfs.FS, level wire.Level) *soleVoter {
	v := &soleVoter{driver: start(t, soleOptions(disk)), starts: map[wire.Slot]int{}}
	v.foundAt(level)
	v.driver = v.restart()
	var err error
	v.wal, _, err = v.folder.newestWAL(logName)
	must(t, err)
	for slot := wire.Slot(2); slot < 80; slot++ {
		v.saveEntry(t, slot, 10)
	}
	if wal, _ := v.folder.read(v.wal); !bytes.HasSuffix(wal, make([]byte, 16<<10)) {
		t.Fatal("there are no zeros ahead of the log")
	}
	return v
}

func soleOptions(disk vfs.FS) Options {
	options := testOptions(disk)
	options.Irreplaceable = true
	options.Memory, options.LogRetention = 256<<20, 64<<20 // for one write-ahead log throughout
	return options
}

func (v *soleVoter) saveEntry(t *testing.T, slot wire.Slot, size int) {
	wal, err := v.folder.read(v.wal)
	must(t, err)
	v.starts[slot] = len(bytes.TrimRight(wal, "\x00")) // No batch ends in a zero, once the log is founded.
	must(t, v.SaveLog([]*machine.Save{{Entries: []wire.Entry{entryAt(slot, ofSize(size)(0))}}}))
}

// lastEntry opens a folder twice, since a start must leave what the next one needs.
func lastEntry(t *testing.T, disk *vfs.MemFS) (last wire.Slot, err error) {
	for i := range 2 {
		s, again := Open(testDir, soleOptions(disk))
		if i > 0 && (again == nil) != (err == nil) {
			t.Errorf("one start returned %v, and the next %v", err, again)
		}
		if err = again; err == nil {
			entries := s.Boot().Entries
			last = entries[len(entries)-1].Slot
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			must(t, s.Close())
		}
	}
	return last, err
}

func spoilWAL(t *testing.T, disk vfs.FS, name string, spoil func([]byte, int) []byte, at int) {
	f := folder{disk, testDir}
	wal, err := f.read(name)
	must(t, err)
	must(t, f.write(name, spoil(wal, at)))
}

func TestASoleVoterGetsItsLastTwoWritesBackAndMissesNoOther(t *testing.T) {
	disk := vfs.NewCrashableMem()
	v := startSoleVoter(t, disk)
	for how, spoil := range spoilings {
		for from := wire.Slot(77); from < 80; from++ {
			crashed := disk.CrashClone(vfs.CrashCloneCfg{})
			spoilWAL(t, crashed, v.wal, spoil, v.starts[from])
			mayMend := from == 79 || from == 78 && how != "a flipped bit"
			if last, err := lastEntry(t, crashed); mayMend && last != 79 || !mayMend && !errors.Is(err, ErrDamaged) {
				t.Errorf("with %s in slot %d of 79, the log ends at %d: %v", how, from, last, err)
			}
		}
	}
}

func TestADamagedCopyIsNotPutBack(t *testing.T) {
	disk := vfs.NewCrashableMem()
	v := startSoleVoter(t, disk)
	crashed := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	spoilWAL(t, crashed, v.wal, spoilings["zeros"], v.starts[79])
	spoilWAL(t, crashed, syncedName, func(file []byte, _ int) []byte { return bytes.ReplaceAll(file, []byte("vvv"), []byte("www")) }, 0)
	if last, err := lastEntry(t, crashed); !errors.Is(err, ErrDamaged) {
		t.Errorf("the log ends at %d: %v", last, err)
	}
}

// An earlier release knows no copies, and takes a longer file for a damaged one. It may start on any folder below
// version.LogCopies, and on one whose rise to that level a power cut has undone.
func TestWhileAnEarlierReleaseMayStartTheCountAloneShowsEveryBatch(t *testing.T) {
	disk := vfs.NewCrashableMem()
	v := startSoleVoterAt(t, disk, version.LogCopies-1)
	v.stop()
	s, err := openIdle(testDir, soleOptions(disk))
	must(t, err)
	raised := &wire.Checkpoint{Slot: 2, Levels: wire.Levels{Active: version.LogCopies}}
	must(t, s.SaveState([]*machine.Save{{Checkpoint: raised}}))
	for _, slot := range []wire.Slot{80, 81} {
		must(t, s.SaveLog([]*machine.Save{{Entries: []wire.Entry{entryAt(slot, []byte("acknowledged"))}}}))
	}
	file, err := folder{disk.CrashClone(vfs.CrashCloneCfg{}), testDir}.read(syncedName)
	if want := withChecksum(fmt.Appendf(nil, "%020d", s.log.last.Load())); !bytes.Equal(file, want) {
		t.Errorf("after a power cut the file has %.40q, and not %q: %v", file, want, err)
	}
	must(t, s.Close())
}

// Each case is a power cut, a log that has lost its end, and damage to one more file. Without copies the store
// syncs its count after each batch, as earlier releases do.
func TestCopiesHideNoLossThatTheCountAloneShows(t *testing.T) {
	harms := map[string]func(f folder, name string){
		"missing": func(f folder, name string) { _ = f.fs.Remove(f.path(name)) },
		"zeroed": func(f folder, name string) {
			file, _ := f.read(name)
			must(t, f.write(name, make([]byte, len(file))))
		},
		"cut": func(f folder, name string) {
			file, _ := f.read(name)
			must(t, f.write(name, file[:min(len(file)/2, sectorSize)]))
		},
	}
	var disks [2]*vfs.MemFS
	var voters [2]*soleVoter
	for i, level := range []wire.Level{version.LogCopies - 1, version.LogCopies} {
		disks[i] = vfs.NewCrashableMem()
		voters[i] = startSoleVoterAt(t, disks[i], level)
		disks[i] = disks[i].CrashClone(vfs.CrashCloneCfg{})
	}
	const withoutCopies, withCopies = 0, 1
	isSilent := func(i int, from wire.Slot, name, harm string) bool {
		crashed := disks[i].CrashClone(vfs.CrashCloneCfg{})
		spoilWAL(t, crashed, voters[i].wal, spoilings["zeros"], voters[i].starts[from])
		harms[harm](folder{crashed, testDir}, name)
		last, err := lastEntry(t, crashed)
		return err == nil && last < 79
	}
	names, err := disks[withCopies].List(voters[withCopies].folder.path())
	must(t, err)
	for _, name := range names {
		if name == logName || strings.HasPrefix(name, statePrefix) {
			continue
		}
		for harm := range harms {
			for _, from := range []wire.Slot{70, 79} {
				if isSilent(withCopies, from, name, harm) && (name != syncedName || !isSilent(withoutCopies, from, name, harm)) {
					t.Errorf("with %s %s, the writes from slot %d of 79 are lost unnoticed", name, harm, from)
				}
			}
		}
	}
}

func TestASoleVoterDoesNotStartWithoutItsCount(t *testing.T) {
	harms := map[string]func(f folder){
		"missing": func(f folder) { must(t, f.fs.Remove(f.path(syncedName))) },
		"empty":   func(f folder) { must(t, f.write(syncedName, nil)) },
		"zeroed": func(f folder) {
			spoilWAL(t, f.fs, syncedName, func(file []byte, _ int) []byte { clear(file[:countSize]); return file }, 0)
		},
	}
	for _, level := range []wire.Level{version.LogCopies - 1, version.LogCopies} {
		disk := vfs.NewCrashableMem()
		v := startSoleVoterAt(t, disk, level)
		v.saveEntry(t, 80, copyPlaceSize) // It has no copy, and the two before it have.
		for how, harm := range harms {
			for _, from := range []wire.Slot{70, 80} {
				crashed := disk.CrashClone(vfs.CrashCloneCfg{})
				spoilWAL(t, crashed, v.wal, spoilings["zeros"], v.starts[from])
				spoilWAL(t, crashed, markName, spoilings["zeros"], 0)
				harm(folder{crashed, testDir})
				if last, err := lastEntry(t, crashed); errors.Is(err, ErrDamaged) != (level == version.LogCopies) {
					t.Errorf("at level %d, with the count %s and zeros from slot %d of 80, the log ends at %d: %v", level, how, from, last, err)
				}
			}
		}
	}
}

func TestTheLogAloneShowsTheLevelThatNeedsACount(t *testing.T) {
	disk := vfs.NewCrashableMem()
	v := startSoleVoterAt(t, disk, 0)
	raised := entryAt(80, []byte("acknowledged"))
	raised.Level = version.LogCopies
	must(t, v.SaveLog([]*machine.Save{{Entries: []wire.Entry{raised}}}))
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	must(t, crashed.Remove(v.folder.path(syncedName)))
	if last, err := lastEntry(t, crashed); !errors.Is(err, ErrDamaged) {
		t.Errorf("the log ends at %d: %v", last, err)
	}
}

// The node has other voters by now, and only the copies show the loss.
func TestADamagedMarkOrCountHidesNoLostWrite(t *testing.T) {
	disk := vfs.NewCrashableMem()
	v := startSoleVoter(t, disk)
	for _, from := range []wire.Slot{70, 79} {
		crashed := disk.CrashClone(vfs.CrashCloneCfg{})
		spoilWAL(t, crashed, v.wal, spoilings["zeros"], v.starts[from])
		spoilWAL(t, crashed, markName, spoilings["zeros"], 0)
		spoilWAL(t, crashed, syncedName, func(file []byte, _ int) []byte { clear(file[:sectorSize]); return file }, 0)
		s, err := openIdle(testDir, testOptions(crashed))
		must(t, err)
		if hasLast := len(s.Entries(79, 1)) > 0; hasLast != (from == 79) || s.LogIsCut() == hasLast {
			t.Errorf("with zeros from slot %d of 79, the log has its end: %v, and counts as cut: %v", from, hasLast, s.LogIsCut())
		}
		must(t, s.Close())
	}
}

func TestAPowerCutLeavesNoNewFolderWithoutACount(t *testing.T) {
	disk := vfs.NewCrashableMem()
	d := start(t, testOptions(disk))
	d.foundAt(version.LogCopies)
	s, err := Open(testDir, soleOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
	must(t, err)
	must(t, s.Close())
}

func TestACopyOfASoleVotersFolderIsCutWithoutItsCount(t *testing.T) {
	for _, otherVotes := range []bool{false, true} {
		dir := t.TempDir()
		d := startIn(t, dir, testOptions(vfs.Default))
		d.put(keyOf(0), randomValue(10))
		d.queued.Checkpoint.Levels.Active = version.LogCopies
		d.queued.Checkpoint.Members = []wire.Member{{Node: "other", Voter: otherVotes}, {Node: wire.NodeID(d.Node()), Voter: true}}
		d.save()
		path := d.folder.path(syncedName)
		d.stop()
		must(t, os.Remove(path))
		copied, err := OpenCopy(dir, t.TempDir(), false, testOptions(vfs.Default))
		must(t, err)
		if copied.LogIsCut() == otherVotes {
			t.Errorf("both are %v: that another node votes, and that the log counts as cut", otherVotes)
		}
		must(t, copied.Close())
	}
}

func TestTheCountSoonShowsWhatTheCopiesDo(t *testing.T) {
	for name, settle := range map[string]func(*soleVoter){
		"the chores": func(v *soleVoter) { must(t, v.chores(time.Now())) },
		"a stop":     func(v *soleVoter) { v.stop() },
	} {
		disk := vfs.NewCrashableMem()
		v := startSoleVoter(t, disk)
		want := v.log.last.Load()
		settle(v)
		if got, _, err := (folder{disk.CrashClone(vfs.CrashCloneCfg{}), testDir}).syncedBatches(); got < want {
			t.Errorf("after %s and a power cut, the count is %d of %d: %v", name, got, want, err)
		}
	}
}

// The node has other voters by now, so it starts with what is left of its log.
func TestACopyDoesNotOutliveTheLogsLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	v := startSoleVoter(t, disk)
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	spoilWAL(t, crashed, v.wal, spoilings["zeros"], v.starts[70])
	s, err := openIdle(testDir, testOptions(crashed))
	must(t, err)
	must(t, s.SaveLog([]*machine.Save{{History: &machine.History{Since: 30}}}))
	must(t, s.Close())
	s, err = openIdle(testDir, testOptions(crashed))
	must(t, err)
	if s.LogIsCut() {
		t.Error("the log still counts as cut")
	}
	must(t, s.Close())
}

func TestATornCopyLeavesTheOneBefore(t *testing.T) {
	disk := vfs.NewCrashableMem()
	v := startSoleVoter(t, disk)
	v.saveEntry(t, 80, 1000)
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	spoilWAL(t, crashed, v.wal, spoilings["zeros"], v.starts[79])
	spoilWAL(t, crashed, syncedName, func(copies []byte, _ int) []byte {
		return bytes.Replace(copies, ofSize(sectorSize)(0), make([]byte, sectorSize), 1)
	}, 0)
	if last, err := lastEntry(t, crashed); last != 79 {
		t.Errorf("the log ends at %d: %v", last, err)
	}
}

func TestASoleVoterLosesNoWriteUnnoticedToAPowerCutAtAnyPoint(t *testing.T) {
	c := &crasher{MemFS: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(3, 4))}
	var records atomic.Bool
	v := startSoleVoter(t, errorfs.Wrap(c, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if records.Load() {
			return c.record(op)
		}
		return nil
	})))
	c.done.Store(79)
	records.Store(true)
	for i, size := range []int{10, 9 << 10, 40 << 10, copyPlaceSize, 9 << 10, 9 << 10, 10} {
		v.saveEntry(t, wire.Slot(80+i), size)
		c.done.Store(uint64(80 + i))
	}
	records.Store(false)
	for i, crash := range c.crashes {
		damaged := crash.disk.CrashClone(vfs.CrashCloneCfg{})
		if last, err := lastEntry(t, crash.disk); last < crash.done {
			t.Errorf("crash %d: the log ends at %d, and %d was saved: %v", i, last, crash.done, err)
		}
		spoilWAL(t, damaged, v.wal, spoilings["zeros"], v.starts[crash.done])
		if last, err := lastEntry(t, damaged); last < crash.done && !errors.Is(err, ErrDamaged) {
			t.Errorf("crash %d, with damage: the log ends at %d, and %d was saved: %v", i, last, crash.done, err)
		}
	}
}

func TestAPowerCutWhileACopyIsPutBackLosesNothing(t *testing.T) {
	disk := vfs.NewCrashableMem()
	v := startSoleVoter(t, disk)
	c := &crasher{MemFS: disk.CrashClone(vfs.CrashCloneCfg{}), random: rand.New(rand.NewPCG(5, 6))}
	spoilWAL(t, c.MemFS, v.wal, spoilings["zeros"], v.starts[79])
	s, err := openIdle(testDir, soleOptions(errorfs.Wrap(c, errorfs.InjectorFunc(c.record))))
	must(t, err)
	must(t, s.Close())
	for i, crash := range c.crashes {
		if s, err = openIdle(testDir, soleOptions(crash.disk)); err != nil {
			t.Fatalf("crash %d: %v", i, err)
		}
		if len(s.Entries(79, 1)) == 0 {
			t.Errorf("crash %d has lost the last write", i)
		}
		must(t, s.Close())
	}
}

func TestACopyOfAFolderHasASoleVotersLastWrite(t *testing.T) {
	dir := t.TempDir()
	s := startIn(t, dir, soleOptions(vfs.Default))
	s.foundAt(version.LogCopies)
	must(t, s.chores(time.Now()))
	name, _, err := s.folder.newestWAL(logName)
	must(t, err)
	before, err := s.folder.read(name)
	must(t, err)
	must(t, s.SaveLog([]*machine.Save{{Entries: []wire.Entry{entryAt(2, []byte("acknowledged"))}}}))
	path := s.folder.path(name)
	s.stop()
	must(t, os.Truncate(path, int64(len(before))))
	copied, err := OpenCopy(dir, t.TempDir(), false, testOptions(vfs.Default))
	must(t, err)
	if copied.LogIsCut() || len(copied.Entries(2, 1)) == 0 {
		t.Error("the copy lacks the write")
	}
	must(t, copied.Close())
}

func TestACopyOfAFolderShowsADamagedLastWrite(t *testing.T) {
	for how, spoil := range spoilings {
		dir := t.TempDir()
		s, err := Open(dir, testOptions(vfs.Default))
		must(t, err)
		name, _, err := s.folder.newestWAL(logName)
		must(t, err)
		before, err := s.folder.read(name)
		must(t, err)
		must(t, s.log.forget(1))
		must(t, s.Close())
		wal, err := s.folder.read(name)
		must(t, err)
		must(t, os.WriteFile(s.folder.path(name), spoil(wal, len(before)), 0o600))

		copied, err := OpenCopy(dir, t.TempDir(), false, testOptions(vfs.Default))
		must(t, err)
		if !copied.LogIsCut() {
			t.Errorf("%s went unnoticed", how)
		}
		must(t, copied.Close())
	}
}

func TestTheCountIsSyncedWhileANodeVotesAlone(t *testing.T) {
	s, err := openIdle(testDir, testOptions(vfs.NewMem()))
	must(t, err)
	self := wire.Member{Node: wire.NodeID(s.options.Node), Voter: true}
	for _, otherVotes := range []bool{false, true, false} {
		must(t, s.noteVoters(&wire.Checkpoint{Members: []wire.Member{self, {Node: "other", Voter: otherVotes}}}))
		if s.log.receipt.isDurable.Load() == otherVotes {
			t.Errorf("both are %v: that another node votes, and that the count is synced", otherVotes)
		}
	}
	must(t, s.Close())
}

// The store has no chores here, and its buffer never fills. Either would sync a write that SaveLog had not.
func TestASavedEntryOutlastsAPowerCutThatComesAtOnce(t *testing.T) {
	disk := vfs.NewCrashableMem()
	d := start(t, testOptions(disk))
	d.fill(1, 10)
	d.stop()
	s, err := openIdle(testDir, testOptions(disk))
	must(t, err)
	for slot := wire.Slot(2); slot < 5; slot++ {
		must(t, s.SaveLog([]*machine.Save{{Entries: []wire.Entry{entryAt(slot, []byte("command"))}}}))
		after, err := Open(testDir, testOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
		must(t, err)
		if len(after.Entries(slot, 1<<10)) != 1 {
			t.Errorf("lost write: the log lacks slot %d", slot)
		}
		must(t, after.Close())
	}
	must(t, s.Close())
}
