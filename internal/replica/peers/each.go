package peers

// noIndex is the index of a Peer that its table has forgotten.
const noIndex = -1

// Each holds a T for each Peer of one table, so that a part of the replica can own what only it
// needs to know of a node. A T begins as zero, and is zero again for a node that was forgotten and has come back.
// It outlasts a node's processes. The zero Each is ready for use.
type Each[T any] struct {
	entries []*entry[T] // by the peers' indexes
}

type entry[T any] struct {
	owner *Peer
	value T
}

// Of returns a node's T.
func (e *Each[T]) Of(p *Peer) *T {
	if p.index == noIndex {
		return new(T)
	}
	for len(e.entries) <= p.index {
		e.entries = append(e.entries, &entry[T]{})
	}
	if e.entries[p.index].owner != p {
		e.entries[p.index] = &entry[T]{owner: p}
	}
	return &e.entries[p.index].value
}

func (t *Table) takeIndex() (index int) {
	if n := len(t.freeIndexes); n > 0 {
		index, t.freeIndexes = t.freeIndexes[n-1], t.freeIndexes[:n-1]
		return index
	}
	t.indexes++
	return t.indexes - 1
}
