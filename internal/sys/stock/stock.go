// Package stock uses small values again that would otherwise be garbage by the million.
package stock

import (
	"sync"

	"github.com/perchdb/perch/internal/sys/cpucache"
)

const bundleSize = 32

// A Depot passes small values on from the goroutines that finish with them to those that need more.
//
// Taken one by one from a sync.Pool, they cost more than new ones do: each comes from another core's
// cache, and so does the pool's own queue. A bundle pays for the queue once, and tells which value comes next.
type Depot[T any] struct{ stocked, empty sync.Pool }

type bundle[T any] struct {
	count  int
	values [bundleSize]*T
}

// A Stock is one goroutine's part of a Depot. The zero Stock is empty.
type Stock[T any] struct{ held *bundle[T] }

// Take returns a value as Give got it, or a new one.
func (s *Stock[T]) Take(d *Depot[T]) *T {
	if s.held == nil || s.held.count == 0 {
		s.Return(d)
		if s.held, _ = d.stocked.Get().(*bundle[T]); s.held == nil {
			return new(T)
		}
	}
	b := s.held
	b.count--
	value := b.values[b.count]
	b.values[b.count] = nil
	if b.count > 0 {
		cpucache.FetchValueToWrite(b.values[b.count-1])
	}
	return value
}

// Give takes a value that nothing points to any more.
func (s *Stock[T]) Give(d *Depot[T], value *T) {
	if s.held == nil || s.held.count == bundleSize {
		s.Return(d)
		s.held = d.bundleWithRoom()
	}
	s.held.values[s.held.count] = value
	s.held.count++
}

func (d *Depot[T]) bundleWithRoom() *bundle[T] {
	if b, found := d.empty.Get().(*bundle[T]); found {
		return b
	}
	return new(bundle[T])
}

// Return empties the stock, so that its owner may be idle without keeping memory.
func (s *Stock[T]) Return(d *Depot[T]) {
	switch {
	case s.held == nil:
	case s.held.count == 0:
		d.empty.Put(s.held)
	default:
		d.stocked.Put(s.held)
	}
	s.held = nil
}
