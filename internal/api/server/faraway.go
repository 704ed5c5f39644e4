package server

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
)

const (
	// firstDiskPatience is how long a builder first waits for one key. It doubles with each try of a read.
	firstDiskPatience = 100 * time.Millisecond

	// hungDiskTime is how long the disk may take over one key before the reads that need it are refused.
	hungDiskTime = 2 * time.Second
)

// A faraway is the whole state, as a builder reads it.
//
// Builders are few, and every large reply needs one, so none may be caught by a hung disk. Another goroutine
// therefore reads each key that is not in memory. If that is late, the builder gives up, and its
// connection waits alone. While one key is late no builder asks for another, so such goroutines stay few.
//
// A key outside the node's share is fetched from a keeper likewise (R35), one at a time, so the values need not fit in memory together.
// Keepers may be far away, so all such waits of one look share its patience.
type faraway struct {
	server   *Server
	user     machine.User
	patience time.Duration
	gaveUpOn *diskRead

	keepersTime time.Duration // spent so far
	lacksKeeper bool
}

type diskRead struct {
	began time.Time
	done  chan struct{}
	value []byte
	found bool
}

// A lateRead is the last diskRead that a builder gave up on.
type lateRead struct{ atomic.Pointer[diskRead] }

func (l *lateRead) unfinished() *diskRead {
	read := l.Load()
	if read != nil && read.hasEnded() {
		l.CompareAndSwap(read, nil)
		return nil
	}
	return read
}

// GetFromMemory implements kv.Memory.
func (f *faraway) GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	s := f.server
	if value, found, known = s.options.State.GetAtOnce(dst, key, hash, limit); known {
		return value, found, true
	}
	if !s.options.Keeps(key, hash) {
		return f.getForeign(dst, key, hash, limit)
	}
	if f.gaveUpOn == nil {
		f.gaveUpOn = s.lateRead.unfinished()
	}
	if f.gaveUpOn != nil {
		return dst, false, false
	}
	read := s.startDiskRead(bytes.Clone(key), hash, limit)
	if !read.endsWithin(f.patience) {
		f.gaveUpOn = read
		s.lateRead.Store(read)
		return dst, false, false
	}
	return append(dst, read.value...), read.found, true
}

// getForeign may need several fetches: one can join another that brings only a head, and the table can drop the key.
func (f *faraway) getForeign(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	o := &f.server.options
	for fetches := 0; f.gaveUpOn == nil && !f.lacksKeeper; fetches++ {
		if value, found, known = o.State.GetFromMemory(dst, key, hash, limit); known {
			return value, found, true
		}
		if value, known = o.Machine.ForeignHead(dst, key, hash, limit); known {
			return value, true, true
		}
		f.lacksKeeper = fetches == maxFetches || !f.awaitKeeper(bytes.Clone(key), hash)
	}
	return dst, false, false
}

// awaitKeeper reports false if no keeper will give the key. If it stops waiting, it sets gaveUpOn.
func (f *faraway) awaitKeeper(key []byte, hash uint64) (mayCome bool) {
	o, read := &f.server.options, &diskRead{began: time.Now(), done: make(chan struct{})}
	load := machine.Load{User: f.user, Keys: [][]byte{key}, Hashes: []uint64{hash}, Values: true}
	if !o.Loaders.StartRead(load, o.Backend.Now().Mono, untaggedPatience, func(isLoaded bool) { read.found = isLoaded; close(read.done) }) {
		return false
	}
	hasEnded := read.endsWithin(f.patience - f.keepersTime)
	f.keepersTime += time.Since(read.began)
	if !hasEnded {
		f.gaveUpOn = read
	}
	return !hasEnded || read.found
}

// isHopeless reports whether another look would fare no better with the keepers.
func (f *faraway) isHopeless() bool {
	return f.lacksKeeper || f.gaveUpOn != nil && f.keepersTime >= hungDiskTime
}

func (s *Server) startDiskRead(key []byte, hash uint64, limit int) *diskRead {
	read := &diskRead{began: time.Now(), done: make(chan struct{})}
	s.running.Go(func() { // The state must stay open until it ends.
		defer close(read.done)
		read.value, read.found = s.options.State.Get(nil, key, hash, limit)
	})
	return read
}

// endsWithin waits until the read has ended, or is so old.
func (r *diskRead) endsWithin(age time.Duration) bool {
	select {
	case <-r.done:
	case <-time.After(age - time.Since(r.began)):
	}
	return r.hasEnded()
}

func (r *diskRead) hasEnded() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// poppable is kv.Poppable, unless the disk hangs or no keeper answers. The key then counts as missing.
func (s *Server) poppable(user machine.User, key []byte) (kind blocking.Kind, size int, _ error) {
	state := &patientState{State: s.options.State, far: faraway{server: s, user: user, patience: hungDiskTime}}
	kind, size = kv.Poppable(state, key)
	return kind, size, state.failure
}

type patientState struct {
	machine.State
	far     faraway
	failure error
}

func (s *patientState) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	for ; s.failure == nil; s.far.gaveUpOn = nil {
		switch value, found, known := s.far.GetFromMemory(dst, key, hash, limit); {
		case known:
			return value, found
		case s.far.isHopeless():
			s.failure = errNoKeeper
		case !s.far.gaveUpOn.endsWithin(hungDiskTime):
			s.failure = errDiskHangs
		}
	}
	return dst, false
}
