package gate

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	ms       = time.Millisecond
	leaseEnd = time.Minute
)

var allKeys = roster.Keys{{}}

// node is an open gate with a clock that a test sets. Keys are single letters.
type node struct {
	*Gate
	now wire.Time
}

func newNode(buckets int) *node {
	n := &node{now: wire.Time{Mono: time.Second, Wall: 1000 * time.Hour}}
	n.Gate = New(func() wire.Time { return n.now }, buckets, 0)
	n.Open(leaseEnd, allKeys)
	return n
}

// colliding has two keys with one hash, for which the letters X and Y stand.
var colliding = map[byte]string{
	'X': "ban:42",
	'Y': "game:___________\xdf\xd4\x6d\xe9\x83\x90\x97\xdb\xc1\x43\x10\xfa\xa8\xeb\xed\x80",
}

func split(letters string) (keys [][]byte, hashes []uint64) {
	for _, letter := range []byte(letters) {
		key := []byte(cmp.Or(colliding[letter], string([]byte{letter})))
		keys, hashes = append(keys, key), append(hashes, Hash(key))
	}
	return keys, hashes
}

func (n *node) stamp(slot wire.Slot, letters string, from wire.Time) *Mark {
	keys, hashes := split(letters)
	return n.Mark(slot, keys, hashes, Stamp{From: from})
}

func (n *node) mark(slot wire.Slot, letters string) *Mark { return n.stamp(slot, letters, wire.Time{}) }

func (n *node) carryOut(m *Mark) {
	n.Reveal(m)
	n.Unmark(m)
}

// later returns a time for a stamp that is yet to take effect.
func (n *node) later() wire.Time { return From(n.now, n.now.Wall+100*ms, 500*ms) }

func (n *node) try(letters string, look func()) Verdict {
	keys, hashes := split(letters)
	return n.Try(n.now, keys, hashes, look)
}

var verdicts = map[Verdict]string{Answered: "answered", Held: "held", Refused: "refused"}

func (n *node) want(t *testing.T, want Verdict, reads ...string) {
	t.Helper()
	for _, letters := range reads {
		looked := false
		if got := n.try(letters, func() { looked = true }); got != want || looked != (want == Answered) {
			t.Errorf("a read of %q is %s (looked: %v), want %s", letters, verdicts[got], looked, verdicts[want])
		}
	}
}

func TestNewGateIsClosed(t *testing.T) {
	n := newNode(1)
	n.Gate = New(n.clock, 1, 0)
	n.want(t, Refused, "a", "ab")
}

func TestLeaseLapsesByTheClockAlone(t *testing.T) {
	n := newNode(1024)
	n.now.Mono = leaseEnd - 1
	n.want(t, Answered, "a", "ab")
	leased := n.Leased(n.now)
	n.now.Mono++
	n.want(t, Refused, "a", "ab")
	if !leased || n.Leased(n.now) {
		t.Error("Leased disagrees with the reads")
	}
}

func TestPermitMustCoverEveryKey(t *testing.T) {
	n := newNode(1024)
	n.Open(leaseEnd, allKeys.Without(roster.Span{Start: "b", End: "c"}))
	n.want(t, Answered, "a", "c", "ac")
	n.want(t, Refused, "b", "ab", "ba")
	n.Close()
	n.want(t, Refused, "a", "ac")
}

func TestMarksHoldOnlyTheirOwnKeys(t *testing.T) {
	for _, buckets := range []int{1, 1024} {
		n := newNode(buckets)
		first, second := n.mark(1, "aab"), n.mark(2, "bc")
		n.want(t, Held, "a", "b", "c", "xa")
		n.want(t, Answered, "x", "xy")
		n.Unmark(first)
		n.want(t, Held, "b", "c")
		n.want(t, Answered, "a")
		n.Unmark(second)
		n.Unmark(nil)
		n.want(t, Answered, "abc")
		for i := range n.words {
			if n.words[i].Load() != 0 {
				t.Errorf("bucket %d of %d is left on the slow path", i, buckets)
			}
		}
	}
}

func TestStampTakesEffectByEitherClockOrWhenExposed(t *testing.T) { // R9
	for name, reach := range map[string]func(*node, *Mark){
		"monotonic": func(n *node, _ *Mark) { n.now.Mono++ },
		"wall":      func(n *node, _ *Mark) { n.now.Wall++ },
		"exposed":   (*node).Expose,
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(1024)
			from := n.later()
			m := n.stamp(1, "a", from)
			n.now = wire.Time{Mono: from.Mono - 1, Wall: from.Wall - 1}
			n.want(t, Answered, "a", "ab")
			reach(n, m)
			n.want(t, Held, "a", "ab")
		})
	}
}

