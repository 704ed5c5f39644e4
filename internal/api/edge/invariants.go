package edge

// assert is for the edge's own bookkeeping. No client or node can trip one.
func assert(holds bool, invariant string) {
	if !holds {
		panic("edge: broken invariant: " + invariant)
	}
}
