package catalog

import (
	"errors"
	"io/fs"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/sys/direct"
)

// Options say where a database is, and what its catalog may take.
type Options struct {
	FS     vfs.FS
	Dir    string
	Reader sstable.ReaderOptions

	// Indexes get memory before filters do, and new files before old ones. So the first
	// to go without are the filters of the last level, which only absent keys need.
	MaxBytes int64
	MaxFiles int

	// Patience is about how long Build may spend on files that the previous catalog lacks.
	Patience time.Duration
}

// Build makes a catalog of the tables that pebble.DB.SSTables has listed. It shares what it can with
// the previous one, which may be nil. Even with an error it returns a catalog, which must be closed.
func Build(levels [][]pebble.SSTableInfo, previous *Catalog, options Options) (*Catalog, error) {
	b := builder{Options: options, Catalog: &Catalog{runs: runsOf(levels)}, deadline: time.Now().Add(options.Patience)}
	b.files, b.filters = previous.parts()
	err := b.addFiles()
	if err == nil {
		err = b.addFilters()
	}
	return b.Catalog, err
}

// runsOf relies on Pebble's order: the first level is oldest first, and the others are in key order.
func runsOf(levels [][]pebble.SSTableInfo) (runs [][]entry) {
	for _, table := range slices.Backward(levels[0]) {
		runs = addBelow(runs, entryOf(&table))
	}
	for _, level := range levels[1:] {
		run := make([]entry, len(level))
		for i := range level {
			run[i] = entryOf(&level[i])
		}
		if len(run) > 0 {
			runs = append(runs, run)
		}
	}
	return runs
}

func entryOf(table *pebble.SSTableInfo) entry {
	return entry{
		first: table.Smallest.UserKey, last: table.Largest.UserKey, lastIsOut: table.Largest.IsExclusiveSentinel(),
		name: table.BackingSSTNum.String() + ".sst",
	}
}

// addBelow puts an entry in the first run that is below all that it overlaps.
func addBelow(runs [][]entry, e entry) [][]entry {
	depth, place := len(runs), 0
	for ; depth > 0; depth-- {
		run := runs[depth-1]
		i := sort.Search(len(run), func(i int) bool { return !run[i].endsBefore(e.first) })
		if i < len(run) && !e.endsBefore(run[i].first) {
			break
		}
		place = i
	}
	if depth == len(runs) {
		return append(runs, []entry{e})
	}
	runs[depth] = slices.Insert(runs[depth], place, e)
	return runs
}

type builder struct {
	Options
	*Catalog
	deadline time.Time

	// These have, by name, all that this catalog or the previous one has loaded.
	files   map[string]*file
	filters map[string]region
}

func (b *builder) addFiles() error {
	const forRounds = 1024 // descriptors, at one each
	count, all := 0, 0
	for _, run := range b.runs {
		all += len(run)
	}
	for e := range b.entries() {
		if count >= b.MaxFiles || b.bytes >= b.MaxBytes {
			break
		}
		if b.files[e.name] == nil && b.hasTime() {
			f, err := openFile(b.FS, b.FS.PathJoin(b.Dir, e.name), b.Reader)
			if errors.Is(err, fs.ErrNotExist) { // It has been compacted since it was listed.
				b.rushed = true
				continue
			} else if err != nil {
				return err
			}
			if f != nil && !f.alwaysWaits.Load() && 2*all+forRounds <= b.MaxFiles {
				f.direct, _ = direct.Open(f.path) // Without it, reads go through the cache.
			}
			b.files[e.name] = f
		}
		if e.file = b.files[e.name]; e.file != nil {
			count += e.file.descriptors()
			b.bytes += e.file.index.memory.size()
		}
	}
	return nil
}

func (b *builder) addFilters() (err error) {
	for e := range b.entries() {
		if e.file == nil || e.file.filter.Length == 0 {
			continue
		}
		if b.bytes+int64(e.file.filter.Length) > b.MaxBytes {
			break
		}
		if b.filters[e.name] == nil && b.hasTime() {
			if b.filters[e.name], err = e.file.loadFilter(); err != nil {
				return err
			}
		}
		e.filter = b.filters[e.name]
		b.bytes += e.filter.size()
	}
	return nil
}

func (b *builder) hasTime() bool {
	isLate := time.Now().After(b.deadline)
	b.rushed = b.rushed || isLate
	return !isLate
}

// entries visits the newest runs first. The catalog may be nil.
func (c *Catalog) entries() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		if c == nil {
			return
		}
		for _, run := range c.runs {
			for i := range run {
				if !yield(&run[i]) {
					return
				}
			}
		}
	}
}

func (c *Catalog) parts() (files map[string]*file, filters map[string]region) {
	files, filters = map[string]*file{}, map[string]region{}
	for e := range c.entries() {
		if e.file != nil {
			files[e.name] = e.file
		}
		if e.filter != nil {
			filters[e.name] = e.filter
		}
	}
	return files, filters
}

// Close waits for the catalog's users, and frees all that it does not share with the heir. Either may be nil.
func (c *Catalog) Close(heir *Catalog) (err error) {
	if c == nil {
		return nil
	}
	c.users.Lock()
	files, filters := c.parts()
	keptFiles, keptFilters := heir.parts()
	for name, f := range files {
		if keptFiles[name] == nil {
			err = errors.Join(err, f.close())
		}
	}
	for name, filter := range filters {
		if keptFilters[name] == nil {
			err = errors.Join(err, filter.free())
		}
	}
	return err
}
