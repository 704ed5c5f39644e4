package gate

import (
	"math"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file has what package lending asks of the gate (R25).

// farAhead is a time at which every stamp is reached.
var farAhead = wire.Time{Mono: math.MaxInt64, Wall: math.MaxInt64}

// IsQuiet reports whether the node responds for some keys, and every write to them that has been marked is applied.
func (g *Gate) IsQuiet(keys [][]byte) bool {
	served := g.permit.Load().keys
	for _, key := range keys {
		if !served.Contains(key) {
			return false
		}
	}
	if g.earlyInEffect(farAhead, keys) != nil { // first, as in Ticket
		return false
	}
	return g.newest(farAhead, keys, g.appliedPrefix()) == 0
}

// TakesEffect returns a time on the monotonic clock before which no node releases a write that was marked with a stamp.
func (g *Gate) TakesEffect(s Stamp) time.Duration {
	if s.TrueStop == 0 {
		return s.From.Mono
	}
	return min(s.From.Mono, g.trueTime.Load().MayReach(s.TrueStop))
}
