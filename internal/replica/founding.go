package replica

import (
	"errors"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file joins package founding to the replica. snapshot.go has the two ways in.

// started reports whether the cluster has had a ballot, as far as this node knows.
func (r *Replica) started() bool { return r.lead.Ballot.Round > 0 }

// mayFound returns an error unless this node is free to found a cluster.
func (r *Replica) mayFound() error {
	if !r.phase.IsEmpty() {
		return errors.New("this node already belongs to a cluster")
	}
	return r.entrant.CheckUncalled(r.awake)
}

// CheckListened returns ErrTryAgain while an empty node is too new to know whether a cluster calls it.
// An operator's order to found one must pass this first.
func (r *Replica) CheckListened() error {
	if !r.phase.IsEmpty() {
		return nil
	}
	return r.entrant.CheckListened(r.awake)
}

// NoteRefused is told of a node of a started cluster whose connection was turned away,
// as when it knows this address by another name.
func (r *Replica) NoteRefused(node wire.NodeID) {
	r.readClock()
	r.entrant.NoteRefused(r.awake, node)
}

// expects reports whether a snapshot that has arrived is of the right cluster.
func (r *Replica) expects(c *wire.Checkpoint) bool {
	if r.phase.IsEmpty() {
		return r.entrant.Expects(c)
	}
	return c.Cluster == r.cluster
}
