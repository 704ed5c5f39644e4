package server

import "sync/atomic"

// A budget counts bytes of memory against a limit.
//
// A user's budget is part of the server's. Some bytes are taken whatever the limit, such as
// each connection's allowance, so a user can be over it. The parent is charged only up to the
// child's limit. That way one user can never spend the parent for the others.
type budget struct {
	limit  int64
	used   atomic.Int64
	parent *budget // may be nil
}

// add counts bytes that are taken whatever the limit, or given back.
func (b *budget) add(bytes int) {
	after := b.used.Add(int64(bytes))
	if b.parent != nil {
		before := after - int64(bytes)
		b.parent.add(int(min(after, b.limit) - min(before, b.limit)))
	}
}

// take counts the bytes if they fit.
func (b *budget) take(bytes int) bool {
	if !b.hasRoom(bytes) { // or a large request that fails would fail a small one beside it
		return false
	}
	b.add(bytes)
	if !b.hasRoom(0) {
		b.add(-bytes)
		return false
	}
	return true
}

func (b *budget) hasRoom(bytes int) bool {
	if b.used.Load()+int64(bytes) > b.limit {
		return false
	}
	return b.parent == nil || b.parent.hasRoom(bytes)
}

func (b *budget) spent() bool { return !b.hasRoom(1) }
