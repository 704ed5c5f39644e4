package loader

import (
	"bytes"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/data/loader/loadertest"
	"github.com/perchdb/perch/internal/machine"
)

// disk has every key but "m" only on disk. Each read calls onRead.
type disk struct {
	onRead func(key []byte, wholeValue bool) []byte
}

func (disk) AllInMemory() bool                       { return false }
func (disk) InMemory(keys [][]byte, _ []uint64) bool { return string(keys[0]) == "m" }

func (disk) NewSummons() machine.Summons { return loadertest.Blocking{} }

func (d disk) Fetch(_, key []byte, _ uint64, wholeValue bool) []byte {
	return d.onRead(key, wholeValue)
}

// loadOf has a key for each byte.
func loadOf(user machine.User, keys string) machine.Load {
	return machine.Load{User: user, Keys: bytes.Split([]byte(keys), nil), Hashes: make([]uint64, len(keys)), Values: true}
}

func drain(q *Queue) {
	for task, found := q.Take(); found; task, found = q.Take() {
		q.Read(nil, task)
		q.Finish(task, 1)
	}
}

func TestUsersTakeTurns(t *testing.T) {
	var order []byte
	q := NewQueue(disk{func(key []byte, _ bool) []byte {
		order = append(order, key...)
		return nil
	}}, 1, func() {})
	loading, onDisk := q.Start(loadOf(1, "abmcde"))
	q.Start(loadOf(2, "XY"))
	if onDisk != 5 || loading.Left() != 5 {
		t.Errorf("%d keys are on disk, and %d are left", onDisk, loading.Left())
	}
	drain(q)
	if string(order) != "aXbYcde" || loading.Left() != 0 {
		t.Errorf("read %s, with %d left", order, loading.Left())
	}
}

func TestWritesGetMoreOfABusyDiskThanReads(t *testing.T) {
	var order []byte
	q := NewQueue(disk{func(key []byte, _ bool) []byte {
		order = append(order, key...)
		return nil
	}}, 1, func() {})
	q.StartRead(loadOf(1, "rrr"), 0, 0, func(bool) {})
	q.Start(loadOf(1, "WWWWWWWWW"))
	if drain(q); string(order) != "rWWWWrWWWWrW" {
		t.Errorf("read %s", order)
	}
}

func TestOneUsersKeysAreBounded(t *testing.T) {
	reads := 0
	q := NewQueue(disk{func([]byte, bool) []byte { reads++; return nil }}, 1, func() {})
	for range maxWaiting {
		q.Start(loadOf(1, "abc"))
	}
	q.Start(loadOf(2, "X"))
	if drain(q); reads != maxWaiting+1 {
		t.Errorf("%d keys were read", reads)
	}
}

func TestNoMoreValuesAreLoadedThanACommandCanRead(t *testing.T) {
	value := make([]byte, maxValueBytes/2)
	whole := 0
	q := NewQueue(disk{func(_ []byte, wholeValue bool) []byte {
		if wholeValue {
			whole++
		}
		return value
	}}, 1, func() {})
	q.Start(loadOf(1, "abcd"))
	if drain(q); whole != 2 {
		t.Errorf("%d whole values were read", whole)
	}
}

// No read ends until all have begun, so the test would hang with fewer loaders.
func TestAPoolReadsManyKeysAtOnce(*testing.T) {
	var begun sync.WaitGroup
	begun.Add(MinLoaders)
	pool := NewPool(disk{func([]byte, bool) []byte {
		begun.Done()
		begun.Wait()
		return nil
	}})
	defer pool.Close()
	for loading, _ := pool.Start(loadOf(1, "abcdefgh")); loading.Left() > 0; {
		runtime.Gosched()
	}
}

// slowDisk lets no wait end until it has been asked for all its keys.
type slowDisk struct {
	disk
	asked *sync.WaitGroup
}

func (d slowDisk) NewSummons() machine.Summons { return &slowSummons{asked: d.asked} }

type slowSummons struct {
	loadertest.Blocking
	asked     *sync.WaitGroup
	hasWaited bool
}

func (s *slowSummons) Ask([]byte, uint64) machine.Whereabouts {
	if s.hasWaited {
		return machine.Here
	}
	s.asked.Done()
	return machine.Coming
}

func (s *slowSummons) Wait() {
	s.asked.Wait()
	s.hasWaited = true
}

func TestALoaderAsksForManyKeysBeforeItWaits(t *testing.T) {
	const keys = MinLoaders * maxRound
	var asked sync.WaitGroup
	asked.Add(keys)
	pool := NewPool(slowDisk{asked: &asked})
	done := make(chan struct{})
	pool.StartRead(loadOf(1, strings.Repeat("a", keys)), 0, 0, func(bool) { close(done) })
	select {
	case <-done:
		pool.Close()
	case <-time.After(time.Minute):
		t.Fatal("some keys were never asked for")
	}
}

func TestAWalkGoesToALoaderUnlessItEndsInMemory(t *testing.T) {
	q := NewQueue(disk{}, 1, func() {})
	isLoaded := false
	load := loadOf(1, "m")
	load.Walk = func(mayUseDisk bool) bool {
		isLoaded = isLoaded || mayUseDisk
		return isLoaded
	}
	if _, onDisk := q.Start(load); onDisk != 1 || isLoaded {
		t.Errorf("at first %d are on disk; loaded: %v", onDisk, isLoaded)
	}
	drain(q)
	if _, onDisk := q.Start(load); onDisk != 0 {
		t.Errorf("afterwards %d are on disk", onDisk)
	}
}

func TestALongWalkDoesNotPassForASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys, readTime = 2000, 100 * time.Microsecond
		p := NewPool(disk{})
		defer p.Close()
		p.Start(machine.Load{WalkKeys: keys, Walk: func(mayUseDisk bool) bool {
			if mayUseDisk {
				time.Sleep(keys * readTime)
			}
			return mayUseDisk
		}})
		time.Sleep(time.Second)
		if got := p.TimePerKey(); got > 2*readTime/MinLoaders {
			t.Errorf("a key is said to take %v", got)
		}
	})
}
