package node

import (
	"testing"

	"github.com/perchdb/perch/internal/gate"
	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/queue"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/wire"
)

func TestAThrongedNodePassesReadsOnOnlyIfItSitsOut(t *testing.T) {
	for _, sittingOut := range []bool{false, true} {
		now := func() wire.Time { return wire.Time{Mono: 1} }
		n := &node{loop: &loop{now: now, requests: queue.New[request](1<<20, queue.NewBell())}, gate: gate.New(now, 1, 0), turnstile: newTurnstile()}
		n.status.Store(&replica.Status{SittingOut: sittingOut})
		n.turnstile.thronged.Store(true)
		refused := false
		n.Read([]byte("GET k"), func([]byte, error) { refused = true })
		if refused == sittingOut {
			t.Errorf("sitting out: %t; refused: %t", sittingOut, refused)
		}
	}
}

func TestOneUserCannotFillTheLoopsInbox(t *testing.T) {
	knownbug.Shows(t, "hung-up-writes-flood-a-node", "too much work waiting", func(t *testing.T) {
		const flooder, other kv.Owner = 1, 2
		now := func() wire.Time { return wire.Time{Mono: 1} }
		l := &loop{now: now, requests: queue.New[request](clientShare.limit, queue.NewBell())}
		for refused := false; !refused; {
			l.Submit(flooder.Meter([]byte("SET k v")), nil, func([]byte, error) { refused = true })
		}
		l.Submit(other.Meter([]byte("SET k v")), nil, func(_ []byte, err error) {
			t.Errorf("the only write of another user: %v", err)
		})
	})
}
