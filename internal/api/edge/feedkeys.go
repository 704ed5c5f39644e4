package edge

import (
	"sync"
	"sync/atomic"

	"github.com/perchdb/perch/internal/api/notify"
)

const (
	// maxFeedKeyBytes bounds the keys that one feed remembers. Their invalidations fit in its client's queue.
	maxFeedKeyBytes = notify.MaxQueued / 4
	feedKeyOverhead = 128
)

// feedKeys are the keys that an application may have cached: those that were tracked, and not invalidated since.
//
// When a node is lost, the feed invalidates them by name. Redis invalidates all keys at once only at a flush,
// and some libraries are not ready for that to be routine: rueidisaside deadlocks.
type feedKeys struct {
	room *atomic.Int64 // the bytes that are left for all feeds

	mu           sync.Mutex
	names        map[string]struct{}
	bytes        int64
	isIncomplete bool
	isClosed     bool
}

func sizeOfKey(key []byte) int64 { return int64(feedKeyOverhead + len(key)) }

func (k *feedKeys) add(keys [][]byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.names == nil {
		k.names = map[string]struct{}{}
	}
	for _, key := range keys {
		size := sizeOfKey(key)
		switch _, found := k.names[string(key)]; {
		case found:
		case k.isClosed, k.bytes+size > maxFeedKeyBytes, k.room.Load() < size:
			k.isIncomplete = true
		default:
			k.names[string(key)] = struct{}{}
			k.charge(size)
		}
	}
}

func (k *feedKeys) charge(bytes int64) {
	if bytes != 0 {
		k.bytes += bytes
		k.room.Add(-bytes)
	}
}

// forget must come before an invalidation is pushed.
func (k *feedKeys) forget(p notify.Push) {
	if p.Body == nil {
		k.take()
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, found := k.names[string(p.Name)]; found {
		delete(k.names, string(p.Name))
		k.charge(-sizeOfKey(p.Name))
	}
}

func (k *feedKeys) take() (names map[string]struct{}, complete bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	names, complete = k.names, !k.isIncomplete
	k.names = nil
	k.isIncomplete = false
	k.charge(-k.bytes)
	return names, complete
}

func (k *feedKeys) close() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.names = nil
	k.isIncomplete = true
	k.isClosed = true
	k.charge(-k.bytes)
}

// invalidateCache is for when changes may have been missed.
func (f *feed) invalidateCache() {
	f.mu.Lock()
	hasPrefixes := len(f.interests[notify.Prefix]) > 0
	f.mu.Unlock()
	names, complete := f.keys.take()
	if hasPrefixes || !complete {
		f.sink.Push(notify.Push{Type: notify.Invalidation})
		return
	}
	for name := range names {
		f.sink.Push(notify.Push{Type: notify.Invalidation, Body: &notify.Body{Name: []byte(name)}})
	}
}
