package cluster

import (
	"context"
	"log/slog"

	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/sys/config"
)

// A Node is a real one, with its disk in memory.
type Node struct {
	config.Node
	program

	disk *disk
	dir  string // The node keeps only scratch files in the real folder of this name.
}

func (c *Cluster) addNode(name, region string, isVoter bool) {
	host := c.Network.NewHost(region)
	n := &Node{
		Node:    config.Node{Name: name, Region: region, Voter: isVoter, Client: host.Address(6400), Peer: host.Address(7400), Admin: host.Address(8400)},
		program: program{Host: host, cluster: c, log: c.Log.With("node", name)},
		dir:     c.t.TempDir(),
	}
	n.Wipe()
	c.Nodes = append(c.Nodes, n)
	c.File.Nodes = append(c.File.Nodes, n.Node)
}

// Start runs the node on what its disk holds. It does not wait for it.
func (n *Node) Start() {
	c := n.cluster
	n.start(func(self *process, log *slog.Logger) func(context.Context) error {
		options := node.Options{
			Cluster: c.File, Name: n.Name, Dir: n.dir, Host: n.Host, FS: n.disk,
			Memory: 256 << 20, LogRetention: 1 << 20, Log: log, DroppedLogLines: func() uint64 { return 0 },
			Fatal: func(err error) {
				if !self.isKilled.Load() {
					c.t.Errorf("the disk of %s has failed: %v", n.Name, err)
				}
			},
		}
		if c.options.Node != nil {
			c.options.Node(&options)
		}
		return func(ctx context.Context) error { return node.Run(ctx, options) }
	})
}

// Crash is SIGKILL: the kernel closes the node's sockets, and keeps all that it wrote.
func (n *Node) Crash() {
	n.current.kill(func() {
		n.Host.Kill()
		n.disk = n.disk.afterCrash(100)
	})
}

// CutPower silences the machine, whose disk loses all that was not synced.
func (n *Node) CutPower() {
	n.current.kill(func() {
		n.Host.PowerOff()
		n.disk = n.disk.afterCrash(0)
	})
}

// Wipe gives the node an empty disk for its next start.
func (n *Node) Wipe() {
	var err error
	n.disk, err = newDisk(n.dir)
	n.cluster.check(err)
}
