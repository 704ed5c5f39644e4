package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/sys/clock"
)

// prefixes are the key ranges that the workload uses and roster faults pin.
var prefixes = []string{"verify:a:", "verify:b:", "verify:c:"}

const (
	keysPerPrefix = 3 // in one window; the last is a counter
	opsPerWindow  = 3000
	maxAttempts   = 4 // under one ONCE token
	loadKeys      = 10_000
)

// lanes maps a draw to one of the windows that are open at once. The first is
// fought over, and the last is quiet enough for reads that are not held.
var lanes = []int{0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 3}

// keyspace names one run's keys, so that runs on one cluster do not meet.
type keyspace string

func (s keyspace) key(window, index int) string {
	return s.stem(window, prefixes[index/keysPerPrefix]) + strconv.Itoa(index%keysPerPrefix)
}

// stem returns how a window's keys in one range begin.
func (s keyspace) stem(window int, prefix string) string {
	return fmt.Sprintf("%s%s:%d:", prefix, s, window)
}

// windowOf returns the window of the first key that a command names.
func (s keyspace) windowOf(args []string) (window int, ok bool) {
	if len(args) < 2 {
		return 0, false
	}
	parts := strings.Split(args[1], ":")
	if len(parts) != 5 || parts[2] != string(s) {
		return 0, false
	}
	window, err := strconv.Atoi(parts[3])
	return window, err == nil
}

// window is one that still takes writes.
type window struct {
	number, ops int
	// seen holds the value last read from each key, for compare-and-set.
	seen []atomic.Pointer[string]
}

// A workload draws the recorded traffic. What happens upon a reply is drawn beforehand.
type workload struct {
	mu      sync.Mutex
	keys    keyspace
	random  *rand.Rand
	clients []*client
	open    map[int]*window // by lane
	windows int             // how many were ever opened
	serial  int             // makes each value and token unique
	counts  bool            // whether to send DBSIZE, which can be judged only by a log that is read from its start
}

// pace calls send, which returns how many requests it made, often enough to make
// rate requests a second, whatever becomes of them.
func pace(ctx context.Context, rate int, send func() int) {
	start := time.Now()
	for sent := 0; clock.Sleep(ctx, time.Millisecond); {
		for sent < int(time.Since(start).Seconds()*float64(rate)) {
			sent += send()
		}
	}
}

// burst sends a few requests about one window down one connection.
func (w *workload) burst() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	c, size := pick(w.random, w.clients), 1+w.random.IntN(3)
	if w.windows > 0 && w.random.IntN(10) == 0 {
		// Old keys are where a node that came back with a bad disk would show it.
		old := w.random.IntN(w.windows)
		c.submit(request{window: old, args: []string{"GET", w.keys.key(old, w.random.IntN(len(prefixes)*keysPerPrefix))}})
		return 1
	}
	win := w.window(pick(w.random, lanes))
	win.ops += size
	for range size {
		if w.random.IntN(4) == 0 {
			w.write(c, win)
		} else {
			c.submit(w.read(win))
		}
	}
	return size
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (w *workload) window(lane int) *window {
	if win := w.open[lane]; win == nil || win.ops >= opsPerWindow {
		w.open[lane] = &window{number: w.windows, seen: make([]atomic.Pointer[string], len(prefixes)*keysPerPrefix)}
		w.windows++
	}
	return w.open[lane]
}

func (w *workload) read(win *window) request {
	index := w.random.IntN(len(win.seen))
	key, other := w.keys.key(win.number, index), w.keys.key(win.number, w.random.IntN(len(win.seen)))
	switch w.random.IntN(10) {
	case 0:
		return request{window: win.number, args: []string{"EXISTS", key}}
	case 1, 2:
		return request{window: win.number, args: []string{"MGET", key, other}}
	}
	return request{win.number, []string{"GET", key}, func(got reply) {
		if !got.isError() && got.text != "" {
			win.seen[index].Store(&got.text)
		}
	}}
}

func (w *workload) write(c *client, win *window) {
	r := request{window: win.number, args: w.writeCommand(win)}
	if w.random.IntN(3) == 0 {
		// A read elsewhere, the moment the write is acknowledged, is the likeliest
		// one to be stale.
		readBack, elsewhere := request{window: win.number, args: []string{"GET", r.args[1]}}, pick(w.random, w.clients)
		r.then = func(got reply) {
			if history.OutcomeOf(got.raw) == history.Done {
				elsewhere.submit(readBack)
			}
		}
	}
	if w.random.IntN(3) == 0 {
		r.args = w.underOnce(r.args)
		if w.random.IntN(5) == 0 {
			pick(w.random, w.clients).submit(r) // an impatient client's second copy
		}
		for range maxAttempts - 1 {
			r = retried(r, pick(w.random, w.clients), w.random.IntN(10) == 0)
		}
	}
	c.submit(r)
}

// underOnce gives the write that was last drawn a token.
func (w *workload) underOnce(args []string) []string {
	return append([]string{"ONCE", fmt.Sprintf("%s-%d", w.keys, w.serial)}, args...)
}

func (w *workload) newValue() string {
	w.serial++
	return fmt.Sprint("v", w.serial)
}

// retried returns a request like r, but that sends r through another client if
// it fails, or in any case if its answer is to count as lost.
func retried(r request, through *client, loseAnswer bool) request {
	first := r
	first.then = func(got reply) {
		if loseAnswer || history.OutcomeOf(got.raw) != history.Done {
			through.submit(r)
		} else {
			r.answer(got)
		}
	}
	return first
}

func (w *workload) writeCommand(win *window) []string {
	value := w.newValue()
	register := func() int { return w.random.IntN(len(prefixes))*keysPerPrefix + w.random.IntN(keysPerPrefix-1) }
	index := register()
	key, other := w.keys.key(win.number, index), w.keys.key(win.number, register())
	counter := w.keys.key(win.number, w.random.IntN(len(prefixes))*keysPerPrefix+keysPerPrefix-1)
	seen := "none"
	if s := win.seen[index].Load(); s != nil {
		seen = *s
	}
	return pick(w.random, [][]string{
		{"SET", key, value}, {"SET", key, value}, {"SET", key, value, "GET"},
		{"SET", key, value, "NX"}, {"SET", key, value, "XX"},
		{"SET", key, value, "IFEQ", seen}, {"SET", key, value, "IFEQ", seen},
		{"MSET", key, value, other, value}, {"MSET", key, value, other, value},
		{"SET", key, value, "PX", w.lifetime()}, {"SET", key, value, "NX", "PX", w.lifetime()},
		{"PEXPIRE", key, w.lifetime()}, {"GETEX", key, "PERSIST"},
		{"DEL", key}, {"DELIFEQ", key, seen},
		{"INCR", counter}, {"INCRBY", counter, strconv.Itoa(w.serial)},
	})
}

// backgroundLoad returns a sender for pace. Its traffic is not recorded: it
// keeps queues, batches and disks busy.
func backgroundLoad(random *rand.Rand, clients []*client) func() int {
	value := strings.Repeat("x", 64)
	return func() int {
		key := fmt.Sprintf("%sload:%d", pick(random, prefixes), random.IntN(loadKeys))
		args := []string{"GET", key}
		if random.IntN(10) == 0 {
			args = []string{"SET", key, value}
		}
		pick(random, clients).submit(request{window: unrecorded, args: args})
		return 1
	}
}
