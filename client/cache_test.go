package client

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/sys/clock"
)

func startLenders(t testing.TB, regions ...string) *fakeserver.Cluster {
	cluster := fakeserver.Start(t, regions...)
	cluster.Lends.Store(true)
	return cluster
}

// repeatUntil has a deadline only to end a test that hangs.
func repeatUntil(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); {
		if time.Now().After(deadline) {
			t.Fatal("it never happened that", what)
		}
	}
}

// awaitHit repeats a read until the cache answers it.
func awaitHit(t testing.TB, c *Client, name string, args ...string) (reply Reply) {
	t.Helper()
	repeatUntil(t, fmt.Sprint(name, args, " was a hit"), func() bool {
		before := c.CacheStats().Hits
		var err error
		if reply, err = c.Do(t.Context(), name, args...); err != nil {
			t.Fatal(err)
		}
		return c.CacheStats().Hits > before
	})
	return reply
}

func TestHitsAreLikeTheNodesReplies(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, ctx := connect(t, startLenders(t, "a", "a"), Options{ConnsPerNode: 2}), t.Context()
		if err := errors.Join(c.Set(ctx, "k", []byte("v")), c.Set(ctx, "empty", nil)); err != nil {
			t.Fatal(err)
		}
		want, err := c.Do(ctx, "MGET", "k", "empty", "none")
		expect(t, want)(awaitHit(t, c, "MGET", "k", "empty", "none"), err)
		for key, want := range map[string][]byte{"k": []byte("v"), "empty": {}, "none": nil} {
			awaitHit(t, c, "GET", key)
			for range 2 {
				value, found, err := c.Get(ctx, key)
				expect(t, want)(value, err)
				expect(t, want != nil)(found, err)
				clear(value) // It is the caller's own.
			}
		}
		cancelled, cancel := context.WithCancel(ctx)
		cancel()
		if _, _, err := c.Get(cancelled, "k"); !errors.Is(err, context.Canceled) {
			t.Errorf("a cancelled read got %v", err)
		}
		c.Close()
		if _, _, err := c.Get(ctx, "k"); !errors.Is(err, ErrClosed) {
			t.Errorf("a closed client gave %v", err)
		}
	})
}

func TestQueueAllTakesHitsMissesAndWritesTogether(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connect(t, startLenders(t, "a"), Options{Timeout: time.Minute})
		expect(t, true)(c.SetIfAbsent(t.Context(), "k", []byte("v")))
		awaitHit(t, c, "MGET", "none", "k")
		commands := []*Command{newCommand("GET", "k"), newCommand("GET", "new"), newCommand("MGET", "none", "k"), newCommand("PING")}
		var requests []Request
		for i := range 3 * batchSize {
			requests = append(requests, Request{*commands[i%len(commands)], make(waiter, 1)})
		}
		requests = append(requests, Request{*newCommand("DEL", "other"), make(waiter, 1)})
		c.QueueAll(t.Context(), requests)
		c.Flush()
		for _, r := range requests {
			got := <-r.Handler.(waiter) // within the client's Timeout
			want, err := c.Run(t.Context(), &r.Command)
			expect(t, want)(got.reply, errors.Join(got.err, err))
		}
		value, _, err := c.AppendGet(t.Context(), []byte("a"), "k")
		expect(t, "av")(string(value), err)
	})
}

func TestCachedReadsSeeAnotherClientsWrites(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := startLenders(t, "a", "a")
		reader, writer := connect(t, cluster, Options{}), connect(t, cluster, Options{Timeout: time.Minute})
		var acknowledged atomic.Int64
		ctx, stop := context.WithCancel(t.Context())
		var reading sync.WaitGroup
		defer reading.Wait()
		defer stop()
		reading.Go(func() {
			for ctx.Err() == nil {
				least := acknowledged.Load()
				value, _, err := reader.Get(ctx, "n")
				if got, _ := strconv.ParseInt(string(value), 10, 64); err == nil && got < least {
					t.Errorf("read %d after %d was acknowledged", got, least)
					return
				}
				time.Sleep(100 * time.Microsecond)
			}
		})
		for n := range int64(4) {
			awaitHit(t, reader, "GET", "n")
			expect(t, n+1)(writer.IncrBy(ctx, "n", 1))
			acknowledged.Store(n + 1)
			expect(t, fmt.Sprint(n+1))(string(awaitHit(t, reader, "GET", "n").Bytes), nil)
		}
	})
}

func TestAnIdleClientStopsRenewing(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := connect(t, startLenders(t, "a"), Options{})
		awaitHit(t, c, "GET", "k")
		repeatUntil(t, "the renewals ended", func() bool {
			time.Sleep(10 * time.Millisecond)
			return !c.conns()[0].parent.isAsking.Load()
		})
		awaitHit(t, c, "GET", "k")
	})
}

