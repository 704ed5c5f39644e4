package catalog

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

func must(t rapid.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// A database has tiny blocks and files, so that a few keys make many of each.
type database struct {
	*pebble.DB
	t       rapid.TB
	pebble  *pebble.Options
	options Options
	catalog *Catalog
}

func open(t rapid.TB, disk vfs.FS, dir string, compression pebble.DBCompressionSettings) *database {
	o := &pebble.Options{FS: disk, FormatMajorVersion: pebble.FormatTableFormatV6, Logger: quiet{pebble.DefaultLogger}}
	o.DisableAutomaticCompactions = true
	o.L0StopWritesThreshold = math.MaxInt
	o.LBaseMaxBytes = 1
	o.TargetFileSizes[0] = 2 << 10
	o.Levels[0] = pebble.LevelOptions{BlockSize: 256, IndexBlockSize: 128, FilterPolicy: bloom.FilterPolicy(2)}
	o.Experimental.IngestSplit = func() bool { return true } // for tables that are ranges of files
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return compression })
	o.EnsureDefaults()
	db, err := pebble.Open(dir, o)
	must(t, err)
	options := Options{FS: disk, Dir: dir, Reader: o.MakeReaderOptions(), MaxBytes: math.MaxInt64, MaxFiles: math.MaxInt, Patience: time.Hour}
	return &database{DB: db, t: t, pebble: o, options: options}
}

func (d *database) close() { must(d.t, errors.Join(d.catalog.Close(nil), d.Close())) }

func (d *database) rebuild() {
	must(d.t, d.Flush())
	levels, err := d.SSTables()
	must(d.t, err)
	next, err := Build(levels, d.catalog, d.options)
	must(d.t, errors.Join(err, d.catalog.Close(next)))
	d.catalog = next
}

func (d *database) ingest(write func(*sstable.Writer) error) {
	file, err := d.options.FS.Create("incoming", vfs.WriteCategoryUnspecified)
	must(d.t, err)
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.pebble.MakeWriterOptions(0, d.TableFormat()))
	must(d.t, errors.Join(write(w), w.Close()))
	must(d.t, d.Ingest(context.Background(), []string{"incoming"}))
}

func (d *database) get(key []byte) Answer {
	got, answer, err := d.catalog.Get(nil, key, math.MaxInt)
	if d.catalog.Excludes(key) != (answer == Excluded) {
		d.t.Fatalf("%q: Excludes disagrees with answer %d", key, answer)
	}
	return d.judge(key, got, answer, err)
}

func (d *database) ask(key []byte, round *Round) Answer {
	got, answer, err := d.catalog.Ask(nil, key, math.MaxInt, round)
	return d.judge(key, got, answer, err)
}

// judge fails the test if the answer is final and is not Pebble's.
func (d *database) judge(key, got []byte, answer Answer, err error) Answer {
	must(d.t, err)
	want, closer, err := d.Get(key)
	if !errors.Is(err, pebble.ErrNotFound) {
		must(d.t, err)
		defer closer.Close()
	}
	if answer.IsFinal() && ((answer == Present) != (err == nil) || !bytes.Equal(got, want)) {
		d.t.Fatalf("%q: got %q with answer %d; want %q, %v", key, got, answer, want, err)
	}
	return answer
}

