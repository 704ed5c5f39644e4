package node

import (
	"context"
	"net"

	"github.com/perchdb/perch/internal/api/cut"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file joins package cut to the node.

func (n *node) newCuts() *cut.Node {
	cuts := &cut.Node{
		Store: n.store, Status: n.Status, WaitSaved: n.WaitSaved,
		Dial: func(ctx context.Context, to wire.NodeID) (net.Conn, error) { return n.peers.DialScan(ctx, to) },
		Log: func(ctx context.Context, command []byte) error {
			_, err := n.logBarrier(ctx, command)
			return err
		},
	}
	n.store.GatherWith(cuts.Open)
	return cuts
}

// serveCut answers a peer on the terms of serveSnapshot.
func (n *node) serveCut(ctx context.Context, to wire.NodeID, conn net.Conn) {
	if n.isAssembled.Load() {
		n.whileWelcome(ctx, to, conn, func(ctx context.Context) { n.cuts.Serve(ctx, to, conn) })
	}
}

func (n *node) expectedCut(command []byte) uint64 {
	if id := kv.CutIn(command); id != 0 && n.store.ExpectsCut(id) {
		return id
	}
	return 0
}
