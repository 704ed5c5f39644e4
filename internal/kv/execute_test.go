package kv

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/perchdb/perch/internal/replica"
)

// An outcome is everything that a command leaves behind.
type outcome struct {
	reply     string
	work      int
	mutations []replica.Mutation
}

// applyWithin carries out a command with a budget for the loop.
func (n *node) applyWithin(command []byte, budget int) (o outcome, onLoop bool) {
	op := n.order(command)
	if _, onLoop = op.Start(true, budget); !onLoop {
		op.Execute()
	}
	reply, _ := op.Commit()
	o = outcome{string(reply), op.Work(), op.Settle(nil)}
	n.state.Apply(o.mutations)
	return o, onLoop
}

// The budgets stop each command at many points on its way.
func TestACommandHasOneResultWhereverItRuns(t *testing.T) {
	long := strings.Repeat("v", 300)
	lines := []string{
		"SET a " + long + " EX 100", "SET b 1 EX 100", "ONCE t1 GETSET a " + long, "ONCE t1 GETSET a x", "RENAME a c", "DEL b c d", "MSETNX a 1 b 2 c 3",
		"PEXPIRE a 5000", "FENCE 1 0", "MSETFENCED 1 1 a 1 b 2", "HSET h f1 " + long + " f2 2", "HSCAN h 0 MATCH f*2", "SADD s 1 2 3", "SMOVE s t 2", "SUNION s t",
		"EXEC 3 APPEND a x 2 INCR n 2 INCR a 2 HGETALL h", "XADD perch:log * a b", "WATCH a", "MGET a b", "INCRBYFLOAT n 0.5", "FLUSHALL", "SETRANGE a 900 x",
	}
	whole := newNode(t)
	var want []outcome
	for _, line := range lines {
		o, _ := whole.applyWithin(encode(t, line), maxWork)
		want = append(want, o)
	}
	jobs := 0
	for budget := 0; budget < 20_000; budget += 37 {
		n := newNode(t)
		for i, line := range lines {
			got, onLoop := n.applyWithin(encode(t, line), budget)
			if !reflect.DeepEqual(got, want[i]) {
				t.Fatalf("%.40s with a budget of %d:\ngot  %v\nwant %v", line, budget, got, want[i])
			}
			if !onLoop {
				jobs++
			}
		}
	}
	if jobs < 1000 {
		t.Errorf("only %d commands were given up", jobs)
	}
}

func TestNothingShowsBeforeTheCommit(t *testing.T) {
	for _, line := range []string{"INCR a", "FLUSHALL", "DEL a", "ONCE t APPEND a x"} {
		n := newNode(t)
		n.do("SET a 1")
		op := n.order(encode(t, line))
		op.Start(true, 0)
		op.Execute()
		n.script("GET a => $1 1\nONCE t SET b 1 => +OK")
	}
}

// With -race, this shows that jobs share nothing with the loop or with each other.
func TestJobsRunBesideTheLoop(t *testing.T) {
	n := newNode(t)
	n.do("SET first 1 EX 100")
	var jobs []replica.Op
	var running sync.WaitGroup
	for i := range 200 {
		line := []string{"ONCE t%d SET k%[1]d 1", "SET k%d 1 EX 100", "EXEC 2 INCR k%d 3 SET k%[1]d 1", "HSET k%d a b"}[rand.IntN(4)]
		op := n.order(encode(t, fmt.Sprintf(line, i)))
		op.Start(true, 0)
		running.Go(op.Execute)
		jobs = append(jobs, op)
		n.do(fmt.Sprintf("ONCE u%d SET other%[1]d %s EX 100", i, strings.Repeat("v", largeRecord)))
	}
	running.Wait()
	for i, op := range jobs {
		op.Commit()
		n.script(fmt.Sprintf("EXISTS k%d => :1", i))
	}
}
