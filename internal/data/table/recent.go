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
	notes.latest[hash%recentPlaces].Store(number)
}

// Warm asks for the memory that Note will write for some keys.
func (r *Recent) Warm(hashes []uint64) {
	if notes := r.notes.Load(); notes != nil {
		for _, hash := range hashes {
			cpucache.AddValue(&r.burst, &notes.latest[hash%recentPlaces])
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
	return max(notes.since, notes.latest[hash%recentPlaces].Load())
}
