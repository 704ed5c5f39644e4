package node

import (
	"context"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

func names(file *config.Cluster, name wire.NodeID) bool {
	return slices.ContainsFunc(file.Nodes, func(n config.Node) bool { return n.Name == string(name) })
}

func (n *node) inFile(name wire.NodeID) bool { return names(n.opts.Cluster, name) }

// strayVoters returns the nodes that the cluster file, as it is now, calls voters and the log does not.
// A restart does not wait for one that the log has removed.
func (n *node) strayVoters() (strays []string) {
	status := n.Status()
	if len(status.Members) == 0 {
		return nil
	}
	for _, listed := range n.latestFile.Load().Nodes {
		name := wire.NodeID(listed.Name)
		votes := func(m wire.Member) bool { return m.Voter && m.Node == name }
		if listed.Voter && !slices.ContainsFunc(status.Members, votes) && !slices.Contains(status.Retired, name) {
			strays = append(strays, listed.Name)
		}
	}
	return strays
}

// watchFile keeps latestFile up to date, so that a name can be put into the file or taken out of it without a
// restart. A file that cannot be read, perhaps because it is half written, changes nothing.
func (n *node) watchFile(ctx context.Context) {
	for n.opts.ClusterPath != "" && clock.Sleep(ctx, time.Second) {
		if len(n.Status().Retired) == 0 && len(n.strayVoters()) == 0 {
			continue
		}
		if file, err := config.Load(n.opts.ClusterPath); err == nil {
			n.latestFile.Store(file)
			n.peers.SetNames(peerAddresses(file))
		}
	}
}
