package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestTurnstileHoldsClientsOnlyWhileTheCanaryIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, turnstile := time.Now(), &turnstile{turns: make(chan struct{}, 1)}
		now := func() wire.Time { return wire.Time{Mono: time.Since(start)} }
		ctx, starveCanary := context.WithCancel(t.Context())
		go turnstile.watch(ctx, now, func() {})
		time.Sleep(time.Second)
		turnstile.turns <- struct{}{} // Another client has the turn.
		if turnstile.pass(now()) {
			t.Fatal("a client waited on a calm node")
		}

		starveCanary()
		time.Sleep(2 * crowdedAfter)
		var passed atomic.Bool
		go func() { passed.Store(turnstile.pass(now())) }()
		if synctest.Wait(); turnstile.waiting.Load() != 1 {
			t.Fatal("a client took no turn on a crowded node")
		}
		<-turnstile.turns
		if synctest.Wait(); !passed.Load() {
			t.Fatal("a client did not get its turn")
		}
	})
}
