package store

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/machine"
)

// A scan of each copy of a layer shows what its saves had done by then, however many runs those make.
func TestALayerOfManyRunsAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	key := func(n int) []byte { return fmt.Appendf(nil, "d%0*d", 4+n%2*20, n) } // Half have the same start.
	set, want, below := newChangeSet(make([]byte, 16<<20)), kvtest.NewState(), kvtest.NewState()
	for n := 0; n < 5000; n += 7 {
		old := []machine.Mutation{{Space: machine.Records, Key: key(n), Value: []byte("below")}}
		below.Apply(old)
		want.Apply(old)
	}
	list := func(l layer, from, to []byte, limit int) (list []string) {
		lower, upper := bounds(machine.Records, from, to)
		must(t, l.over(func(visit func(key, value []byte) bool) error {
			below.Scan(machine.Records, from, to, func(key, value []byte) bool { return visit(appendStateKey(nil, machine.Records, key), value) })
			return nil
		}, lower, upper)(func(key, value []byte) bool {
			list = append(list, fmt.Sprintf("%s=%s", key[1:], value))
			return len(list) < limit
		}))
		return list
	}
	var earlier layer
	var wantedEarlier []string
	mostRuns := 0
	for round := range 200 {
		var save machine.Save
		for range random.IntN(1 << random.IntN(10)) {
			n := random.IntN(5000)
			m := machine.Mutation{Space: machine.Records, Key: key(n)}
			if chance := random.IntN(200); chance == 0 {
				m.Ranged, m.End = true, key(n+2*random.IntN(100))
			} else if chance > 50 {
				m.Value = fmt.Append(nil, random.Uint32())
			}
			save.Mutations = append(save.Mutations, m)
		}
		set.add(&save, load{}, 0)
		want.Apply(save.Mutations)
		mostRuns = max(mostRuns, len(set.records.runs))
		if round > 0 && !slices.Equal(list(earlier, nil, nil, math.MaxInt), wantedEarlier) {
			t.Fatalf("save %d has changed an earlier copy", round)
		}
		earlier, wantedEarlier = set.records, nil
		want.Scan(machine.Records, nil, nil, func(key, value []byte) bool {
			wantedEarlier = append(wantedEarlier, fmt.Sprintf("%s=%s", key, value))
			return true
		})
		from, to, limit := key(random.IntN(2500)), key(2500+2*random.IntN(1000)), 1+random.IntN(2000)
		wanted := slices.DeleteFunc(slices.Clone(wantedEarlier), func(line string) bool {
			key, _, _ := strings.Cut(line, "=")
			return key < string(from) || key >= string(to)
		})
		if !slices.Equal(list(earlier, from, to, limit), wanted[:min(limit, len(wanted))]) {
			t.Fatalf("after save %d, a scan of [%s, %s) is wrong", round, from, to)
		}
	}
	if mostRuns < 4 || mostRuns > 10 {
		t.Errorf("the layer had up to %d runs", mostRuns)
	}
	must(t, set.records.writeTo(stateWriter{below}))
	if !slices.Equal(list(layer{set: set}, nil, nil, math.MaxInt), wantedEarlier) {
		t.Error("the layer has written another state than it showed")
	}
}

type stateWriter struct{ *kvtest.State }

func (w stateWriter) put(c change) error {
	w.Apply([]machine.Mutation{{Space: machine.Records, Key: c.key[1:], Value: c.value}})
	return nil
}

func (w stateWriter) drop(r pebble.KeyRange) error {
	w.Apply([]machine.Mutation{{Space: machine.Records, Ranged: true, Key: r.Start[1:], End: r.End[1:]}})
	return nil
}

// BenchmarkLifetimes measures what a set pays for a write that moves its key's deadline, with 300 such writes a millisecond.
func BenchmarkLifetimes(b *testing.B) {
	const writesPerSet, perSave = 400_000, 500
	for _, keys := range []int{10_000, 3_000_000} {
		b.Run(fmt.Sprint(keys), func(b *testing.B) {
			deadlines, now := make([]uint64, keys), uint64(1_800_000_000_000*300)
			for i := range deadlines {
				deadlines[i] = now/300 - rand.Uint64N(uint64(keys/300))
			}
			entry := func(key int, value []byte) machine.Mutation {
				name := fmt.Appendf(binary.BigEndian.AppendUint64([]byte{'d'}, deadlines[key]), "session:%012d", key)
				return machine.Mutation{Space: machine.Records, Key: name, Value: value}
			}
			saves := make([]machine.Save, writesPerSet/perSave)
			for i := range writesPerSet {
				key, save := rand.N(keys), &saves[i/perSave]
				save.Mutations = append(save.Mutations, entry(key, nil))
				now++
				deadlines[key] = now / 300
				save.Mutations = append(save.Mutations, entry(key, []byte{}))
			}
			block := make([]byte, maxSetSize)
			for b.Loop() {
				set := newChangeSet(block)
				for i := range saves {
					set.add(&saves[i], load{}, 0)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*writesPerSet), "ns/op")
		})
	}
}
