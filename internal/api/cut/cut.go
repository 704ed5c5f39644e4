// Package cut reads all of a cluster's keys as of one slot, although no node stores them all (R38).
//
//  1. The asker draws an id, and connects to keepers that have the wanted bins between them. Each then expects that id.
//  2. It puts the id in the log. A node that expects it saves a checkpoint at exactly that slot, and holds that state.
//  3. It sends requests, each for some bins. Any keeper that holds the cut and has those bins can answer.
//  4. It hangs up, and the keepers let go.
//
// The log may stand still, even because the majority waits for the very snapshot that is asked for. But then nothing
// is being released. So the asker makes a *still* cut: it holds its saved state, and each keeper that has saved
// exactly as much does the same. That promises nothing about later writes.
//
// Any other cut follows every write that was acknowledged before it was opened. No keeper remembers anything between two
// requests, so another can take over at any time. Scans, backups, exports and snapshots all read cuts.
//
//	cut.go      the messages
//	open.go     choosing keepers
//	session.go  asking them
//	spare.go    one cut for many scans
//	keeper.go   answering
//	audit.go    collecting the sums of an audit
package cut

import (
	"context"
	"net"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

const (
	// A keeper at work says so this often. One that has been silent for maxSilence, beyond the round trips
	// of a call, is passed over if another has its keys.
	heartbeat  = 100 * time.Millisecond
	maxSilence = 500 * time.Millisecond

	// keepAlive is how often an idle connection is used. The transport ends one that stands still for 30 s.
	keepAlive = 5 * time.Second
)

// A Node is what this package needs of the node that it runs on.
type Node struct {
	Store  *store.Store
	Status func() *replica.Status

	// Dial reaches a peer's Serve, until ctx ends.
	Dial func(ctx context.Context, to wire.NodeID) (net.Conn, error)

	// Log returns once this node has run a command that it has put in the log.
	Log func(ctx context.Context, command []byte) error

	WaitSaved func(context.Context, wire.Slot) error

	// Scan answers a request to list, count or estimate keys. held is nil unless there is a cut.
	Scan func(ctx context.Context, asker wire.NodeID, held *store.Held, r *Request) (Answer, error)

	spare spare
}

// A greeting opens a connection. The keeper answers with its share.
type greeting struct {
	// If both are zero, the keeper reads its latest saved state.
	Cut   uint64
	Still wire.Slot

	IsForAudit   bool
	IsForSalvage bool // see store.ForSalvage

	// These name the asker's log.
	Cluster uint64
	Era     wire.Era
	Chosen  wire.Slot
	Lineage lineage.Lineage
}

// A Kind says what a Request asks for.
type Kind uint8

const (
	ping Kind = iota
	read
	size
	sums

	// List asks for a step of a scan.
	List
	// Count asks how many of the clients' keys there are.
	Count
	// Estimate asks for about that number.
	Estimate
)

// A Request is about some of a keeper's keys.
type Request struct {
	Kind Kind
	Keys share.Selection

	Order *kv.ScanOrder // for List
	Range store.Range   // for read
	Size  int           // likewise

	// The session fills these in. Without a cut, the keeper must have saved Slot. With one, Slot is the cut's,
	// and Changes is the asker's hash of what the log had done by then (R21).
	Slot     wire.Slot
	Changes  uint64
	Patience time.Duration // for the keeper to get that far
}

// An Answer is a heartbeat until IsDone.
type Answer struct {
	IsDone  bool
	Refusal string
	Share   share.Share
	Keys    share.Selection // of its request

	Found  kv.ScanFinding
	Number int64
	Batch  store.Batch
	Sums   store.Sums
}
