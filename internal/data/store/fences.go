package store

import (
	"bytes"
	"sort"
)

// maxLoneFile bounds a file of new keys. It is never rewritten, and each file takes descriptors.
const maxLoneFile = 128 << 20

// fences are keys of Data, in order, at which every new file ends.
//
// A compaction out of the first level must take all the files that overlap one that it takes. If each set were
// cut at other keys, that would be all of them, and only one such compaction could run at a time:
//
//	[──────][─────][──────]        [─────]|[─────]|[─────]
//	[────][─────][────────]        [─────]|[─────]|[─────]
type fences [][]byte

// after returns the first fence after a key, or nil.
func (f fences) after(key []byte) []byte {
	i := sort.Search(len(f), func(i int) bool { return bytes.Compare(f[i], key) > 0 })
	if i == len(f) {
		return nil
	}
	return f[i]
}

func (s *Store) currentFences() fences {
	if f := s.fences.Load(); f != nil {
		return *f
	}
	return nil
}

// A cutter says where the files of one set's keys end. It keeps to the old fences while they give files of about the right width.
type cutter struct {
	state *stateDB
	width int64
	old   fences
	made  fences

	first, fence []byte // the file's first key, and the next old fence
	size, limit  int64
}

func (c *cutter) begin(key []byte) {
	c.first = bytes.Clone(key)
	c.fence = c.old.after(key)
	c.size = 0
	c.limit = c.width
	if c.fence != nil {
		c.limit = 2 * c.width
	}
}

// takes reports whether the file goes on with a key. If not, begin must follow.
func (c *cutter) takes(key []byte) bool {
	if c.fence != nil && bytes.Compare(key, c.fence) >= 0 {
		if c.size >= c.width/3 {
			c.made = append(c.made, c.fence)
			return false
		}
		c.fence = c.old.after(key)
	}
	if c.size >= c.limit && c.size < maxLoneFile && c.isLone(key) {
		c.limit = 2 * c.size
	}
	if c.size >= c.limit {
		c.made = append(c.made, bytes.Clone(key))
		return false
	}
	return true
}

// isLone reports whether the disk has next to nothing in the file's range so far, as in a sorted import.
func (c *cutter) isLone(last []byte) bool {
	overlap, err := c.state.db.EstimateDiskUsage(c.first, last)
	c.state.getsLoneFiles = err == nil && int64(overlap) < c.size/8
	return c.state.getsLoneFiles
}
