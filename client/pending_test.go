package client

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"
)

// Replies come out of order, twice, and for tags that nobody waits for.
func TestPendingFindsEachCallOnce(t *testing.T) {
	var cn conn
	rng, want := rand.New(rand.NewPCG(1, 1)), map[uint64]*call{}
	for range 20_000 {
		var k *call
		if rng.IntN(10) > 0 {
			k = new(call)
		}
		last := cn.pending.lastTag
		tag := cn.pending.add(k)
		if tag <= last {
			t.Fatalf("tag %d came after %d", tag, last)
		}
		want[tag] = k
		for _, answered := range []uint64{tag - rng.Uint64N(3), tag - rng.Uint64N(3), rng.Uint64N(tag)} {
			if cn.pending.take(answered) != want[answered] {
				t.Fatalf("tag %d has the wrong call", answered)
			}
			delete(want, answered)
		}
	}
	cn.visitPending(func(a *attempt) {
		if tag := a.tag; cn.pending.take(tag) == want[tag] {
			delete(want, tag)
		}
	})
	for tag, k := range want {
		if k != nil {
			t.Fatalf("tag %d was not visited", tag)
		}
	}
}

func TestAttemptsAreLookedAtOnlyIfOneMayHaveEnded(t *testing.T) {
	var cn conn
	start := time.Now()
	visits := func(by time.Duration) (n int) {
		cn.visitIfDue(start.Add(by), func(*attempt) { n++ })
		return n
	}
	first := cn.pending.add(&call{ctx: context.Background(), deadline: start.Add(time.Second)})
	cn.pending.add(&call{ctx: context.Background(), deadline: start.Add(3 * time.Second)})
	if early, due, again := visits(0), visits(time.Second), visits(time.Second); early != 0 || due != 2 || again != 2 {
		t.Errorf("%d visits before the first deadline, and %d and %d at it", early, due, again)
	}
	cn.pending.take(first)
	visits(time.Second)
	if early, due := visits(2*time.Second), visits(3*time.Second); early != 0 || due != 1 {
		t.Errorf("%d visits before the second deadline, and %d at it", early, due)
	}
	cancellable := cn.pending.add(&call{ctx: t.Context(), deadline: start.Add(time.Hour)})
	if n := visits(0); n != 2 {
		t.Errorf("%d visits beside a context that may end", n)
	}
	cn.pending.take(cancellable)
	if n := visits(0); n != 0 {
		t.Errorf("%d visits after it", n)
	}
}

func TestARunOfRefusalsMakesNoGarbage(t *testing.T) {
	cn := newConn(&Client{life: t.Context(), opts: Options{DisableRetries: true}}, "", nil)
	refusal := Reply{Kind: Error, Bytes: []byte("TRYAGAIN the command had no effect: this node has too many writes waiting")}
	var got lastError
	// A larger body keeps the call out of the pool, whose growth would count.
	k := &call{client: cn.client, ctx: context.Background(), handler: &got, mutates: true, deadline: time.Now().Add(time.Hour)}
	k.cmd.body = make([]byte, 0, 2*maxPooledSize)
	garbage := testing.AllocsPerRun(100, func() {
		k.attempts, k.finished = 1, false
		cn.deliver(cn.pending.add(k), refusal)
	})
	if garbage > 0 || got.err != ServerError(refusal.Bytes) {
		t.Errorf("%v allocations for each, which ended in %v", garbage, got.err)
	}
}

type lastError struct{ err error }

func (l *lastError) Handle(_ Reply, err error) { l.err = err }
