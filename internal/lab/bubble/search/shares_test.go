package search

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble/cluster"
	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/config"
)

// These seeds have nodes with shares, whose tables and windows are so small that they turn over all the time. Beside the
// other seeds' faults and applications, disks stall, appliers are starved, and applications use many keys and delete them all now and then.
func TestSeedsWithShares(t *testing.T) { playSeeds(t, (*seeds+3)/4, newRunWithShares) }

// coldKeys are written so seldom that they leave the tables. Every node stores the common ones.
var coldKeys = func() (keys []string) {
	for i := range 300 {
		keys = append(keys, fmt.Sprint([]string{"cold:", "cold:", "cold:", "bull:"}[i%4], i))
	}
	return keys
}()

func newRunWithShares(t *testing.T, seed uint64) *run {
	r := newRun(t, seed)
	random, bound := r.random, pick(r.random, 0, 2*time.Millisecond)
	options := cluster.Options{Readers: []string{"a", "a", "d", "e"}, RoundTrip: pick(random, 40*time.Millisecond, 90*time.Millisecond)}
	shares := []string{"all", "all", "all", "1/2", "2/2", "none", pick(random, "none", "1/2")}
	if seed%3 == 0 { // No node has every key.
		options.Readers, shares = []string{"a", "b", "c", "d"}, []string{"1/2", "1/2", "1/2", "2/2", "2/2", "2/2", "none"}
	}
	probe := node.Probe{TableSize: pick[int64](random, 256<<10, 512<<10), WindowHalf: pick(random, 16<<10, 64<<10)}
	options.File = func(file *config.Cluster) {
		file.MaxClockOffset = bound
		for i, text := range shares {
			file.Nodes[i].Share, _ = share.Parse(text)
		}
	}
	r.fills = new(fills)
	options.Node = func(o *node.Options) {
		o.Skew, o.Probe = skewOf(seed, o.Name, bound), probe
		o.Probe.StepTime, o.Probe.Filled = r.stepTimeAt(o.Name), r.fills.noteAt(o.Name)
		o.Log = slog.New(forkAlarm{o.Log.Handler(), r})
	}
	t.Logf("the shares are %v, with readers in %v, %v apart; clocks within %v", shares, options.Readers, options.RoundTrip, bound)
	r.start(options)
	for _, region := range []string{"a", "b", "c", "d"} { // Writes overtake the answers that keepers send so far.
		r.Network.SetRoundTrip("e", region, 200*time.Millisecond)
	}

	for i, n := range r.Nodes {
		habits := []habit{roaming}
		if shares[i] != "all" {
			r.withShares, habits = append(r.withShares, n), []habit{roaming, browsing}
		}
		for _, kind := range slices.Repeat(habits, map[string]int{"d": 4, "e": 6}[n.Region]+1) {
			r.addApp("go-redis at "+n.Name, r.withoutRetries(n.Client), kind)
		}
		if shares[i] != "all" && shares[i] != "none" {
			r.keepers = append(r.keepers, keeper{n, r.newApp("go-redis at "+n.Name, r.withoutRetries(n.Client), flushing)})
		}
	}
	r.addApp("go-redis at "+r.Nodes[1].Name, r.withoutRetries(r.Nodes[1].Client), flushing)
	return r
}

// A keeper is a node that stores a share, with an application that works only while that node's disk stalls.
type keeper struct {
	*cluster.Node
	app *app
}

// playStalls stalls the disk of one keeper, and starves the appliers of a node with a share and of region d. Their keepers are then ahead of them.
func (r *run) playStalls() {
	stalled, starved, length := pick(r.random, r.keepers...), pick(r.random, r.withShares...), 3*time.Second+upTo(r.random, 3*time.Second)
	r.note("stall the disk of %s, and starve the appliers of %s and region d, for %v", stalled.Name, starved.Name, length.Round(time.Millisecond))
	stalled.Host.SetSyncTime(length)
	r.starved.Store(starved)
	var sweeping sync.WaitGroup
	defer sweeping.Wait()
	sweeping.Go(stalled.app.sweep)
	time.Sleep(length)
	stalled.Host.SetSyncTime(0)
	r.starved.Store(nil)
}

func (r *run) stepTimeAt(name string) func() time.Duration {
	return func() time.Duration {
		if n := r.starved.Load(); n != nil && (n.Name == name || strings.HasPrefix(name, "d-")) {
			return 700 * time.Millisecond
		}
		return 0
	}
}

// A forkAlarm fails the test as soon as nodes differ. The one that is outvoted stops, and its log could not be judged.
type forkAlarm struct {
	slog.Handler
	run *run
}

