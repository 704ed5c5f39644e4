package gate

import (
	"cmp"
	"fmt"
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
	n.Gate = New(func() wire.Time { return n.now }, buckets)
	n.Open(leaseEnd, allKeys)
	return n
}

// colliding has two keys with one Hash, for which the letters X and Y stand.
var colliding = map[byte]string{
	'X': "ban:42",
	'Y': "game:___________\xdf\xd4\x6d\xe9\x83\x90\x97\xdb\xc1\x43\x10\xfa\xa8\xeb\xed\x80",
}

func split(letters string) (keys [][]byte) {
	for _, letter := range []byte(letters) {
		keys = append(keys, []byte(cmp.Or(colliding[letter], string([]byte{letter}))))
	}
	return keys
}

func (n *node) stamp(slot wire.Slot, letters string, from wire.Time) *Mark {
	return n.Mark(slot, split(letters), Stamp{From: from})
}

func (n *node) mark(slot wire.Slot, letters string) *Mark { return n.stamp(slot, letters, wire.Time{}) }

// apply runs the log through a slot.
func (n *node) apply(slot wire.Slot) {
	n.Start(slot)
	n.Finish(slot)
}

// write receives and applies the next slot.
func (n *node) write(letters string) {
	slot := n.applied.load() + 1
	n.mark(slot, letters)
	n.apply(slot)
}

// later returns a time for a stamp that is yet to take effect.
func (n *node) later() wire.Time { return From(n.now, n.now.Wall+100*ms, 500*ms) }

func (n *node) try(letters string, look func()) Verdict {
	return n.Try(n.now, split(letters), blind(look))
}

// blind returns a Look that meets no deadline.
func blind(look func()) Look {
	return func(wire.Time) Sight {
		look()
		return Sight{}
	}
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
	n.Gate = New(n.clock, 1)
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
		n.mark(1, "aabX")
		n.mark(2, "bc")
		n.want(t, Held, "a", "b", "c", "xa", "X")
		n.want(t, Answered, "x", "xy", "Y")
		n.apply(1)
		n.want(t, Held, "b", "c")
		n.want(t, Answered, "a")
		n.apply(2)
		n.want(t, Answered, "abc")
	}
}

func TestStampTakesEffectByEitherClockOrWhenExposed(t *testing.T) { // R9
	for name, reach := range map[string]func(*node, *Mark){
		"monotonic": func(n *node, _ *Mark) { n.now.Mono++ },
		"wall":      func(n *node, _ *Mark) { n.now.Wall++ },
		"exposed":   (*node).Expose,
		"started":   func(n *node, _ *Mark) { n.Start(1) },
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

func TestMetTellsWhichKeysAReadCameBy(t *testing.T) {
	n := newNode(1)
	read := n.stamp(1, "aabc", n.later())
	unread := n.mark(2, "d")
	n.want(t, Answered, "b")
	n.apply(2)
	if got := fmt.Sprintf("%s %s", n.Met(read, split("aabc")), n.Met(unread, split("d"))); got != "[b] []" {
		t.Errorf("reads met %s, want only b", got)
	}
}

// readPaths are the ways in which a read is decided without waiting.
func readPaths() map[string]func() {
	paths := map[string]func(){}
	for name, letters := range map[string]string{"clear": "a", "held": "m", "stamped": "s", "refused": "z", "eight keys": "abcdefgh"} {
		n := newNode(1 << 16)
		n.Open(leaseEnd, allKeys.Without(roster.Span{Start: "x", End: "zz"}))
		n.mark(1, "m")
		n.stamp(2, "s", n.later())
		keys := split(letters)
		paths[name] = func() { n.Try(n.now, keys, NoLook) }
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
	for _, name := range []string{"clear", "stamped", "eight keys"} {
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