func TestARefusedSubLeaseTellsThatANodeHasLostItsLease(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := startLenders(t, "a", "b")
		c := connect(t, cluster, Options{HedgeAfter: time.Minute, Timeout: time.Minute})
		awaitHit(t, c, "GET", "k")
		cluster.Nodes[0].SetHook(func(args []string, run func() string) string {
			if slices.Contains(args, "k") {
				return run()
			}
			return fakeserver.Withhold // INFO too
		})
		cluster.Nodes[0].Unleased.Store(true)
		var reader sync.WaitGroup
		t.Cleanup(reader.Wait)
		reader.Go(func() { // A cache that is not read asks for no sub-lease, as after a stall of this process.
			for clock.Sleep(t.Context(), time.Millisecond) {
				_, _, _ = c.Get(t.Context(), "k")
			}
		})
		expect(t, [][]byte{nil})(c.MGet(t.Context(), "other"))
	})
}

func TestAClientSaysWhyItCannotCache(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connect(t, fakeserver.Start(t, "a"), Options{})
		repeatUntil(t, "it gave the node's reason", func() bool {
			expect(t, [][]byte{nil})(c.MGet(t.Context(), "k"))
			return c.CacheStats().WhyIdle == "this cluster does not lend"
		})
		expect(t, uint64(0))(c.CacheStats().Hits, nil)
	})
}

func TestNoSubLeaseIsAskedOfAnotherRegionOrWithoutACache(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for region, opts := range map[string]Options{"a": {DisableCache: true}, "b": {}} {
			cluster := startLenders(t, region)
			c := connect(t, cluster, opts)
			for range 200 {
				expect(t, [][]byte{nil})(c.MGet(t.Context(), "k"))
			}
			expect(t, int64(0))(cluster.Nodes[0].Renewals.Load(), nil)
		}
	})
}

// A chain sends its command again from each reply.
type chain struct {
	client  *Client
	cmd     *Command
	left    int
	deepest int // frames of the stack
	done    chan struct{}
}

func (c *chain) Handle(Reply, error) {
	if c.left%1000 == 0 {
		c.deepest = max(c.deepest, runtime.Callers(0, make([]uintptr, 1<<17)))
	}
	if c.left--; c.left < 0 {
		close(c.done)
		return
	}
	c.client.Send(context.Background(), c.cmd, c)
}

func TestAHandlerThatSendsAgainDoesNotFillTheStack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := connect(t, startLenders(t, "a"), Options{})
		awaitHit(t, c, "GET", "k")
		reads := &chain{client: c, cmd: newCommand("GET", "k"), left: 50_000, done: make(chan struct{})}
		reads.Handle(Reply{}, nil)
		select {
		case <-reads.done:
		case <-time.After(2 * time.Minute):
			t.Fatal("the chain did not end")
		}
		if reads.deepest > 50_000 {
			t.Errorf("the stack had %d frames", reads.deepest)
		}
	})
}

type discard struct{}

func (discard) Handle(Reply, error) {}

// Run it with -cpu, to see hits scale. Each reports its share of hits, since a saturated process lets sub-leases lapse.
func BenchmarkHit(b *testing.B) {
	cluster := fakeserver.Start(b, "a")
	c, err := New(b.Context(), Options{Addrs: cluster.Addrs()})
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	ctx := context.Background()
	var keys [1000]string
	for i := range keys {
		keys[i] = fmt.Sprintf("ent:%016d", i)
		if err := c.Set(ctx, keys[i], []byte(strings.Repeat("v", 32+i%65))); err != nil {
			b.Fatal(err)
		}
	}
	cluster.Lends.Store(true)
	measure := func(name string, read func(cmd *Command, i int)) {
		b.Run(name, func(b *testing.B) {
			for _, key := range keys {
				awaitHit(b, c, "GET", key)
			}
			before := c.CacheStats()
			b.ReportAllocs()
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				cmd := &Command{body: make([]byte, 0, 1024)}
				for i := 0; pb.Next(); i = (i + 337) % (len(keys) - 8) {
					read(cmd, i)
				}
			})
			after := c.CacheStats()
			b.ReportMetric(100*float64(after.Hits-before.Hits)/float64(after.Hits+after.Misses-before.Hits-before.Misses), "%hits")
		})
	}
	measure("Get", func(_ *Command, i int) { _, _, _ = c.Get(ctx, keys[i]) })
	measure("AppendGet", func(room *Command, i int) { _, _, _ = c.AppendGet(ctx, room.body, keys[i]) })
	measure("SendGET", func(cmd *Command, i int) { c.Send(ctx, cmd.Reset("GET").AddString(keys[i]), discard{}) })
	measure("SendMGET8", func(cmd *Command, i int) {
		cmd.Reset("MGET")
		for _, key := range keys[i : i+8] {
			cmd.AddString(key)
		}
		c.Send(ctx, cmd, discard{})
	})
}
