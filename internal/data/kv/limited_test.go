package kv

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/machine"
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
