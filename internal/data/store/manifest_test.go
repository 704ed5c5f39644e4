package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func (f folder) manifest(t *testing.T, database string) string {
	desc, err := pebble.Peek(f.path(database), f.fs)
	must(t, err)
	return desc.ManifestFilename
}

func TestADamagedManifestIsNotTakenForATornOne(t *testing.T) {
	f, _ := closedFolder(t)
	for _, database := range []string{logName, stateName(0)} {
		path := f.manifest(t, database)
		name := f.fs.PathJoin(database, f.fs.PathBase(path))
		good, err := f.read(name)
		must(t, err)
		check := func(content []byte) error {
			file, err := f.fs.Create(f.path(name), vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.Write(slices.Clone(content))
			must(t, err)
			must(t, file.Close())
			return f.checkManifest(database)
		}
		for at := range good {
			flipped := slices.Clone(good)
			flipped[at] ^= 1 << (at % 8)
			if check(flipped) == nil {
				t.Errorf("%s: a flip at byte %d of %d went unnoticed", name, at, len(good))
			}
			must(t, check(good[:at]))
		}
		must(t, check(slices.Concat(good, make([]byte, 100))))
	}
}

// flushedManifest returns the state's manifest, with a record for each key.
func flushedManifest(t *testing.T, keys ...string) (f folder, name string, content []byte) {
	d := start(t, testOptions(vfs.NewMem()))
	for _, key := range keys {
		d.put(key, []byte("v"))
		d.save()
		must(t, d.view.Load().state.db.Flush())
	}
	f = d.folder
	d.stop()
	name = f.fs.PathJoin(stateName(0), f.fs.PathBase(f.manifest(t, stateName(0))))
	content, err := f.read(name)
	must(t, err)
	return f, name, content
}

// A record names its tables' smallest and largest keys. A full disk may cut it short between any two sectors.
// The padding moves the key across all places in a sector.
func TestAKeyThatLooksLikeARecordMakesNoTornManifestDamage(t *testing.T) {
	lookAlike := string(forgedBatch("k")[100*chunkHeader:])
	for padding := range len(lookAlike) {
		key := strings.Repeat("k", 1+padding) + strings.Repeat(lookAlike, 40)
		f, name, good := flushedManifest(t, key)
		if !bytes.Contains(good, []byte(key)) {
			t.Fatal("the manifest lacks the key")
		}
		for at := 0; at < len(good); at += sectorSize {
			must(t, f.write(name, good[:at]))
			must(t, f.checkManifest(stateName(0)))
		}
	}
}

// A loss of power has left the file at its full length, with zeros from a sector on. The key
// holds the header of a chunk that covers those zeros, and so ends where the file does.
func TestAKeyMakesNoZeroedEndOfAManifestDamage(t *testing.T) {
	key := strings.Repeat("k", 2*sectorSize)
	f, name, content := flushedManifest(t, key)
	at := bytes.LastIndex(content, []byte(key))
	clear(content[at:])
	content[at+chunkHeader-1] = wholeChunk
	binary.LittleEndian.PutUint16(content[at+4:], uint16(len(content)-at-chunkHeader))
	sum := crc32.Checksum(content[at+chunkHeader-1:], crc32.MakeTable(crc32.Castagnoli))
	binary.LittleEndian.PutUint32(content[at:], (sum>>15|sum<<17)+0xa282ead8)
	must(t, f.write(name, content))
	must(t, f.checkManifest(stateName(0)))
}

// The length then covers the later records. If they were dropped, Pebble would delete their tables.
func TestDamageToAChecksumAndALengthIsNoTornManifest(t *testing.T) {
	keys := []string{"a", "b", "c"}
	f, name, content := flushedManifest(t, keys...)
	for len(content)%sectorSize == 0 {
		keys = append(keys, "d")
		f, name, content = flushedManifest(t, keys...)
	}
	second := chunkEnd(content, 0)
	content[second+3] ^= 1
	content[second+5] = 0x40
	must(t, f.write(name, content))
	if f.checkManifest(stateName(0)) == nil {
		t.Error("it went unnoticed")
	}
}
