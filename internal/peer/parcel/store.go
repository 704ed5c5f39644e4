package parcel

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A command of this size takes a link of 50 Mbit/s about 100 ms. To send it ahead costs
	// it a round trip, and spares the other writes that wait.
	defaultMinParcel = 512 << 10

	// headSize is how much of a command stays out of its parcel. The origin may still change that part.
	headSize = 16

	// A peer's word that it has a parcel is trusted for this long. A parcel is kept for twice as long.
	lifetime = 4 * time.Second

	// In that time a node sends at most maxOwnBytes ahead, and keeps maxBytes. Under a flood of large
	// writes the rest go whole, since nothing would be gained by sending them all ahead.
	maxOwnBytes = 4 << 20
	maxBytes    = 32 << 20
	maxParcels  = 256

	// burstTime is long enough for a client of the same region to send maxOwnBytes.
	burstTime = 50 * time.Millisecond
)

// Sizes lets tests treat small commands as large ones. Zero stands for the usual size.
type Sizes struct {
	MinParcel  int // from which a command is sent ahead
	MinOmitted int // from which it is left out of a tail
}

// IsLarge reports whether a command should be sent ahead.
func (s Sizes) IsLarge(command []byte) bool {
	return len(command) >= cmp.Or(s.MinParcel, defaultMinParcel)
}

// A Store has the parcels that a node has lately sent or received, and knows who else has them.
// The zero Store is empty.
//
//	origin --Parcel--> each voter --ParcelHeld--> the origin and the other voters
//	origin --Submit, with the hash--> leader --Append, with the hash--> each voter
//
// Any voter may come to lead meanwhile, so all are told who has a parcel.
type Store struct {
	Sizes
	parcels []*parcel

	burstEnds awake.Time
}

type parcel struct {
	digest  wire.Digest
	body    []byte // nil if only word of it has come; otherwise digest is its hash
	made    int    // bytes that this node has sent ahead under this digest: a client may repeat a value
	since   awake.Time
	holders map[wire.Incarnation]awake.Time // when each was last known to have it
}

// JoinsBurst reports whether a value has come while the log is quiet, or together with one that did.
//
// All of a burst is sent ahead. A stream soon goes whole, since it must open the windows of the log's own connections.
func (s *Store) JoinsBurst(now awake.Time, isQuiet bool) bool {
	if isQuiet {
		s.burstEnds = now.Add(burstTime)
	}
	return now < s.burstEnds
}

// Make returns the parcel for a command, or nil if there is no room for it.
func (s *Store) Make(now awake.Time, command []byte) (*wire.Parcel, wire.Digest) {
	if _, made := s.bytes(); len(command) <= headSize || made+len(command) > maxOwnBytes {
		return nil, wire.Digest{}
	}
	p := s.keep(now, bytes.Clone(command[headSize:]))
	if p == nil {
		return nil, wire.Digest{}
	}
	p.made += len(p.body)
	return &wire.Parcel{Body: p.body}, p.digest
}

// Take keeps a peer's parcel. It returns the word of that, or nil if there is no room.
func (s *Store) Take(now awake.Time, from wire.Incarnation, m *wire.Parcel) *wire.ParcelHeld {
	p := s.keep(now, m.Body)
	if p == nil {
		return nil
	}
	p.holders[from] = now
	return &wire.ParcelHeld{Digest: p.digest}
}

func (s *Store) keep(now awake.Time, body []byte) *parcel {
	if kept, _ := s.bytes(); len(body) == 0 || kept+len(body) > maxBytes {
		return nil
	}
	p := s.open(now, sha256.Sum256(body))
	if p != nil {
		p.body = body
		p.since = now
	}
	return p
}

// NoteHolder takes a peer's word that it has a parcel. That may come before the parcel does.
func (s *Store) NoteHolder(now awake.Time, holder wire.Incarnation, m *wire.ParcelHeld) {
	if p := s.open(now, m.Digest); p != nil {
		p.holders[holder] = now
	}
}

// Holds reports whether a peer is known to have a parcel.
func (s *Store) Holds(now awake.Time, holder wire.Incarnation, digest wire.Digest) bool {
	p := s.find(digest)
	return p != nil && p.isHeldBy(now, holder)
}

// HoldsEndOf reports whether a peer is known to have a parcel with which a command ends.
func (s *Store) HoldsEndOf(now awake.Time, holder wire.Incarnation, command []byte) bool {
	return s.heldEndOf(now, command, holder) != nil
}

func (p *parcel) isHeldBy(now awake.Time, holder wire.Incarnation) bool {
	at, ok := p.holders[holder]
	return ok && now <= at.Add(lifetime)
}

// Expire forgets the parcels that no peer will name again.
func (s *Store) Expire(now awake.Time) {
	s.parcels = slices.DeleteFunc(s.parcels, func(p *parcel) bool { return now > p.since.Add(2*lifetime) })
}

// heldEndOf returns a parcel that a peer has, and with which a command ends, or nil.
func (s *Store) heldEndOf(now awake.Time, command []byte, holder wire.Incarnation) *parcel {
	for _, p := range s.parcels {
		if p.body != nil && bytes.HasSuffix(command, p.body) && p.isHeldBy(now, holder) {
			return p
		}
	}
	return nil
}

func (s *Store) bodyOf(digest wire.Digest) []byte {
	if p := s.find(digest); p != nil {
		return p.body
	}
	return nil
}

func (s *Store) find(digest wire.Digest) *parcel {
	for _, p := range s.parcels {
		if p.digest == digest {
			return p
		}
	}
	return nil
}

// open returns nil if the parcel is new, and there is no room.
func (s *Store) open(now awake.Time, digest wire.Digest) *parcel {
	p := s.find(digest)
	if p == nil && len(s.parcels) < maxParcels {
		p = &parcel{digest: digest, since: now, holders: map[wire.Incarnation]awake.Time{}}
		s.parcels = append(s.parcels, p)
	}
	return p
}

func (s *Store) bytes() (kept, made int) {
	for _, p := range s.parcels {
		kept += len(p.body)
		made += p.made
	}
	return kept, made
}
