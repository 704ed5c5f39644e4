// Package logid says which nodes an edge or a Go client may use. Addresses get reused, a restore leaves two
// clusters of one name, and an old disk brings back an old log. So a client keeps to one log:
//
//   - It chooses a cluster only on evidence that its list of addresses means that one: see evidence.go.
//   - It uses no node that is behind a position which it has been told, or has other writes there: see witness.go.
//   - It follows a later era of its cluster, once a node holds a lease in it and has reached that position.
//   - It follows anything else only at an operator's word. To a client that is cut off, a drill looks like a restore.
//
// It has no goroutines, sockets or clock.
package logid

import (
	"fmt"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// An ID names a log.
type ID struct {
	Name    string // of the cluster
	Cluster uint64 // its id; zero at an empty node
	Era     wire.Era
}

// Short is the reply to LOGID.
func (id ID) Short() string { return fmt.Sprintf("%016x-%06x", id.Cluster, id.Era.Tag()) }

func (id ID) String() string { return fmt.Sprintf("%q (log %s)", id.Name, id.Short()) }

// The first four bits of a cluster's id say whether it was restored from a backup of a cluster with its own name.
// So every node knows that, including those that join later, and no format has to carry it.
const (
	markShift    = 60
	restoredMark = 0xb
)

// Mark sets those bits in the random number that a new cluster's id begins with.
func Mark(random uint64, isRestored bool) uint64 {
	switch {
	case isRestored:
		return restoredMark<<markShift | random%(1<<markShift)
	case random>>markShift == restoredMark:
		return random ^ 1<<markShift
	}
	return random
}

func (id ID) isRestored() bool { return id.Cluster>>markShift == restoredMark }
