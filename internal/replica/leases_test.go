package replica

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/horizon"
	"github.com/perchdb/perch/internal/protocol/lease"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestAGrantCountsOnlyOnceTheStampsBelowItsFloorAreSpent(t *testing.T) {
	voter := wire.Peer{Node: "a", Incarnation: 2}
	for _, c := range []struct {
		spent, released wire.Slot
		counts          bool
	}{{4, 4, false}, {5, 4, true}, {4, 5, true}} {
		r := &Replica{holder: lease.NewHolder(1), log: paxos.NewLog(wire.Ballot{}, 5, 5, nil)}
		r.horizons = horizon.New(1, 1, func(wire.Peer) *horizon.Record { return new(horizon.Record) })
		r.holder.Granted(voter, &wire.Grant{Holder: 1, Sent: 1, Length: time.Second, Floor: 5})
		r.permit = permit{voters: [][]wire.Peer{{voter}}, offered: 5, floor: c.spent}
		r.settled.slot = c.released
		if end := r.leaseEnd().Until; (end > 0) != c.counts {
			t.Errorf("%+v: the lease ends at %v", c, end)
		}
	}
}
