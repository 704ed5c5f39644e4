package main

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/perchdb/perch/internal/data/store"
)

func TestDamageStartsANodeAgainUnlessItWasToldToStop(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	starts := 0
	meetDamage := func() error {
		return afterServing(ctx, store.ErrCondemned, slog.New(slog.DiscardHandler), func() error {
			starts++
			return nil
		})
	}
	if err := meetDamage(); starts != 1 {
		t.Fatalf("a running node did not start again: %v", err)
	}
	stop()
	if err := meetDamage(); starts != 1 || !errors.Is(err, store.ErrCondemned) {
		t.Fatalf("a node that was stopping started %d more times, and ended with %v", starts-1, err)
	}
}
