package server

import "sync/atomic"

// A budget counts bytes of memory against a limit.
type budget struct {
	limit int64
	used  atomic.Int64
}

// add counts bytes that are taken whatever the limit, or given back.
func (b *budget) add(bytes int) { b.used.Add(int64(bytes)) }

// take counts the bytes if they fit.
func (b *budget) take(bytes int) bool {
	if b.used.Add(int64(bytes)) > b.limit {
		b.add(-bytes)
		return false
	}
	return true
}

func (b *budget) spent() bool { return b.used.Load() >= b.limit }
