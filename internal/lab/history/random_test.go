package history

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

type shape struct{ ops, keys, concurrency int }

// generate runs random commands on one Store, a tick apart, and then blurs when
// they happened. Writes take about shape.concurrency ticks.
func generate(seed uint64, s shape) (ops []Op, log []Entry) {
	const tick = 10
	r := rand.New(rand.NewPCG(seed, 0))
	store, log := Store{}, []Entry{}
	for i := range s.ops {
		args := randomCommand(r, s.keys, i, store)
		c, _ := parse(args)
		now, blur := int64(i*tick), int64(s.concurrency*tick/4+1)
		if c.writes() {
			blur *= 4
		}
		op := Op{Client: i, Args: args, Call: now - r.Int64N(blur), Return: now + r.Int64N(blur)}
		if i > 0 && r.IntN(8) == 0 {
			op.After = len(ops)
		}
		token := ""
		if c.writes() && r.IntN(4) == 0 {
			token = fmt.Sprint("t", i)
			op.Args = append([]string{"ONCE", token}, args...)
			ops = append(ops, Op{Args: op.Args, Call: op.Call - tick, Outcome: Unknown})
		}
		fate := r.IntN(40)
		if fate >= 2 {
			op.Reply = store.run(c)
			if c.writes() {
				log = append(log, Entry{Position: uint64(len(log) + 1), Args: args, Token: token})
			}
		}
		if fate < 3 {
			op.Reply, op.Outcome = "", []Outcome{Refused, Unknown, Unknown}[fate]
		}
		ops = append(ops, op)
	}
	return ops, log
}

func randomCommand(r *rand.Rand, keys, serial int, store Store) []string {
	k, other, v := fmt.Sprint("k", r.IntN(keys)), fmt.Sprint("k", r.IntN(keys)), fmt.Sprint("v", serial)
	current := strings.Fields(cmp.Or(store[k], absent) + " none")[1]
	reads := [][]string{{"GET", k}, {"GET", k}, {"GET", "n"}, {"MGET", k, other}, {"EXISTS", k, other}}
	if r.IntN(3) > 0 {
		return reads[r.IntN(len(reads))]
	}
	writes := [][]string{
		{"SET", k, v}, {"SET", k, v, "GET"}, {"SET", k, v, "NX"}, {"SET", k, v, "XX"}, {"SET", k, v, "NX", "GET"},
		{"SET", k, v, "IFEQ", current}, {"SET", k, v, "IFEQ", "v0"}, {"MSET", k, v, other, v},
		{"DEL", k}, {"DELIFEQ", k, current}, {"INCR", "n"}, {"INCRBY", "n", fmt.Sprint(serial)},
	}
	return writes[r.IntN(len(writes))]
}

func TestAcceptsRandomCorrectHistories(t *testing.T) {
	for seed := range uint64(20) {
		ops, log := generate(seed, shape{ops: 2000, keys: 1 + int(seed), concurrency: 60})
		if got := Check(ops, Options{Log: log}); !got.OK() {
			t.Errorf("seed %d, with the log: %v", seed, got)
		}
		ops, _ = generate(seed, shape{ops: 200, keys: 3, concurrency: 4})
		if got := Check(ops, Options{}); !got.OK() {
			t.Errorf("seed %d, without the log: %v", seed, got)
		}
	}
}

func TestAcceptsAStall(t *testing.T) {
	ops, log := generate(1, shape{ops: 1500, keys: 6, concurrency: 600})
	if got := Check(ops, Options{Log: log}); !got.OK() {
		t.Fatal(got)
	}
}

func TestNarrowingKeepsCorrectHistories(t *testing.T) {
	for seed := range uint64(500) {
		ops, log := generate(seed, shape{ops: 100, keys: 2, concurrency: 20})
		if !passesNarrowed(ops, log) {
			t.Fatalf("seed %d", seed)
		}
	}
}

