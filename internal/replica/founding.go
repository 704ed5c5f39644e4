package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A node enters a cluster in one of two ways, and stays in it until its disk is emptied.
//
// An operator may make it a founder (see Found). The operator's command can stop halfway,
// and another can run at the same time with a file that has some of the same nodes. So a
// cluster takes its first ballot only when every founder, readers too, has said that it
// has the cluster's id on disk. Of two clusters that share a founder, at most one starts.
//
// Or it is empty, and takes a snapshot from a peer. Any node that knows its address may
// call it, such as one left over from the cluster that a restore replaced. So it copies
// only from a node in its cluster file, and only a cluster that is running.

// started reports whether the cluster has had a ballot, as far as this node knows.
func (r *Replica) started() bool { return r.lead.Ballot.Round > 0 }

// missingFounder returns a founder without which the cluster may not start, if any.
func (r *Replica) missingFounder() wire.NodeID {
	if r.started() {
		return ""
	}
	for _, m := range r.chosen.view.Members {
		if !r.isFounded(r.peers.Get(m.Node)) {
			return m.Node
		}
	}
	return ""
}

func (r *Replica) isFounded(p *peers.Peer) bool {
	if p.IsSilent() || !p.Is(wire.WholeDisk) {
		return false
	}
	return p == r.self || p.Cluster() == r.cluster
}

// mayFound returns an error unless this node is free to found a cluster. An empty node that another
// cluster calls has probably lost its disk, and that cluster's clients still come to its address.
//
// The caller need not show that its cluster runs. The last node of a lost cluster looks just
// like the first one that is back after a power cut, and only the operator knows which it is.
func (r *Replica) mayFound() error {
	if !r.phase.IsEmpty() {
		return errors.New("this node already belongs to a cluster")
	}
	var callers []string
	for _, p := range r.peers.Others() {
		if r.awake < *r.callsUntil.Of(p) {
			callers = append(callers, string(p.Node))
		}
	}
	for _, c := range r.refused {
		if r.awake < c.until && !slices.Contains(callers, string(c.node)) {
			callers = append(callers, string(c.node))
		}
	}
	if len(callers) == 0 {
		return nil
	}
	return fmt.Errorf("this node is called by %[1]s, of what may be a running cluster with the same name. "+
		"If that cluster is to go on, give this node its file so that it rejoins. "+
		"Otherwise stop %[1]s, keep the data, and wait %[2]v. If a new node has such a name, the old one is meant", strings.Join(callers, ", "), callMemory)
}

// CheckListened returns ErrTryAgain while an empty node is too new to know whether a cluster calls it.
// An operator's order to found one must pass this first.
func (r *Replica) CheckListened() error {
	if r.awake < r.life.started.Add(leastListening) && r.mayFound() == nil {
		return fmt.Errorf("%w: this node has only just started, and listens for a cluster that it may have belonged to", machine.ErrTryAgain)
	}
	return nil
}

// leastListening covers a peer's next dial, and the handshakes of TCP, TLS and Perch from across the world.
const leastListening = 1500 * time.Millisecond

// callMemory outlasts a caller's quick restart, or a few lost packets.
const callMemory = 3 * time.Second

// noteCaller remembers a peer whose cluster has started. The other founders of a new cluster have had no ballot.
// It also takes messages that hear ignores: a new founder may have the name of an old node that still calls.
func (r *Replica) noteCaller(m *wire.Message) {
	report, isReport := m.Body.(*wire.Report)
	if from := r.peers.Get(m.From.Node); isReport && from != nil && report.Lead.Ballot.Round > 0 {
		*r.callsUntil.Of(from) = r.awake.Add(callMemory)
	}
}

// A refusedCaller is not a peer, since none of its messages arrive.
type refusedCaller struct {
	node  wire.NodeID
	until awake.Time
}

// maxRefused bounds the names that are remembered. One is enough to refuse an order.
const maxRefused = 16

// NoteRefused is noteCaller for a node of a started cluster whose connection was turned away,
// as when it knows this address by another name.
func (r *Replica) NoteRefused(node wire.NodeID) {
	r.readClock()
	r.refused = slices.DeleteFunc(r.refused, func(c refusedCaller) bool { return c.node == node })
	r.refused = append(r.refused, refusedCaller{node, r.awake.Add(callMemory)})
	r.refused = r.refused[max(0, len(r.refused)-maxRefused):]
}

// inFile reports whether this node's cluster file names a peer.
func (r *Replica) inFile(p *peers.Peer) bool { return r.cfg.InFile == nil || r.cfg.InFile(p.Node) }

// isRunning reports whether some node of a cluster holds a lease, which takes a majority
// of its voters. An empty node loses nothing by waiting for that: it cannot help to make one.
func (r *Replica) isRunning(cluster uint64) bool {
	return slices.ContainsFunc(r.peers.Others(), func(p *peers.Peer) bool { return p.Cluster() == cluster && !p.IsSilent() && p.Is(wire.Leased) })
}

// clusterToJoin returns the running cluster that the nodes in this empty node's file belong
// to. It is zero if there is none, or more than one.
func (r *Replica) clusterToJoin() (cluster uint64) {
	for _, p := range r.peers.Others() {
		if p.IsSilent() || p.Cluster() == cluster || !r.inFile(p) {
			continue
		}
		if !r.isRunning(p.Cluster()) {
			continue
		}
		if cluster != 0 {
			return 0
		}
		cluster = p.Cluster()
	}
	return cluster
}

// mayCopy reports whether this node may fetch a snapshot from a peer.
func (r *Replica) mayCopy(p *peers.Peer) bool {
	if !r.phase.IsEmpty() {
		return p.Cluster() == r.cluster
	}
	return p.Cluster() == r.catchUp.cluster && r.inFile(p)
}

// expects reports whether a snapshot that has arrived is of the right cluster.
func (r *Replica) expects(c *wire.Checkpoint) bool {
	if !r.phase.IsEmpty() {
		return c.Cluster == r.cluster
	}
	// A checkpoint from before the first ballot would make it pass for a founder.
	return c.Cluster == r.catchUp.cluster && c.Ballot.Round > 0
}

// whyEmpty says what an empty node is waiting for.
func (r *Replica) whyEmpty() string {
	switch {
	case r.clusterToJoin() != 0:
		return "it has no data yet, and is fetching a snapshot"
	case r.peers.Nearest(r.inFile) == nil && r.peers.Nearest(peers.Saying(wire.Leased)) != nil:
		return fmt.Sprintf("it has no data, and copies only nodes in its cluster file, which lacks %s: if that is of this cluster, correct the file, and restart this node",
			r.peers.Nearest(peers.Saying(wire.Leased)).Node)
	case r.peers.Nearest(r.isAhead) != nil:
		return "it has no data, and waits until the nodes in its cluster file belong to one cluster with a majority of its voters running"
	}
	return "it has no data: it waits for a peer that has or, in a new cluster, for `perch init`"
}
