package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func noHead(machine.Scanner) (uint64, string) { return 0, "" }

func (d *driver) backUp(from backup.Place) []byte {
	var file bytes.Buffer
	must(d.t, d.WriteBackup(d.t.Context(), &file, from, noHead))
	return file.Bytes()
}

func (d *driver) restore(file []byte, from backup.Place) error {
	staged, err := d.StageBackup(d.t.Context(), bytes.NewReader(file), from, wire.Checkpoint{Cluster: 2})
	if err != nil {
		return err
	}
	return staged.Install()
}

func (d *driver) hasEntry(slot wire.Slot) bool {
	entries, _, err := d.log.read(slot, 1)
	must(d.t, err)
	return len(entries) > 0
}

// outgrowRetention writes a hundred times the log that offering keeps, and trims it.
func (d *driver) outgrowRetention() {
	d.fill(400, 4<<10)
	must(d.t, d.log.db.Flush())
	must(d.t, d.chores(time.Now()))
}

// offering returns a store that has just sent a snapshot as of slot 10.
func offering(t *testing.T) (*driver, *smallDisk) {
	disk := &smallDisk{FS: vfs.NewMem()}
	options := testOptions(disk)
	options.LogRetention = 16 << 10
	d := start(t, options)
	d.fill(10, 10)
	start(t, testOptions(vfs.NewMem())).catchUp(d)
	return d, disk
}

func TestTheLogAfterASnapshotIsKeptWhileTheDiskHasRoom(t *testing.T) {
	d, disk := offering(t)
	d.outgrowRetention()
	if !d.hasEntry(11) {
		t.Fatal("the peer needs another snapshot")
	}
	disk.foreign.Store(smallDiskSize * 3 / 4)
	eventually(t, "the log to give way", func() bool { return !d.hasEntry(11) })
}

func TestTheLogAfterASnapshotIsTrimmedBehindItsReader(t *testing.T) {
	d, _ := offering(t)
	d.outgrowRetention()
	sent := time.Now()
	d.Entries(200, 1)
	d.Entries(300, 1)
	must(t, d.chores(sent.Add(resumeWindow-time.Nanosecond)))
	if d.hasEntry(11) || !d.hasEntry(200) {
		t.Errorf("the log has slot 11: %t, and slot 200: %t", d.hasEntry(11), d.hasEntry(200))
	}
	must(t, d.chores(time.Now().Add(2*resumeWindow)))
	if d.hasEntry(200) {
		t.Error("the log is kept for a peer that has stopped reading")
	}
}

func TestAnImageGivesWayOnAnExhaustedDisk(t *testing.T) {
	d, disk := offering(t)
	disk.foreign.Store(smallDiskSize)
	eventually(t, "the image to go", func() bool {
		return !strings.Contains(strings.Join(d.folder.files(t, "", ""), " "), imagePrefix)
	})
	to := start(t, testOptions(vfs.NewMem()))
	to.catchUp(d)
	to.expectSaved(d.data)
}

func TestASweepLeavesTheFilesOfAnImageForLater(t *testing.T) {
	const keys = 200
	d, disk := startOnSmallDisk(t)
	d.settleDown(keys, 40<<10)
	offer, err := d.takeOffer(d.ctx, backup.Place{}, noHead, d.share)
	must(t, err)
	d.put(keyOf(keys/2), nil)
	d.save()
	isRewritten := func() bool {
		levels, err := d.state().db.SSTables()
		must(t, err)
		key := appendStateKey(nil, machine.Data, []byte(keyOf(keys/2)))
		for _, file := range levels[len(levels)-1] {
			if bytes.Compare(file.Smallest.UserKey, key) <= 0 && bytes.Compare(key, file.Largest.UserKey) <= 0 {
				return !offer.image.hasLink(tableName(file))
			}
		}
		return true
	}
	disk.foreign.Store(smallDiskSize * 5 / 8)
	d.awaitRoom(machine.Scarce)
	must(t, d.sweepOnce())
	if isRewritten() {
		t.Error("the disk has the file twice")
	}
	d.offers.putBack(offer)
	must(t, d.offers.expire(time.Now().Add(resumeWindow)))
	disk.foreign.Store(smallDiskSize * 11 / 16)
	eventually(t, "the sweep", isRewritten)
}

