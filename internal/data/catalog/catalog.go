// Package catalog finds single keys in Pebble's sorted files, with one read of the disk at most.
package catalog

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// A Catalog is the sorted files of a database at one moment, with their filters and indexes in memory.
//
// Pebble can look a key up by itself. But it builds an iterator for each level, and keeps filters
// and indexes in one cache with the data, which pushes them out. Nor can it say whether a lookup
// would wait. A Catalog lets its caller choose how far to go: Excludes uses only memory, Ask starts the disk, and Get waits for it.
//
// A key's newest version is in the newest file that has the key:
//
//	newest    [a────────────m]                  a flush
//	                [f──────────────────z]      an earlier flush
//	          [a───e][f───k][l───r][s───z]      a level
//	oldest    [a─c][d─f][g─j][k─o][p─t][u─z]    the last level
//
// Each file that covers the key is asked in three steps. Its filter says whether
// it may have the key, its index names the block, and the block is read.
//
// A Catalog never changes. It keeps its files open, so it stays right as of its moment after Pebble
// has deleted them. It does not see Pebble's write buffers. All methods are safe for concurrent use.
type Catalog struct {
	entries []entry // newest first

	// The first level is a layer apart. Its few files would otherwise each be listed for all the others' spans.
	first, rest layer

	bytes  int64
	rushed bool

	users sync.RWMutex // locked for good by Close
}

// An entry is one of Pebble's tables. That is usually a whole file, but may be a range of one.
type entry struct {
	filter  filter // zero if there is none, or no room for it
	file    *file  // nil if it is not open
	deletes bool   // the file has deleted ranges

	name       string
	start, end []byte // it covers [start, end)
}

// An Answer is what a lookup has found.
type Answer uint8

const (
	// Unknown means that some file is not open. Only Pebble can tell.
	Unknown Answer = iota

	// Present means that the key has a value.
	Present

	// Absent means that a block has shown that it has none.
	Absent

	// Excluded means the same, but no block was needed.
	Excluded

	// OnDisk means that only a lookup which waits can tell.
	OnDisk

	// Coming means that the disk has been asked for the block.
	Coming
)

// IsFinal reports whether the answer says if the key exists.
func (a Answer) IsFinal() bool { return a == Present || a == Absent || a == Excluded }

// Acquire keeps the catalog open until Release, unless it is already closing.
func (c *Catalog) Acquire() bool { return c.users.TryRLock() }

// Release ends a successful Acquire.
func (c *Catalog) Release() { c.users.RUnlock() }

// Get appends up to limit bytes of a key's value to dst, if it is Present. Like every lookup, it needs the catalog acquired.
func (c *Catalog) Get(dst, key []byte, limit int) ([]byte, Answer, error) {
	return c.get(dst, key, limit, (*blockReader).read)
}

// Excludes reports whether the filters show that a key has no value.
func (c *Catalog) Excludes(key []byte) bool {
	_, answer, _ := c.get(nil, key, 0, nil) // Only a fetch can fail.
	return answer == Excluded
}

// A fetch returns Present once it has put a block, as it is stored, in the reader.
type fetch func(*blockReader, *file, block.Handle) (Answer, error)

func (c *Catalog) get(dst, key []byte, limit int, fetch fetch) ([]byte, Answer, error) {
	var room [48]candidate
	hash := filterHash(key)
	none := Excluded
	for _, e := range c.appendCandidates(room[:0], key, hash) {
		if e.file == nil {
			return dst, Unknown, nil
		}
		deletedAt, isDeleted := e.deletionOf(key)
		if e.firstBit != 0 && e.filter.mayHave(hash) {
			if fetch == nil {
				return dst, OnDisk, nil
			}
			none = Absent
			value, found, err := e.file.find(dst, key, limit, fetch)
			switch {
			case err != nil:
				return dst, Unknown, err
			case found.answer == Present && found.sequence < deletedAt:
				return dst, Absent, nil
			case found.answer != Unknown:
				return value, found.answer, nil
			}
		}
		if isDeleted {
			break
		}
	}
	return dst, none, nil
}

// A candidate is an entry that covers a key.
type candidate struct {
	*entry
	firstBit byte
}

func (c *Catalog) appendCandidates(candidates []candidate, key []byte, hash uint32) []candidate {
	for _, entries := range [][]*entry{c.first.covering(key), c.rest.covering(key)} {
		for _, e := range entries {
			candidates = append(candidates, candidate{e, e.filter.firstBit(hash)})
		}
	}
	return candidates
}

func (e *entry) deletionOf(key []byte) (_ pebble.SeqNum, found bool) {
	if !e.deletes {
		return 0, false
	}
	return e.file.deletionOf(key)
}

// Bytes returns the memory that the filters and indexes take. The catalog may be nil.
func (c *Catalog) Bytes() int64 {
	if c == nil {
		return 0
	}
	return c.bytes
}

// IsRushed reports whether Build ran out of time, or of spare descriptors. The next one will know more files.
func (c *Catalog) IsRushed() bool { return c.rushed }
