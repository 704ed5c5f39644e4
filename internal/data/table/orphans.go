package table

import "sync"

// orphanBytesPerUnpin is a few milliseconds of freeing.
const orphanBytesPerUnpin = 4 << 20

// orphans are the pieces of large values that small writes have replaced. To free a megabyte
// takes a millisecond, and one command may delete thousands of them. So they are freed later:
// by Unpin, and by any write that finds the table full, before it evicts anything.
type orphans struct {
	mu     sync.Mutex
	values []orphan
}

type orphan struct {
	shard  *shard
	pieces pieces
}

func (o *orphans) add(s *shard, p pieces) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.values = append(o.values, orphan{s, p})
}

func (o *orphans) take() (next orphan, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.values) == 0 {
		return next, false
	}
	next = o.values[len(o.values)-1]
	o.values = o.values[:len(o.values)-1]
	return next, true
}

// free frees whole values until it has so many bytes, and returns how many it got.
func (o *orphans) free(want int) (freed int) {
	for freed < want {
		next, ok := o.take()
		if !ok {
			break
		}
		next.shard.mu.Lock()
		if !next.shard.closed {
			next.shard.removePieces(next.pieces)
		}
		next.shard.mu.Unlock()
		freed += int(next.pieces.count) * pieceSize
	}
	return freed
}
