// Package forward has another node answer the reads that this node's gate refuses (R36).
//
//	forward.go    the asking node sends them over the link, and failing that through the log
//	responder.go  the other node answers them exactly as it would its own clients'
package forward

import (
	"errors"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// ErrReturned ends a read that was sent ahead, and must start again once those before it have been answered.
var ErrReturned = errors.New("the read must wait for its turn")

// A Forwarder is the asking end. Any goroutine may use it.
type Forwarder struct {
	Caller *link.Caller
	Clock  func() wire.Time

	// ThroughLog orders a read like a write. The time that it has waited counts against it. It must not block.
	ThroughLog func(command []byte, waited time.Duration, done machine.Done)
}

// A Read is a command that changes nothing.
type Read struct {
	Command []byte
	Keys    [][]byte
	Done    machine.Done // must not block

	// These are as in a link.Call.
	Order   *link.Order
	IsAhead bool
}

type task struct {
	link.Call
	forwarder *Forwarder
	keys      [][]byte
	done      machine.Done
	began     time.Duration
}

// Forward returns at once.
func (f *Forwarder) Forward(r Read) {
	t := &task{forwarder: f, keys: r.Keys, done: r.Done, began: f.Clock().Mono}
	t.Call = link.Call{Task: t, Kind: link.Read, Body: r.Command, Order: r.Order, IsAhead: r.IsAhead}
	f.Caller.Start(&t.Call)
}

// HasResponder reports whether a read of some keys would go over the link just now.
func (f *Forwarder) HasResponder(keys [][]byte) bool {
	return f.Caller.CanAsk(&link.Call{Task: &task{keys: keys}, Kind: link.Read})
}

// Suits implements link.Task.
func (t *task) Suits(v *link.View, p *link.Peer) bool {
	for _, key := range t.keys {
		if !v.Roster.Audience(key).Includes(p.Node) {
			return false
		}
	}
	return p.IsLeased && len(t.keys) > 0
}

// End implements link.Task.
func (t *task) End(status link.Status, reply []byte) {
	switch f := t.forwarder; status {
	case link.Answered:
		t.done(reply, nil)
	case link.Returned:
		t.done(nil, ErrReturned)
	default:
		f.ThroughLog(t.Body, f.Clock().Mono-t.began, t.done)
	}
}