// If the wall clock is set back, a monotonic clock that runs slow must still be in time.
func TestFromAllowsForDrift(t *testing.T) {
	now := wire.Time{Mono: time.Hour, Wall: time.Hour}
	if wait := From(now, now.Wall+400*ms, 500*ms).Mono - now.Mono; wait != 400*ms-200*time.Microsecond {
		t.Errorf("a stop time in 400ms takes effect in %v on the monotonic clock", wait)
	}
}

func TestFrom(t *testing.T) {
	now := wire.Time{Mono: 10, Wall: 1000}
	for stopTime, want := range map[time.Duration]wire.Time{
		0:    {},
		1000: {},
		1020: {Mono: 30, Wall: 1020},
		9000: {Mono: 60, Wall: 9000}, // a fast leader's stamp is cut short
	} {
		if got := From(now, stopTime, 50); got != want {
			t.Errorf("stop time %d: from %v, want %v", stopTime, got, want)
		}
	}
}

func TestUnmarkTellsWhetherAReadCameBy(t *testing.T) {
	n := newNode(1)
	read, unread := n.stamp(1, "ab", n.later()), n.mark(2, "c")
	n.want(t, Answered, "a")
	if !n.Unmark(read) || n.Unmark(unread) {
		t.Error("want only the first write to have met a read")
	}
}

func TestMultiKeyReadIsValidatedAfterItsLook(t *testing.T) {
	for _, c := range []struct {
		name   string
		during func(n *node, stamped *Mark)
		want   Verdict
		looks  int
	}{
		{"a renewal", func(n *node, _ *Mark) { n.Open(2*leaseEnd, allKeys) }, Answered, 1},
		{"a whole write", func(n *node, _ *Mark) { n.Unmark(n.mark(2, "b")) }, Answered, 2},
		{"the start of a write", func(n *node, _ *Mark) { n.mark(2, "b") }, Held, 1},
		{"the start of a stamped write", (*node).Expose, Held, 1},
		{"the start of a snapshot", func(n *node, _ *Mark) { n.Close() }, Refused, 1},
		{"a whole snapshot", func(n *node, _ *Mark) { n.Close(); n.Open(leaseEnd, allKeys) }, Answered, 2},
	} {
		n, looks := newNode(1024), 0
		stamped := n.stamp(1, "a", n.later())
		got := n.try("ab", func() {
			if looks++; looks == 1 {
				c.during(n, stamped)
			}
		})
		if got != c.want || looks != c.looks {
			t.Errorf("%s: %s after %d looks, want %s after %d", c.name, verdicts[got], looks, verdicts[c.want], c.looks)
		}
	}
}

func TestMultiKeyReadGivesUpOnConstantChange(t *testing.T) {
	n := newNode(1024)
	if got := n.try("ab", func() { n.Unmark(n.mark(1, "a")) }); got != Refused {
		t.Errorf("the read is %s, want refused", verdicts[got])
	}
}

// twins are two keys that every write sets to its slot.
type twins struct {
	*node
	values   [2]atomic.Uint64
	revealed atomic.Uint64 // elsewhere, as may happen once a write is marked
	answers  atomic.Uint64
}

func (d *twins) write(slot uint64) {
	set := func() {
		d.values[0].Store(slot)
		runtime.Gosched()
		d.values[1].Store(slot)
	}
	var m *Mark
	switch slot % 3 {
	case 0: // as a snapshot does
		d.Close()
		set()
		d.Open(leaseEnd, allKeys)
		return
	case 1:
		m = d.stamp(wire.Slot(slot), "ab", d.later())
	default:
		m = d.mark(wire.Slot(slot), "ab")
		d.revealed.Store(slot)
	}
	runtime.Gosched()
	d.Reveal(m)
	set()
	d.Unmark(m)
}

func (d *twins) read(t *testing.T, letters string) {
	keys, hashes := split(letters)
	revealed, done := d.revealed.Load(), make(chan bool, 1)
	var seen [2]uint64
	d.Hold(keys, hashes, func() {
		for i, key := range keys {
			seen[i] = d.values[key[0]-'a'].Load()
			runtime.Gosched() // so that a write gets in between, even on one core
		}
	}, func(answered bool) { done <- answered })
	if !<-done {
		return
	}
	if seen[0] < revealed {
		t.Errorf("a read of %q saw %d after %d was revealed", letters, seen[0], revealed)
	}
	if len(keys) == 2 {
		if d.answers.Add(1); seen[0] != seen[1] {
			t.Errorf("a read of %q saw half a write: %v", letters, seen)
		}
	}
}

func TestConcurrentReadsAreNeitherTornNorStale(t *testing.T) {
	d := &twins{node: newNode(1024)}
	var stop atomic.Bool
	var readers sync.WaitGroup
	for _, letters := range []string{"ab", "ba", "ab", "a", "b"} {
		readers.Go(func() {
			for !stop.Load() {
				d.read(t, letters)
				runtime.Gosched()
			}
		})
	}
	for slot := uint64(1); !t.Failed() && (slot < 5000 || d.answers.Load() < 500); slot++ {
		d.write(slot)
		d.Resume()
		for range slot % 8 { // lulls of varied length, in which reads get through
			runtime.Gosched()
		}
	}
	stop.Store(true)
	readers.Wait() // hangs if a held read is never resumed
}

