package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/pagesum"
	"github.com/perchdb/perch/internal/sys/direct"
)

// errForeign marks a sound file of a form that only Pebble reads.
var errForeign = errors.New("the file has an unusual form")

// A file is one open sorted file. Pebble's own packages check and decode its blocks.
type file struct {
	*pagesum.File
	sums     region
	direct   *direct.File // the same again, or nil
	path     string
	checksum block.ChecksumType
	schema   *colblk.KeySchema

	index     index
	filter    block.Handle // empty if it has none
	deletions []deletion   // in order and apart

	alwaysWaits atomic.Bool // its file system has no reads that do not
}

// A deletion removes the versions of the keys in [start, end) that are older than itself.
type deletion struct {
	start, end []byte
	sequence   pebble.SeqNum
}

// openFile returns neither a file nor an error if only Pebble can read it.
func openFile(disk vfs.FS, path string, options sstable.ReaderOptions) (*file, error) {
	opened, err := pagesum.Open(disk, path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	f := &file{File: opened, path: path}
	f.alwaysWaits.Store(opened.Fd() == vfs.InvalidFd)
	if err := f.describe(options); errors.Is(err, errForeign) {
		return nil, f.close()
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("index %s: %w", path, err), f.close())
	}
	return f, nil
}

func (f *file) close() error {
	return errors.Join(f.Close(), f.direct.Close(), f.index.memory.free(), f.sums.free())
}

func (f *file) loadSums() (err error) {
	if f.LoadSize() == 0 {
		return nil
	}
	if f.sums, err = newRegion(f.LoadSize()); err != nil {
		return err
	}
	return f.Load(f.sums)
}

func (f *file) descriptors() int {
	if f.direct == nil {
		return 1
	}
	return 2
}

// lent is a file that outlasts the reader that it is given to.
type lent struct{ vfs.File }

func (lent) Close() error { return nil }

func (f *file) describe(options sstable.ReaderOptions) (err error) {
	if err := f.loadSums(); err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(lent{f.File})
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	if err != nil {
		return err
	}
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	if !layout.Format.BlockColumnar() || reader.Attributes.Has(sstable.AttributeBlobValues) {
		return errForeign
	}
	f.checksum = reader.BlockReader().ChecksumType()
	f.schema = options.KeySchemas[properties.KeySchemaName]
	f.filter, _ = layout.FilterByName(filterName)
	if err := f.loadDeletions(reader); err != nil {
		return err
	}
	return f.loadIndex(layout.Index)
}

func (f *file) loadDeletions(reader *sstable.Reader) error {
	spans, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if spans == nil {
		return err
	}
	defer spans.Close()
	span, err := spans.First()
	for ; span != nil; span, err = spans.Next() {
		if !span.Empty() {
			f.deletions = append(f.deletions, deletion{bytes.Clone(span.Start), bytes.Clone(span.End), span.LargestSeqNum()})
		}
	}
	return err
}

func (f *file) deletionOf(key []byte) (_ pebble.SeqNum, found bool) {
	i := sort.Search(len(f.deletions), func(i int) bool { return bytes.Compare(f.deletions[i].end, key) > 0 })
	if i == len(f.deletions) || bytes.Compare(key, f.deletions[i].start) < 0 {
		return 0, false
	}
	return f.deletions[i].sequence, true
}

func (f *file) loadIndex(parts []block.Handle) (err error) {
	var separators [][]byte
	var ends []uint32
	var end uint64
	var r blockReader
	for _, part := range parts {
		if _, err := r.read(f, part); err != nil {
			return err
		}
		data, err := r.unpack(f, part)
		if err != nil {
			return err
		}
		var rows colblk.IndexIter
		if err := rows.Init(pebble.DefaultComparer, data, block.NoTransforms); err != nil {
			return err
		}
		for more := rows.First(); more; more = rows.Next() {
			handle, err := rows.BlockHandleWithProperties()
			if err != nil {
				return err
			}
			start := end
			end += handle.Length + block.TrailerLen
			if handle.Offset != start || end > math.MaxUint32 {
				return errForeign
			}
			separators = append(separators, bytes.Clone(rows.Separator()))
			ends = append(ends, uint32(end))
		}
	}
	f.index, err = newIndex(separators, ends)
	return err
}

// loadFilter reads straight into the filter's memory. Pebble never compresses one.
func (f *file) loadFilter() (filter, error) {
	memory, err := newRegion(int(f.filter.Length + block.TrailerLen))
	if err != nil {
		return filter{}, err
	}
	if _, err = f.ReadAt(memory, int64(f.filter.Offset)); err == nil {
		err = f.check(memory, f.filter)
	}
	if parsed, ok := parseFilter(memory); ok && err == nil {
		return parsed, nil
	}
	return filter{}, errors.Join(err, memory.free())
}
