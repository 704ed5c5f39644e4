package store

import (
	"errors"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/machine"
)

const smallDiskSize = 96 << 20

// smallDisk says that it has only so much room. It refuses no write, so that a test can see how full it got.
type smallDisk struct {
	vfs.FS
	foreign atomic.Int64 // the bytes that other programs take
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := smallDiskSize - d.foreign.Load() - sizeOf(d.FS, testDir)
	return vfs.DiskUsage{TotalBytes: smallDiskSize, AvailBytes: uint64(max(free, 0))}, nil
}

func startOnSmallDisk(t *testing.T) (*driver, *smallDisk) {
	disk := &smallDisk{FS: vfs.NewMem()}
	options := testOptions(disk)
	options.LogRetention = 1 << 20
	return start(t, options), disk
}

func (d *driver) awaitRoom(want machine.Room) {
	d.t.Helper()
	eventually(d.t, "the room to be "+want.String(), func() bool { return d.Room() == want })
}

// settleDown writes keys, and waits until they are in the last level and the log is trimmed.
func (d *driver) settleDown(count, size int) {
	for i := range count {
		d.put(keyOf(i), randomValue(size))
		d.save()
	}
	must(d.t, d.compact(d.view.Load().state.db, []byte{0}, checkpointKey))
	must(d.t, d.log.db.Flush())
	must(d.t, d.chores(time.Now()))
}

func TestWhatIsSpareLeavesRoomForASnapshotFromTheStart(t *testing.T) {
	const data = 4 << 20
	disk := &shrinkingDisk{FS: vfs.NewMem()}
	disk.free.Store(60 << 30)
	d := start(t, testOptions(disk))
	d.settleDown(data/(64<<10), 64<<10)
	d = d.restart()
	if got := d.Disk(); d.StateBytes() < data || got.Spare > 60<<30-2*d.Stats().Headroom-data/2 || got.Spare < 58<<30 || got.Others>>30 != 39 {
		t.Errorf("with a state of %d bytes, the disk is %+v", d.StateBytes(), got)
	}
}

func TestDeletingKeysGivesBackRoom(t *testing.T) {
	const keys = 200
	d, disk := startOnSmallDisk(t)
	d.settleDown(keys, 40<<10)
	eventually(t, "the disk to be nearly full", func() bool { // Pebble removes its old files in the background.
		free, _ := d.diskUsage()
		disk.foreign.Add(free - d.Stats().Headroom + 2<<20)
		return d.Room() == machine.Scarce
	})
	for i := range keys {
		d.put(keyOf(i), nil)
	}
	d.save()
	d.awaitRoom(machine.Ample)
}

func TestKeysDeletedDuringASnapshotGiveBackRoomAfterIt(t *testing.T) {
	deleteDuring(t, func(d *driver) (end func()) {
		offer, err := d.takeOffer(d.ctx, backup.Place{}, nil, d.share)
		must(t, err)
		return func() {
			d.offers.putBack(offer)
			must(t, d.offers.expire(time.Now().Add(resumeWindow)))
			if bytes := d.state().db.Metrics().Total().TablesSize; bytes > deletedBytes/2 {
				t.Fatalf("the files still take %d bytes, and the room is %v", bytes, d.Room())
			}
		}
	})
}

func TestKeysDeletedDuringAnAuditGiveBackRoomAfterIt(t *testing.T) {
	deleteDuring(t, func(d *driver) (end func()) {
		view := d.state().db.NewSnapshot()
		return func() {
			must(t, d.sweepOnce())
			must(t, view.Close())
			d.state().swept.Store(false) // so that this sweep does not leave the work to one in the background
			must(t, d.sweepOnce())
			if bytes := d.state().db.Metrics().Total().TablesSize; bytes > deletedBytes/2 && d.Room() != machine.Ample {
				t.Fatalf("the files still take %d bytes, and the room is %v", bytes, d.Room())
			}
		}
	})
}

const deletedBytes = 8000 << 10

// deleteDuring puts large values among many small ones, so their deletion does not make Pebble rewrite their files by itself.
func deleteDuring(t *testing.T, begin func(*driver) (end func())) {
	const keys, size = 200, deletedBytes / 200
	d, disk := startOnSmallDisk(t)
	for i := range keys {
		for j := range 30 {
			d.put(keyOf(i)+keyOf(j), []byte("small"))
		}
	}
	d.settleDown(keys, size)
	eventually(t, "the disk to be nearly full", func() bool {
		free, _ := d.diskUsage()
		disk.foreign.Add(free - d.Stats().Headroom + 2<<20)
		return d.Room() == machine.Scarce
	})
	end := begin(d)
	for i := range keys {
		d.put(keyOf(i), nil)
	}
	d.save()
	db := d.view.Load().state.db
	must(t, d.compact(db, []byte{0}, checkpointKey)) // as a sweep does
	end()
	d.awaitRoom(machine.Ample)
}

func TestACompactionWithoutRoomGivesUpAndHarmsNothing(t *testing.T) {
	d, disk := startOnSmallDisk(t)
	d.settleDown(10, 10<<10)
	disk.foreign.Store(smallDiskSize)
	d.awaitRoom(machine.Exhausted)
	d.put(keyOf(5), randomValue(10<<10))
	d.save()
	db := d.view.Load().state.db
	if err := d.compact(db, []byte{0}, checkpointKey); !errors.Is(err, errNoRoom) {
		t.Errorf("a compaction on a full disk returned %v", err)
	}
	disk.foreign.Store(0)
	d.awaitRoom(machine.Ample)
	must(t, d.compact(db, []byte{0}, checkpointKey))
	d.restart().expectSaved(d.data)
}