// readPaths are the ways in which a read is decided without waiting.
func readPaths() map[string]func() {
	paths := map[string]func(){}
	for name, letters := range map[string]string{"clear": "a", "held": "m", "stamped": "s", "refused": "z", "eight keys": "abcdefgh"} {
		n := newNode(1 << 16)
		n.Open(leaseEnd, allKeys.Without(roster.Span{Start: "x", End: "zz"}))
		n.mark(1, "m")
		n.stamp(2, "s", n.later())
		keys, hashes := split(letters)
		paths["Try/"+name] = func() { n.Try(n.now, keys, hashes, func() {}) }
		if len(keys) == 1 {
			paths["Admit/"+name] = func() { n.Admit(n.now, keys[0], hashes[0]) }
		}
	}
	return paths
}

func TestReadsDoNotAllocate(t *testing.T) {
	for name, read := range readPaths() {
		if allocs := testing.AllocsPerRun(100, read); allocs != 0 {
			t.Errorf("%s: %v allocations", name, allocs)
		}
	}
}

func BenchmarkRead(b *testing.B) {
	paths := readPaths()
	for _, name := range []string{"Admit/clear", "Admit/stamped", "Try/clear", "Try/eight keys"} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			read := paths[name]
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					read()
				}
			})
		})
	}
}

func BenchmarkMarkAndUnmark(b *testing.B) {
	n := newNode(1 << 16)
	keys := make([][]byte, 4096)
	hashes := make([]uint64, len(keys))
	for i := range keys {
		keys[i] = fmt.Append(nil, i)
		hashes[i] = Hash(keys[i])
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i = (i + 1) % len(hashes) {
		n.Unmark(n.Mark(1, keys[i:i+1], hashes[i:i+1], Stamp{}))
	}
}

// A flood on one key once left a tail whose overwriting stopped the protocol's loop for minutes.
func TestOverwritingALongTailTakesLinearTime(t *testing.T) {
	const tail = 500_000
	const patience = 30 * time.Second // a hundred times what it takes, and a fraction of what it took
	for _, over := range []string{"a", "b"} {
		n, marks, start := newNode(1024), make([]*Mark, tail), time.Now()
		for i := range marks {
			marks[i] = n.mark(wire.Slot(i+1), "a")
		}
		for i, old := range marks {
			// Every other write is the same as before.
			marks[i] = n.mark(wire.Slot(i+1), []string{"a", over}[i%2])
			if n.Unmark(old); time.Since(start) > patience {
				t.Fatalf("only %d slots of %d were overwritten in %v", i, tail, patience)
			}
		}
		for _, m := range marks {
			n.want(t, Held, over)
			n.Unmark(m)
		}
		n.want(t, Answered, "a", "b")
	}
}

// With a mark for each mention, taking the old ones from under the new took quadratic time.
func TestAKeyThatAWriteNamesManyTimesIsMarkedOnce(t *testing.T) {
	n := newNode(1024)
	letters := strings.Repeat("ab", 10_000)
	old := n.mark(1, letters)
	again := n.mark(1, letters)
	id := n.id([]byte("a"))
	if k := n.shard(id).keys.Get(id); len(k.marks)+len(k.later) != 2 {
		t.Fatalf("two writes left %d marks on a key", len(k.marks)+len(k.later))
	}
	n.Unmark(old)
	n.want(t, Held, "a", "b")
	n.carryOut(again)
	n.want(t, Answered, "a", "b", "ab")
}

func TestMarksKeepTheirOrderHoweverTheyComeAndGo(t *testing.T) {
	n, dice := newNode(1), rand.New(rand.NewPCG(1, 2))
	id := n.id([]byte("a"))
	var marks []*Mark
	for range 20_000 {
		if i := dice.IntN(12); i < len(marks) {
			n.Unmark(marks[i])
			marks = slices.Delete(marks, i, i+1)
		} else {
			marks = append(marks, n.stamp(wire.Slot(1+dice.IntN(10)), "a", []wire.Time{{}, n.later()}[dice.IntN(2)]))
		}
		var oldest, newest wire.Slot
		for _, m := range marks {
			if oldest = min(cmp.Or(oldest, m.slot), m.slot); m.From.Mono == 0 {
				newest = max(newest, m.slot)
			}
		}
		k := n.shard(id).keys.Get(id)
		if (k == nil) != (len(marks) == 0) || k != nil && k.marks[0].slot != oldest || k.newest(n.now, nil) != newest {
			t.Fatalf("the key is %+v, want %d marks from slot %d, and %d the newest in effect", k, len(marks), oldest, newest)
		}
	}
}
