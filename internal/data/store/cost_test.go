package store

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

var (
	benchWrites = flag.Int("writes", 20_000_000, "how many writes BenchmarkSaveState and BenchmarkSaveLog time")
	benchMemory = flag.Int64("memory", 24<<30, "the store's memory in those")
	benchBatch  = flag.Int("batch", 250, "how many writes share a slot, and a record of the stream, in those")
	benchRate   = flag.Int("rate", 1_000_000, "how many writes they offer a second")
)

// costs are what a process and one of its databases have spent.
type costs struct {
	cpu     time.Duration
	written uint64
	at      time.Time
}

func costsOf(b *testing.B, db *pebble.DB) costs {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	metrics := db.Metrics()
	c := costs{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), metrics.WAL.BytesWritten, time.Now()}
	for _, level := range &metrics.Levels {
		c.written += level.TableBytesFlushed + level.TableBytesCompacted + level.TableBytesIngested
	}
	return c
}

func (c costs) report(b *testing.B, db *pebble.DB) {
	now, writes := costsOf(b, db), float64(*benchWrites)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(now.cpu-c.cpu)/writes, "cpu-ns/write")
	b.ReportMetric(float64(now.written-c.written)/writes, "disk-B/write")
	b.ReportMetric(writes/now.at.Sub(c.at).Seconds(), "writes/s")
}

// pace waits until so many writes are due.
func (c costs) pace(writes int) {
	time.Sleep(time.Until(c.at.Add(time.Duration(writes) * time.Second / time.Duration(*benchRate))))
}

// A workload makes the saves of small writes, with a stream that is trimmed to 1 GiB.
type workload struct {
	save             machine.Save
	keys             []byte
	records, trimmed uint64
}

const (
	writesPerSave = 5000
	bytesPerWrite = 100 // in the log, and in the stream
)

func (w *workload) next(pick func() int) []*machine.Save {
	w.keys = w.keys[:0]
	changes := w.save.Mutations[:0]
	record := func(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'s'}, n) }
	for i := range writesPerSave {
		w.keys = append(w.keys, "entitlement:000000000"...)
		key := w.keys[len(w.keys)-21:]
		for at, n := 20, pick(); n > 0; at, n = at-1, n/10 {
			key[at] = byte('0' + n%10)
		}
		changes = append(changes, machine.Mutation{Key: key, Value: randomValue(33 + rand.IntN(64))})
		if i%*benchBatch == 0 {
			w.records++
			changes = append(changes, machine.Mutation{Space: machine.Records, Key: record(w.records), Value: randomValue(*benchBatch * bytesPerWrite)})
		}
	}
	if kept := uint64(1 << 30 / bytesPerWrite / *benchBatch); w.records > w.trimmed+kept+kept/64 {
		changes = append(changes, machine.Mutation{Space: machine.Records, Ranged: true, Key: record(w.trimmed), End: record(w.records - kept)})
		w.trimmed = w.records - kept
	}
	w.save = machine.Save{Checkpoint: &wire.Checkpoint{Cluster: 1, Slot: wire.Slot(w.records)}, Mutations: changes}
	return []*machine.Save{&w.save}
}

// BenchmarkSaveState measures overwrites of random keys, compactions included.
func BenchmarkSaveState(b *testing.B) {
	for _, way := range []string{"direct", "gathered"} {
		b.Run(way, func(b *testing.B) {
			options := Options{Cluster: "kestrel", Node: "use-1", Memory: *benchMemory}
			options.isBusy = func() bool { return way == "gathered" }
			d := startIn(b, b.TempDir(), options)
			var w workload
			for loaded := 0; loaded < *benchKeys; {
				must(b, d.SaveState(w.next(func() int { loaded++; return loaded })))
			}
			must(b, d.flush())
			state := d.view.Load().state
			before := costsOf(b, state.db)
			for done := 0; done < *benchWrites; done += writesPerSave {
				before.pace(done)
				must(b, d.SaveState(w.next(func() int { return rand.IntN(*benchKeys) })))
			}
			must(b, d.flush())
			before.report(b, state.db)
			b.ReportMetric(float64(state.depth()), "depth")
			b.ReportMetric(float64(state.db.Metrics().DiskSpaceUsage()>>20), "MiB")
		})
	}
}

// BenchmarkSaveLog syncs once a millisecond at most, as a busy node does.
func BenchmarkSaveLog(b *testing.B) {
	d := startIn(b, b.TempDir(), Options{Cluster: "kestrel", Node: "use-1", Memory: *benchMemory})
	before := costsOf(b, d.log.db)
	var syncs []time.Duration
	for done := 0; done < *benchWrites; {
		before.pace(done + *benchRate/1000)
		due := min(int(time.Since(before.at).Seconds()*float64(*benchRate)), *benchWrites)
		var save machine.Save
		for ; done < due; done += *benchBatch {
			d.slot++
			save.Entries = append(save.Entries, entryAt(d.slot, randomValue(*benchBatch*bytesPerWrite)))
		}
		start := time.Now()
		must(b, d.SaveLog([]*machine.Save{&save}))
		if syncs = append(syncs, time.Since(start)); len(syncs)%100 == 0 {
			must(b, d.SaveState([]*machine.Save{{Checkpoint: &wire.Checkpoint{Cluster: 1, Slot: d.slot}}}))
		}
	}
	before.report(b, d.log.db)
	slices.Sort(syncs)
	b.ReportMetric(float64(syncs[len(syncs)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(syncs[len(syncs)-1].Microseconds()), "worst-µs")
}
