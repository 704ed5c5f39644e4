// Package feed finds, for the clients that follow prefixes of keys, their entries in the stream.
package feed

import (
	"slices"
	"sync"
	"time"
)

const (
	// Only so much of a prefix is indexed, which bounds the look-ups for one key.
	maxIndexedLength = 64

	// A Topic keeps so many positions. A busier one is about as quickly found by reading everything.
	maxPositions = 256

	// A Topic outlasts its last follower by linger, so that it covers the time between two reads.
	linger = time.Minute

	// Beyond maxTopics, a Topic ends with its last follower.
	maxTopics = 1 << 14
)

// An Index says which recent entries of the stream changed a key with a given prefix.
//
// Without one, each of a thousand followers would read every entry to find its own few. Instead
// one reader passes each new entry to Note, and a follower reads only where its Topic points.
// A Topic may point at too much, but never at too little: of a position that it has not seen,
// it says that it must be read.
type Index struct {
	mu      sync.Mutex
	through uint64 // the last position noted
	topics  map[string]*Topic
	lengths [maxIndexedLength + 1]int // how many topics have a prefix of each
}

// A Topic is the part of an Index for one prefix.
type Topic struct {
	index  *Index
	prefix string

	// Of the positions from since to index.through, all that concern the prefix are in positions.
	since     uint64
	positions []uint64

	waiting   map[*Watcher]bool
	followers int
	leftAt    time.Time
}

// Follow returns a prefix's Topic, which the caller must Leave. If the index was empty, it starts
// afresh after the given position, and the caller must see that it is fed until Prune reports its end.
func (x *Index) Follow(prefix []byte, position uint64) (_ *Topic, wasEmpty bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	wasEmpty = x.topics == nil
	if wasEmpty {
		x.topics = map[string]*Topic{}
		x.through = position
	}
	name := string(prefix[:min(len(prefix), maxIndexedLength)])
	t := x.topics[name]
	if t == nil {
		t = &Topic{index: x, prefix: name, since: x.through + 1}
		x.topics[name] = t
		x.lengths[len(name)]++
	}
	t.followers++
	return t, wasEmpty
}

// Leave undoes Follow.
func (t *Topic) Leave() {
	x := t.index
	x.mu.Lock()
	defer x.mu.Unlock()
	t.followers--
	t.leftAt = time.Now()
	if t.followers == 0 && len(x.topics) > maxTopics {
		x.drop(t)
	}
}

func (x *Index) drop(t *Topic) {
	delete(x.topics, t.prefix)
	x.lengths[len(t.prefix)]--
}

// Prune drops the topics that nobody has followed lately, and reports whether that was all of them.
func (x *Index) Prune() (ended bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, t := range x.topics {
		if t.followers == 0 && time.Since(t.leftAt) > linger {
			x.drop(t)
		}
	}
	if len(x.topics) == 0 {
		x.topics = nil
	}
	return x.topics == nil
}

// Through returns the last position that has been noted.
func (x *Index) Through() uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.through
}

// Note takes an entry that changed some keys, or every key. Positions must rise. They
// may jump, as after a snapshot.
func (x *Index) Note(position uint64, keys [][]byte, every bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	jumped := position != x.through+1
	x.through = position
	if jumped || every {
		for _, t := range x.topics {
			t.forgetBefore(position + 1)
			t.wake()
		}
		return
	}
	for _, key := range keys {
		for length, count := range x.lengths[:min(len(key), maxIndexedLength)+1] {
			if count == 0 {
				continue
			}
			if t := x.topics[string(key[:length])]; t != nil {
				t.add(position)
			}
		}
	}
}

func (t *Topic) add(position uint64) {
	if n := len(t.positions); n > 0 && t.positions[n-1] == position {
		return
	}
	if len(t.positions) == maxPositions {
		t.forgetBefore(t.positions[maxPositions/2])
	}
	t.positions = append(t.positions, position)
	t.wake()
}

func (t *Topic) forgetBefore(position uint64) {
	i, _ := slices.BinarySearch(t.positions, position)
	t.positions = slices.Delete(t.positions, 0, i)
	t.since = position
}

func (t *Topic) wake() {
	for w := range t.waiting {
		select {
		case w.changed <- struct{}{}:
		default:
		}
	}
	t.waiting = nil
}

// Skip returns the first position, from the given one on, that may concern the prefix.
func (t *Topic) Skip(from uint64) uint64 {
	t.index.mu.Lock()
	defer t.index.mu.Unlock()
	if from < t.since {
		return from
	}
	if i, _ := slices.BinarySearch(t.positions, from); i < len(t.positions) {
		return t.positions[i]
	}
	return max(from, t.index.through+1)
}

// A Watcher waits for the entries of some topics of one Index.
type Watcher struct {
	topics  []*Topic
	changed chan struct{}
}

// NewWatcher returns one that the caller must Stop.
func NewWatcher(topics ...*Topic) *Watcher { return &Watcher{topics, make(chan struct{}, 1)} }

// Watch returns the last position noted, and a channel that gets a value when a later one may concern a topic.
func (w *Watcher) Watch() (through uint64, changed <-chan struct{}) {
	x := w.topics[0].index
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, t := range w.topics {
		if t.waiting == nil {
			t.waiting = map[*Watcher]bool{}
		}
		t.waiting[w] = true
	}
	return x.through, w.changed
}

// Stop ends the watch.
func (w *Watcher) Stop() {
	x := w.topics[0].index
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, t := range w.topics {
		delete(t.waiting, w)
	}
}
