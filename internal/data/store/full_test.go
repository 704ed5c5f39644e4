package store

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// fillingDisk takes so many bytes, without warning. It cuts short the write that fills it, and refuses all later ones.
type fillingDisk struct {
	vfs.FS
	room *atomic.Int64
}

func (d fillingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return fillingFile{file, d.room}, err
}

func (d fillingDisk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	return fillingFile{dir, d.room}, err
}

func (fillingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{}, vfs.ErrUnsupported
}

// A fillingFile saves the time of syncs, since no power is lost.
type fillingFile struct {
	vfs.File
	room *atomic.Int64
}

func (fillingFile) Sync() error     { return nil }
func (fillingFile) SyncData() error { return nil }

func (f fillingFile) Write(p []byte) (int, error) {
	left := f.room.Add(-int64(len(p)))
	if left >= 0 {
		return f.File.Write(p)
	}
	n, _ := f.File.Write(p[:max(int64(len(p))+left, 0)])
	return n, syscall.ENOSPC
}

// A failed write ends the process, so each life of the store is one. It gets a little more room each time, and so
// stops in the midst of saves, of writing sets, of opening and of redoing.
func TestADiskThatFillsAtAnyPointLosesNothingSaved(t *testing.T) {
	const dirName, roomName, savedMark = "PERCH_TEST_DIR", "PERCH_TEST_ROOM", "saved slot "
	s := randomStory(1, 150, 2000)
	optionsFor := func(room int64) Options {
		disk := fillingDisk{vfs.Default, &atomic.Int64{}}
		disk.room.Store(room)
		options := gatherOptions(disk)
		options.LogRetention, options.Redo = 1, s.redo
		return options
	}
	if dir := os.Getenv(dirName); dir != "" {
		room, err := strconv.ParseInt(os.Getenv(roomName), 10, 64)
		must(t, err)
		options := optionsFor(room)
		options.Fatal = func(error) { os.Exit(1) }
		for d := startIn(t, dir, options); int(d.slot) < len(s); {
			d.tell(s)
			fmt.Print(savedMark, d.slot, "\n")
		}
		return
	}

	dir := t.TempDir()
	var saved wire.Slot
	for life := 1; int(saved) < len(s); life++ {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		process := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		process.Env = append(os.Environ(), dirName+"="+dir, fmt.Sprint(roomName, "=", life*7_919))
		out, _ := process.CombinedOutput() // All but the last are meant to fail.
		must(t, ctx.Err())
		cancel()
		if at := bytes.LastIndex(out, []byte(savedMark)); at >= 0 {
			_, err := fmt.Sscan(string(out[at+len(savedMark):]), &saved)
			must(t, err)
		}
		if bytes.Contains(out, []byte(ErrDamaged.Error())) || life == 500 {
			t.Fatalf("life %d ended so: %s", life, out)
		}

		options := gatherOptions(vfs.NewMem())
		options.Redo, options.Irreplaceable = s.redo, true
		_, err := vfs.Clone(vfs.Default, options.FS, dir, testDir)
		must(t, err)
		d := start(t, options)
		if last := d.slot + wire.Slot(len(d.Boot().Entries)); last < saved {
			t.Fatalf("after life %d the log ends at slot %d, and %d was saved", life, last, saved)
		}
		d.expectState(s.asOf(d.slot))
		d.stop()
		t.Logf("life %d had saved %d slots", life, saved)
	}
}
