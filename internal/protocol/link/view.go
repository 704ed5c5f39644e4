// Package link carries requests from one node to another, in batches and without either node's loop (R36).
// A request is a read that the gate has refused, or a key that the node does not store.
//
//	view.go     what the replica tells the link, and the rule that keeps two logs apart
//	frame.go    what goes over a connection
//	caller.go   the asking end: it sends each call to a peer, and to another if that one is late
//	choice.go   which peer that is
//	order.go    calls that must take effect in the order of their start
//	session.go  the answering end of one connection
//
// It has no goroutines or sockets. A connection must deliver its frames in order, or end.
package link

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A View is what the link knows of its node's replica. It never changes.
type View struct {
	Cluster uint64 // zero while the node is empty
	Era     wire.Era
	Lineage lineage.Lineage // of the chosen log, which includes all that is applied

	// MayTell is false while this node's data is being replaced, or is in dispute (R21).
	MayTell bool

	Roster  *roster.View
	ShutOut []wire.NodeID // they get no answers (R15)

	// Peers are the members that may be asked, nearest first.
	Peers []Peer

	// Lost are the bins that neither this node stores, nor any of those that has joined. Nothing should wait for their keys.
	Lost share.Spans
}

// A Peer is a member that this node hears directly, and whose log it has not seen to differ.
type Peer struct {
	wire.Member
	RoundTrip time.Duration
	IsLeased  bool // and its log is not far later than its neighbours'
	IsLeader  bool
}

// Views holds the latest View. The replica stores, and any goroutine may load.
type Views struct{ latest atomic.Pointer[View] }

var emptyView View

// Load returns the view of an empty node until the first Store.
func (v *Views) Load() *View {
	if latest := v.latest.Load(); latest != nil {
		return latest
	}
	return &emptyView
}

// Lost returns those of the latest view.
func (v *Views) Lost() share.Spans { return v.Load().Lost }

// Store replaces the view.
func (v *Views) Store(view *View) { v.latest.Store(view) }

// A Stamp names a log through a slot. Its Digest is zero if the lineage no longer reaches that slot.
type Stamp struct {
	Cluster uint64
	Era     wire.Era
	Slot    wire.Slot
	Digest  uint64
}

// Stamp names this node's log through a slot. The slot must have been applied before the view was loaded.
func (v *View) Stamp(slot wire.Slot) Stamp {
	return Stamp{Cluster: v.Cluster, Era: v.Era, Slot: slot, Digest: v.Lineage.Digest(slot)}
}

// Agrees reports whether a stamp may be of this node's log (R21). It cannot judge the digest of a slot beyond applied.
// So a session stamps its replies at a slot that the caller has applied too.
func (v *View) Agrees(s Stamp, applied wire.Slot) bool {
	if s.Cluster == 0 || s.Cluster != v.Cluster || s.Era != v.Era {
		return false
	}
	own := v.Lineage.Digest(s.Slot)
	return s.Slot > applied || own == 0 || s.Digest == 0 || own == s.Digest
}

func (v *View) shutsOut(node wire.NodeID) bool { return slices.Contains(v.ShutOut, node) }
