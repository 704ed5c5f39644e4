package once

import "slices"

// keptSightings is more ticks than a write has to reach the log in. Input from before
// the oldest sighting is too old whatever its tick.
const keptSightings = 8

// Arrivals finds, for any byte of one connection's input, a tick that the node knew
// before that byte arrived.
//
// The tick at the time of reading will not do. Input waits in the kernel while the node
// is paused, and while the connection is not read because its client does not take its
// replies. The tick at the previous read would be safe, but then the first write after an
// idle minute would be too old.
//
// So whenever the node learns a tick, it looks at how many bytes have arrived so far,
// read or not. All later bytes came after that tick:
//
//	tick 7 known      tick 8 known      (a pause)      tick 60 known
//	     |                 |                                |
//	-----+--- 7 -----------+--- 8 --------------------------+--- 60 ---> input
//
// A node that is cut off, catching up or just started knows only an old tick. That is
// safe, as is any tick that is too early, and its writes are refused until it knows better.
//
// The zero Arrivals knows only tick zero.
type Arrivals struct {
	sightings []sighting // oldest first
}

type sighting struct {
	known   Tick
	arrived uint64
}

// Note records that no more than so many bytes had arrived when the node already knew
// a tick. The caller must take the tick first, and count the bytes afterwards.
func (a *Arrivals) Note(known Tick, arrived uint64) {
	if n := len(a.sightings); n > 0 && known <= a.sightings[n-1].known {
		return
	}
	if len(a.sightings) == keptSightings {
		a.sightings = slices.Delete(a.sightings, 0, 1)
	}
	a.sightings = append(a.sightings, sighting{known, arrived})
}

// KnownBefore returns a tick that the node knew before the byte at an offset arrived.
func (a *Arrivals) KnownBefore(offset uint64) Tick {
	for _, s := range slices.Backward(a.sightings) {
		if s.arrived <= offset {
			return s.known
		}
	}
	return 0
}
