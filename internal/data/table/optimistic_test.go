package table

import (
	"bytes"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
)

// A few small values are overwritten in place, moved and read all the time, so that a reader
// that did not check the version would soon see halves of two, or miss a key.
func TestAReadWithoutTheLockIsNeverTorn(t *testing.T) {
	const keys, writes = 4, 300_000
	table := open(t, 1<<30, 1)
	uniform := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, 1000+n%3*400) }
	for i := range keys {
		put(t, table, i, uniform(0))
	}
	var done atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for !done.Load() {
				value, _ := get(table, rand.N(keys))
				if len(value) == 0 || !bytes.Equal(value, uniform(int(value[0]))) {
					t.Errorf("read %d bytes that were never written together", len(value))
					return
				}
			}
		})
	}
	for n := range writes {
		put(t, table, rand.N(keys), uniform(n%256))
	}
	done.Store(true)
	readers.Wait()
}

// Pages that a writer has freed may hold anything by the time that a slow reader looks.
func TestAReadWithoutTheLockSurvivesAnyContent(t *testing.T) {
	a, err := newArena(stride)
	must(t, err)
	table := newTable(a, stride, 1)
	defer func() { must(t, table.Close()) }()
	put(t, table, 0, valueOf(0, 10))
	hash, key := keyOf(0)
	s, f := table.locate(hash, key)
	for at := 0; at < len(a.mem); at += len(noise) {
		copy(a.mem[at:], noise)
	}
	var puts Lookahead
	for at := address(len(a.mem) - pageSize); at < address(len(a.mem)+pageSize); at += granule {
		g := s.guess(f)
		g.leaf.slots[g.home] = makeSlot(f, at)
		table.Prefetch([]uint64{hash}, [][]byte{key})
		puts.Advance(table, []uint64{hash}, [][]byte{key}, []uint16{100})
		if _, answer, _ := s.tryGet(nil, f, key, math.MaxInt, false); answer != Unknown {
			t.Fatalf("noise at %d was taken for the key", at)
		}
	}
}

func TestAReadWithoutTheLockGivesWayToAWriter(t *testing.T) {
	table := open(t, 1<<30, 1)
	put(t, table, 0, valueOf(0, 10))
	hash, key := keyOf(0)
	s, f := table.locate(hash, key)
	before := s.mu.version.Load()
	s.mu.Lock()
	_, _, ok := s.tryGet(nil, f, key, math.MaxInt, false)
	s.mu.Unlock()
	if ok {
		t.Error("a read stood while a writer held the lock")
	}
	if s.mu.isStill(before) {
		t.Error("a read would stand although a writer came and went")
	}
}
