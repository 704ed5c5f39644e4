package sim

import "time"

// strike brings a fault. In some runs the same kind then follows the leader, again and again
// within a second, since what a node learns from one fault can harm it in the next.
func (n *nemesis) strike(f fault, node *Node) {
	f.strike(n, node)
	if !n.chance(n.repeats) {
		return
	}
	n.later(n.between(0, time.Second), func() {
		if leader := n.Leader(); leader != nil {
			n.probes["fault repeated at the leader"]++
			n.strike(f, leader)
		}
	})
}
