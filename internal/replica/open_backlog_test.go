package replica

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A node takes the log at full speed until it is backlogged. The smallest has 256 MiB for everything.
func TestABacklogOfManyWordsSlowsTheLogBeforeItFillsASmallNode(t *testing.T) {
	knownbug.Shows(t, "returning-node-holds-a-bulk-load-in-memory", "commands hold .* MiB, and the log is not slowed", func(t *testing.T) {
		words := [][]byte{[]byte("SADD"), []byte("set")}
		for i := range 1000 {
			words = append(words, fmt.Append(nil, i))
		}
		r := &Replica{cfg: Config{Machine: kv.NewMachine(kvtest.NewState())}, applier: apply.New(apply.Config{})}
		before := liveHeap()
		for count := 1; !r.isBacklogged(); count++ {
			command, err := kv.Encode(words, 0, wire.Time{})
			if err != nil {
				t.Fatal(err)
			}
			r.applier.Add(r.parse(command).forApplier(&wire.Entry{Write: wire.Write{Command: command}}))
			if count%500 != 0 {
				continue
			}
			if held := liveHeap() - before; held > 192<<20 {
				t.Fatalf("%d commands hold %d MiB, and the log is not slowed", count, held>>20)
			}
		}
	})
}
