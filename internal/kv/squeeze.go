package kv

import "time"

// flushPatience is how long the keys of a FLUSHALL have to give back their space, before the stream must.
const flushPatience = 10 * time.Second

// The stream keeps every value that was overwritten, and no command deletes from it. So it alone could
// keep the disks full, and writes refused, for ever. A squeeze decides when it must give way. Consumers
// may need its entries, so that is only once the disks are full, and only in these cases:
//
//   - This disk could never hold Retention.StreamBytes. From then on the stream gets half of the room.
//   - The disks are still full some time after a FLUSHALL. The entries before that go.
//
// Like the rest of Retention, this only decides which trims the leader proposes.
type squeeze struct {
	room     uint64 // for the stream; zero unless that is less than Retention.StreamBytes
	squeezed bool   // the disks have been full, and the room has been too little ever since

	// flushed is the position of the last FLUSHALL, if the disks have been full ever since, or else zero.
	flushed   uint64
	flushedAt time.Duration // about when it ceased to be zero, on the monotonic clock
}

func (s *squeeze) review(now time.Duration, r *Retention) {
	var full bool
	if r.Disks != nil {
		full, s.room = r.Disks()
	}
	if s.room >= r.StreamBytes {
		s.room = 0
	}
	s.squeezed = s.room > 0 && (s.squeezed || full)
	if !full {
		s.flushed = 0
	}
	if s.flushed == 0 || s.flushedAt == 0 {
		s.flushedAt = now
	}
}

// least returns the smallest size that limit may come to.
func (s *squeeze) least(r *Retention) uint64 {
	if s.room > 0 {
		return s.room / 2
	}
	return r.StreamBytes
}

// limit returns the size down to which the stream is trimmed.
func (s *squeeze) limit(r *Retention) uint64 {
	if s.squeezed {
		return s.least(r)
	}
	return r.StreamBytes
}

// flushedThrough returns a position before which entries must go because of a FLUSHALL, or zero.
func (s *squeeze) flushedThrough(now time.Duration) uint64 {
	if now < s.flushedAt+flushPatience {
		return 0
	}
	return s.flushed
}
