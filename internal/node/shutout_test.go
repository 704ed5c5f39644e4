package node

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/queue"
)

func TestARemovedNodeCannotFloodTheInbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &loop{}
		inbox := queue.New[*wire.Message](1<<30, queue.NewBell())
		l.lanes[wire.ControlLane] = inbox
		l.status.Store(&replica.Status{ShutOut: []wire.NodeID{"stolen"}})
		for end, sent := time.Now().Add(time.Second), 0; time.Now().Before(end) && sent < 10_000; sent++ {
			m := &wire.Message{From: wire.Peer{Node: "stolen"}, Body: &wire.Report{}}
			if !l.tryDeliver(m) {
				l.deliver(m)
			}
		}
		if got := len(inbox.Take(nil, 1<<30)); got == 0 || got > 1000 {
			t.Errorf("%d of its reports reached the loop in a second", got)
		}
	})
}

// The transfer waits behind another, and the name is removed meanwhile.
func TestARemovalEndsATransferOfASnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &loop{snapshots: newSnapshots(nil, nil, nil)}
		l.snapshots.sending <- struct{}{}
		l.status.Store(&replica.Status{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		conn, _ := net.Pipe()
		time.AfterFunc(time.Second, func() { l.status.Store(&replica.Status{ShutOut: []wire.NodeID{"stolen"}}) })
		l.serveSnapshot(ctx, "stolen", conn)
		if ctx.Err() != nil {
			t.Error("the transfer went on")
		}
	})
}

func TestANodeThatMayMissRemovalsBeginsNoTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &loop{snapshots: newSnapshots(nil, nil, nil)}
		l.snapshots.sending <- struct{}{}
		l.status.Store(&replica.Status{MayMissRemovals: true})
		l.Vouch("another")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		conn, _ := net.Pipe()
		l.serveSnapshot(ctx, "stolen", conn)
		if ctx.Err() != nil {
			t.Error("the transfer waited for its turn")
		}
	})
}
