package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/pagesum"
	"github.com/perchdb/perch/internal/machine"
)

// errMalformed marks content that passed its checksum but makes no sense.
var errMalformed = errors.New("malformed record")

// queuedMemtables is how many write buffers a database may fill before its
// writer has to wait for the disk.
const queuedMemtables = 4

// memtableSize suits the disk as well as the memory. Each write buffer has a write-ahead log
// of its size, and several of them may be flushed at once.
func (o Options) memtableSize() int64 {
	size := min(o.Memory/128, 64<<20)
	if o.diskSize > 0 {
		size = min(size, o.diskSize/64)
	}
	return max(size, 256<<10)
}

// logMemtableSize allows for trimming, as only what has left the write buffer can go.
func (o Options) logMemtableSize() int64 { return min(o.memtableSize(), max(o.LogRetention/8, 64<<10)) }

// cacheSize includes the write buffers, which Pebble charges to its cache. The
// rest is for scans and records. Single keys are read by way of the catalog.
func (o Options) cacheSize() int64 {
	return min(o.Memory/32, 128<<20) + queuedMemtables*o.memtableSize() + o.stateBuffers()
}

// stateBuffers allows for the state's write buffers, or for the two sets that stand in for all but one.
func (o Options) stateBuffers() int64 {
	return max(queuedMemtables*o.memtableSize(), 2*int64(o.setSize())+o.memtableSize())
}

// setSize is the capacity of a changeSet, or zero if the node is too small to gather saves.
func (o Options) setSize() int {
	size := min(o.Memory/64, maxSetSize)
	if larger := min(o.Memory/16, 64<<20); larger >= minSetSize { // Small sets cost many more bytes of compactions.
		size = max(size, larger)
	}
	if o.diskSize > 0 {
		size = min(size, o.diskSize/64)
	}
	if size < minSetSize && o.isBusy == nil {
		return 0
	}
	return int(size) / refSize * refSize
}

// layerSize is the most that one flush or set adds to the first level.
func (o Options) layerSize() int64 { return max(o.memtableSize(), int64(o.setSize())) }

// fileSize is that of the files in the first level.
func (o Options) fileSize() int64 { return min(max(o.memtableSize(), o.layerSize()/4), 16<<20) }

// fenceWidth gives a large set's keys about eight files.
func (o Options) fenceWidth() int64 { return max(o.layerSize()/16, 2<<20) }

func (o Options) tableSize() int64 { return cmp.Or(o.TableSize, o.Memory-o.cacheSize()) }

// summedFS is the one through which sorted files must be written and read.
func (s *Store) summedFS() pagesum.FS { return pagesum.FS{FS: s.folder.fs} }

func (s *Store) pebbleOptions(mustExist bool) *pebble.Options {
	disk := watchedFS{s.summedFS(), &s.reads}
	o := &pebble.Options{
		FS:                          orderedFS{bufferedFS{restingFS{sparingFS{failFastFS{growingFS{manifestFS{disk, &s.manifests}}, s}, s}, s}}},
		Cleaner:                     freshCleaner{},
		Cache:                       s.cache,
		ErrorIfNotExists:            mustExist,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		MemTableSize:                uint64(s.options.memtableSize()),
		MemTableStopWritesThreshold: queuedMemtables,
		// A backlog of compactions slows only the reads that miss the table,
		// while a stalled write would hold up the next vote.
		L0StopWritesThreshold: 1000,
		Logger:                pebbleLogger{s},
		// Damage that is met in the background ends the process, and a copy's user may be
		// able to do without the damaged part.
		DisableTableStats: s.options.isCopy,
		EventListener: &pebble.EventListener{
			// The read or compaction that met the damage returns it as an error.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
			// Pebble would retry for ever, as on a full disk.
			BackgroundError: s.must,
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				s.options.Log.Warn("the disk is not keeping up with writes", "reason", info.Reason)
			},
		},
	}
	o.TargetFileSizes[0] = s.options.fileSize()
	return o
}

