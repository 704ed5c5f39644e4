package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestARoundRepeatsManyChoresOnlyIfTheyAreStuck(t *testing.T) {
	const start = 1 << 42
	n := newNode(t)
	for i := range 2 * manyKeys {
		n.do(fmt.Sprintf("SET %05d v PXAT %d", i, start+i/8))
	}
	round := func(dueKeys int) [][]byte {
		return withoutTicks(n.Chores(wire.Time{Mono: 1, Wall: time.Duration(start+dueKeys/8-1) * time.Millisecond}))
	}
	const half = manyKeys / keysPerReap
	first := round(manyKeys)
	n.applyAll(first[:1])
	if second := round(2 * manyKeys); len(second) != half {
		t.Errorf("with the first round on its way, the second has %d chores", len(second))
	}
	n.applyAll(round(2 * manyKeys)) // The others were lost.
	if left := n.records(recordDeadline); left != 0 {
		t.Errorf("%d deadlines are left", left)
	}
	n.script("EXISTS 00000 00001 04097 08191 => :0")
}

// dueTogether gives many keys one deadline, and returns a round of chores at that time.
func dueTogether(n *node, keys int) (round func() [][]byte) {
	for i := range keys {
		n.do(fmt.Sprintf("SET %05d v PXAT %d", i, sharedDeadline))
	}
	return func() [][]byte {
		return withoutTicks(n.Chores(wire.Time{Mono: 1, Wall: sharedDeadline * time.Millisecond}))
	}
}

const sharedDeadline = 1 << 42

func TestARoundRepeatsNoChoreOfOneDeadlineWhileItsKeysAreEnding(t *testing.T) {
	n := newNode(t)
	round := dueTogether(n, manyKeys)
	n.applyAll(round()[:1])
	if second := round(); len(second) != 0 {
		t.Errorf("with the first round on its way, the second has %d chores", len(second))
	}
}

func TestAKeyThatGetsADeadlineBehindTheSearchStillEnds(t *testing.T) {
	n := newNode(t)
	round := dueTogether(n, 4*keysPerReap)
	for range 3 {
		n.applyAll(round()[:1])
	}
	n.do(fmt.Sprintf("SET 00000 again PXAT %d", sharedDeadline))
	n.applyAll(round())
	n.script("EXISTS 00000 => :0")
}
