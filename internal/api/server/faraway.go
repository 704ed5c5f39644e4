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
// A key outside the node's share that is not in memory ends the look: see haul.go.
type faraway struct {
	server   *Server
	patience time.Duration
	gaveUpOn *diskRead
	missed   foreignMiss // the first; its key is nil if there is none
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

func (f *faraway) getForeign(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	if value, known = f.server.options.Machine.ForeignHead(dst, key, hash, limit); !known && f.missed.key == nil {
		f.missed = foreignMiss{append([]byte{}, key...), hash}
	}
	return value, known, known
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
	state := &patientState{State: s.options.State, user: user, far: faraway{server: s, patience: hungDiskTime}}
	kind, size = kv.Poppable(state, key)
	return kind, size, state.failure
}

type patientState struct {
	machine.State
	user    machine.User
	far     faraway
	failure error
}

func (s *patientState) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	for fetches := 0; s.failure == nil; s.far.gaveUpOn, s.far.missed = nil, (foreignMiss{}) {
		switch value, found, known := s.far.GetFromMemory(dst, key, hash, limit); {
		case known:
			return value, found
		case s.far.missed.key != nil: // A fetch can join another that brings only a head.
			o, missed := &s.far.server.options, keyList{[][]byte{s.far.missed.key}, []uint64{hash}}
			defer o.Holder.HoldKeys(missed.keys, missed.hashes, true).Release()
			if fetches++; fetches > maxFetches || !o.startLoads(missed.load(s.user, o.Machine.HasHead(key))).await() {
				s.failure = errNoKeeper
			}
		case !s.far.gaveUpOn.endsWithin(hungDiskTime):
			s.failure = errDiskHangs
		}
	}
	return dst, false
}
