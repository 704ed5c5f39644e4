package kv

// A kept read is one that a strict connection sends with a session's number, between two writes. Every
// node runs it at its place in the log, and keeps its reply as it would a write's (R27). So the edge can send it
// again to another node, although the write behind it may have run. It makes no entry in the stream.

// IsKeptRead reports whether a command of a strict connection is one, given the words that CutOnce took off.
func (c *Command) IsKeptRead(prefix [][]byte) bool {
	return c.Kind == Read && len(prefix) == sessionPrefix
}

// AsKept returns a read's row as that of a write, so that its origin serves it like one.
func (c *Command) AsKept() *Command {
	kept := *c
	kept.Kind = Write
	return &kept
}

// isKeptRead goes by MakeFinal. A read that is forwarded has no slot, and must touch no session.
func (o *op) isKeptRead() bool { return o.retry.final && o.command.Kind == Read && len(o.token) > 0 }
