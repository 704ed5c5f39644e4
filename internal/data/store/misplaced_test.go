package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/catalog"
	"github.com/perchdb/perch/internal/data/pagesum"
	"github.com/perchdb/perch/internal/machine"
)

const twinKeys = 100

// twins is an idle store with two sorted files that have the same keys and the same layout.
type twins struct {
	*driver
	older, newer string
	failures     <-chan error
}

func startTwins(t *testing.T) twins {
	options := testOptions(vfs.Default)
	w := twins{failures: trap(&options)}
	s, err := openIdle(t.TempDir(), options)
	must(t, err)
	w.driver = &driver{Store: s, t: t, data: map[string]string{}}
	t.Cleanup(func() { _ = s.Close() }) // A read that met damage has left its iterator open.
	w.put("a", []byte("the first checkpoint"))
	w.save()
	eventually(t, "the end of loading", s.AllInMemory)
	state := s.view.Load().state
	for _, version := range []string{"old", "new"} {
		file, err := state.createTable(state.options.FS, state.incomingPath(0))
		must(t, err)
		for i := range twinKeys {
			must(t, file.Set(twinKey(i), fmt.Appendf(nil, "%s%01000d", version, i)))
		}
		must(t, file.Close())
		must(t, state.db.Ingest(t.Context(), []string{state.incomingPath(0)}))
	}
	files, err := s.tableFiles()
	must(t, err)
	w.older, w.newer = files[0], files[1]
	return w
}

func twinKey(i int) []byte { return appendStateKey(nil, machine.Data, []byte(keyOf(i))) }

// overwrite puts the start of the older file over that of the newer, in place.
func (w twins) overwrite(percent int) {
	content, err := os.ReadFile(w.older)
	must(w.t, err)
	file, err := os.OpenFile(w.newer, os.O_WRONLY, 0)
	must(w.t, err)
	_, err = file.Write(content[:len(content)*percent/100])
	must(w.t, errors.Join(err, file.Close()))
}

// expectDamage demands that a read stops the node, and condemns its data.
func expectDamage(t *testing.T, failures <-chan error, read func()) {
	t.Helper()
	apart(read)
	select {
	case err := <-failures:
		if !errors.Is(err, ErrDamaged) || !errors.Is(err, ErrCondemned) {
			t.Errorf("the node stopped with %v", err)
		}
	default:
		t.Error("the damage went unnoticed")
	}
}

func TestACatalogReadsNoBlockOfAnotherFile(t *testing.T) {
	for _, way := range []string{"waiting", "cached", "direct"} {
		t.Run(way, func(t *testing.T) {
			w := startTwins(t)
			c := cataloguer{store: w.Store, view: w.view.Load()}
			levels, err := c.view.state.db.SSTables()
			must(t, err)
			options := c.options()
			options.Patience = scrubRest
			files, err := catalog.Build(levels, nil, options)
			must(t, err)
			round := catalog.Round{Bypass: way == "direct"}
			get := func(key []byte) ([]byte, error) {
				defer round.Reset()
				value, answer, err := files.Ask(nil, key, 3, &round)
				if answer == catalog.Coming {
					round.Start()
					round.Wait()
					value, answer, err = files.Ask(nil, key, 3, &round)
				}
				if way == "waiting" || answer == catalog.OnDisk {
					value, _, err = files.Get(nil, key, 3)
				}
				return value, err
			}
			for i := range twinKeys {
				if value, err := get(twinKey(i)); err != nil || string(value) != "new" {
					t.Fatalf("a sound file gave %q, %v", value, err)
				}
			}
			w.overwrite(50)
			if value, err := get(twinKey(10)); !pebble.IsCorruptionError(err) {
				t.Errorf("got %q, %v", value, err)
			}
			must(t, errors.Join(round.Close(), files.Close(nil)))
		})
	}
}

func TestNoReaderTakesABlockOfAnotherFile(t *testing.T) {
	readers := map[string]func(w twins){
		"a miss":    func(w twins) { w.askPebble(w.view.Load(), nil, []byte(keyOf(10)), 3) },
		"a scan":    func(w twins) { w.contents(machine.Data) },
		"a backup":  func(w twins) { _ = w.WriteBackup(w.ctx, io.Discard, backup.Place{}, noHead) },
		"the scrub": func(w twins) { w.scrubOnce() },
	}
	for name, read := range readers {
		for _, percent := range []int{50, 100} {
			t.Run(fmt.Sprint(name, " ", percent), func(t *testing.T) {
				w := startTwins(t)
				w.overwrite(percent)
				expectDamage(t, w.failures, func() { read(w) })
			})
		}
	}
}

