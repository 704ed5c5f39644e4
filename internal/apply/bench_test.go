package apply_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// At 275,000 writes a second on 30 nodes, so many commands share a slot, and so many slots wait for their release.
const (
	commandsPerSlot = 16
	slotsInFlight   = 3500
)

// A follower is the stages that every node takes a write through, without the protocol.
type follower struct {
	store   *store.Store
	machine *kv.Machine
	gate    *gate.Gate
	applier *apply.Applier

	last, saved wire.Slot

	receiving, applying time.Duration
}

func newFollower(b *testing.B) *follower {
	s, err := store.Open(b.TempDir(), store.Options{Cluster: "c", Node: "n", Memory: 8 << 30})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = s.Close() })
	for !s.AllInMemory() {
		time.Sleep(time.Millisecond)
	}
	f := &follower{store: s, machine: kv.NewMachine(s), gate: gate.New(func() wire.Time { return wire.Time{} }, 1<<18)}
	f.machine.ReuseSaved(func() wire.Slot { return f.saved }, kv.MaxSpare)
	f.applier = apply.New(apply.Config{Host: apply.Alone, Machine: f.machine, Gate: f.gate, Hints: s})
	f.applier.StartFrom(new(wire.Checkpoint))
	f.take([][]byte{f.machine.LevelCommand(version.Build.Newest)})
	f.take(f.machine.Chores(wire.Time{Mono: time.Hour})) // the first tick
	return f
}

// take receives all the slots before it applies any, so that they have left the processor's caches by then.
func (f *follower) take(commands [][]byte) {
	start := time.Now()
	for _, command := range commands {
		f.last++
		op := f.machine.Parse(command)
		f.gate.Mark(f.last, op.Footprint().Keys, gate.Stamp{})
		f.applier.Add(&apply.Slot{Number: f.last, Op: op, Footprint: op.Footprint(), Commands: batch.Count(command), Command: command, IsHashed: true})
	}
	received := time.Now()
	for f.applier.Backlog() > 0 {
		f.applier.Step()
		for s := f.applier.Take(); s != nil; s = f.applier.Take() {
			f.saved = s.Number
		}
	}
	f.receiving += received.Sub(start)
	f.applying += time.Since(received)
}

func (f *follower) takeFlight(b *testing.B, next func() string) {
	var slots [][]byte
	var builder batch.Builder
	for range slotsInFlight {
		for range commandsPerSlot {
			command, err := kv.Encode(bytes.Fields([]byte(next())), 0, wire.Time{Wall: 500_000 * time.Hour})
			if err != nil {
				b.Fatal(err)
			}
			builder.Add(f.machine.GatherInputs(kv.Owner(0).Meter(command), machine.Glance).Command)
		}
		slots = append(slots, builder.Seal())
	}
	f.take(slots)
}

// BenchmarkFollower reports what a write costs on receipt and in the applier, among three million keys or members.
func BenchmarkFollower(b *testing.B) {
	sequence := 0
	for name, write := range map[string]func(key int) string{
		"set": func(key int) string { return fmt.Sprintf("SET ent:%016d %064d", key, key) },
		"session": func(key int) string {
			sequence++
			number := sequence ^ 0x55 // Callers pass each other.
			return fmt.Sprintf("ONCE session TICK 1 SEQ %d FLOOR %d SET ent:%016d %0*d", number, max(sequence-16_000, 0), key, 32+rand.N(65), key)
		},
		"token": func(key int) string { // as in the workload steady
			write := fmt.Sprintf("ONCE %016x TICK 1 SET ent:%016d %0*d", rand.Uint64(), key, 32+rand.N(65), key)
			if rand.N(10) == 0 {
				write += " IFNE absent"
			}
			return write
		},
		"lifetime": func(key int) string {
			sequence++
			return fmt.Sprintf("ONCE session TICK 1 SEQ %d FLOOR %d SET ent:%016d %0*d PX %d", sequence, max(sequence-16_000, 0), key, 32+rand.N(65), key, 1+rand.N(100_000))
		},
		"mixed": func(key int) string { // None of these takes the short path.
			sequence++
			write := []string{"INCR n:%d", "HSET h:%d name value", "EXPIRE n:%d 1000", "DEL h:%d"}[rand.N(4)]
			return fmt.Sprintf("ONCE session TICK 1 SEQ %d FLOOR %d "+write, sequence, max(sequence-16_000, 0), key)
		},
		"leaderboard": func(key int) string { return fmt.Sprintf("ZINCRBY board %d player:%d", rand.N(10_000), key) },
	} {
		b.Run(name, func(b *testing.B) { newFollower(b).measure(b, write) })
		b.Run(name+"-shares", func(b *testing.B) {
			f := newFollower(b)
			spread, err := f.machine.SpreadCommand(1, 0)
			if err != nil {
				b.Fatal(err)
			}
			f.take([][]byte{spread})
			f.measure(b, write)
		})
	}
}

const keys = 3_000_000

func (f *follower) measure(b *testing.B, write func(key int) string) {
	for key := 0; key < keys; {
		f.takeFlight(b, func() string {
			key++
			return write(key)
		})
	}
	f.receiving = 0
	f.applying = 0
	first := f.machine.Position()
	pprof.Do(b.Context(), pprof.Labels("phase", "timed"), func(context.Context) {
		for b.Loop() {
			f.takeFlight(b, func() string { return write(rand.N(keys)) })
		}
	})
	writes := float64(f.machine.Position() - first)
	b.ReportMetric(float64(f.receiving)/writes, "receipt-ns/write")
	b.ReportMetric(float64(f.applying)/writes, "applier-ns/write")
	b.ReportMetric(0, "ns/op")
}