func passesNarrowed(ops []Op, log []Entry) bool {
	actions, _ := actionsOf(ops)
	actions, _ = resolve(ops, actions, log)
	prepare(actions)
	s := newSearch(actions, true)
	return s.narrow() && s.run(DefaultBudget) == Linearizable
}

func TestFindsOneStaleReadAmongThousands(t *testing.T) {
	for seed := range uint64(3) {
		ops, log := generate(seed, shape{ops: 3000, keys: 8, concurrency: 30})
		sawValue := func(op Op) bool { return op.Args[0] == "GET" && op.Args[1] == "k0" && strings.Contains(op.Reply, "v") }
		stale := 2500 + slices.IndexFunc(ops[2500:], sawValue)
		ops[stale].Reply = ops[slices.IndexFunc(ops, sawValue)].Reply
		got := Check(ops, Options{Log: log, Budget: 20_000})
		if got.Verdict != Violation || !slices.Contains(got.Ops, stale) || len(got.Ops) > maxShown {
			t.Errorf("seed %d: #%d is stale, got %v", seed, stale, got)
		}
	}
}

// The search's shortcuts, the partition and the excerpts must change no verdict.
func TestAgreesWithTryingEveryOrder(t *testing.T) {
	violations := 0
	for seed := range uint64(5000) {
		ops, _ := generate(seed, shape{ops: 9, keys: 2, concurrency: 3})
		r := rand.New(rand.NewPCG(seed, 1))
		for range 3 {
			a, b := &ops[r.IntN(len(ops))], &ops[r.IntN(len(ops))]
			a.Call, a.Return, b.Call, b.Return = b.Call, max(b.Call, b.Return), a.Call, max(a.Call, a.Return)
		}
		actions, _ := actionsOf(ops)
		got, want := Check(ops, Options{}), someOrderWorks(Store{}, actions)
		if got.OK() != want {
			t.Fatalf("seed %d: linearizable is %v, got %v", seed, want, got)
		}
		if want {
			checkExcerptsPass(t, seed, actions)
		} else {
			violations++
		}
	}
	if violations < 500 || violations > 4500 {
		t.Fatalf("%d of 5000 histories were wrong: too lopsided to compare the two checkers", violations)
	}
}

// An explanation is honest only if no excerpt of a correct history looks wrong.
func checkExcerptsPass(t *testing.T, seed uint64, actions []*action) {
	prepare(actions)
	e := newExcerpter(actions)
	for i := range actions {
		if excerpt := e.excerpt(actions[i:min(i+3, len(actions))]); linearize(excerpt, false, DefaultBudget) != Linearizable {
			t.Fatalf("seed %d: the excerpt %v looks wrong", seed, opsOf(excerpt...))
		}
	}
}

func someOrderWorks(store Store, rest []*action) bool {
	if !slices.ContainsFunc(rest, func(a *action) bool { return !a.optional() }) {
		return true
	}
	for _, a := range rest {
		precedes := func(b *action) bool { return b.ret < a.call || slices.Contains(a.behind, b) }
		if slices.ContainsFunc(rest, func(b *action) bool { return precedes(b) && !b.optional() }) {
			continue
		}
		next := maps.Clone(store)
		if reply := next.run(a.command); (a.optional() || reply == a.reply) &&
			someOrderWorks(next, slices.DeleteFunc(slices.Clone(rest), func(b *action) bool { return b == a || precedes(b) })) {
			return true
		}
	}
	return false
}

func BenchmarkCheck(b *testing.B) {
	for _, s := range []shape{{3000, 1, 30}, {3000, 8, 30}, {3000, 8, 100}, {3000, 64, 300}} {
		b.Run(fmt.Sprintf("%+v", s), func(b *testing.B) {
			ops, log := generate(1, s)
			for b.Loop() {
				if got := Check(ops, Options{Log: log}); !got.OK() {
					b.Fatal(got)
				}
			}
		})
	}
}