func TestTheScrubGivesChecksumsToTheFilesOfEarlierReleases(t *testing.T) {
	w := startTwins(t)
	companions, err := filepath.Glob(w.folder.path("*", "*.sums"))
	must(t, err)
	for _, path := range companions {
		must(t, os.Remove(path))
	}
	w.scrubOnce()
	w.overwrite(100)
	expectDamage(t, w.failures, w.scrubOnce)
}

func TestTheFilesOfASnapshotHaveChecksums(t *testing.T) {
	w := startTwins(t)
	d := startIn(t, t.TempDir(), testOptions(vfs.Default))
	eventually(t, "the first scrub", func() bool { return d.Stats().Scrubs > 0 })
	d.catchUp(w.driver)
	closed := d.Store
	d.stop()
	w.newer = closed.folder.path(stateName(1), filepath.Base(w.newer))
	w.overwrite(100)
	if err := closed.verifyFile(t.Context(), w.newer, unpaced); !pebble.IsCorruptionError(err) {
		t.Errorf("got %v", err)
	}
}

func TestARunningNodeFindsADamagedManifest(t *testing.T) {
	spoilings := map[string]func([]byte) []byte{
		"first record": func(b []byte) []byte { b[chunkHeader+1] ^= 1; return b },
		"last record":  func(b []byte) []byte { b[len(b)-1] ^= 0x40; return b },
		"cut":          func(b []byte) []byte { return b[:len(b)-1] },
		"zeros":        func(b []byte) []byte { return make([]byte, len(b)) },
	}
	for how, spoil := range spoilings {
		for _, finder := range []string{"scrub of the log", "scrub of the state", "backup"} {
			t.Run(how+", "+finder, func(t *testing.T) {
				w := startTwins(t)
				database, find := stateName(0), w.scrubOnce
				switch finder {
				case "scrub of the log":
					database = logName
				case "backup":
					find = func() { _ = w.WriteBackup(w.ctx, io.Discard, backup.Place{}, noHead) }
				}
				manifests, err := filepath.Glob(w.folder.path(database, "MANIFEST-*"))
				must(t, err)
				content, err := os.ReadFile(slices.Max(manifests))
				must(t, err)
				must(t, os.WriteFile(slices.Max(manifests), spoil(content), 0o600))
				expectDamage(t, w.failures, find)
			})
		}
	}
}

func TestDamageToAWriteAheadLogDoesNotOutlastTheScrubsRest(t *testing.T) {
	disk := vfs.NewCrashableMem()
	options := testOptions(disk)
	options.Irreplaceable = true
	d := start(t, options)
	d.fill(10, 10)
	name, _, err := d.folder.newestWAL(logName)
	must(t, err)
	must(t, d.folder.write(name, []byte("rot")))
	must(t, d.retireWALs())

	options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	start(t, options).expectSaved(d.data)
}

func TestDamageIsNotPassedOnFromAFileOfAnEarlierRelease(t *testing.T) {
	w := startTwins(t)
	must(t, os.Remove(strings.TrimSuffix(w.newer, tableSuffix)+".sums"))
	content, err := os.ReadFile(w.newer)
	must(t, err)
	content[len(content)/2] ^= 1
	must(t, os.WriteFile(w.newer, content, 0o600))
	expectDamage(t, w.failures, func() { _ = w.WriteBackup(w.ctx, io.Discard, backup.Place{}, noHead) })
}

func TestAPowerCutTakesNoFilesChecksums(t *testing.T) {
	for _, isGathered := range []bool{false, true} {
		disk := vfs.NewCrashableMem()
		options := testOptions(disk)
		options.Memory, options.isBusy = 1<<30, func() bool { return isGathered }
		s, err := openIdle(testDir, options) // without a scrub, which would supply them
		must(t, err)
		d := &driver{Store: s, t: t, data: map[string]string{}}
		d.fill(20_000, 1000)
		must(t, errors.Join(d.flush(), d.EmptyBuffers()))
		options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
		d.stop()

		s, err = openIdle(testDir, options)
		must(t, err)
		paths, err := s.tableFiles()
		must(t, err)
		for _, path := range paths {
			file, err := pagesum.Open(options.FS, path)
			if errors.Is(err, fs.ErrNotExist) { // compacted
				continue
			}
			must(t, err)
			if has, _ := file.HasSums(); !has {
				t.Errorf("%s has lost its checksums", path)
			}
			must(t, file.Close())
		}
		must(t, s.Close())
	}
}
