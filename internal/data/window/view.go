package window

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A View is the window after the last slot that changed it. Whatever is read from the state afterwards is as of its Mark, or later.
type View struct {
	share.Spreading
	Mark Mark
	Half int // the size at which the newer half is full
	Size int // about the memory that both halves take

	hints *hints
	salt  uint64
}

// View returns nil while the window is off. Any goroutine may call it.
func (w *Window) View() *View { return w.view.Load() }

func (w *Window) publish(slot wire.Slot, room int) {
	w.view.Store(&View{w.Spreading, Mark{slot, uint32(w.digest)}, w.halfSize(room), w.older.memory() + w.newer.memory(), w.hints, w.salt()})
}

// Holds guesses whether the newer half has a key whose record is worth leaving out of the log, and that record's size.
// It may well miss one. It claims one wrongly about once in a trillion.
func (v *View) Holds(key []byte, hash uint64) (size int, holds bool) {
	cell := v.hints[hash%uint64(len(v.hints))].Load()
	return int(cell & sizeMask), cell != 0 && cell&^sizeMask == xxh3.HashSeed(key, v.salt)&^sizeMask
}

// A smaller record costs the log less than its hint would cost every applier.
const minHinted = 128

// hints has some of the newer half's keys. Each cell has a salted hash of one, and its record's size in the low bits.
type hints [1 << 15]atomic.Uint64

const sizeMask = 1<<24 - 1

// salt changes with the half, which voids all hints.
func (w *Window) salt() uint64 { return uint64(w.Seed) + w.Number }

func (h *hints) note(salt uint64, key []byte, hash uint64, size int) {
	h[hash%uint64(len(h))].Store(xxh3.HashSeed(key, salt)&^sizeMask | uint64(size))
}
