package server

import "sync/atomic"

// A budget counts bytes of memory against a limit.
//
// A user's budget is part of the server's. Some bytes are taken whatever the limit, such as
// each connection's allowance, so a user can be over it. The parent is charged only up to the
// child's limit. That way one user can never spend the parent for the others.
// Nor is it charged for the first bytes, which are kept for the child whatever the others take.
type budget struct {
	limit  int64
	kept   int64
	used   atomic.Int64
	parent *budget // may be nil
}

// add counts bytes that are taken whatever the limit, or given back.
func (b *budget) add(bytes int) {
	after := b.used.Add(int64(bytes))
	if b.parent != nil {
		before := after - int64(bytes)
		b.parent.add(int(b.parentsPart(after) - b.parentsPart(before)))
	}
}

func (b *budget) parentsPart(used int64) int64 { return max(min(used, b.limit)-b.kept, 0) }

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
	before := b.used.Load()
	after := before + int64(bytes)
	if after > b.limit {
		return false
	}
	if b.parent == nil || after <= b.kept {
		return true
	}
	return b.parent.hasRoom(int(b.parentsPart(after) - b.parentsPart(before)))
}

func (b *budget) spent() bool { return !b.hasRoom(1) }
