package apply_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A behind hands Puts to a second goroutine. It bounds what such a stage could gain: no read sees a Put that is on its way, and nothing waits for one.
type behind struct {
	*store.Store
	open          *puts
	full, empties chan *puts
	pending       sync.WaitGroup
}

type puts struct {
	slot         wire.Slot
	keys, values [][]byte
	hashes       []uint64
	sizes        []uint16
}

func (b *behind) PrefetchPuts(keys [][]byte, _ []uint64, _ []uint16) (ready int, more bool) {
	return len(keys), false
}

func (b *behind) Put(slot wire.Slot, key []byte, hash uint64, value []byte) {
	p := b.open
	p.slot, p.keys, p.values, p.hashes, p.sizes = slot, append(p.keys, key), append(p.values, value), append(p.hashes, hash), append(p.sizes, uint16(len(value)))
	if len(p.keys) == 256 {
		b.pending.Add(1)
		b.full <- p
		b.open = <-b.empties
	}
}

func (b *behind) run() {
	for p := range b.full {
		for begun, done := 0, 0; done < len(p.keys); {
			end := min(begun+16, len(p.keys))
			ready, _ := b.Store.PrefetchPuts(p.keys[begun:end], p.hashes[begun:end], p.sizes[begun:end])
			for begun = end; ready > 0; ready, done = ready-1, done+1 {
				b.Store.Put(p.slot, p.keys[done], p.hashes[done], p.values[done])
			}
		}
		*p = puts{keys: p.keys[:0], values: p.values[:0], hashes: p.hashes[:0], sizes: p.sizes[:0]}
		b.empties <- p
		b.pending.Done()
	}
}

func processorTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func BenchmarkTableBehind(b *testing.B) {
	for _, name := range []string{"whole/one", "whole/two", "shares/one", "shares/two"} {
		b.Run(name, func(b *testing.B) {
			f, sequence := newFollower(b), 0
			second := &behind{Store: f.store, open: new(puts), full: make(chan *puts, 16), empties: make(chan *puts, 16)}
			if name[len(name)-3:] == "two" {
				for range 15 {
					second.empties <- new(puts)
				}
				go second.run()
				f.machine = kv.NewMachine(second)
				f.machine.ReuseSaved(func() wire.Slot { return max(f.saved, 500) - 500 }, kv.MaxSpare)
				f.applier = apply.New(apply.Config{Host: apply.Alone, Machine: f.machine, Gate: f.gate, Hints: second})
				f.applier.StartFrom(&wire.Checkpoint{Slot: f.last})
				f.take([][]byte{f.machine.LevelCommand(version.Build.Newest)})
				f.take(f.machine.Chores(wire.Time{Mono: time.Hour}))
			}
			if name[0] == 's' {
				spread, _ := f.machine.SpreadCommand(1, 0)
				f.take([][]byte{spread})
			}
			f.join = second.pending.Wait
			f.measure(b, func(key int) string {
				sequence++
				return fmt.Sprintf("ONCE session TICK 1 SEQ %d FLOOR %d SET ent:%016d %0*d", sequence, max(sequence-16_000, 0), key, 32+rand.N(65), key)
			})
		})
	}
}
