package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/queue"
)

func TestTurnstileHoldsClientsOnlyWhileTheCanaryIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, turnstile := time.Now(), &turnstile{turns: make(chan struct{}, 1), alarm: queue.NewBell()}
		now := func() wire.Time { return wire.Time{Mono: time.Since(start)} }
		ctx, starveCanary := context.WithCancel(t.Context())
		go turnstile.watch(ctx, now, func() {})
		time.Sleep(time.Second)
		turnstile.turns <- struct{}{} // Another client has the turn.
		for range 2 * passesToWake {
			if turnstile.pass(now()) {
				t.Fatal("a client waited on a calm node")
			}
		}

		synctest.Wait()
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

func TestTheCanaryRunsOnlyWhileClientsDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, turnstile := time.Now(), newTurnstile()
		now := func() wire.Time { return wire.Time{Mono: time.Since(start)} }
		var rounds atomic.Int64
		go turnstile.watch(t.Context(), now, func() { rounds.Add(1) })
		roundsInASecond := func(gap time.Duration) int64 {
			for range time.Second / gap {
				time.Sleep(gap)
				if turnstile.pass(now()) {
					t.Error("a client waited on a calm node")
				}
			}
			return rounds.Swap(0)
		}
		if n := roundsInASecond(24 * time.Millisecond); n > 10 {
			t.Errorf("%d rounds, for the pings of one edge", n)
		}
		if n := roundsInASecond(70 * time.Microsecond); n < 90 {
			t.Errorf("%d rounds under load", n)
		}
	})
}