func (a forkAlarm) Handle(ctx context.Context, record slog.Record) error {
	if strings.Contains(record.Message, "has forked") {
		a.run.t.Errorf("%v: wrong answer: %s", time.Duration(a.run.record.now()), record.Message)
	}
	return a.Handler.Handle(ctx, record)
}

// roam writes cold keys. Some of its commands need their old values.
func (a *app) roam() {
	var commands [][]string
	for range 1 + a.random.IntN(12) {
		a.writes++
		key, unique := pick(a.random, coldKeys...), strconv.Itoa(100*a.writes+a.id)
		commands = append(commands, pick(a.random,
			[]string{"SET", key, unique}, []string{"SET", key, unique, "GET"}, []string{"SET", key, unique, "NX"},
			[]string{"DEL", key, fmt.Sprint("absent:", unique)}, a.readCold(),
		))
	}
	a.send(commands...)
}

func (a *app) readCold() []string {
	read := []string{"MGET"}
	for range 10 {
		read = append(read, pick(a.random, coldKeys...))
	}
	return read
}

func (a *app) browse() {
	a.send(a.readCold())
	a.crowd()
}

// crowd looks up long keys that never exist, off the record, so that its node evicts.
func (a *app) crowd() {
	lookUp := []string{"MGET"}
	for range 8 {
		lookUp = append(lookUp, fmt.Sprintf("%03000d", a.random.Uint64()))
	}
	a.library.send([][]string{lookUp})
}

// sweep flushes, makes its node evict, and reads every cold key there. A disk that has stalled still has the old ones.
func (a *app) sweep() {
	a.flush()
	for range 3 {
		for range 20 {
			a.crowd()
		}
		a.send(append([]string{"MGET"}, coldKeys...))
	}
}

// flush then gives most cold keys a value again.
func (a *app) flush() {
	a.send([]string{"FLUSHALL"})
	a.writes++
	refill := []string{"MSET"}
	for _, i := range a.random.Perm(len(coldKeys))[len(coldKeys)/4:] {
		refill = append(refill, coldKeys[i], strconv.Itoa(100*a.writes+a.id))
	}
	a.send(refill)
}

// A fill is what a node had for a key just after a keeper's answer. A client seldom sees one that is too new,
// since the gate holds the reads of a key that is being written. So the fills are judged too.
type fill struct {
	node, key, value string
	first, last      uint64
}

type fills struct {
	mu  sync.Mutex
	all []fill
}

func (f *fills) noteAt(name string) func(key, record []byte, first, last uint64) {
	return func(key, record []byte, first, last uint64) {
		if !slices.Contains(coldKeys, string(key)) && !slices.Contains(registers, string(key)) {
			return
		}
		value := encode(nil)
		if len(record) > 0 {
			value = encode(string(record[1:])) // One byte gives its type.
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.all = append(f.all, fill{name, string(key), value, first, last})
	}
}

// judgeFills holds each to the key's values in the log.
func (r *run) judgeFills(log []history.Entry) (areRight bool) {
	r.fills.mu.Lock()
	defer r.fills.mu.Unlock()
	open := slices.SortedFunc(slices.Values(r.fills.all), func(a, b fill) int { return int(a.first) - int(b.first) })
	r.note("keepers have given %d values", len(open))
	if len(open) == 0 {
		r.t.Error("no node has taken a value from a keeper")
	}
	data := history.Consumer{Store: history.Store{}}
	valueOf := func(key string) string {
		reply, err := data.Store.Do([]string{"GET", key})
		r.check(err)
		return reply
	}
	var begun []fill
	wrong := 0
	for isLast := false; !isLast; {
		for ; len(open) > 0 && open[0].first <= data.Position; open = open[1:] {
			begun = append(begun, open[0])
		}
		isLast = int(data.Position) == len(log)
		begun = slices.DeleteFunc(begun, func(f fill) bool {
			value := valueOf(f.key)
			if value != f.value && f.last > data.Position && !isLast {
				return false
			}
			if value != f.value {
				if wrong++; wrong == 1 {
					r.note("%s has taken %q for %s at position %d, where that has %q", f.node, f.value, f.key, f.first, value)
				}
			}
			return true
		})
		if !isLast {
			r.check(data.Apply(log[data.Position]))
		}
	}
	if wrong > 0 {
		r.t.Errorf("%v: wrong answer: %d values from keepers were too old or too new", time.Duration(r.record.now()), wrong)
	}
	return wrong == 0
}