// stateFiles is how many descriptors the state may have. It leaves most to clients. Within that,
// every file should stay open, as opening one costs several times as much as a read.
func stateFiles() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // The usual limit will do for a guess.
	return int(min(limit.Cur/4, 1<<20))
}

// compactionFiles is the part of stateFiles that is left for what compactions open beside Pebble's cache of files.
const compactionFiles = 64

func maxOpenFiles() int { return min(stateFiles(), 16<<10) }

func (s *Store) logOptions(mustExist bool) *pebble.Options {
	o := s.pebbleOptions(mustExist)
	o.MaxOpenFiles = maxOpenFiles() / 4 // few of the log's files are ever read
	o.MemTableSize = uint64(s.options.logMemtableSize())
	o.Levels[0].BlockSize = 32 << 10
	// In files of their own, entries overlap nothing. Only the small files with the vote
	// and the chain pile up, and compacting those would drag the entries along.
	// That compaction has them all open twice, so the log's share of descriptors bounds the pile.
	o.L0CompactionThreshold = min(o.MaxOpenFiles/2, 256)
	if !s.options.isCopy { // If that compaction falls far behind, a stalled write is better than a file that cannot be opened.
		o.L0StopWritesThreshold = min(o.L0StopWritesThreshold, o.MaxOpenFiles*5/8)
	}
	o.DisableAutomaticCompactions = s.options.isCopy
	o.Experimental.SpanPolicyFunc = func(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
		if bytes.Compare(start, entriesEnd) < 0 {
			end = entriesEnd
		}
		return pebble.SpanPolicy{}, end, nil
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return o
}

func (s *Store) stateOptions(mustExist bool) *pebble.Options {
	o := s.pebbleOptions(mustExist)
	o.MaxOpenFiles = maxOpenFiles() / 8 // The catalog has the rest.
	// Otherwise each of its rare syncs has megabytes to write, and the log's wait behind it.
	o.WALBytesPerSync = 512 << 10
	o.EventListener.FlushEnd = func(pebble.FlushInfo) {
		s.flushed.Ring()
		s.refiled.Ring()
	}
	o.EventListener.CompactionEnd = func(pebble.CompactionInfo) { s.refiled.Ring() }
	o.EventListener.TableIngested = func(pebble.TableIngestInfo) { s.refiled.Ring() }
	o.EventListener.TableDeleted = func(pebble.TableDeleteInfo) { s.refiled.Ring() }
	o.L0CompactionThreshold = 2 * s.options.layers() // Pebble starts at half of this.
	o.LBaseMaxBytes = minLayers * s.options.layerSize()
	o.CompactionConcurrencyRange = func() (int, int) { return 1, s.maxCompactions() }
	o.Experimental.L0CompactionConcurrency = 4 // one more for so many layers
	o.Experimental.CompactionDebtConcurrency = uint64(2 * o.LBaseMaxBytes)
	o.Experimental.SpanPolicyFunc = s.splitFiles
	// Pebble would otherwise name a set's files in its write-ahead log, and flush the batches before them later.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// A lookup passes a dozen small files before it comes to the last level, and their filters' mistakes add up.
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(20)
	o.Levels[len(o.Levels)-1].FilterPolicy = bloom.FilterPolicy(10)
	o.Levels[0].IndexBlockSize = 64 << 10
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.EnsureDefaults()
	return o
}

// maxCompactions leaves half of the cores to the rest. Each compaction also needs room on the disk until it ends.
func (s *Store) maxCompactions() int {
	if s.Room() != machine.Ample || s.IsTight() {
		return 1
	}
	cores := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	return max(1, min(cores/2, 12))
}

// splitFiles tells Pebble where a file that begins at a key must end.
func (s *Store) splitFiles(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	if end = s.currentFences().after(start); end == nil {
		end = endOfKind(start)
	}
	return pebble.SpanPolicy{}, end, nil
}

// endOfKind ends a file where Data does, and where each kind of record does, which
// is its first byte. Records are written in key order, and so is a sorted import. In
// files of their own they overlap nothing, and move down without being rewritten.
func endOfKind(start []byte) (end []byte) {
	switch {
	case len(start) == 0 || start[0] == byte(machine.Data):
		end = []byte{byte(machine.Records)}
	case len(start) >= 2 && start[0] == byte(machine.Records) && start[1] < 0xff:
		end = []byte{start[0], start[1] + 1}
	}
	return end
}

// openPebble also catches a lost write-ahead log, which Pebble would take for an
// empty one. Pebble is itself without one for a moment while it opens, so a note
// on the disk excuses a crash at that time.
func (s *Store) openPebble(name string, o *pebble.Options) (*pebble.DB, error) {
	f := s.folder
	if !o.ErrorIfNotExists {
		return pebble.Open(f.path(name), o)
	}
	if err := f.checkManifest(name); err != nil {
		return nil, err
	}
	if name == logName {
		if err := f.checkLogWAL(); err != nil {
			return nil, err
		}
	}
	note := name + openingSuffix
	if _, err := f.fs.Stat(f.path(note)); err != nil {
		if err := f.checkHasWAL(name); err != nil {
			return nil, err
		}
		if err := f.write(note, nil); err != nil {
			return nil, err
		}
	}
	if err := s.summedFS().RemoveOrphans(f.path(name)); err != nil {
		return nil, err
	}
	db, err := pebble.Open(f.path(name), o)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(f.fs.Remove(f.path(note)), syncDir(f.fs, f.path())); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// orderedFS syncs a directory before Pebble changes a marker in it. Pebble
// creates a manifest, creates the marker that names it and removes the old marker
// with no such sync in between. A file system may keep a later step of these and
// lose an earlier one, and a mere power loss would then look like damage.
type orderedFS struct{ vfs.FS }

func (o orderedFS) syncBeforeMarker(name string) error {
	if !strings.HasPrefix(o.PathBase(name), "marker.") {
		return nil
	}
	return syncDir(o.FS, o.PathDir(name))
}

func (o orderedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := o.syncBeforeMarker(name); err != nil {
		return nil, err
	}
	return o.FS.Create(name, category)
}

func (o orderedFS) Remove(name string) error {
	if err := o.syncBeforeMarker(name); err != nil {
		return err
	}
	return o.FS.Remove(name)
}

func (o orderedFS) Unwrap() vfs.FS { return o.FS }

type pebbleLogger struct{ store *Store }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.store.options.Log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.store.options.Log.Error("pebble: " + fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) { l.store.must(fmt.Errorf(format, args...)) }

// compact starts nothing once the store is closing, but sees out what it has started.
// Pebble 2.1.7 panics if a compaction is cancelled between being picked and being run.
func (s *Store) compact(db *pebble.DB, lower, upper []byte) error {
	if err := s.ctx.Err(); err != nil {
		return err
	}
	return db.Compact(context.WithoutCancel(s.ctx), lower, upper, false)
}

// scan visits the keys in [from, to) until visit returns false.
func scan(r pebble.Reader, from, to []byte, visit func(key, value []byte) bool) error {
	return openWalk(r, from, to)(visit)
}

// openWalk returns a walk of the keys that are in [from, to) now. Call it exactly once.
func openWalk(r pebble.Reader, from, to []byte) walk {
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	return func(visit func(key, value []byte) bool) error {
		if err != nil {
			return err
		}
		for ok := it.First(); ok; ok = it.Next() {
			value, err := it.ValueAndErr()
			if err != nil {
				return errors.Join(err, it.Close())
			}
			if !visit(it.Key(), nonNil(value)) {
				break
			}
		}
		return it.Close()
	}
}

// nonNil keeps an empty value apart from an absent one.
func nonNil(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}

// successor returns the first key after the given one.
func successor(key []byte) []byte { return append(slices.Clip(key), 0) }

// readRecord parses the value of a key. A missing key gives the zero value.
func readRecord[T any](r pebble.Reader, key []byte, parse func([]byte) (T, error)) (record T, err error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return record, nil
	} else if err != nil {
		return record, err
	}
	if record, err = parse(value); err != nil {
		err = fmt.Errorf("%w %q: %w", errMalformed, key, err)
	}
	return record, errors.Join(err, closer.Close())
}
