package node

import (
	"fmt"
	"math/rand/v2"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/machine"
	keyshare "github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/replica"
)

// SpreadKeys implements admin.Node.
func (n *node) SpreadKeys() admin.Operation {
	return func(r *replica.Replica, done machine.Done) {
		command, err := n.machine.SpreadCommand(keyshare.Seed(rand.Uint64()|1), 0)
		if err != nil { // The state machine reaches a level a moment after the cluster.
			done(nil, fmt.Errorf("%w: %w", machine.ErrTryAgain, err))
			return
		}
		r.Submit(n.quote(command), 0, done)
	}
}
