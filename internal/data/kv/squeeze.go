package kv

// The stream keeps every value that was overwritten, and no command deletes from it. So it alone could
// keep the disks full, and writes refused, for ever. A squeeze decides when it must give way. Consumers
// may need its entries, so that is only once the disks are full, and only if this disk could never hold
// Retention.StreamBytes. From then on the stream gets half of the room.
//
// Like the rest of Retention, this only decides which trims the leader proposes.
type squeeze struct {
	room     uint64 // for the stream; zero unless that is less than Retention.StreamBytes
	squeezed bool   // the disks have been full, and the room has been too little ever since
}

func (s *squeeze) review(r *Retention) {
	var full bool
	if r.Disks != nil {
		full, s.room = r.Disks()
	}
	if s.room >= r.StreamBytes {
		s.room = 0
	}
	s.squeezed = s.room > 0 && (s.squeezed || full)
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
