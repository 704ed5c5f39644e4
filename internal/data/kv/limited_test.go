package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func (n *node) applyLimited(l *Limited, commands ...[]byte) {
	n.slot++
	op := l.Parse(batchOf(commands...))
	var changes []machine.Mutation
	for result := (machine.Result{More: true}); result.More; {
		result, changes = op.Apply(n.slot, false, changes)
	}
	n.state.Apply(changes)
}

func TestALimitInsideABatchLeavesTheStateOfItsPosition(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 3))
		plain := newLogWriter(t, random)
		for len(plain.log) < 200 {
			plain.step()
		}
		position := 1 + random.Uint64N(plain.Position())
		want, got := newNode(t), newNode(t)
		want.Once, got.Once = briefTokens, briefTokens
		for i := 0; want.Position() < position; i++ {
			want.applyBatch(plain.log[i].command)
		}
		l := NewLimited(got.Machine, Limit{Position: &position})
		for log := plain.log; len(log) > 0; {
			commands := nextBatch(got.Machine, log[:min(12, len(log))])
			got.applyLimited(l, commands...)
			log = log[len(commands):]
		}
		if got.restart(); got.StreamHash() != want.StreamHash() || !slices.Equal(savedData(got), savedData(want)) {
			t.Errorf("seed %d: the state is not that of position %d", seed, position)
		}
	}
}

func TestAWriteWithNoDateNeverPassesATimeLimitUnnoticed(t *testing.T) {
	const limit = 100
	// A step is a write's date, or minus the time at which a segment ends.
	for want, steps := range map[string][]int64{
		"ran 1, doubts 0": {90, -110, 0},
		"ran 2, doubts 2": {90, 0, 110},
		"ran 2, doubts 0": {90, 0, -95, 110},
		"ran 3, doubts 0": {90, 0, 100, 101, 99},
	} {
		n := newNode(t)
		l := NewLimited(n.Machine, Limit{Time: time.UnixMilli(limit)})
		for _, step := range steps {
			if step < 0 {
				l.Pass(time.UnixMilli(-step))
				continue
			}
			command, err := Encode(words("INCR n"), 0, wire.Time{Wall: time.Duration(step) * time.Millisecond})
			if err != nil {
				t.Fatal(err)
			}
			n.applyLimited(l, command)
		}
		if got := fmt.Sprintf("ran %d, doubts %d", l.Position(), l.Undated); got != want {
			t.Errorf("%v: %s, want %s", steps, got, want)
		}
	}
}
