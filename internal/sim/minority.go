package sim

import "time"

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
