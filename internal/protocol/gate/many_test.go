package gate

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func (n *node) chained(slot wire.Slot, letters string, chain uint32, from wire.Time) *Mark {
	keys, hashes := split(letters)
	return n.Mark(slot, keys, hashes, Stamp{From: from, Chain: chain})
}

// In each case a read of "abc" waits for slot 2, which is on chain 1 and writes a.
// By the time that is carried out, a later write to a is in effect.
func TestMultiKeyReadOfBusyKeys(t *testing.T) {
	var now wire.Time
	for _, c := range []struct {
		name      string
		meanwhile func(n *node)
		want      Verdict // Held if it had to start afresh
	}{
		{"the others are quiet", func(*node) {}, Answered},
		{"the lease lapses and returns", func(n *node) { n.Open(0, nil); n.Open(leaseEnd, allKeys) }, Answered},
		{"an earlier write on the chain is carried out", func(n *node) { n.carryOut(n.chained(1, "b", 1, now)) }, Answered},
		{"a later write on the chain takes effect", func(n *node) { n.chained(4, "b", 1, now) }, Answered},
		{"a write off the chain is yet to take effect", func(n *node) { n.chained(4, "b", 2, n.later()) }, Answered},
		{"an earlier write is not carried out", func(n *node) { n.chained(1, "b", 1, now) }, Held},
		{"a write on no chain is carried out", func(n *node) { n.carryOut(n.mark(4, "b")) }, Held},
		{"a write on another chain is carried out", func(n *node) { n.carryOut(n.chained(4, "b", 2, now)) }, Held},
		{"one on no chain, then one on the chain", func(n *node) { n.carryOut(n.mark(1, "b")); n.carryOut(n.chained(1, "b", 1, now)) }, Held},
		{"a write on no chain takes effect", func(n *node) { n.mark(4, "b") }, Held},
		{"one on no chain takes effect before one on the chain", func(n *node) { n.mark(4, "b"); n.chained(5, "b", 1, now) }, Held},
		{"a snapshot is installed", func(n *node) { n.Close(); n.Open(leaseEnd, allKeys) }, Held},
		{"the lease lapses", func(n *node) { n.Open(0, nil) }, Refused},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newNode(1024)
			awaited := n.chained(2, "a", 1, now)
			r := n.hold("abc")
			n.chained(3, "a", 1, now)
			c.meanwhile(n)
			n.carryOut(awaited)
			r.want(t, c.want)
		})
	}
}

func TestOneBusyKeyNeedsNoChain(t *testing.T) {
	n := newNode(1024)
	m := n.mark(1, "a")
	r := n.hold("aba")
	n.mark(2, "a")
	n.carryOut(m)
	r.want(t, Answered)
}

// The write to Y may be later in the log than the second one to X, although it was carried out first.
func TestKeysWithOneHashAreNotOneBusyKey(t *testing.T) {
	n := newNode(1024)
	m := n.mark(1, "X")
	r := n.hold("XY")
	n.mark(2, "X")
	n.carryOut(n.mark(3, "Y"))
	n.carryOut(m)
	r.want(t, Held)
}

func TestACrowdOfReadsIsResumedOverSeveralRounds(t *testing.T) {
	n := newNode(1024)
	m := n.mark(1, "a")
	var last *read
	for range mostResumed + 1 {
		last = n.hold("a")
	}
	n.carryOut(m)
	more := n.Resume()
	last.want(t, Held)
	if !more || n.Resume() {
		t.Error("want work for one more round")
	}
	last.want(t, Answered)
}

// BenchmarkHotKey has 100 reads to each write of one key, which has 250 writes in
// flight and 60 of them in effect. It includes resuming the reads.
func BenchmarkHotKey(b *testing.B) {
	n := newNode(1024)
	keys, hashes := split("a")
	var marks []*Mark
	for i := 0; b.Loop(); i++ {
		if i%100 == 0 {
			n.now.Mono, n.now.Wall = n.now.Mono+ms, n.now.Wall+ms
			n.Open(n.now.Mono+leaseEnd, allKeys)
			if marks = append(marks, n.stamp(wire.Slot(i+1), "a", From(n.now, n.now.Wall+190*ms, 500*ms))); len(marks) > 250 {
				n.carryOut(marks[0])
				marks = marks[1:]
			}
			n.Resume()
		}
		if n.Try(n.now, keys, hashes, func() {}) == Held {
			n.Hold(keys, hashes, func() {}, func(bool) {})
		}
	}
}