// awkwardKeys are sorted. They differ only in length, in zeros, or after a head's worth of equal bytes.
var awkwardKeys = func() (keys [][]byte) {
	parts := []string{"", "\x00", "a", "\xff", "sixsix", "\x00\x00\x00\x00\x00\x00\x00"}
	for i := range 6 * 6 * 6 {
		keys = append(keys, []byte("k"+parts[i%6]+parts[i/6%6]+parts[i/36]))
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}()

func TestACatalogAgreesWithPebble(t *testing.T) {
	must(t, flag.Set("rapid.nofailfile", "true")) // Mutants fail this test on purpose.
	rapid.Check(t, func(t *rapid.T) {
		compressions := []pebble.DBCompressionSettings{pebble.DBCompressionNone, pebble.DBCompressionFastest}
		d := open(t, vfs.NewMem(), "db", compressions[rapid.IntRange(0, 1).Draw(t, "compression")])
		defer d.close()
		var snapshots []*pebble.Snapshot // They keep several versions of a key in one file.
		defer func() {
			for _, s := range snapshots {
				must(t, s.Close())
			}
		}()
		writes := 0
		value := func() []byte {
			writes++
			return bytes.Repeat(fmt.Append(nil, writes), writes%40)
		}
		span := func(t *rapid.T) (keys [][]byte, end []byte) {
			from := rapid.IntRange(0, len(awkwardKeys)-2).Draw(t, "from")
			to := rapid.IntRange(from+1, len(awkwardKeys)-1).Draw(t, "to")
			return awkwardKeys[from:to], awkwardKeys[to]
		}
		some := func(t *rapid.T, keys [][]byte, do func(key []byte) error) (err error) {
			for chunk := range slices.Chunk(keys, rapid.IntRange(1, 9).Draw(t, "stride")) {
				err = errors.Join(err, do(chunk[0]))
			}
			return err
		}
		compare := func(t *rapid.T) {
			d.options.MaxBytes = rapid.SampledFrom([]int64{math.MaxInt64, 64 << 10, 8 << 10}).Draw(t, "memory")
			d.rebuild()
			for _, key := range awkwardKeys {
				if !d.get(key).IsFinal() && d.options.MaxBytes == math.MaxInt64 {
					t.Fatalf("no answer for %q", key)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				keys, _ := span(t)
				must(t, some(t, keys, func(key []byte) error { return d.Set(key, value(), pebble.NoSync) }))
			},
			"keep versions": func(t *rapid.T) {
				keys, _ := span(t)
				for range rapid.IntRange(1, 30).Draw(t, "versions") {
					snapshots = append(snapshots, d.NewSnapshot())
					must(t, d.Set(keys[0], value(), pebble.NoSync))
				}
			},
			"delete": func(t *rapid.T) {
				keys, _ := span(t)
				must(t, some(t, keys, func(key []byte) error { return d.Delete(key, pebble.NoSync) }))
			},
			"delete a range": func(t *rapid.T) {
				keys, end := span(t)
				must(t, d.DeleteRange(keys[0], end, pebble.NoSync))
			},
			"delete range keys": func(t *rapid.T) { // That widens a file, or makes one without keys.
				keys, end := span(t)
				must(t, d.RangeKeyDelete(keys[0], end, pebble.NoSync))
			},
			"ingest": func(t *rapid.T) {
				keys, end := span(t)
				d.ingest(func(w *sstable.Writer) error {
					if rapid.Bool().Draw(t, "replaces") {
						must(t, w.DeleteRange(keys[0], end))
					}
					return some(t, keys, func(key []byte) error { return w.Set(key, value()) })
				})
			},
			"excise": func(t *rapid.T) {
				keys, end := span(t)
				must(t, d.Excise(context.Background(), pebble.KeyRange{Start: keys[0], End: end}))
			},
			"flush": func(t *rapid.T) { must(t, d.Flush()) },
			"compact": func(t *rapid.T) {
				keys, end := span(t)
				must(t, d.Compact(context.Background(), keys[0], end, false))
			},
			"compare": compare,
		})
		compare(t)
	})
}

// filled returns a database of real files that has every awkward key.
func filled(t *testing.T) *database {
	d := open(t, vfs.Default, t.TempDir(), pebble.DBCompressionNone)
	t.Cleanup(d.close)
	for _, key := range awkwardKeys {
		must(t, d.Set(key, bytes.Repeat([]byte("old"), 20), pebble.NoSync))
	}
	d.rebuild()
	return d
}

func TestARoundBringsInSmallValues(t *testing.T) {
	d := filled(t)
	must(t, d.Set([]byte("large"), make([]byte, MaxTried+1), pebble.NoSync))
	d.rebuild()
	var round Round
	defer func() { must(t, round.Close()) }()
	if d.ask(awkwardKeys[0], new(Round)); d.catalog.first.covering(awkwardKeys[0])[0].file.alwaysWaits.Load() {
		t.Skip("every read waits on this file system")
	}
	for keys := range slices.Chunk(slices.Clone(awkwardKeys), 20) {
		round.Bypass = !round.Bypass
		for len(keys) > 0 {
			keys = slices.DeleteFunc(keys, func(key []byte) bool {
				answer := d.ask(key, &round)
				if answer != Present && answer != Coming {
					t.Fatalf("%q has answer %d", key, answer)
				}
				return answer == Present
			})
			round.Start()
			if len(keys) > 1 { // The block that comes is out of date by then.
				must(t, d.Set(keys[0], []byte("new"), pebble.NoSync))
				d.rebuild()
			}
			round.Wait()
		}
		if got := d.ask([]byte("large"), &round); got != OnDisk {
			t.Errorf("a large value has answer %d", got)
		}
		round.Reset()
	}
}

func TestACatalogOutlastsItsFiles(t *testing.T) {
	d := filled(t)
	must(t, d.DeleteRange([]byte("a"), []byte("z"), pebble.NoSync))
	must(t, d.Compact(t.Context(), []byte("a"), []byte("z"), false))
	if got, answer, err := d.catalog.Get(nil, awkwardKeys[0], 3); string(got) != "old" {
		t.Errorf("got %q with answer %d, %v", got, answer, err)
	}
}

func TestFiltersGiveWayToIndexes(t *testing.T) {
	d := filled(t)
	d.options.MaxBytes = d.catalog.Bytes() / 2 // Each takes one page.
	d.rebuild()
	for _, key := range awkwardKeys {
		if d.get(key) != Present {
			t.Fatalf("%q was not found", key)
		}
	}
	if d.catalog.Bytes() > d.options.MaxBytes {
		t.Errorf("it takes %d bytes of %d", d.catalog.Bytes(), d.options.MaxBytes)
	}
}

func TestDamageIsAnError(t *testing.T) {
	d := filled(t)
	file, err := os.OpenFile(filepath.Join(d.options.Dir, d.catalog.first.covering(awkwardKeys[0])[0].name), os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt([]byte("rot"), 100)
	must(t, errors.Join(err, file.Close()))
	if _, answer, err := d.catalog.Get(nil, awkwardKeys[0], 3); !pebble.IsCorruptionError(err) {
		t.Errorf("got answer %d, %v", answer, err)
	}
}

func TestAFilterIsReadAsPebbleReadsIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		policy := bloom.FilterPolicy(rapid.IntRange(1, 30).Draw(t, "bits"))
		keys := rapid.SliceOfN(rapid.SliceOf(rapid.Byte()), 100, 400).Draw(t, "keys")
		writer := policy.NewWriter(pebble.TableFilter)
		for _, key := range keys[:len(keys)/2] {
			writer.AddKey(key)
		}
		theirs := writer.Finish(nil)
		ours, _ := parseFilter(slices.Concat(theirs, make([]byte, block.TrailerLen)))
		for _, key := range keys {
			if got := ours.mayHave(filterHash(key)); got != policy.MayContain(pebble.TableFilter, theirs, key) {
				t.Fatalf("for %q it says %v", key, got)
			}
		}
	})
}

func TestABuildOpensFewFilesBesideThoseOfThePreviousCatalog(t *testing.T) {
	d := open(t, vfs.NewMem(), "db", pebble.DBCompressionNone)
	defer d.close()
	d.options.MaxFiles = 16
	for range d.options.MaxFiles {
		must(t, errors.Join(d.Set([]byte("k"), nil, pebble.NoSync), d.Flush()))
	}
	for before := 0; before < d.options.MaxFiles; {
		d.rebuild()
		files, _ := d.catalog.parts()
		if opened := len(files) - before; opened == 0 || opened > 3 {
			t.Fatalf("it opened %d files beside %d", opened, before)
		}
		if before = len(files); d.catalog.IsRushed() != (before < d.options.MaxFiles) {
			t.Fatalf("with %d files, IsRushed is %v", before, d.catalog.IsRushed())
		}
	}
}
