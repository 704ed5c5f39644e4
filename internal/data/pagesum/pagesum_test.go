package pagesum

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func write(t *testing.T, disk vfs.FS, path string, content []byte) {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	for piece := range slices.Chunk(slices.Clone(content), 50_001) {
		_, err := file.Write(piece)
		must(t, err)
	}
	must(t, file.Close())
}

func read(disk vfs.FS, path string, loads bool) ([]byte, error) {
	file, err := Open(disk, path)
	if err != nil {
		return nil, err
	}
	if loads {
		err = file.Load(make([]byte, file.LoadSize()))
	}
	content, readErr := io.ReadAll(file)
	return content, errors.Join(err, readErr, file.Close())
}

const sheetSpan = pagesPerSheet * PageSize

func TestAFileReadsOnlyAsItWasWritten(t *testing.T) {
	spoilings := map[string]func([]byte) []byte{
		"first byte":  func(b []byte) []byte { b[0] ^= 1; return b },
		"last byte":   func(b []byte) []byte { b[len(b)-1] ^= 1; return b },
		"moved pages": func(b []byte) []byte { copy(b, b[PageSize:]); return b },
		"shorter":     func(b []byte) []byte { return b[:PageSize] },
		"longer":      func(b []byte) []byte { return append(b, 0) },
	}
	for _, size := range []int{PageSize + 9, 2 * PageSize, sheetSpan, sheetSpan + 1} {
		for _, loads := range []bool{false, true} {
			disk, content := FS{vfs.NewMem()}, noise(size)
			write(t, disk, "incoming.sst", content)
			must(t, errors.Join(disk.Link("incoming.sst", "1.sst"), disk.Remove("incoming.sst")))
			if got, err := read(disk.FS, "1.sst", loads); err != nil || !bytes.Equal(got, content) {
				t.Fatalf("read %d of %d sound bytes: %v", len(got), size, err)
			}
			for how, spoil := range spoilings {
				write(t, disk.FS, "1.sst", spoil(slices.Clone(content)))
				if _, err := read(disk.FS, "1.sst", loads); !pebble.IsCorruptionError(err) {
					t.Errorf("%s, of %d bytes: %v", how, size, err)
				}
			}
		}
	}
}

func TestABadCompanionCostsNoData(t *testing.T) {
	disk, content := FS{vfs.NewMem()}, noise(sheetSpan+PageSize)
	write(t, disk, "1.sst", content)
	write(t, disk, "2.sst", content[1:])
	own, err := read(disk.FS, "1.sums", false)
	must(t, err)
	foreign, err := read(disk.FS, "2.sums", false)
	must(t, err)
	flipped := slices.Clone(own)
	flipped[sheetSize+sheetHeader] ^= 1
	for i, sums := range [][]byte{nil, foreign, flipped, own[:20], own[:sheetSize], own[sheetSize:], make([]byte, len(own))} {
		write(t, disk, "1.sums", sums)
		for _, loads := range []bool{false, true} {
			if got, err := read(disk.FS, "1.sst", loads); err != nil || !bytes.Equal(got, content) {
				t.Errorf("case %d: read %d bytes: %v", i, len(got), err)
			}
		}
		file, err := Open(disk.FS, "1.sst")
		must(t, err)
		if has, err := file.HasSums(); has || err != nil {
			t.Errorf("case %d passes for a whole companion: %v", i, err)
		}
		must(t, file.Close())
	}
}

func TestNoCompanionOutlastsItsFile(t *testing.T) {
	disk := FS{vfs.NewMem()}
	expect := func(want ...string) {
		t.Helper()
		names, err := disk.List("/")
		must(t, err)
		if slices.Sort(names); !slices.Equal(names, want) {
			t.Errorf("the folder has %v", names)
		}
	}
	for _, path := range []string{"1.sst", "2.sst", "3.sst"} {
		write(t, disk, path, noise(10))
	}
	must(t, errors.Join(disk.Remove("1.sst"), disk.FS.Remove("2.sst")))
	expect("2.sums", "3.sst", "3.sums")
	must(t, disk.RemoveOrphans("/"))
	expect("3.sst", "3.sums")
}
