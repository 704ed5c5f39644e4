// Package slowreader gets the replies to its writes to a client that is behind with its reading.
//
// If its connection were closed, a stock client would send the unanswered writes again. But most of what it is
// owed is usually the replies to reads, which can be asked for again. So nodes and edges first put short
// errors in place of those, and leave the rest to the kernel, which goes on sending after a close.
package slowreader

import (
	"sync/atomic"

	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/tcp"
)

// Small is the size up to which a reply is not worth shortening.
const Small = 512

// Failure stands for the reply to a read. No stock client resends a pipeline for it.
const Failure = "NOLEASE the reply was dropped, because the client is too far behind: read replies sooner"

// The kernel's memory for sockets is the whole machine's, and each reprieve may take a few MiB of it.
const maxReprieves = 64

var reprieves atomic.Int32

// A Reprieve is what a slow reader gets before it loses its connection. Any goroutine may use it.
type Reprieve struct{ state atomic.Int32 }

const (
	unused = iota
	granted
	ended
)

// Begin lets the kernel take as much of the socket's output as it can. It reports false if that will not help.
func (r *Reprieve) Begin(socket poll.Lender) bool {
	if socket == nil || !r.state.CompareAndSwap(unused, granted) {
		return false
	}
	if reprieves.Add(1) > maxReprieves {
		r.giveBack()
		return false
	}
	tcp.LimitUnsent(socket, false)
	return true
}

// Shortens reports whether a large reply to a read must give way to Failure.
func (r *Reprieve) Shortens(socket poll.Lender) bool {
	r.Review(socket)
	return r.state.Load() == granted
}

// Review takes the reprieve back if the client has caught up. New input is the time to call it, since any reply hides that.
func (r *Reprieve) Review(socket poll.Lender) {
	if r.state.Load() == granted && socket.Unacknowledged() == 0 {
		tcp.LimitUnsent(socket, true)
		r.giveBack()
	}
}

func (r *Reprieve) giveBack() {
	if r.state.CompareAndSwap(granted, unused) {
		reprieves.Add(-1)
	}
}

// End is for a connection that is over.
func (r *Reprieve) End() {
	if r.state.Swap(ended) == granted {
		reprieves.Add(-1)
	}
}
