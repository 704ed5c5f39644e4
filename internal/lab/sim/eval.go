package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
)

// Scripts touch these without declaring them. A roster change may put them in different ranges.
var jobs = []string{"bull:a1", "bull:m2", "bull:z3"}

const (
	queueKey = "bull:q"
	stockKey = "a:stock"
	soldKey  = "c:sold"
)

// addScripts adds the traffic of scripts (R23): transfers, sales, and job queues that leave keys out of KEYS.
// Meanwhile the cache of scripts is flushed, and the roster splits their group.
func (t *traffic) addScripts() {
	w := t.World
	anyNode := func() *Node { return pick(w, w.nodes...) }
	writes := []func() []string{t.scriptedTransfer, t.sale, t.restock, t.moveJob, t.moveJob, t.setJob, t.scriptInTransaction}
	t.every(w.scale(20*time.Millisecond, 200*time.Millisecond), func() { t.sendWithToken(pick(w, writes...)()...) })
	t.every(w.scale(5*time.Millisecond, 30*time.Millisecond), func() { t.inspectByScript(anyNode()) })
	t.every(w.scale(50*time.Millisecond, 500*time.Millisecond), func() {
		anyNode().Pipeline("GET "+t.job(), "GET "+t.key(), "MGET "+t.job()+" "+t.key())
	})
	t.every(3*time.Second, func() { anyNode().submit([]string{"SCRIPT", "FLUSH"}, func([]byte, error) {}) })
	t.every(3*time.Second, func() { anyNode().Pin(t.job(), anyNode().String()) })
}

func (t *traffic) job() string { return pick(t.World, jobs...) }

// evalSteps spells a script that runs some steps. It declares their keys, but not those of jobs.
func evalSteps(name string, steps ...string) []string {
	var keys []string
	for _, step := range steps {
		key := strings.Fields(step)[1]
		if slices.Contains(jobs, key) {
			key = queueKey
		}
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return spellEval(name, history.StepsScript, keys, transaction(steps...)[1:])
}

func spellEval(name, source string, keys, args []string) []string {
	if strings.HasPrefix(name, "EVALSHA") {
		source = history.SHA(source)
	}
	return slices.Concat([]string{name, source, fmt.Sprint(len(keys))}, keys, args)
}

func (t *traffic) evalName() string { return pick(t.World, "EVAL", "EVALSHA", "EVALSHA") }

func (t *traffic) scriptedTransfer() []string { return evalSteps(t.evalName(), t.payment()...) }

func (t *traffic) sale() []string {
	return spellEval(t.evalName(), history.SaleScript, []string{stockKey, soldKey}, nil)
}

func (t *traffic) restock() []string { return []string{"INCRBY", stockKey, "1"} }
func (t *traffic) setJob() []string  { return []string{"SET", t.job(), t.unique(), "GET"} }

func (t *traffic) moveJob() []string {
	lifetime := pick(t.World, "", "", " PX "+t.lifetime())
	return evalSteps(t.evalName(), "GET "+t.job(), "SET "+t.job()+" "+t.unique()+lifetime)
}

func (t *traffic) scriptInTransaction() []string {
	script := evalSteps("EVAL", "SET "+t.job()+" "+t.unique(), "GET "+t.key())
	return slices.Concat(transaction("SET "+t.key()+" "+t.unique()), []string{fmt.Sprint(len(script))}, script)
}

func (t *traffic) inspectByScript(n *Node) {
	name := t.evalName() + "_RO"
	var r *Request
	switch t.rand.IntN(4) {
	case 0:
		r = n.send(evalSteps(name, "GET "+accounts[0], "GET "+accounts[1], "GET "+accounts[2])...)
	case 1:
		r = n.send(evalSteps(name, "GET "+stockKey, "GET "+soldKey)...)
	case 2:
		r = n.send(evalSteps(name, "GET "+t.job())...)
	default:
		r = n.send("GET", t.job())
	}
	r.Then(func(r *Request) {
		switch {
		case r.Args[0] == "GET":
		case r.OK():
			t.probes["script read: "+r.Path.String()]++
		case strings.HasPrefix(r.Reply, "-NOSCRIPT"):
			t.probes["script not found"]++
		}
	})
}
