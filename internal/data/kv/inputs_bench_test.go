package kv

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// oneValue has the same record under every key, and costs nothing.
type oneValue struct {
	blackHole
	record []byte
}

func (s oneValue) Get(dst, _ []byte, _ uint64, limit int) ([]byte, bool) {
	return append(dst, s.record[:min(len(s.record), limit)]...), true
}

// BenchmarkInputs gives what a write to a new key costs its origin's loop and every state machine, without the table.
func BenchmarkInputs(b *testing.B) {
	value := strings.Repeat("v", 64)
	for _, options := range []string{"", " IFEQ " + value} {
		for _, spreads := range []bool{false, true} {
			b.Run(fmt.Sprintf("SET%.5s/spreads=%t", options, spreads), func(b *testing.B) { benchmarkInputs(b, value, options, spreads) })
		}
	}
}

func benchmarkInputs(b *testing.B, value, options string, spreads bool) {
	const perSlot, slotsPerRound = 50, 20
	defer runtime.KeepAlive(make([]byte, 1<<30)) // as in benchmarkOnce
	state := oneValue{blackHole{kvtest.NewState()}, append([]byte{typeString}, value...)}
	n := &node{Machine: NewMachine(state), state: kvtest.NewState()}
	n.limitTokens(1 << 40)
	n.apply(n.LevelCommand(version.Build.Newest))
	if command, _ := n.SpreadCommand(1, 0); spreads {
		n.apply(command)
	}
	n.ReuseSaved(func() wire.Slot { return n.slot - 1 }, MaxSpare)
	var changes []machine.Mutation
	var atOrigin, everywhere time.Duration
	var done, logged, saved int
	for done < b.N {
		var quotes []machine.Quote
		for range perSlot * slotsPerRound {
			command, _ := Encode(words(fmt.Sprint("SET entitlement:", 100_000_000+done, " ", value, options)), 0, wire.Time{Wall: time.Hour})
			quotes, done = append(quotes, n.Quote(command)), done+1
		}
		var slots [][]byte
		var builder batch.Builder
		start := processTime()
		for i, q := range quotes {
			q.Estimate(machine.Glance)
			q.GatherInputs(machine.Glance)
			if builder.Add(q.Commit(1)); (i+1)%perSlot == 0 {
				slots = append(slots, builder.Seal())
			}
		}
		middle := processTime()
		for _, command := range slots {
			n.slot++
			op := n.Parse(command)
			changes, logged = changes[:0], logged+len(command)
			for result := (machine.Result{More: true}); result.More; {
				result, changes = op.Apply(n.slot, false, changes)
			}
			for _, change := range changes {
				saved += len(change.Key) + len(change.Value)
			}
		}
		atOrigin, everywhere = atOrigin+middle-start, everywhere+processTime()-middle
	}
	if int(n.Position()) != done {
		b.Fatalf("%d of %d writes have run", n.Position(), done)
	}
	for unit, total := range map[string]int{"origin-ns": int(atOrigin), "ns/op": int(everywhere), "logged-B": logged, "saved-B": saved} {
		b.ReportMetric(float64(total)/float64(done), unit)
	}
}
