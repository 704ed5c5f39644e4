package store

import (
	"bytes"
	"slices"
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

// A record names its tables' smallest and largest keys. A full disk may cut it short anywhere.
func TestAKeyThatLooksLikeARecordMakesNoTornManifestDamage(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	d.put("key"+string(forgedBatch("k")), []byte("v"))
	d.save()
	must(t, d.view.Load().state.db.Flush())
	f := d.folder
	d.stop()
	name := f.fs.PathJoin(stateName(0), f.fs.PathBase(f.manifest(t, stateName(0))))
	good, err := f.read(name)
	must(t, err)
	if !bytes.Contains(good, forgedBatch("k")) {
		t.Fatal("the manifest lacks the key")
	}
	for at := range good {
		must(t, f.write(name, good[:at]))
		must(t, f.checkManifest(stateName(0)))
	}
}