func TestOnlyAStartOnAFullDiskTakesTheReserve(t *testing.T) {
	d, disk := startOnSmallDisk(t)
	reserved := func() bool {
		_, err := disk.Stat(disk.PathJoin(testDir, reserveName))
		return err == nil
	}
	eventually(t, "the reserve", reserved)
	disk.foreign.Store(smallDiskSize * 4 / 5)
	if d = d.restart(); !reserved() {
		t.Error("a start with room enough took the reserve")
	}
	disk.foreign.Store(smallDiskSize)
	if d = d.restart(); reserved() || d.Room() != machine.Exhausted {
		t.Errorf("after a start on a full disk the room is %v, and the reserve is there: %t", d.Room(), reserved())
	}
	disk.foreign.Store(0)
	eventually(t, "a new reserve", reserved)
}

func TestTheReserveHasRoomForWhatAStartRedoes(t *testing.T) {
	for _, memory := range []int64{1 << 30, 8 << 30, 96 << 30} {
		for _, disk := range []int64{4 << 30, 12 << 30, 1 << 40} {
			o := Options{Memory: memory, diskSize: disk}
			written := 2 * (o.memtableSize() + int64(o.setSize()))
			if reserve := o.reserveSize(disk); reserve < written {
				t.Errorf("with %d GiB of memory and %d of disk, a start may write %d MiB into a reserve of %d", memory>>30, disk>>30, written>>20, reserve>>20)
			}
		}
	}
}

func TestALogThatIsTooLongForItsDiskGivesBackRoom(t *testing.T) {
	disk := &smallDisk{FS: vfs.NewMem()}
	options := testOptions(disk)
	options.LogRetention = 1 << 30
	d := start(t, options)
	for range 200 {
		d.put(keyOf(0), randomValue(200<<10))
		d.save()
	}
	must(t, d.log.db.Flush())
	eventually(t, "the log to be trimmed", func() bool {
		files, err := d.log.extents()
		return err == nil && files.sizeAfter(0) < smallDiskSize/3
	})
	if room := d.StreamRoom(); room < smallDiskSize/4 || room > smallDiskSize/2 {
		t.Errorf("the stream has room for %d bytes", room)
	}
}

// Overwrites have filled the disk with log and stream, for which keys stand in here. The stream
// gives way within a second (sim.TestWritesResumeSoonAfterOverwritesHaveFilledTheDisks), and the store has the rest of 3 s.
func TestADiskFullOfOverwritesHasRoomSoonAfterTheStreamGivesWay(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	// Pebble pools channels for the whole process, and those of simulated time must not reach other tests.
	const alone = "PERCH_TEST_ALONE"
	if os.Getenv(alone) == "" {
		test := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		test.Env = append(os.Environ(), alone+"=1")
		if out, err := test.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	synctest.Test(t, func(t *testing.T) {
		options := testOptions(&smallDisk{FS: vfs.NewMem()})
		options.LogRetention = 1 << 30
		d := start(t, options)
		for key := 0; d.Room() == machine.Ample; time.Sleep(5 * time.Second) { // until trimming the log no longer helps
			for ; d.Room() == machine.Ample; key++ {
				d.put(keyOf(key), randomValue(200<<10))
				d.save()
				time.Sleep(10 * time.Millisecond)
			}
		}
		d.clear()
		d.save()
		time.Sleep(2 * time.Second)
		if d.Room() != machine.Ample {
			t.Errorf("2 s after all was deleted, the room is %v", d.Room())
		}
	})
}

// crowdedDisk is a large one that other programs have nearly filled.
type crowdedDisk struct{ vfs.FS }

const crowdedDiskFree = 300 << 20

func (crowdedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: crowdedDiskFree}, nil
}

func TestALargeDiskWithLittleFreeCountsAsASmallOne(t *testing.T) {
	options := testOptions(crowdedDisk{vfs.NewMem()})
	options.Memory = 2 << 30
	d := start(t, options)
	if d.Room() != machine.Ample {
		t.Errorf("an empty store with 300 MiB to grow in wants %d bytes free", d.Stats().Headroom)
	}
	if size := d.options.memtableSize(); 2*queuedMemtables*size > d.Stats().Headroom/2 {
		t.Errorf("write buffers of %d bytes could take most of the headroom", size)
	}
}

func TestAStartOnACrowdedDiskTakesTheReserveForTheLastRunsSets(t *testing.T) {
	options := testOptions(crowdedDisk{vfs.NewMem()})
	options.Memory = 32 << 30
	f := folder{options.FS, testDir}
	must(t, errors.Join(f.fs.MkdirAll(testDir, 0o700), f.makeReserve(1)))
	s, err := openIdle(testDir, options)
	must(t, err)
	if _, err := f.fs.Stat(f.fs.PathJoin(testDir, reserveName)); err == nil {
		t.Error("the start has 300 MiB for two sets of 256")
	}
	must(t, s.Close())
}
