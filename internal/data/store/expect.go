package store

import (
	"bytes"
	"math"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// loaders is how many reads of the disk may be made ahead at once. A solid-state
	// disk needs several to be busy.
	loaders = 8

	// maxExpected bounds the keys that wait for them.
	maxExpected = 4096

	// A large value takes the processor more than the disk. A loader rests after one, or
	// together they would crowd out the loop that they are meant to spare.
	largeValue  = 64 << 10
	restPerByte = 128 * time.Nanosecond
)

type expectedKey struct {
	key  []byte
	hash uint64
}

// Expect implements machine.Hints. It never waits: a key that is not loaded in time is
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
			value, _ := s.Get(nil, e.key, e.hash, math.MaxInt)
			if len(value) > largeValue {
				clock.Sleep(s.ctx, restPerByte*time.Duration(len(value)))
			}
		}
	}
}
