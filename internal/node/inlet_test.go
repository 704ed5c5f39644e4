package node_test

import (
	"context"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
)

// An inlet stands before a node's peer port, and so carries all that the node is told,
// and the snapshots that it sends. Unlike a paused process or a stalled link, a shut
// inlet keeps nothing for later.
type inlet struct {
	target string

	allowance atomic.Int64 // a connection breaks once the node has sent this much on it
	breaks    atomic.Int64
	trickles  atomic.Bool // it then goes on instead, at ten bytes a second

	mu   sync.Mutex
	open context.Context // ends when the inlet is shut
	shut context.CancelFunc
}

// addInlets puts an inlet before each node. It must come before any of them starts.
func (c *cluster) addInlets() map[string]*inlet {
	inlets, direct := map[string]*inlet{}, slices.Clone(c.file.Nodes)
	for i, n := range direct {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		c.check(err)
		in := &inlet{target: n.Peer}
		in.allowance.Store(math.MaxInt64)
		in.reopen()
		go in.serve(listener)
		c.Cleanup(func() { _ = listener.Close() })
		inlets[n.Name], c.file.Nodes[i].Peer = in, listener.Addr().String()
	}
	c.writeFile()
	for i, n := range direct {
		own := c.file
		own.Nodes = slices.Clone(own.Nodes)
		own.Nodes[i] = n
		c.check(os.WriteFile(c.path(n.Name+".toml"), own.Marshal(), 0o644))
		c.flags[n.Name] = append(c.flags[n.Name], "--config", c.path(n.Name+".toml"))
	}
	return inlets
}

func (in *inlet) reopen() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.open, in.shut = context.WithCancel(context.Background())
}

func (in *inlet) serve(listener net.Listener) {
	for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
		in.mu.Lock()
		go in.carry(in.open, caller)
		in.mu.Unlock()
	}
}

func (in *inlet) carry(open context.Context, caller net.Conn) {
	ctx, hangUp := context.WithCancel(open)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = caller.Close() })
	node, err := new(net.Dialer).DialContext(ctx, "tcp", in.target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = node.Close() })
	go func() {
		_, _ = io.Copy(node, caller)
		hangUp()
	}()
	if _, err := io.CopyN(caller, node, in.allowance.Load()); err == nil {
		in.breaks.Add(1)
	}
	for in.trickles.Load() && clock.Sleep(ctx, 100*time.Millisecond) {
		_, _ = io.CopyN(caller, node, 1) // The other direction notices a break.
	}
}
