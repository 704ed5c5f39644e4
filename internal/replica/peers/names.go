package peers

import "github.com/perchdb/perch/internal/protocol/wire"

// A flush looks up dozens of names. In a plain map, and in the surveys' lists, that took a fifth of its time: see journal/ci.md.

// A mark is a hash of a name that costs next to nothing. Names such as use-1, usw-1 and usw-12 mostly differ in it.
type mark uint8

func markOf(node wire.NodeID) mark {
	if len(node) < 3 {
		return 0
	}
	end := node[len(node)-3:]
	return mark(node[0]*83 + end[0]*29 + end[1]*10 + end[2])
}

// names finds peers by name.
//
// Invariant: each peer in byMark is in all.
type names struct {
	all    map[wire.NodeID]*Peer
	byMark [1 << 8]*Peer // of those with the same mark, one at most
}

func (n *names) get(node wire.NodeID) *Peer {
	if p := n.byMark[markOf(node)]; p != nil && p.Node == node {
		return p
	}
	return n.all[node]
}

func (n *names) add(p *Peer) {
	n.all[p.Node] = p
	if first := &n.byMark[markOf(p.Node)]; *first == nil {
		*first = p
	}
}

func (n *names) remove(p *Peer) {
	delete(n.all, p.Node)
	if first := &n.byMark[markOf(p.Node)]; *first == p {
		*first = nil
	}
}
