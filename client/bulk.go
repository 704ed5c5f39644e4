package client

import (
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
)

// A node stops reading a connection that has 16 MiB of writes pending, and a read behind them would wait until they have
// crossed the world. So a connection carries only a few writes, and has a second one to the same node for the rest.
//
// A command that waits counts as 8 KiB there. Those have further connections, as many as they need.

const (
	// maxSharedWriteBytes is how much of writes may be in flight beside the reads.
	maxSharedWriteBytes = 1 << 20

	maxWaitsPerConn = 1024
)

// carrierOf returns the connection that is to take an attempt for cn's node.
func (cn *conn) carrierOf(k *call) *conn {
	if !k.mutates && !k.waits {
		return cn
	}
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if !cn.up.Load() || k.mutates && cn.pending.writeBytes+k.cmd.Size() <= maxSharedWriteBytes {
		return cn
	}
	for _, side := range cn.sideConns() {
		if side.suits(k) {
			return side
		}
	}
	side := newConn(cn.client, cn.addr)
	side.twin = cn
	side.isFirstDial = true
	side.isForWaits = k.waits
	cn.sides.Store(new(append(slices.Clone(cn.sideConns()), side)))
	cn.client.tasks.Go(func() { side.run(make(chan error, 1)) }) // cn is up, so Close is still waiting for its task.
	return side
}

func (cn *conn) sideConns() []*conn {
	if sides := cn.sides.Load(); sides != nil {
		return *sides
	}
	return nil
}

// isDialling reports whether attempts wait for a connection's first handshake. It cannot probe its node itself.
func (cn *conn) isDialling() bool {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	return cn.isFirstDial
}

// suits is for a connection at another's side.
func (cn *conn) suits(k *call) bool {
	if !cn.isForWaits {
		return !k.waits
	}
	cn.mu.Lock()
	defer cn.mu.Unlock()
	return k.waits && cn.pending.count < maxWaitsPerConn
}

// waits reports whether a node may keep the command until something is written.
func (c *Command) waits() bool {
	if c.effect != reads {
		return false
	}
	name, rest := cutWord(c.body)
	if !resp.Is(name, "XREAD") {
		return resp.Is(name, "AWAITKEYS")
	}
	for word, rest := cutWord(rest); word != nil; word, rest = cutWord(rest) {
		if resp.Is(word, "BLOCK") {
			return true
		}
	}
	return false
}

// enqueueAtNode is enqueue on whichever connection suits the call. It would rather delay reads than fail.
func (cn *conn) enqueueAtNode(k *call) error {
	carrier := cn.carrierOf(k)
	err := carrier.enqueue(k)
	switch {
	case carrier == cn:
	case err == ErrUnavailable:
		return cn.enqueue(k)
	default:
		carrier.flush()
	}
	return err
}
