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

// A cargo is what a connection at another's side is for.
type cargo uint8

const (
	ordinary cargo = iota
	bulkWrites
	waitingReads
	largeReads // see large.go
)

// cargoOf is for an attempt at cn's node. The caller holds cn.mu.
func (cn *conn) cargoOf(k *call) cargo {
	switch size := k.cmd.Size(); {
	case k.waits:
		return waitingReads
	case !k.mutates:
		return largeReads
	case k.isLarge.Load(), size > resp.MaxShared, cn.pending.writeBytes+size > maxSharedWriteBytes:
		return bulkWrites
	}
	return ordinary
}

// carrierOf returns the connection that is to take an attempt for cn's node.
func (cn *conn) carrierOf(k *call) *conn {
	if !k.mutates && !k.waits && !k.isLarge.Load() || cn.twin != nil {
		return cn
	}
	cn.mu.Lock()
	defer cn.mu.Unlock()
	cargo := cn.cargoOf(k)
	if !cn.up.Load() || cargo == ordinary {
		return cn
	}
	for _, side := range cn.sideConns() {
		if side.takes(cargo) {
			return side
		}
	}
	side := newConn(cn.client, cn.addr, cn.link)
	side.twin = cn
	side.isFirstDial = true
	side.cargo = cargo
	cn.sides.Store(new(append(slices.Clone(cn.sideConns()), side)))
	side.start(nil) // cn is up, so Close is still waiting for its task.
	return side
}

func (cn *conn) sideConns() []*conn {
	if sides := cn.sides.Load(); sides != nil {
		return *sides
	}
	return nil
}

// flushSides is part of cn's own flush, so that the commands of a Queue share packets there too.
func (cn *conn) flushSides() {
	if cn.sidesUnflushed.Load() && cn.sidesUnflushed.Swap(false) {
		for _, side := range cn.sideConns() {
			side.flush()
		}
	}
}

// isDialling reports whether attempts wait for a connection's first handshake. It cannot probe its node itself.
func (cn *conn) isDialling() bool {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	return cn.isFirstDial
}

// takes is for a connection at another's side.
func (cn *conn) takes(c cargo) bool {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	return c == cn.cargo && (c != waitingReads || cn.pending.count < maxWaitsPerConn)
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
	if carrier.cargo == largeReads {
		cn.share(err != ErrUnavailable)
	}
	switch {
	case carrier == cn:
	case err == ErrUnavailable:
		return cn.enqueue(k)
	default:
		cn.sidesUnflushed.Store(true)
	}
	return err
}
