package sim

import "github.com/perchdb/perch/internal/machine"

// KeepCommandsApart gives every later command a slot to itself, as if it had come in a round of its own.
// It is for scenarios that are about slots, and send their writes at one instant.
func (w *World) KeepCommandsApart() { w.unbatched = true }

func (m watchedMachine) Quote(command []byte) machine.Quote {
	if m.node.world.unbatched {
		return loneQuote{m.Machine.Quote(command)}
	}
	return m.Machine.Quote(command)
}

type loneQuote struct{ machine.Quote }

func (q loneQuote) Estimate(depth machine.Depth) machine.Estimate {
	estimate := q.Quote.Estimate(depth)
	estimate.MayShareSlot = false
	return estimate
}
