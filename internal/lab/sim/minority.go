package sim

import (
	"cmp"
	"time"
)

// forgetInAMinority lets a bare majority go on, and then spoils all of its disks that it may.
func (n *nemesis) forgetInAMinority(*Node) {
	w := n.World
	voters := shuffled(w, w.Voters())
	majority, minority := len(voters)/2+1, (len(voters)-1)/2
	disks := map[*Node]*Disk{}
	for _, node := range voters[:minority] {
		disks[node] = pick(w, node.CopyDisk(), node.CopyDisk(), &Disk{})
	}
	links := append(From(voters[:majority], voters[majority:]), From(voters[majority:], voters[:majority])...)
	links.Cut(Drop)
	n.later(w.between(500*time.Millisecond, 2*time.Second), func() {
		for _, node := range voters[:minority] {
			n.damage(node, disks[node])
		}
		if w.chance(0.5) {
			for _, node := range voters[minority:] {
				n.bounce(node)
			}
		}
		links.Mend()
		for _, node := range voters[minority:majority] {
			pick(w, n.takeAway, n.takeAway, n.bounce)(node)
		}
	})
}

// forgetChanges copies every disk, changes the voters a few times, and then puts back as many
// of the copies as it may. The nodes that know of no change may restart too, apart from the rest.
func (n *nemesis) forgetChanges(*Node) {
	w := n.World
	before, disks := w.Voters(), map[*Node]*Disk{}
	for _, node := range before {
		disks[node] = node.CopyDisk()
	}
	if !n.resizing {
		n.resizing = true
		n.stepToward(min(max(len(before)+pick(w, -2, 1, 2, 2), 1), 7))
	}
	n.later(w.between(time.Second, 7*time.Second), func() {
		if w.chance(0.5) {
			links := append(From(before, w.Others(before...)), From(w.Others(before...), before)...)
			links.Cut(Drop)
			n.later(w.between(time.Second, 4*time.Second), links.Mend)
		}
		for _, node := range shuffled(w, before) {
			n.damage(node, disks[node])
		}
		for _, node := range pick(w, nil, before, w.nodes) {
			n.bounce(node)
		}
	})
}

// leaveABareMajority takes a minority away, and stops some of the rest cleanly. Each may come back on its own disk or
// on an older one. Later it may get a copy from its stop, and then meet only the voters that were away.
func (n *nemesis) leaveABareMajority(*Node) {
	w := n.World
	voters := shuffled(w, w.Voters())
	majority := len(voters)/2 + 1
	for _, node := range voters[majority:] {
		n.takeAway(node)
	}
	for _, node := range voters[:pick(w, 1, 1, max(majority-1, 1))] {
		older := pick(w, node.CopyDisk(), cmp.Or(n.copies[node], &Disk{}))
		n.later(pick(w, 0, n.span()), func() {
			node.Leave()
			n.onceDown(node, func() { n.comeBack(node, older, voters[:majority]) })
		})
	}
}

func (n *nemesis) onceDown(node *Node, do func()) {
	if node.Up() {
		n.later(20*time.Millisecond, func() { n.onceDown(node, do) })
	} else {
		do()
	}
}

func (n *nemesis) comeBack(node *Node, older *Disk, stayed []*Node) {
	w := n.World
	stopped := node.CopyDisk()
	n.copies[node] = stopped
	if w.chance(0.2) {
		n.damage(node, older)
	}
	n.restart(node, pick(w, time.Millisecond, n.span()))
	if w.chance(0.4) {
		return
	}
	n.later(pick(w, n.span(), w.between(time.Second, 6*time.Second)), func() {
		if w.chance(0.5) {
			apart := where(stayed, func(other *Node) bool { return other != node })
			links := append(From(apart, w.Others(apart...)), From(w.Others(apart...), apart)...)
			links.Cut(Drop)
			n.later(w.between(time.Second, 4*time.Second), links.Mend)
		}
		n.damage(node, stopped)
	})
}
