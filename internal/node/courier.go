package node

import (
	"github.com/perchdb/perch/internal/machine"
)

const (
	// A step hands over its first replies itself, so that a lone write waits for no other goroutine.
	directReplies = 16

	// The rest go in parcels of this many, so that their connections need not wait for the step's end.
	parcelReplies = 256

	maxParcels = 256
)

// A courier takes writes' replies from the applier to their connections.
//
// By the time that a write has run, all that its connection knows of it has left the processor's caches.
// To hand over a reply would cost the applier a few misses and a lock, which is a sixth of its work for that write.
type courier struct {
	parcels, empties chan []reply

	// These belong to the applier.
	parcel []reply
	direct int // in this step
}

type reply struct {
	done  machine.Done
	bytes []byte
}

func newCourier() *courier {
	return &courier{parcels: make(chan []reply, maxParcels), empties: make(chan []reply, maxParcels)}
}

// run is the courier's goroutine.
func (c *courier) run() {
	for parcel := range c.parcels {
		c.deliver(parcel)
	}
}

// close ends run, once every reply has been delivered.
func (c *courier) close() { close(c.parcels) }

// take is an apply.Host's Reply.
func (c *courier) take(done machine.Done, bytes []byte) {
	if c.direct < directReplies {
		c.direct++
		done(bytes, nil)
		return
	}
	c.parcel = append(c.parcel, reply{done, bytes})
	if len(c.parcel) == parcelReplies {
		c.dispatch()
	}
}

func (c *courier) endStep() {
	c.direct = 0
	if len(c.parcel) > 0 {
		c.dispatch()
	}
}

// dispatch never waits. If the courier has fallen far behind, the applier does its work.
func (c *courier) dispatch() {
	select {
	case c.parcels <- c.parcel:
	default:
		c.deliver(c.parcel)
	}
	select {
	case c.parcel = <-c.empties:
	default:
		c.parcel = make([]reply, 0, parcelReplies)
	}
}

func (c *courier) deliver(parcel []reply) {
	for _, r := range parcel {
		r.done(r.bytes, nil)
	}
	clear(parcel)
	select {
	case c.empties <- parcel[:0]:
	default:
	}
}
