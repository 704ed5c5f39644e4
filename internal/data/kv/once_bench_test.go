package kv

import (
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkOnce gives what a SET costs each node's state machine under each kind of prefix. A session has 10,000 writes in flight.
func BenchmarkOnce(b *testing.B) {
	for _, perSlot := range []int{1, 100} {
		for _, kind := range []string{"plain", "token", "session"} {
			b.Run(kind+"/"+strconv.Itoa(perSlot), func(b *testing.B) { benchmarkOnce(b, kind, perSlot) })
		}
	}
}

func benchmarkOnce(b *testing.B, kind string, perSlot int) {
	const perRound = 1000
	defer runtime.KeepAlive(make([]byte, 256<<20)) // or else a small heap would be collected far more often than a large one
	n := &node{Machine: NewMachine(blackHole{kvtest.NewState()}), state: kvtest.NewState()}
	n.limitTokens(1 << 40)
	var changes []machine.Mutation
	var spent time.Duration
	var done, logged, saved, records int
	for done < b.N {
		var slots [][]byte
		for range perRound / perSlot {
			slots = append(slots, benchmarkSlot(kind, done, perSlot))
			done += perSlot
		}
		start := processTime()
		for _, command := range slots {
			n.slot++
			op := n.Parse(command)
			changes = changes[:0]
			for result := (machine.Result{More: true}); result.More; {
				result, changes = op.Apply(n.slot, false, changes)
			}
			logged += len(command)
			records += len(changes)
			for _, change := range changes {
				saved += len(change.Key) + len(change.Value)
			}
		}
		spent += processTime() - start
	}
	n.Chores(wire.Time{})
	for unit, total := range map[string]int{"ns/op": int(spent), "logged-B": logged, "saved-B": saved, "records": records, "kept-B": int(n.TokenBytes())} {
		b.ReportMetric(float64(total)/float64(done), unit)
	}
}

func benchmarkSlot(kind string, first, count int) []byte {
	slot := []byte{batch.Form, 0, byte(count)}
	for i := first; i < first+count; i++ {
		line := "SET entitlement:12345678 " + strings.Repeat("v", 64)
		switch kind {
		case "token":
			line = "ONCE ABCDEFGHIJKLMNOPQR" + strconv.FormatInt(int64(i), 36) + " TICK 1 " + line
		case "session":
			line = "ONCE ABCDEFGHIJKLMNOPQR TICK 1 SEQ " + strconv.Itoa(i+10_000) + " FLOOR " + strconv.Itoa(i) + " " + line
		}
		command, _ := Encode(words(line), 0, wire.Time{})
		if count == 1 {
			return command
		}
		slot = appendField(slot, command)
	}
	return slot
}
