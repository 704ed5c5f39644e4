package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
)

// traffic is a chaotic run's clients. They are after stale reads, which are
// possible only in the moments after a value is first revealed. So besides reading
// at random, they answer each revelation by reading the key on the other nodes.
type traffic struct {
	*World
	stopped bool
	silence float64 // the chance that a client skips its turn

	keys     []string          // hold unique words
	counters []string          // hold numbers
	latest   map[string]string // the value of each key that was revealed last
	revealed map[string]bool   // keys with their values

	readsOfAll int // see readAll

	writes []func() []string // the kinds of write in this run
	chase  float64           // the chance that a node is asked after a revelation

	// The chances that a write is sent under ONCE or is a pipeline, and that a
	// read has several keys.
	once, pipelined, wide float64
}

var prefixes = []string{"a:", "b:", "c:"}

func (w *World) startTraffic() *traffic {
	t := &traffic{
		World: w, latest: map[string]string{}, revealed: map[string]bool{},
		chase: pick(w, 0.3, 1, 1), once: pick(w, 0, 0.2, 0.7), pipelined: pick(w, 0, 0.1, 0.4), wide: pick(w, 0, 0.1, 0.5),
	}
	for i := range pick(w, 2, 3, 6, 12) {
		t.keys = append(t.keys, prefixes[i%len(prefixes)]+strconv.Itoa(i))
	}
	t.counters = []string{pick(w, prefixes...) + "n"}
	t.writes = append(some(w, []func() []string{t.set, t.swap, t.compareAndSet, t.create, t.remove, t.removeIfEqual, t.increment, t.setMany}), t.set)
	writeGap, readGap := w.scale(15*time.Millisecond, 300*time.Millisecond), w.scale(3*time.Millisecond, 20*time.Millisecond)
	w.Logf("traffic: keys %v, a write every %v, a read every %v", t.keys, writeGap, readGap)
	t.every(writeGap, t.write)
	t.every(readGap, func() { t.read(pick(w, w.nodes...)) })
	if w.chance(0.3) {
		t.every(4*writeGap, func() { t.readAll(pick(w, w.nodes...)) })
	}
	if w.options.TokenMemory > 0 {
		t.every(2*writeGap, t.swapLongValue)
	}
	if w.options.Children {
		t.addChildren()
	}
	return t
}

func (t *traffic) every(gap time.Duration, do func()) {
	t.After(time.Duration(t.rand.ExpFloat64()*float64(gap)), func() {
		if !t.stopped {
			if !t.chance(t.silence) {
				do()
			}
			t.every(gap, do)
		}
	})
}

func (t *traffic) key() string { return pick(t.World, t.keys...) }

func (t *traffic) twoKeys() []string { return shuffled(t.World, t.keys)[:2] }

// guess returns a key and what it probably holds.
func (t *traffic) guess() (key, value string) {
	key = t.key()
	if value = t.latest[key]; value == "" {
		value = t.unique()
	}
	return key, value
}

func (t *traffic) set() []string    { return []string{"SET", t.key(), t.unique()} }
func (t *traffic) swap() []string   { return append(t.set(), "GET") }
func (t *traffic) create() []string { return append(t.set(), "NX") }

// remove also names a key that never exists, to tell it from other removals.
func (t *traffic) remove() []string { return []string{"DEL", t.key(), "a:" + t.unique()} }

func (t *traffic) compareAndSet() []string {
	key, old := t.guess()
	return []string{"SET", key, t.unique(), "IFEQ", old}
}

func (t *traffic) removeIfEqual() []string {
	key, old := t.guess()
	delete(t.latest, key)
	return []string{"DELIFEQ", key, old}
}

func (t *traffic) increment() []string {
	return []string{"INCRBY", pick(t.World, t.counters...), strings.TrimPrefix(t.unique(), "v")}
}

func (t *traffic) setMany() []string {
	keys := t.twoKeys()
	return []string{"MSET", keys[0], t.unique(), keys[1], t.unique()}
}

func (t *traffic) write() {
	n, draw := pick(t.World, t.nodes...), func() []string { return pick(t.World, t.writes...)() }
	switch {
	case t.chance(t.pipelined):
		commands := make([]string, 2+t.rand.IntN(2))
		for i := range commands {
			commands[i] = strings.Join(draw(), " ")
		}
		for _, r := range n.Pipeline(commands...) {
			r.Then(t.readBack)
		}
	case t.chance(t.once):
		t.sendOnce(n, append([]string{"ONCE", t.unique()}, draw()...), 3)
	default:
		n.send(draw()...).Then(t.readBack)
	}
}

func (t *traffic) read(n *Node) {
	switch {
	case !t.chance(t.wide):
		t.get(n, pick(t.World, slices.Concat(t.keys, t.counters)...))
	case t.chance(0.8):
		n.send(append([]string{"MGET"}, t.twoKeys()...)...).Then(t.notice)
	default:
		n.send(append([]string{"EXISTS"}, t.twoKeys()...)...)
	}
}

func (t *traffic) get(n *Node, key string) {
	if n.Up() && !t.stopped {
		n.send("GET", key).Then(t.notice)
	}
}

// sweep reads every key on one node, to which something has just happened.
func (t *traffic) sweep(n *Node) {
	for _, key := range slices.Concat(t.keys, t.counters) {
		t.get(n, key)
	}
}

func (t *traffic) readBack(r *Request) {
	if r.Outcome != history.Done {
		return
	}
	for _, arg := range r.Args {
		if slices.Contains(t.keys, arg) || slices.Contains(t.counters, arg) {
			t.askAround(arg)
		}
	}
}

// notice looks in a read's reply for values that no read has shown before.
func (t *traffic) notice(r *Request) {
	if !r.OK() {
		return
	}
	lines := strings.Split(r.Reply, "\r\n")
	if r.Args[0] == "MGET" {
		lines = lines[1:]
	}
	for _, key := range r.Args[1:] {
		if lines[0] == "$-1" {
			lines = lines[1:]
			continue
		}
		if fact := fmt.Sprint(key, "=", lines[1]); !t.revealed[fact] {
			t.revealed[fact], t.latest[key] = true, lines[1]
			t.askAround(key)
		}
		lines = lines[2:]
	}
}

func (t *traffic) askAround(key string) {
	for _, n := range t.nodes {
		if t.chance(t.chase) {
			t.get(n, key)
		}
	}
}
