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

// inFileNow is a replica.Config's InFileNow.
func (n *node) inFileNow(name wire.NodeID) bool { return names(n.latestFile.Load(), name) }

// strayVoters returns the nodes that the cluster file, as it is now, calls voters and the log does not.
func (n *node) strayVoters() (strays []string) {
	members := n.Status().Members
	if len(members) == 0 {
		return nil
	}
	for _, listed := range n.latestFile.Load().Nodes {
		votes := func(m wire.Member) bool { return m.Voter && string(m.Node) == listed.Name }
		if listed.Voter && !slices.ContainsFunc(members, votes) {
			strays = append(strays, listed.Name)
		}
	}
	return strays
}

// watchFile keeps latestFile up to date, so that to take a removed node out of the file needs no
// restart. A file that cannot be read, perhaps because it is half written, changes nothing.
func (n *node) watchFile(ctx context.Context) {
	for n.opts.ClusterPath != "" && clock.Sleep(ctx, time.Second) {
		if !n.Status().HasRemoved && len(n.strayVoters()) == 0 {
			continue
		}
		if file, err := config.Load(n.opts.ClusterPath); err == nil {
			n.latestFile.Store(file)
		}
	}
}
