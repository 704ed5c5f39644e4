package table

import (
	"math"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/perchdb/perch/internal/sys/cpucache"
)

// recentPlaces is many times the keys that are written while one node of a region is ahead of another.
const recentPlaces = 1 << 16

// Recent bounds the number of each key's last write. It costs nothing until Last is first called.
// One goroutine may call Note and Warm, and any Last. The zero Recent is ready.
type Recent struct {
	isWanted atomic.Bool
	notes    atomic.Pointer[recentNotes]

	_     cpu.CacheLinePad
	burst cpucache.Burst
}

type recentNotes struct {
	since  uint64 // earlier writes are not noted
	latest [recentPlaces]atomic.Uint64
}

// A note is a place's last write, and how long before it the last one with another tag was, or maxGap if that is less.
//
//	| number:46 | tag:9 | gap:9 |
//
// So a key seems to have changed only if two writes have fallen on its place. With the number alone, one in twelve would, among the writes of 20 ms at full load.
type note uint64

const (
	tagBits, gapBits = 9, 9
	maxGap           = 1<<gapBits - 1
)

func tagOf(hash uint64) uint64 { return hash / recentPlaces % (1 << tagBits) }

// bound is for the writes with a hash's tag, or for those with any other.
func (n note) bound(hash uint64, hasTag bool) uint64 {
	number := uint64(n) >> (tagBits + gapBits)
	if isLatest := uint64(n)>>gapBits%(1<<tagBits) == tagOf(hash); isLatest == hasTag {
		return number
	}
	return number - uint64(n)&maxGap
}

// Note must come before the write can be seen. Numbers never go back.
func (r *Recent) Note(number, hash uint64) {
	notes := r.notes.Load()
	if notes == nil && !r.isWanted.Load() {
		return
	}
	if notes == nil {
		notes = &recentNotes{since: number}
		r.notes.Store(notes)
	}
	place := &notes.latest[hash%recentPlaces]
	others := note(place.Load()).bound(hash, false)
	place.Store(number<<(tagBits+gapBits) | tagOf(hash)<<gapBits | min(number-others, maxGap))
}

// Warm asks for the memory that Note will write for some keys.
func (r *Recent) Warm(hashes []uint64) {
	if notes := r.notes.Load(); notes != nil {
		for _, hash := range hashes {
			cpucache.AddValue(&r.burst, &notes.latest[hash%recentPlaces])
			r.burst.MakeRoom()
		}
		r.burst.Fetch()
	}
}

// Last returns a number that is no lower than that of any write to a key so far.
func (r *Recent) Last(hash uint64) uint64 {
	notes := r.notes.Load()
	if notes == nil {
		r.isWanted.Store(true)
		return math.MaxUint64
	}
	return max(notes.since, note(notes.latest[hash%recentPlaces].Load()).bound(hash, true))
}
