package replica

import (
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Drain puts the start or the end of a drain through the log (R40). The order quotes the Moment of
// the status on which it was based, so one that has waited in a paused node's socket cannot undo a later one.
func Drain(r *Replica, seen Moment, d wire.Drain, done machine.Done) {
	r.readClock()
	switch {
	case seen.isStale(r.self.Incarnation, r.now.Mono):
		done(nil, fmt.Errorf("%w: the order came too late", machine.ErrTryAgain))
	case r.refusal() != nil:
		done(nil, r.refusal())
	case r.chosen.levels.Active < version.Drains:
		done(nil, fmt.Errorf("drains need feature level %d: run perch upgrade", version.Drains))
	case !slices.ContainsFunc(r.chosen.view.Members, d.Covers):
		done(nil, fmt.Errorf("%q is neither a node nor a region of this cluster", d.Target))
	default:
		r.propose(wire.Write{Drain: &d}, writeTimeout, done)
	}
}
