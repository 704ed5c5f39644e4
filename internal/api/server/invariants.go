package server

// assert is for a connection's own bookkeeping. No client can trip one.
func assert(holds bool, invariant string) {
	if !holds {
		panic("server: broken invariant: " + invariant)
	}
}
