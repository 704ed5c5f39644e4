package notify

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/protocol/roster"
)

const (
	trackedShards = 64

	// About what a key and each of its readers take besides the key's bytes.
	keyOverhead    = 64
	readerOverhead = 32

	// A reader keeps its closed listener in memory. So the table is swept whenever so many have closed.
	sweepInterval = 1024
)

// tracked remembers which listeners have read each key, until it changes.
//
// A listener is added before its read begins. So a write that the read misses settles later, and finds it here.
// If the table is full, some other key goes, and its readers are told as if it had changed.
type tracked struct {
	seed   maphash.Seed
	limit  int // for each shard
	shards [trackedShards]trackedShard
	closed atomic.Int64 // listeners
}

type trackedShard struct {
	sync.Mutex
	readers map[string][]reader
	bytes   int
}

type reader struct {
	listener *Listener
	epoch    uint64
	seen     uint64 // its read shows the writes through this position
}

func (r reader) isGone() bool { return r.epoch != r.listener.epoch.Load() }

func (t *tracked) init(limit int) {
	t.seed = maphash.MakeSeed()
	t.limit = limit / trackedShards
}

func (t *tracked) shardOf(key []byte) *trackedShard {
	return &t.shards[maphash.Bytes(t.seed, key)%trackedShards]
}

func (t *tracked) add(key []byte, r reader) {
	s := t.shardOf(key)
	s.Lock()
	defer s.Unlock()
	readers := s.readers[string(key)]
	for _, earlier := range readers {
		if earlier.listener == r.listener && earlier.epoch == r.epoch {
			return // The earlier read may have missed more.
		}
	}
	before := len(readers)
	if len(readers) == cap(readers) {
		readers = slices.DeleteFunc(readers, reader.isGone)
	}
	s.replace(string(key), before, append(readers, r))
	for s.bytes > t.limit {
		s.evictAny()
	}
}

// replace gives a key other readers, in place of so many.
func (s *trackedShard) replace(key string, before int, readers []reader) {
	s.bytes += entrySize(key, len(readers)) - entrySize(key, before)
	if len(readers) == 0 {
		delete(s.readers, key)
		return
	}
	if s.readers == nil {
		s.readers = map[string][]reader{}
	}
	s.readers[key] = readers
}

func entrySize(key string, readers int) int {
	if readers == 0 {
		return 0
	}
	return keyOverhead + len(key) + readerOverhead*readers
}

func (s *trackedShard) evictAny() {
	for key, readers := range s.readers {
		body := &Body{Name: []byte(key)}
		for _, r := range readers {
			if !r.isGone() {
				r.listener.sink.Push(Push{Type: Invalidation, Body: body})
			}
		}
		s.replace(key, len(readers), nil)
		return
	}
}

// invalidate tells and forgets the readers that may have missed a change. The writer itself stays, since it may keep what it wrote.
// The tracked key is the changed one, or its group.
func (t *tracked) invalidate(key, changed []byte, n *notice.Notice, tell func(*Listener)) {
	s := t.shardOf(key)
	s.Lock()
	defer s.Unlock()
	readers := s.readers[string(key)]
	if len(readers) == 0 {
		return
	}
	var staying []reader
	for _, r := range readers {
		switch {
		case r.isGone():
		case n.Position <= r.seen, n.Writer == r.listener.writer:
			staying = append(staying, r)
		case roster.IsWholeGroup(key) && !mayRead(r.listener.user, changed):
			staying = append(staying, r)
		default:
			tell(r.listener)
		}
	}
	s.replace(string(key), len(readers), staying)
}

func (t *tracked) noteClosed() {
	if t.closed.Add(1)%sweepInterval != 0 {
		return
	}
	t.eachShard(func(s *trackedShard) {
		for key, readers := range s.readers {
			s.replace(key, len(readers), slices.DeleteFunc(readers, reader.isGone))
		}
	})
}

func (t *tracked) clear() { t.takeAll(func(string, *Listener) {}) }

// takeAll forgets every key, and visits its readers.
func (t *tracked) takeAll(visit func(key string, l *Listener)) {
	t.eachShard(func(s *trackedShard) {
		for key, readers := range s.readers {
			for _, r := range slices.DeleteFunc(readers, reader.isGone) {
				visit(key, r.listener)
			}
		}
		s.readers = nil
		s.bytes = 0
	})
}

func (t *tracked) count() (keys int) {
	t.eachShard(func(s *trackedShard) { keys += len(s.readers) })
	return keys
}

func (t *tracked) eachShard(visit func(*trackedShard)) {
	for i := range t.shards {
		s := &t.shards[i]
		s.Lock()
		visit(s)
		s.Unlock()
	}
}
