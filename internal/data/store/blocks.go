package store

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// blocks hands out the memory of sets. It keeps one for reuse, since fresh pages
// cost more than the copying does. Like Pebble's write buffers, blocks are charged to its cache.
type blocks struct {
	mu       sync.Mutex
	spare    []byte
	uncharge []func() // one for each block that is mapped

	returning sync.WaitGroup // the blocks that scans still read
}

func (b *blocks) take(s *Store) (block []byte, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spare != nil {
		block, b.spare = b.spare, nil
		return block, nil
	}
	size := s.options.setSize()
	if block, err = unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		return nil, fmt.Errorf("take %d MiB of memory for writes (lower --memory): %w", size>>20, err)
	}
	useHugePages(block)
	b.uncharge = append(b.uncharge, s.cache.Reserve(size))
	return block, nil
}

// putBack takes the block of a set that is no longer shown. It does not wait for scans that still see it.
func (b *blocks) putBack(s *Store, set *changeSet) {
	keep := func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		s.must(b.freeSpare())
		b.spare = set.block[:cap(set.block)]
	}
	if set.readers.TryLock() {
		keep()
		return
	}
	b.returning.Go(func() {
		set.readers.Lock()
		keep()
	})
}

func (b *blocks) free() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.freeSpare()
}

func (b *blocks) freeSpare() error {
	block := b.spare
	if block == nil {
		return nil
	}
	b.uncharge[0]()
	b.spare, b.uncharge = nil, b.uncharge[1:]
	return unix.Munmap(block)
}
