package catalog

import (
	"errors"
	"io/fs"
	"iter"
	"runtime"
	"slices"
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

	// MaxFiles bounds the descriptors. Until the previous catalog is closed, the two may have an eighth more.
	MaxFiles int

	// Patience is about how long Build may spend on files that the previous catalog lacks.
	Patience time.Duration
}

// Build makes a catalog of the tables that pebble.DB.SSTables has listed. It shares what it can with
// the previous one, which may be nil. Even with an error it returns a catalog, which must be closed.
func Build(levels [][]pebble.SSTableInfo, previous *Catalog, options Options) (*Catalog, error) {
	b := builder{Options: options, Catalog: newCatalog(levels), deadline: time.Now().Add(options.Patience)}
	b.files, b.filters = previous.parts()
	err := b.addFiles()
	if err == nil {
		err = b.addFilters()
	}
	return b.Catalog, err
}

// newCatalog relies on Pebble's listing the first level oldest first.
func newCatalog(levels [][]pebble.SSTableInfo) *Catalog {
	c := &Catalog{}
	for _, level := range levels {
		for i := range slices.Backward(level) {
			c.entries = append(c.entries, entryOf(&level[i]))
		}
	}
	c.first = newLayer(c.entries[:len(levels[0])])
	c.rest = newLayer(c.entries[len(levels[0]):])
	return c
}

func entryOf(table *pebble.SSTableInfo) entry {
	e := entry{name: table.BackingSSTNum.String() + ".sst", start: table.Smallest.UserKey, end: table.Largest.UserKey}
	if !table.Largest.IsExclusiveSentinel() {
		e.end = append(slices.Clip(e.end), 0)
	}
	return e
}

type builder struct {
	Options
	*Catalog
	deadline time.Time
	opened   int // descriptors that the previous catalog lacks

	// These have, by name, all that this catalog or the previous one has loaded.
	files   map[string]*file
	filters map[string]filter
}

func (b *builder) addFiles() error {
	forRounds := 64 + 4*runtime.NumCPU() // descriptors, at one each
	count := 0
	for e := range b.all() {
		if count >= b.MaxFiles || b.bytes >= b.MaxBytes {
			break
		}
		if b.files[e.name] == nil && b.mayOpenMore() && b.hasTime() {
			f, err := openFile(b.FS, b.FS.PathJoin(b.Dir, e.name), b.Reader)
			if errors.Is(err, fs.ErrNotExist) { // It has been compacted since it was listed.
				b.rushed = true
				continue
			} else if err != nil {
				return err
			}
			if f != nil && !f.alwaysWaits.Load() && 2*len(b.entries)+forRounds <= b.MaxFiles {
				f.direct, _ = direct.Open(f.path) // Without it, reads go through the cache.
			}
			b.keep(e.name, f)
		}
		if e.file = b.files[e.name]; e.file != nil {
			e.deletes = len(e.file.deletions) > 0
			count += e.file.descriptors()
			b.bytes += e.file.index.memory.size() + e.file.sums.size()
		}
	}
	return nil
}

func (b *builder) addFilters() (err error) {
	for e := range b.all() {
		if e.file == nil || e.file.filter.Length == 0 {
			continue
		}
		if b.bytes+int64(e.file.filter.Length) > b.MaxBytes {
			break
		}
		if b.filters[e.name].memory == nil && b.hasTime() {
			if b.filters[e.name], err = e.file.loadFilter(); err != nil {
				return err
			}
		}
		e.filter = b.filters[e.name]
		b.bytes += e.filter.memory.size()
	}
	return nil
}

func (b *builder) keep(name string, f *file) {
	b.files[name] = f
	if f != nil {
		b.opened += f.descriptors()
	}
}

func (b *builder) mayOpenMore() bool {
	hasEnough := b.opened > b.MaxFiles/8
	b.rushed = b.rushed || hasEnough
	return !hasEnough
}

func (b *builder) hasTime() bool {
	isLate := time.Now().After(b.deadline)
	b.rushed = b.rushed || isLate
	return !isLate
}

// all visits the newest entries first. The catalog may be nil.
func (c *Catalog) all() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		if c == nil {
			return
		}
		for i := range c.entries {
			if !yield(&c.entries[i]) {
				return
			}
		}
	}
}

func (c *Catalog) parts() (files map[string]*file, filters map[string]filter) {
	files, filters = map[string]*file{}, map[string]filter{}
	for e := range c.all() {
		if e.file != nil {
			files[e.name] = e.file
		}
		if e.filter.memory != nil {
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
		if keptFilters[name].memory == nil {
			err = errors.Join(err, filter.memory.free())
		}
	}
	return err
}