// Sets are ingested, and batches written, while Pebble links the files.
func TestASnapshotUnderLoadIsTheStateAsOfOneSave(t *testing.T) {
	s := randomStory(1, 400, 2000)
	from := start(t, gatherOptions(vfs.NewMem()))
	from.tell(s)
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() {
		for range s[1:] {
			from.tell(s)
		}
	})
	for range 10 {
		saved := from.state().latest.Load().Slot
		options := testOptions(vfs.NewMem())
		options.Irreplaceable = true
		to := start(t, options)
		staged, err := to.fetch(from.Store, &link{})
		must(t, err)
		must(t, staged.Install())
		if to = to.restart(); to.slot < saved {
			t.Errorf("the snapshot has slot %d, and %d was saved before it", to.slot, saved)
		}
		to.expectState(s.asOf(to.slot))
		to.stop()
	}
}

func TestABackupAndARestoreGoOnAfterABreak(t *testing.T) {
	from, to := start(t, testOptions(vfs.NewMem())), start(t, testOptions(vfs.NewMem()))
	from.fill(1, 1<<20) // so that both breaks are within one file
	want, whole := maps.Clone(from.data), from.backUp(backup.Place{})
	from.fill(3000, 10)
	var places []backup.Place
	for _, size := range []int{300 << 10, 800 << 10} {
		if err := to.restore(whole[:size], backup.Place{}); !errors.Is(err, backup.ErrCutShort) {
			t.Fatalf("a part of the backup gave %v", err)
		}
		place, _ := to.StagedPlace()
		places = append(places, place)
	}
	rest := from.backUp(places[0])
	if !bytes.HasSuffix(rest, whole[places[0].Offset:]) || len(rest) > len(whole)-chunkSize {
		t.Fatalf("of %d bytes, %d follow %+v", len(whole), len(rest), places[0])
	}
	if start(t, testOptions(vfs.NewMem())).restore(rest, places[0]) == nil {
		t.Error("a node took the backup without its start")
	}
	must(t, to.restore(rest, places[0]))
	to.restart().expectSaved(want)
}

func TestFilesThatHaveBeenSentAreLetGo(t *testing.T) {
	from, to := start(t, testOptions(vfs.NewMem())), start(t, testOptions(vfs.NewMem()))
	from.fill(3000, 1<<10)
	if _, err := to.fetch(from.Store, &link{breakAt: 1 << 20}); err == nil {
		t.Fatal("a broken transfer succeeded")
	}
	place, _ := to.StagedPlace()
	im := from.offers.matching(func(*offer) bool { return true })[0].image
	needed := im.filesFrom(place.Chunks)
	must(t, im.dropSent(needed[0].endChunk()+resumeReach))
	if im.hasLink(im.fs.PathBase(needed[0].path)) || !im.hasLink(im.fs.PathBase(needed[1].path)) {
		t.Error("the wrong files are left")
	}
	to.catchUp(from) // with a new image
	to.expectSaved(from.data)
}

// rewrite returns a backup with right checksums over changed chunks.
func rewrite(t *testing.T, file []byte, change func(name, piece []byte) []byte) []byte {
	r, err := backup.NewReader(bytes.NewReader(file))
	must(t, err)
	var out bytes.Buffer
	w, err := backup.NewWriter(&out, r.Header)
	must(t, err)
	for {
		chunk, err := r.Next()
		if err == io.EOF {
			must(t, w.Finish())
			return out.Bytes()
		}
		must(t, err)
		name, piece, _ := cutField(chunk)
		must(t, w.Add(append(appendField(nil, change(name, piece)), piece...)))
	}
}

