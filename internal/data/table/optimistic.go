package table

import (
	"bytes"
	"runtime"
	"sync"
	"sync/atomic"
)

// A seqlock is a read-write lock that also lets readers do without it.
//
// Taking even a shared lock writes to it, so every core that reads a shard takes its cache
// line away from the last. That can cost more than the rest of the read. An optimistic reader
// writes nothing. It notes the version, reads, and keeps what it has read only if the version
// was even and is still the same: then no writer held the lock at any time in between.
//
// Until that check it may have seen anything, so it must not crash on any content. It follows
// only addresses that it has checked against the arena, which is never unmapped.
type seqlock struct {
	sync.RWMutex
	version atomic.Uint64 // odd while a writer holds the lock
}

// maxTries lasts some tens of microseconds, which is longer than the lock is usually held. An RWMutex would put
// its caller to sleep at once, and then keep all others out until that one had woken.
const maxTries = 10_000

func succeedsSoon(try func() bool) bool {
	for range maxTries {
		if try() {
			return true
		}
	}
	return false
}

func (l *seqlock) Lock() {
	if !l.TryLock() && !succeedsSoon(l.TryLock) {
		l.RWMutex.Lock()
	}
	l.version.Add(1)
}

func (l *seqlock) RLock() {
	if !succeedsSoon(l.TryRLock) {
		l.RWMutex.RLock()
	}
}

func (l *seqlock) Unlock() {
	l.version.Add(1)
	l.RWMutex.Unlock()
}

// isStill reports whether no writer has held the lock at any time since a version was loaded.
func (l *seqlock) isStill(since uint64) bool { return since%2 == 0 && l.version.Load() == since }

// loadsKeepOrder says that the processor cannot check the version before it has made the
// reads. Others would need a fence, which Go does not offer, so there readers take the lock.
const loadsKeepOrder = runtime.GOARCH == "amd64"

// tryGet is get without the lock. It fails if a writer interferes, if the value is in pieces,
// or if the entry must be flagged as read. It may have used dst's spare room.
func (s *shard) tryGet(dst []byte, f fingerprint, key []byte, limit int, notesUse bool) (_ []byte, _ Answer, ok bool) {
	version := s.mu.version.Load()
	if !loadsKeepOrder {
		return nil, Unknown, false
	}
	answer := Unknown
	if at := s.guess(f).record(); at != 0 {
		h, body, ok := s.arena.peekRecord(at, key)
		if !ok || h.has(flagPiece|flagLarge) {
			return nil, Unknown, false
		}
		if notesUse && !h.has(flagReferenced) {
			return nil, Unknown, false
		}
		if answer = Absent; !h.has(flagAbsent) {
			answer = Present
			dst = append(dst, body[:min(len(body), limit)]...)
		}
	}
	return dst, answer, s.mu.isStill(version)
}

// peekRecord fails unless a record with that key seems to lie at the address.
func (a *arena) peekRecord(at address, key []byte) (h header, body []byte, ok bool) {
	if at+headerSize > address(len(a.mem)) {
		return 0, nil, false
	}
	r := record(a.mem[at:])
	if h = r.header(); h.size() > len(r) { // the header is read once, as it may change
		return 0, nil, false
	}
	keyEnd := headerSize + h.keySize()
	return h, r[keyEnd:h.size()], bytes.Equal(r[headerSize:keyEnd], key)
}
