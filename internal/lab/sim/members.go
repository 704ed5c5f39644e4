package sim

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// The faults here change the membership. While disks are bad, they make only those
// changes that leave a majority of good ones.

const maxNodes = 10

// changeMembers adds, promotes or removes a node, perhaps while another change
// is under way.
func (n *nemesis) changeMembers(node *Node) {
	switch readers := n.readers(); {
	case len(n.nodes) < maxNodes && n.chance(0.3):
		n.add()
	case len(readers) > 0 && len(n.Voters()) < 7 && n.chance(0.6):
		n.promote(pick(n.World, readers...))
	default:
		n.remove(node)
	}
}

// resize keeps at it until there are so many voters. Small clusters have the least to
// spare: with two, every step needs both, and one has nobody to correct it.
func (n *nemesis) resize(*Node) {
	if !n.resizing {
		n.resizing = true
		n.stepToward(pick(n.World, 1, 1, 2, 3, len(n.Voters())+1))
	}
}

func (n *nemesis) stepToward(voters int) {
	if n.resizing = len(n.Voters()) != voters; n.resizing {
		n.changeVoters(len(n.Voters()) < voters)
		n.later(n.scale(100*time.Millisecond, time.Second), func() { n.stepToward(voters) })
	}
}

// changeVoters takes one step toward more voters or fewer, and returns the node
// that it concerns.
func (n *nemesis) changeVoters(more bool) (subject *Node) {
	switch readers := n.readers(); {
	case !more:
		subject = pick(n.World, n.Voters()...)
		n.remove(subject)
	case len(readers) > 0:
		subject = pick(n.World, readers...)
		n.promote(subject)
	case len(n.nodes) < maxNodes:
		subject = n.add()
	default:
		subject = n.victim()
	}
	return subject
}

// crashDuringChange crashes nodes while a change is on its way, chosen or just released.
func (n *nemesis) crashDuringChange(*Node) {
	w := n.World
	subject := n.changeVoters(len(n.Voters()) == 1 || len(n.Voters()) < 7 && n.chance(0.5))
	if n.chance(0.5) {
		n.strandChange(subject)
		return
	}
	trip := w.RoundTrip(pick(w, w.nodes...), subject) + 3*healthySync
	for _, node := range pick(w, []*Node{subject}, []*Node{n.victim()}, []*Node{subject, n.victim()}, some(w, w.nodes)) {
		strike := pick(w, n.crash, n.bounce)
		n.later(w.between(0, 2*trip), func() { strike(node) })
	}
}

// strandChange crashes the leader as it sends out the next change, which reaches only
// some nodes. The next leader finds it in the tail, and cannot tell if it was chosen.
func (n *nemesis) strandChange(subject *Node) {
	w := n.World
	isChange, reached := carries(func(e wire.Entry) bool { return e.Members != nil }), some(w, w.nodes)
	var leader *Node
	var stop func()
	stop = w.Intercept(func(from, to *Node, m *wire.Message) (drop bool, delay time.Duration) {
		if leader == nil && isChange(m.Body) {
			leader = from
			n.later(0, func() {
				stop()
				for _, node := range pick(w, []*Node{leader}, []*Node{leader, subject}) {
					pick(w, n.crash, n.bounce)(node)
				}
			})
		}
		return from == leader && !slices.Contains(reached, to), 0
	})
	n.later(time.Second, stop)
}

// damageAfterChange brings a node back without its memory of a change.
func (n *nemesis) damageAfterChange(node *Node) {
	disk := pick(n.World, &Disk{}, node.CopyDisk(), node.CopyDisk())
	n.changeVoters(len(n.Voters()) <= 3 || len(n.Voters()) < 7 && n.chance(0.5))
	n.later(n.between(500*time.Millisecond, 3*time.Second), func() { n.damage(node, disk) })
}

func (n *nemesis) readers() []*Node {
	voters := n.Voters()
	return where(n.Members(), func(m *Node) bool { return !slices.Contains(voters, m) })
}

func (n *nemesis) anyMember() *Node { return pick(n.World, n.Members()...) }

func (n *nemesis) add() *Node {
	added := n.NewNode(pick(n.World, n.regions...))
	n.anyMember().AddMember(added)
	return added
}

func (n *nemesis) promote(reader *Node) {
	n.probeIf(n.hasDamage(), "membership change beside a bad disk")
	if !slices.Contains(n.damaged, reader) {
		n.changes = append(n.changes, n.anyMember().Promote(reader))
	}
}

// remove may ask for the last voter too: it is for the replica to refuse.
func (n *nemesis) remove(node *Node) {
	if !n.hasDamage() || n.outvotes(n.damaged, node) {
		n.changes = append(n.changes, n.anyMember().RemoveMember(node))
	}
}

// changing reports whether the voters may yet change, or some voter's disk does not
// know that they have.
func (n *nemesis) changing() bool {
	if len(n.changes) == 0 {
		return false
	}
	newest := n.ledger.newest
	unsaved := func(node *Node) bool {
		s := node.Status()
		return s.Chosen > newest.Slot && !slices.Equal(s.Members, newest.Members)
	}
	knows := func(voter *Node) bool {
		c := voter.disk.checkpoint()
		return c != nil && c.Version == newest.Version && voter.Status().Flags.Has(wire.HasJoined|wire.MembersSaved)
	}
	return slices.ContainsFunc(n.changes, (*Order).inDoubt) || slices.ContainsFunc(n.nodes, unsaved) || !all(n.Voters(), knows)
}
