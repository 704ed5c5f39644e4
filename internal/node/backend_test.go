package node

import (
	"testing"

	"github.com/perchdb/perch/internal/gate"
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
