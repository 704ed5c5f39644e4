package cushion

import (
	"errors"
	"io"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A tinyDisk has so many free bytes. Preallocation takes some, and the removal of the file gives them back.
type tinyDisk struct {
	vfs.FS
	free    int
	taken   map[string]int
	freedAt time.Time // when a neighbour frees a byte, if ever
}

type tinyFile struct {
	vfs.File
	disk *tinyDisk
	name string
}

func (d *tinyDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.free == 0 && (d.freedAt.IsZero() || time.Now().Before(d.freedAt)) {
		return nil, syscall.ENOSPC
	}
	return d.OpenReadWrite(name, category)
}

func (d *tinyDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category)
	return tinyFile{file, d, name}, err
}

func (d *tinyDisk) Remove(name string) error {
	d.free += d.taken[name]
	delete(d.taken, name)
	return d.FS.Remove(name)
}

func (f tinyFile) Preallocate(_, length int64) error {
	f.disk.free -= int(length) - f.disk.taken[f.name]
	f.disk.taken[f.name] = int(length)
	return nil
}

func (f tinyFile) Write(p []byte) (int, error) {
	n, _ := f.File.Write([]byte(string(p[:min(len(p), f.disk.free)]))) // It is in memory.
	if f.disk.free -= n; n < len(p) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// withPiecesOf3 returns a whole cushion on a disk that has so many bytes besides.
func withPiecesOf3(t *testing.T, free int) (*FS, *tinyDisk) {
	disk := &tinyDisk{FS: vfs.NewMem(), free: free + 3*Pieces, taken: map[string]int{}}
	c := New(disk, "RESERVE")
	for range Pieces + 1 {
		must(t, c.Grow(3))
	}
	if !c.IsWhole() || disk.free != free {
		t.Fatalf("the cushion left %d bytes, and not %d", disk.free, free)
	}
	return c, disk
}

func TestAWriteGoesOnInThePiecesThatItNeeds(t *testing.T) { synctest.Test(t, writeInPieces) }

func writeInPieces(t *testing.T) {
	c, disk := withPiecesOf3(t, 2)
	file, err := c.Create("log", vfs.WriteCategoryUnspecified)
	must(t, err)
	if n, err := file.Write([]byte("abcdefg")); n != 7 || err != nil {
		t.Fatalf("it wrote %d of 7 bytes: %v", n, err)
	}
	if c.IsWhole() || len(disk.taken) != Pieces-2 {
		t.Errorf("%d pieces are left", len(disk.taken))
	}
	if n, err := file.Write([]byte("hijklmnopq")); n != 7 || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("with room for 7 bytes it wrote %d: %v", n, err)
	}
	saved, err := c.Open("log")
	must(t, err)
	if text, _ := io.ReadAll(saved); string(text) != "abcdefghijklmn" {
		t.Errorf("the file holds %q", text)
	}
}

func TestAProcessCanUseThePiecesThatTheLastOneLeft(t *testing.T) {
	_, disk := withPiecesOf3(t, 0)
	_, err := New(disk, "RESERVE").Create("log", vfs.WriteCategoryUnspecified)
	must(t, err)
}

func TestWritersThatMeetAFullDiskTogetherReleaseOnePiece(t *testing.T) {
	c, disk := withPiecesOf3(t, 0)
	seen := c.releases.Load()
	first, second := c.release(seen), c.release(seen)
	if !first || !second || len(disk.taken) != Pieces-1 {
		t.Errorf("%d pieces are left", len(disk.taken))
	}
}

func TestNoOtherFailureReleasesAPiece(t *testing.T) {
	c, _ := withPiecesOf3(t, 0)
	if c.Rename("absent", "other") == nil || !c.IsWhole() {
		t.Error("a missing file cost a piece")
	}
}

func TestAProcessWhosePiecesWereTakenWaitsForItsNeighbours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, disk := withPiecesOf3(t, 0)
		clear(disk.taken) // Neighbours take each piece as it is released.
		disk.freedAt = time.Now().Add(2 * time.Second)
		_, err := c.Create("log", vfs.WriteCategoryUnspecified)
		must(t, err)
	})
}
