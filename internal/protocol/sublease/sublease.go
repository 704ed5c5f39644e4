// Package sublease is the child's end of rule R25, by which a cache outside the cluster answers linearizable reads.
//
// A child is a cache in an application or an edge. Its parents are nodes. A parent lends it keys, and grants it
// a sub-lease of some 50 ms. That is a promise: until it ends, no write to a lent key takes effect, except those
// whose tags came with the grant or before it. Package lending is the parent's end, and has the argument.
//
//	sublease.go  what the two ends say to each other
//	child.go     the child's rules
//	text.go      how those values are spelled on the client port
//
// The package has no clock, goroutine or storage. All times are readings of one clock that runs through suspend.
package sublease

import (
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// Length is that of a full sub-lease.
	Length = 50 * time.Millisecond

	// MaxExample is as much of a key as the planner looks at.
	MaxExample = 96

	// refusedInterval is how often a child asks a parent that does not lend.
	refusedInterval = 100 * time.Millisecond
)

// A Tag stands for a key in a parent's ring. Keys may share one, and are then dropped together.
type Tag uint32

// TagBits is the size of a Tag. It bounds what a parent must remember: one bit for each tag.
const TagBits = 28

// TagOf returns a key's tag.
func TagOf(key []byte) Tag { return TagOfHash(xxh3.Hash(key)) }

// TagOfHash is TagOf for a caller that has the key's 64-bit XXH3 already.
func TagOfHash(hash uint64) Tag { return Tag(hash >> (64 - TagBits)) }

// A Position is a place in a ring, which lists the tags of the keys that a parent has taken back from one user.
type Position struct {
	Ring  uint64 // random; zero is no ring
	Count uint64 // of the tags before this place
}

// A Request asks a parent for a sub-lease.
type Request struct {
	Cursor Position // the child has dropped all tags before it

	// These stay with the child.
	parent int
	sent   time.Duration
}

// A Grant answers a Request.
type Grant struct {
	// Tags are those from the request's cursor up to Next. If the parent cannot
	// list them, there are none, and Next is its ring's head.
	Tags []Tag
	Next Position

	// Length counts from when the request was sent. It may be zero.
	Length time.Duration

	// Refusal says why Length is zero, in words for an operator. It is empty if the next request should do better.
	Refusal string
}

// NoLease is the Refusal of a parent that cannot answer reads itself.
const NoLease = "the node holds no lease"

// Interval returns how long after the request for this grant the next should be sent. Only speed rests on it.
func (g *Grant) Interval() time.Duration {
	switch {
	case g.Refusal != "":
		return refusedInterval
	case g.Length == 0:
		return time.Millisecond
	}
	return max(g.Length, Length/3) / 3
}
