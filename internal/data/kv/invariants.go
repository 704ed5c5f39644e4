package kv

// The state's table, the window and the disk each get a slot's changes by a way of their own. These assertions check, in
// production too, what keeps them equal: a node that has lost track must stop, and not fork.

func assert(holds bool, invariant string) {
	if !holds {
		panic("kv: broken invariant: " + invariant)
	}
}

// assertSlotMayBegin is called before a slot's first command.
func (m *Machine) assertSlotMayBegin() {
	assert(len(m.slotPages.list) == 0, "a slot stores its pages before the next begins")
}

// assertMayFlush is called before a FLUSHALL takes effect, which it does at once and cannot undo.
func (c *call) assertMayFlush() {
	assert(c.isLogged(), "only the applier flushes")
	assert(len(c.op.changes) == 0 && !c.paging.hasWritten(), "no change that waits for its command's end outlives a flush")
}
