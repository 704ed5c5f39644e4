package sequence

// A strict connection belongs to a client that sends unanswered writes again by itself, under
// the same tokens, on a connection to another node. `perch edge` is such a client.
//
// It may never learn which of them this node refused. If the node had refused one write and run
// the next, the refused one would run elsewhere afterwards, and the two would change places. So a
// strict connection is one pipeline from start to end: after a refusal it takes no more writes.

// MakeStrict applies to the commands that arrive from now on.
func (q *Queue[C]) MakeStrict() { q.strict = true }

// IsStrict reports whether MakeStrict has been called.
func (q *Queue[C]) IsStrict() bool { return q.strict }

// RefuseLaterWrites is for a strict connection, when the host rejects a command that another
// node might accept.
func (q *Queue[C]) RefuseLaterWrites() {
	q.added++
	q.refusal.current().refuseFrom(q.added)
}

// mayYetBeRefused reports whether a command's outcome can hide a refusal. A write whose time ran
// out while it waited for admission may be refused later, when it is too late to stop the next.
func (p *Place) mayYetBeRefused() bool {
	return p.strict && p.Kind == Write && p.outcome == Failed
}
