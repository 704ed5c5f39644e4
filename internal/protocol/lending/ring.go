package lending

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/protocol/sublease"
)

const (
	// keptTags lets a child be away for ten seconds while 25,000 lent keys a second are written.
	keptTags = 256 << 10

	// maxGrantTags keeps a grant within a connection's own buffer.
	maxGrantTags = 4 << 10
)

// A ring has the keys that are lent to one user, and lists those that were taken back. A key is taken back by its
// first write after a loan. So the list grows no faster than children miss, however often a key is written.
type ring struct {
	id     uint64
	count  atomic.Uint64 // of all the tags that it has listed
	lent   set
	extent extent

	// These are under the lender's lock.
	tags     []sublease.Tag // the latest; never changed in place, as grants share them
	recalled recalled
	expiries expiries
}

// newRing gives a ring an id that no other has, at any node.
func (l *Lender) newRing() *ring {
	l.counts.Rings++
	number := binary.BigEndian.AppendUint64(nil, l.counts.Rings)
	return &ring{id: xxh3.HashSeed(number, uint64(l.self)) | 1}
}

func (r *ring) head() sublease.Position { return sublease.Position{Ring: r.id, Count: r.count.Load()} }

func (r *ring) add(tag sublease.Tag) {
	if len(r.tags) == 2*keptTags {
		r.tags = append(make([]sublease.Tag, 0, 2*keptTags), r.tags[keptTags:]...)
	}
	r.tags = append(r.tags, tag)
	r.count.Add(1)
}

// since returns the next tags after a cursor, and where they end. For a cursor that is not in the ring, that is the head.
func (r *ring) since(cursor sublease.Position) (tags []sublease.Tag, next sublease.Position) {
	head := r.head()
	behind := head.Count - cursor.Count // huge, if the cursor is beyond the head
	if cursor.Ring != head.Ring || behind > uint64(len(r.tags)) {
		return nil, head
	}
	tags = r.tags[uint64(len(r.tags))-behind:]
	tags = tags[:min(len(tags), maxGrantTags)]
	cursor.Count += uint64(len(tags))
	return tags, cursor
}

// recalled has the keys that were taken back so lately that some child may not have heard. A second write to one
// must wait just as the first. It cannot count on the first being released before it, since that may be overwritten.
type recalled struct {
	newer, older         map[sublease.Tag]time.Duration // until when a child may serve the key
	newerEnds, olderEnds time.Duration
}

// add is never given an earlier until than before.
func (r *recalled) add(now time.Duration, tag sublease.Tag, until time.Duration) {
	if r.olderEnds <= now {
		r.older = r.newer
		r.olderEnds = max(r.newerEnds, now+sublease.Length)
		r.newer = make(map[sublease.Tag]time.Duration, len(r.older))
	}
	r.newer[tag] = until
	r.newerEnds = until
}

func (r *recalled) find(tag sublease.Tag) (until time.Duration, found bool) {
	if until, found = r.newer[tag]; !found {
		until, found = r.older[tag]
	}
	return until, found
}
