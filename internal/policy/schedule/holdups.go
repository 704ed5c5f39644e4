package schedule

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// diskTime is the guess at what it costs to read a key from the disk.
const diskTime = 4 * keyTime

// Holdups knows which commands may have to wait for a slow one.
//
// A chain of its own does not keep a slow user's command from holding up the next write to a key that it
// reads. That write would hold up the shared chain, and so would any write behind it on its key or
// its connection. So all of those must leave the shared chain too, until the slow command is settled.
type Holdups struct {
	// New names go into newer. The two change places once nothing in older counts any more.
	newer, older holdupSet

	diskUntil time.Duration // when the keys given to Load should have been read
	backlog   wire.Slot     // the last command that put that over maxBacklog away
}

type holdupSet struct {
	slots map[uint64]wire.Slot // for each name of a key or tie, the last slow command that holds it up
	last  wire.Slot            // the highest of those
}

// Load notes that a busy user's command must read some keys from the disk.
func (h *Holdups) Load(now time.Duration, slot wire.Slot, keys int) {
	h.diskUntil = max(h.diskUntil, now) + diskTime*time.Duration(keys)
	if h.diskUntil > now+maxBacklog {
		h.diskUntil = now + maxBacklog
		h.backlog = slot
	}
}

// Backlogged reports whether the busy users' commands may be slow just now. Most of the time they are not, and
// writes must then stay on the shared chain, or the waits of everyone's reads would add up (R20).
func (h *Holdups) Backlogged(settled wire.Slot) bool { return h.backlog > settled }

// Add notes that a slot is slow, and that some keys or ties are held up until it is settled.
func (h *Holdups) Add(names []uint64, slow wire.Slot) {
	if h.newer.slots == nil {
		h.newer.slots = map[uint64]wire.Slot{}
	}
	for _, name := range names {
		h.newer.slots[name] = slow
	}
	h.newer.last = max(h.newer.last, slow)
}

// Behind returns the last slow command that holds up any of some keys or ties. It may be settled, or zero.
func (h *Holdups) Behind(names []uint64) (slow wire.Slot) {
	for _, name := range names {
		slow = max(slow, h.newer.slots[name], h.older.slots[name])
	}
	return slow
}

// Last returns the last slow command. It may be settled, or zero.
func (h *Holdups) Last() wire.Slot { return max(h.newer.last, h.older.last) }

// Forget frees some of what is held up only by settled commands.
func (h *Holdups) Forget(settled wire.Slot) {
	if h.older.last <= settled {
		h.older = h.newer
		h.newer = holdupSet{}
	}
}
