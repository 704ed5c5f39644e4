// Package founding decides how an empty node enters a cluster. It stays in that until its disk is emptied.
//
// An operator may make it a founder. The operator's command can stop halfway,
// and another can run at the same time with a file that has some of the same nodes. So a
// cluster takes its first ballot only when every founder, readers too, has said that it
// has the cluster's id on disk. Of two clusters that share a founder, at most one starts.
//
// Or it takes a snapshot from a peer. Any node that knows its address may
// call it, such as one left over from the cluster that a restore replaced. So it copies
// only from a node in its cluster file, and only a cluster that is running.
package founding

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// minListening covers a peer's next dial, and the handshakes of TCP, TLS and Perch from across the world.
	minListening = 1500 * time.Millisecond

	// callMemory outlasts a caller's quick restart, or a few lost packets.
	callMemory = 3 * time.Second

	// maxRefused bounds the names that are remembered. One is enough to refuse an order.
	maxRefused = 16
)

// Missing returns a founder that keeps a new cluster from its first ballot, or nothing. It is given this node's ballot.
func Missing(table *peers.Table, ballot wire.Ballot) wire.NodeID {
	if ballot.Round > 0 {
		return ""
	}
	for _, m := range table.View().Members {
		p := table.Get(m.Node)
		isFounded := !p.IsSilent() && p.Is(wire.WholeDisk) && (p == table.Self() || table.IsInCluster(p))
		if !isFounded {
			return m.Node
		}
	}
	return ""
}

// An Entrant is what a node has heard of the clusters that it might enter. Its answers hold only while the node is empty.
type Entrant struct {
	peers  *peers.Table
	inFile func(wire.NodeID) bool

	callsUntil peers.Each[awake.Time] // each peer counts as a caller until then
	refused    []refusedCaller        // the latest last

	cluster uint64 // that it last chose to join
}

// A refusedCaller is not a peer, since none of its messages arrive.
type refusedCaller struct {
	node  wire.NodeID
	until awake.Time
}

// NewEntrant is told which names the node's cluster file has.
func NewEntrant(table *peers.Table, inFile func(wire.NodeID) bool) *Entrant {
	return &Entrant{peers: table, inFile: inFile}
}

// NoteCaller remembers a peer whose cluster has started. The other founders of a new cluster have had no ballot.
// It also takes the messages that the table ignores: a new founder may have the name of an old node that still calls.
func (e *Entrant) NoteCaller(now awake.Time, m *wire.Message) {
	report, isReport := m.Body.(*wire.Report)
	if from := e.peers.Get(m.From.Node); isReport && from != nil && report.Lead.Ballot.Round > 0 {
		*e.callsUntil.Of(from) = now.Add(callMemory)
	}
}

// NoteRefused is NoteCaller for a node whose connection was turned away.
func (e *Entrant) NoteRefused(now awake.Time, node wire.NodeID) {
	e.refused = slices.DeleteFunc(e.refused, func(c refusedCaller) bool { return c.node == node })
	e.refused = append(e.refused, refusedCaller{node, now.Add(callMemory)})
	e.refused = e.refused[max(0, len(e.refused)-maxRefused):]
}

// CheckUncalled returns an error unless the node is free to found a cluster. An empty node that another
// cluster calls has probably lost its disk, and that cluster's clients still come to its address.
//
// The caller need not show that its cluster runs. The last node of a lost cluster looks just
// like the first one that is back after a power cut, and only the operator knows which it is.
func (e *Entrant) CheckUncalled(now awake.Time) error {
	var callers []string
	for _, p := range e.peers.Others() {
		if now < *e.callsUntil.Of(p) {
			callers = append(callers, string(p.Node))
		}
	}
	for _, c := range e.refused {
		if now < c.until && !slices.Contains(callers, string(c.node)) {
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

// CheckListened returns ErrTryAgain while the node is too new to know whether a cluster calls it.
func (e *Entrant) CheckListened(now awake.Time) error {
	if now < awake.Start.Add(minListening) && e.CheckUncalled(now) == nil {
		return fmt.Errorf("%w: this node has only just started, and listens for a cluster that it may have belonged to", machine.ErrTryAgain)
	}
	return nil
}

// ChooseCluster reports whether there is a cluster to join. MayCopy and Expects then go by it.
func (e *Entrant) ChooseCluster() bool {
	cluster := e.clusterToJoin()
	if cluster != 0 {
		e.cluster = cluster
	}
	return cluster != 0
}

// clusterToJoin returns the running cluster that the nodes in the file belong to. It is zero if there is none, or more than one.
func (e *Entrant) clusterToJoin() (cluster uint64) {
	for _, p := range e.peers.Others() {
		if p.IsSilent() || p.Cluster() == cluster || !e.inFile(p.Node) || !e.isRunning(p.Cluster()) {
			continue
		}
		if cluster != 0 {
			return 0
		}
		cluster = p.Cluster()
	}
	return cluster
}

// isRunning reports whether some node of a cluster holds a lease, which takes a majority
// of its voters. An empty node loses nothing by waiting for that: it cannot help to make one.
func (e *Entrant) isRunning(cluster uint64) bool {
	return slices.ContainsFunc(e.peers.Others(), func(p *peers.Peer) bool { return p.Cluster() == cluster && !p.IsSilent() && p.Is(wire.Leased) })
}

// MayCopy reports whether the node may fetch a snapshot from a peer.
func (e *Entrant) MayCopy(p *peers.Peer) bool {
	return p.Cluster() == e.cluster && e.inFile(p.Node) && !e.isLeftBehind(p)
}

// isLeftBehind reports whether another era serves without a peer. Only an empty node, which listens to all eras, can see that.
func (e *Entrant) isLeftBehind(p *peers.Peer) bool {
	serves := func(q *peers.Peer) bool {
		return q.Cluster() == p.Cluster() && q.Is(wire.Leased) && q.Report().Lead.Ballot.Era != p.Report().Lead.Ballot.Era
	}
	return !p.Is(wire.Leased) && e.peers.Nearest(serves) != nil
}

// Expects reports whether a snapshot that has arrived is of the right cluster.
// One from before the first ballot would make the node pass for a founder.
func (e *Entrant) Expects(c *wire.Checkpoint) bool {
	return c.Cluster == e.cluster && c.Ballot.Round > 0
}

// WhyEmpty says what the node is waiting for. hearsLog says that some peer has slots.
func (e *Entrant) WhyEmpty(hearsLog bool) string {
	leased := e.peers.Nearest(peers.Saying(wire.Leased))
	switch {
	case e.clusterToJoin() != 0:
		return "it has no data yet, and is fetching a snapshot"
	case leased != nil && e.peers.Nearest(func(p *peers.Peer) bool { return e.inFile(p.Node) }) == nil:
		return fmt.Sprintf("it has no data, and copies only nodes in its cluster file, which lacks %s: if that is of this cluster, correct the file, and restart this node", leased.Node)
	case hearsLog:
		return "it has no data, and waits until the nodes in its cluster file belong to one cluster with a majority of its voters running"
	}
	return "it has no data: it waits for a peer that has or, in a new cluster, for `perch init`"
}