func TestBadFilesAreRefusedAndHarmNothing(t *testing.T) {
	from, to := start(t, testOptions(vfs.NewMem())), start(t, testOptions(vfs.NewMem()))
	from.fill(100, 1<<10)
	file := from.backUp(backup.Place{})
	for what, change := range map[string]func(name, piece []byte) []byte{
		"a bad block": func(name, piece []byte) []byte {
			if len(piece) > 50<<10 {
				piece[20<<10] ^= 1
			}
			return name
		},
		"a path": func([]byte, []byte) []byte { return []byte("../" + identityName) },
		"no manifest": func(name, _ []byte) []byte {
			return bytes.Replace(name, []byte("marker.manifest"), []byte("marker.other"), 1)
		},
	} {
		if err := to.restore(rewrite(t, file, change), backup.Place{}); err == nil {
			t.Fatalf("a backup with %s was restored", what)
		}
		if states := to.folder.files(t, "", statePrefix); len(states) > 1 {
			t.Errorf("a backup with %s has left %v", what, states)
		}
	}
	must(t, to.restart().restore(file, backup.Place{}))
}

func TestASnapshotThatWouldFillTheDiskIsRefused(t *testing.T) {
	if _, _, _, err := refusing(t); err == nil || !strings.Contains(err.Error(), "more room") {
		t.Errorf("got %v", err)
	}
}

// refusing returns a store that has just refused another's snapshot for want of room.
func refusing(t *testing.T) (to, from *driver, disk *smallDisk, refusal error) {
	from = start(t, testOptions(vfs.NewMem()))
	from.fill(3000, 1<<10)
	to, disk = startOnSmallDisk(t)
	disk.foreign.Store(smallDiskSize - 6<<20)
	_, refusal = to.fetch(from.Store, &link{})
	return to, from, disk, refusal
}

// To ask for it again would have the source keep its files, and all the log since.
func TestARefusedSnapshotIsNotAskedForAgain(t *testing.T) {
	to, from, disk, _ := refusing(t)
	from.fill(1, 10)
	disk.foreign.Store(0)
	if to.catchUp(from); to.slot != from.slot {
		t.Errorf("it took a snapshot of slot %d, and the source has %d", to.slot, from.slot)
	}
}

func TestARefusalStandsUntilThereIsRoomOrItsOfferHasExpired(t *testing.T) {
	to, _, disk, refusal := refusing(t)
	if !to.StillRefuses(refusal, 0) {
		t.Errorf("it would ask again at once after %v", refusal)
	}
	if to.StillRefuses(refusal, resumeWindow) {
		t.Error("it would never learn that the data has shrunk")
	}
	if disk.foreign.Store(0); to.StillRefuses(refusal, 0) {
		t.Error("it waits although the disk has room")
	}
}

func TestAStartDoesNotWaitForLitterToBeRemoved(t *testing.T) {
	f, data := closedFolder(t)
	for _, name := range []string{stateName(1), imagePrefix + "7"} {
		must(t, errors.Join(f.fs.MkdirAll(f.path(name), 0o700), f.write(name+"/000001.sst", nil)))
	}
	started, noteStart := context.WithTimeout(t.Context(), time.Minute)
	d := start(t, testOptions(errorfs.Wrap(f.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemoveAll {
			<-started.Done()
		}
		return nil
	}))))
	err := started.Err()
	noteStart()
	must(t, err)
	eventually(t, "the litter to go", func() bool { return len(f.files(t, "", "-")) == 1 })
	d.expectSaved(data)
}

func TestARefusalIsReportedUntilASnapshotFits(t *testing.T) {
	to, from, disk, _ := refusing(t)
	if to.Refusal() == "" {
		t.Error("nothing says why it waits")
	}
	disk.foreign.Store(0)
	if to.catchUp(from); to.Refusal() != "" {
		t.Errorf("it still says %q", to.Refusal())
	}
}
