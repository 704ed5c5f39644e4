package main

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bench"
	"github.com/perchdb/perch/internal/sys/config"
)

// A countingStore only counts the keys that are set.
type countingStore struct {
	store
	keys atomic.Int64
}

func (s *countingStore) set(_ context.Context, pairs []string) error {
	s.keys.Add(int64(len(pairs) / 2))
	return nil
}

func (*countingStore) remove(context.Context, []string) error { return nil }

func TestTheGeneratorLoadsItsKeysThroughAGateway(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	sys, counter := &system{cluster: &config.Cluster{Name: "other"}}, new(countingStore)
	if err := addGateway(ctx, sys.cluster, "here", counter); err != nil {
		t.Fatal(err)
	}
	s := setting{load: bench.Options{Workload: bench.Steady, Keys: 10_000, Reads: 1, Writes: 1, Duration: time.Second, MaxLateness: time.Second}}
	load := s.loadFor(sys)
	if err := bench.Preload(ctx, &load); err != nil {
		t.Fatal(err)
	}
	if set := counter.keys.Load(); set < int64(load.Keys)/2 {
		t.Errorf("only %d keys were set", set)
	}
}
