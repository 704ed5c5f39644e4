package sim

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A lookout checks R5 and R32 at the instant of each release, since a random read seldom comes at the right node in the
// right millisecond. No node that would answer a read of a slot's keys at once may lack both that write and its mark:
//
//   - when any node runs the slot, unless a clock has broken its bound;
//   - when any node calls it proved, unless it has a stop time and two clocks have.
type lookout struct {
	*World
	applied, proved wire.Slot
	strayed         map[*Node]bool
}

// afterFlush takes what a process has just done. A nil lookout checks nothing.
func (l *lookout) afterFlush(p *process, sent []*wire.Message) {
	if l == nil || l.acceptsLosses() {
		return
	}
	_, applied := p.gate.Progress()
	for ; l.applied < applied; l.applied++ {
		if len(l.strayed) == 0 {
			l.check(p, l.applied+1, "released")
		}
	}
	for _, m := range sent {
		for report, ok := m.Body.(*wire.Report); ok && l.proved < report.Proved; l.proved++ {
			if len(l.strayed) < 2 || !l.clockRecord.stampedSlots[l.proved+1] {
				l.check(p, l.proved+1, "proved")
			}
		}
	}
}

func (l *lookout) check(by *process, slot wire.Slot, what string) {
	command := l.ledger.commands[slot].value
	if command == nil {
		return
	}
	footprint := l.clockRecord.parser.Parse(command).Footprint()
	if !footprint.Writes {
		return
	}
	for _, n := range where(l.nodes, (*Node).Up) {
		gate, now := n.process.gate, n.process.clock()
		if _, applied := gate.Progress(); applied >= slot || !gate.IsSure(now) {
			continue
		}
		for i := range footprint.Keys {
			if key := footprint.Keys[i : i+1]; gate.Allows(now, key) && gate.IsQuiet(key) {
				l.Failf("wrong answer: %s has %s slot %d, but %s would answer for %s without it", by.node, what, slot, n, key[0])
			}
		}
	}
}

func (l *lookout) noteStray(n *Node) {
	if l != nil {
		l.strayed[n] = true
	}
}

// hideStrayClock breaks the promise for good, and makes the node's links lopsided to match. The node then keeps losing the log.
func (n *nemesis) hideStrayClock(node *Node) {
	by, late := node.MaxClockOffset+n.between(0, 50*time.Millisecond), From([]*Node{node}, n.nodes)
	ahead := by
	if n.chance(0.7) {
		ahead, late = -by, From(n.nodes, []*Node{node})
	}
	n.lookout.noteStray(node)
	late.Slow(2 * by)
	node.Crash() // A running node would see the step, and its Clock would go back only slowly.
	node.SetWallError(ahead)
	node.Start()
	n.Run(4 * time.Second)
	n.traffic.every(700*time.Millisecond, func() {
		isCut := n.chance(0.5)
		feed := n.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			_, isLog := m.Body.(*wire.Append)
			return m.To == node.Name && (isLog || isCut), 0
		})
		n.After(n.between(100*time.Millisecond, 400*time.Millisecond), feed)
	})
}
