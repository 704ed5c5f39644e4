package store

import (
	"bytes"
	"math"
)

const (
	// loaders is how many reads of the disk may be made ahead at once. A solid-state
	// disk needs several to be busy.
	loaders = 8

	// maxExpected bounds the keys that wait for them.
	maxExpected = 4096
)

type expectedKey struct {
	key  []byte
	hash uint64
}

// Expect implements replica.Hints. It never waits: a key that is not loaded in time is
// read by whoever needs it.
func (s *Store) Expect(keys [][]byte, hashes []uint64) {
	if v := s.view.Load(); v.complete() {
		return
	}
	for i, key := range keys {
		select {
		case s.expected <- expectedKey{bytes.Clone(key), hashes[i]}:
		default:
			return
		}
	}
}

func (s *Store) loadExpected() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case e := <-s.expected:
			s.Get(nil, e.key, e.hash, math.MaxInt)
		}
	}
}
