package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// Drain asks n to log the start or the end of a drain (R40).
func (n *Node) Drain(d wire.Drain) *Order {
	seen := n.Status().Moment
	return n.order(fmt.Sprintf("drain %+v", d), func(r *replica.Replica, done machine.Done) { replica.Drain(r, seen, d, done) })
}

// tendDrains starts and ends drains at random while faults strike, and afterwards ends those that are left.
func (n *nemesis) tendDrains() {
	if at := pick(n.World, n.nodes...); at.Up() {
		target := pick(n.World, n.nodes...)
		members := at.Status().Members
		switch i := slices.IndexFunc(members, func(m wire.Member) bool { return m.Drained }); {
		case i >= 0 && (n.stopped || n.chance(0.3)):
			at.Drain(wire.Drain{Target: string(members[i].Node), Ends: true})
		case !n.stopped:
			at.Drain(wire.Drain{Target: pick(n.World, string(target.Name), target.Region)})
		}
	}
	n.After(n.between(0, time.Second), n.tendDrains)
}
