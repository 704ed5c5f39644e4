package apply_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A collectionCase has a command that adds member n, and one to be timed on that member.
type collectionCase struct{ name, fill, timed string }

var collectionSizes = []int{40, 1000, 300_000}

func words(format string, member int) [][]byte {
	return bytes.Fields(fmt.Appendf(nil, format+"%.0[1]s%.0[2]s", fmt.Sprintf("member:%012d", member), fmt.Sprint(rand.N(1_000_000))))
}

func (f *follower) takeCommands(b *testing.B, count, perSlot int, next func(i int) [][]byte) {
	var slots [][]byte
	var builder batch.Builder
	for i := range count {
		command, err := kv.Encode(next(i), 0, wire.Time{Wall: 500_000 * time.Hour})
		if err != nil {
			b.Fatal(err)
		}
		if builder.Add(kv.Owner(0).Meter(command)); (i+1)%perSlot == 0 || i == count-1 {
			slots = append(slots, builder.Seal())
		}
	}
	f.take(slots)
}

// runCollections gives run a filled collection of each size, and members to use. A fifth of those get most of the traffic.
func runCollections(b *testing.B, cases []collectionCase, run func(b *testing.B, f *follower, next func(int) [][]byte)) {
	for _, c := range cases {
		for _, size := range collectionSizes {
			b.Run(fmt.Sprint(c.name, "/", size), func(b *testing.B) {
				f := newFollower(b)
				f.takeCommands(b, size, 256, func(i int) [][]byte { return words(c.fill, i) })
				formats := bytes.Split([]byte(c.timed), []byte(";"))
				run(b, f, func(i int) [][]byte {
					return words(string(formats[i%len(formats)]), int(math.Pow(rand.Float64(), 4)*float64(size)))
				})
			})
		}
	}
}

// reportBest reports the quickest round, which a busy machine disturbs the least.
func reportBest(b *testing.B, commands int, round func() time.Duration) {
	best := time.Hour
	for b.Loop() {
		best = min(best, round())
	}
	b.ReportMetric(float64(best)/float64(commands), "ns/op")
}

// BenchmarkCollectionWrites reports what a write costs in the applier, with few and with many in a slot.
func BenchmarkCollectionWrites(b *testing.B) {
	const commands = 1024
	cases := []collectionCase{
		{"HSET", "HSET c %[1]s %[2]s", "HSET c %[1]s %[2]s"},
		{"SADD", "SADD c %[1]s", "SREM c %[1]s;SADD c %[1]s"},
		{"ZADD", "ZADD c %[2]s %[1]s", "ZADD c %[2]s %[1]s"},
		{"queue", "LPUSH c %[1]s%[1]s%[1]s", "LPUSH c %[1]s%[1]s%[1]s;RPOP c"},
	}
	for _, perSlot := range []int{4, 128} {
		b.Run(fmt.Sprint("x", perSlot), func(b *testing.B) {
			runCollections(b, cases, func(b *testing.B, f *follower, next func(int) [][]byte) {
				reportBest(b, commands, func() time.Duration {
					f.applying = 0
					f.takeCommands(b, commands, perSlot, next)
					return f.applying
				})
			})
		})
	}
}

// BenchmarkCollectionReads reports what a local read costs behind the gate.
func BenchmarkCollectionReads(b *testing.B) {
	const commands = 1024
	cases := []collectionCase{
		{"HGET", "HSET c %[1]s %[2]s", "HGET c %[1]s"},
		{"SISMEMBER", "SADD c %[1]s", "SISMEMBER c %[1]s"},
		{"ZRANK", "ZADD c %[2]s %[1]s", "ZRANK c %[1]s"},
		{"ZRANGE", "ZADD c %[2]s %[1]s", "ZRANGE c 0 99 REV WITHSCORES"},
		{"LRANGE", "LPUSH c %[1]s", "LRANGE c 20 119"},
	}
	runCollections(b, cases, func(b *testing.B, f *follower, next func(int) [][]byte) {
		reader, hashes := f.machine.NewReader(f.store, func() wire.Time { return wire.Time{} }), []uint64{gate.Hash([]byte("c"))}
		var reads [commands][][]byte
		var reply []byte
		reportBest(b, commands, func() time.Duration {
			for i := range reads {
				reads[i] = next(i)
			}
			command, start := kv.Lookup(reads[0][0]), time.Now()
			for _, args := range &reads {
				if reply = reader.Read(reply[:0], resp.V2, command, args, hashes); reply[0] == '-' {
					b.Fatalf("%s", reply)
				}
			}
			return time.Since(start)
		})
	})
}
