package cluster

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/sys/config"
)

// SyncTime is how long a disk takes to sync the log.
const SyncTime = time.Millisecond

// A Node is a real one, with its disk in memory.
type Node struct {
	config.Node
	program

	disk *vfs.MemFS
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
			Cluster: c.File, Name: n.Name, Dir: n.dir, Host: n.Host, FS: roomyDisk{errorfs.Wrap(n.disk, errorfs.InjectorFunc(delaySyncs))},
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
		n.keepOfUnsynced(100)
	})
}

// CutPower silences the machine, whose disk loses all that was not synced.
func (n *Node) CutPower() {
	n.current.kill(func() {
		n.Host.PowerOff()
		n.keepOfUnsynced(0)
	})
}

// keepOfUnsynced gives the node a copy of its disk. The old process goes on with the original.
func (n *Node) keepOfUnsynced(percent int) {
	n.disk = n.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(0, 0))})
}

// Wipe gives the node an empty disk for its next start.
func (n *Node) Wipe() {
	n.disk = vfs.NewCrashableMem()
	n.cluster.check(n.disk.MkdirAll(n.dir, 0o700))
	for path := n.dir; path != n.disk.PathDir(path); path = n.disk.PathDir(path) {
		parent, err := n.disk.OpenDir(n.disk.PathDir(path))
		n.cluster.check(err)
		n.cluster.check(parent.Sync())
		n.cluster.check(parent.Close())
	}
}

// delaySyncs lets a power cut find a write that is not yet synced.
func delaySyncs(op errorfs.Op) error {
	if (op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync) && isSyncingCommits() {
		time.Sleep(SyncTime)
	}
	return nil
}

// isSyncingCommits reports whether the caller is the goroutine that syncs Pebble's write-ahead log.
// Pebble makes its other syncs under a mutex, where a sleep would stop the bubble's clock.
func isSyncingCommits() bool {
	return bytes.Contains(debug.Stack(), []byte("record.(*LogWriter).flushLoop"))
}

type roomyDisk struct{ vfs.FS }

func (roomyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 100 << 30, TotalBytes: 200 << 30, UsedBytes: 100 << 30}, nil
}
