package cluster

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

// An audience is subscribers of "news", each of which must hear 1, 2, 3 and so on, and never be closed.
type audience struct {
	c         *Cluster
	publisher *redis.Client
	published int64
	heard     []atomic.Int64
}

func (c *Cluster) subscribe(e *Edge, count int) *audience {
	a := &audience{c: c, publisher: c.appOf(e), heard: make([]atomic.Int64, count)}
	for i := range count {
		socket, err := e.Host.Dial(c.t.Context(), e.Address)
		c.check(err)
		c.t.Cleanup(func() { _ = socket.Close() })
		_, err = socket.Write(resp.AppendCommand(nil, "SUBSCRIBE", "news"))
		c.check(err)
		lines := bufio.NewScanner(socket)
		for lines.Scan() && lines.Text() != ":1" {
		}
		go func() {
			for lines.Scan() {
				if number, err := strconv.ParseInt(lines.Text(), 10, 64); err == nil && !a.heard[i].CompareAndSwap(number-1, number) {
					c.t.Errorf("subscriber %d heard %d after %d", i, number, a.heard[i].Load())
				}
			}
		}()
	}
	return a
}

func (a *audience) publish() {
	a.published++
	if err := a.publisher.Publish(a.c.t.Context(), "news", a.published).Err(); err != nil {
		a.c.t.Errorf("message %d: %v", a.published, err)
	}
}

func (a *audience) expectAllWithin(d time.Duration) {
	a.c.t.Helper()
	end := time.Now().Add(d)
	for i := range a.heard {
		for a.heard[i].Load() < a.published {
			if time.Sleep(10 * time.Millisecond); time.Now().After(end) {
				a.c.t.Fatalf("subscriber %d has heard %d of %d messages", i, a.heard[i].Load(), a.published)
			}
		}
	}
}

// appOf never repeats a command.
func (c *Cluster) appOf(e *Edge) *redis.Client {
	return c.RedisOn(e.Host, &redis.Options{Addr: e.Address, MaxRetries: -1})
}

// repeat calls each function again and again, until it fails or the result is called.
func (c *Cluster) repeat(every time.Duration, steps ...func(round int64) error) (stop func()) {
	var running sync.WaitGroup
	var isOver atomic.Bool
	for i, step := range steps {
		running.Go(func() {
			for round := int64(1); !isOver.Load(); round++ {
				if err := step(round); err != nil {
					c.t.Errorf("load %d, round %d: %v", i, round, err)
					return
				}
				time.Sleep(every)
			}
		})
	}
	stop = func() {
		isOver.Store(true)
		running.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

func expectCount(round int64, results ...interface{ Int64() (int64, error) }) error {
	for _, result := range results {
		if got, err := result.Int64(); got != round {
			return fmt.Errorf("got %d, %w", got, err)
		}
	}
	return nil
}

func (c *Cluster) replaceEveryNode() {
	for _, old := range slices.Clone(c.Nodes) {
		c.check(c.Operator.Remove(c.t.Context(), old.Name))
		_ = old.Wait() // It says that it was removed.
		fresh := c.Provision(old.Region+"-new", old.Region, true, old.Name)
		fresh.Start()
		c.check(c.Operator.Add(c.t.Context(), fresh.Name))
		c.AwaitHealth()
	}
}

// One edge starts while its seed is out of reach.
func TestAnIdleEdgeWithALoginOfItsOwnOutlastsItsSeeds(t *testing.T) {
	password, hash, err := access.DrawPassword()
	if err != nil {
		t.Fatal(err)
	}
	inBubble(t, func(t *testing.T) {
		c := Start(t, Options{Login: access.Login{User: "default", Password: password}, File: func(file *config.Cluster) {
			file.Users = []access.User{{Name: "default", PasswordHash: hash, Admin: []string{""}}, {Name: "edge", PasswordHash: hash}}
		}})
		options := edge.Options{Nodes: []string{c.Nodes[0].Client}, User: "edge", Password: password, Cache: client.NewCache(1 << 20)}
		c.Nodes[0].Stop()
		late := c.StartEdge("a", options)
		time.Sleep(5 * time.Second)
		c.Nodes[0].Start()
		c.AwaitHealth()
		time.Sleep(10 * time.Second)
		prompt := c.StartEdge("a", options)
		c.replaceEveryNode()
		for _, e := range []*Edge{prompt, late} {
			c.refuses(c.RedisOn(e.Host, &redis.Options{Addr: e.Address}).Get(t.Context(), "k").Err(), "NOAUTH")
			c.check(c.RedisOn(e.Host, &redis.Options{Addr: e.Address, Password: password}).Incr(t.Context(), "k").Err())
		}
		if strings.Contains(c.LogText(), "reads are not cached") {
			t.Error("an edge has warned that its own login may cache nothing")
		}
	})
}

// The running nodes never get the new file, so the edge can know the new addresses only from the new nodes' own word.
func TestEveryNodeIsReplacedUnderAnEdge(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{}), t.Context()
		e := c.StartEdge("a", edge.Options{Cache: client.NewCache(1 << 20)})
		app, own, news := c.appOf(e), c.Client(client.Options{Region: "b", Addrs: []string{c.Nodes[0].Client}}), c.subscribe(e, 1000)
		stop := c.repeat(50*time.Millisecond,
			func(round int64) error {
				return expectCount(round, app.Do(ctx, "INCR", "lone"), app.Get(ctx, "lone"))
			},
			func(round int64) error {
				p := app.Pipeline()
				write, read := p.Do(ctx, "INCR", "piped"), p.Get(ctx, "piped")
				_, err := p.Exec(ctx)
				return errors.Join(err, expectCount(round, write, read))
			},
			func(round int64) error {
				if reply, err := own.Do(ctx, "INCR", "own"); reply.Int != round {
					return fmt.Errorf("got %d, %w", reply.Int, err)
				}
				return nil
			},
			func(int64) error { news.publish(); time.Sleep(500 * time.Millisecond); return nil },
		)
		c.replaceEveryNode()
		time.Sleep(3 * time.Second)
		stop()
		news.expectAllWithin(time.Second)
		status := e.Status()
		isLocal := func(n client.Node) bool { return n.Name == "a-new" && n.IsLocal && n.IsServing }
		if status.Waiting != "" || status.HasSeed || status.Failures+status.Dropped > 0 || !slices.ContainsFunc(status.Nodes, isLocal) {
			t.Errorf("%+v", status)
		}
		if !strings.Contains(c.LogText(), "correct --nodes") {
			t.Error("the edge has not said that its seeds are gone")
		}
		other := c.RedisOn(e.Host, &redis.Options{Addr: e.Address, Protocol: 2}) // It gets a new Go client.
		c.check(other.Get(ctx, "lone").Err())
	})
}

func (c *Cluster) infoOf(n *Node, field string) int {
	value, err := strconv.Atoi(c.appAt(n).InfoMap(c.t.Context(), "perch").Val()["Perch"][field])
	c.check(err)
	return value
}

func TestAnEdgeWithOneSeedReadsAtTheKeepers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const keys = 300
		c := Start(t, withShares("1/2", "2/2"))
		c.fill(keys)
		e := c.StartEdge("a", edge.Options{Nodes: []string{c.Nodes[1].Client}, Region: "a"})
		app := c.appOf(e)
		for i := range keys {
			c.check(expectCount(int64(i), app.Get(t.Context(), fmt.Sprint("key:", i))))
			time.Sleep(time.Millisecond)
		}
		for _, n := range c.Nodes {
			if reads := c.infoOf(n, "perch_reads_local"); reads > keys/5 != (n.Region == "a") {
				t.Errorf("%s has had %d reads", n.Name, reads)
			}
		}
	})
}

func TestAnEdgeIsReadyWhileSomeNodeServes(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, Options{})
		e := c.StartEdge("a", edge.Options{Nodes: []string{c.Nodes[0].Client}})
		c.check(c.appOf(e).Ping(t.Context()).Err())
		time.Sleep(time.Second)
		for _, step := range []struct {
			fault   func()
			isReady bool
		}{
			{c.Nodes[0].Host.Freeze, true}, {c.Nodes[1].Host.Freeze, false}, {c.Nodes[2].Host.Freeze, false},
			{func() { c.Nodes[1].Host.Thaw(); c.Nodes[2].Host.Thaw() }, true},
		} {
			step.fault()
			time.Sleep(4 * time.Second)
			if waiting := e.Status().Waiting; (waiting == "") != step.isReady {
				t.Fatalf("it says %q", waiting)
			}
		}
		if log := c.LogText(); !strings.Contains(log, "no node answers") || !strings.Contains(log, "a node serves again") {
			t.Error("it has not logged the outage")
		}
	})
}

// A handshake takes 5 ms of one processor, as TLS does on a busy machine.
func TestSubscribersMoveOnceAfterABriefPause(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const subscribers = 1000
		c := Start(t, Options{Readers: []string{"a"}, RoundTrip: 2 * time.Millisecond})
		var dials atomic.Int64
		processor := make(chan struct{}, 1)
		e := c.StartEdgeBehind(func(_ string, dial func() (net.Conn, error)) (net.Conn, error) {
			dials.Add(1)
			processor <- struct{}{}
			time.Sleep(5 * time.Millisecond)
			<-processor
			return dial()
		}, "a", edge.Options{Region: "a"})
		news := c.subscribe(e, subscribers)
		dials.Store(0)
		c.Nodes[3].Host.Freeze()
		time.Sleep(300 * time.Millisecond)
		c.Nodes[3].Host.Thaw()
		c.Nodes[0].Crash()
		news.publish()
		time.Sleep(8 * time.Second)
		news.publish()
		news.expectAllWithin(time.Second)
		if dials.Load() > 2*subscribers {
			t.Errorf("the edge has dialled %d times", dials.Load())
		}
	})
}

func TestSteadyUnsubscribesKeepTheirConnection(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{RoundTrip: 200 * time.Millisecond}), t.Context()
		c.moveLeader(c.Nodes[0])
		e := c.StartEdge("b", edge.Options{})
		socket, err := e.Host.Dial(ctx, e.Address)
		c.check(err)
		defer socket.Close()
		const changes = 60
		go func() {
			for i := range changes {
				packet := resp.AppendCommand(nil, "SUBSCRIBE", "news", fmt.Sprint("player:", i+1))
				_, _ = socket.Write(resp.AppendCommand(packet, "UNSUBSCRIBE", fmt.Sprint("player:", i)))
				time.Sleep(180 * time.Millisecond)
			}
		}()
		lines := bufio.NewScanner(socket)
		for done := 0; done < changes; {
			if !lines.Scan() || lines.Text()[0] == '-' {
				t.Fatalf("after %d changes: %q", done, lines.Text())
			}
			if lines.Text() == "unsubscribe" {
				done++
			}
		}
	})
}

// A forgetful firewall drops the packets of the connections that were opened before it last lost its table.
type forgetful struct{ losses atomic.Int64 }

type forgettable struct {
	net.Conn
	firewall *forgetful
	losses   int64
}

func (f *forgetful) dial(_ string, dial func() (net.Conn, error)) (net.Conn, error) {
	socket, err := dial()
	if err != nil {
		return nil, err
	}
	return &forgettable{socket, f, f.losses.Load()}, nil
}

func (s *forgettable) Write(b []byte) (int, error) {
	if s.firewall.losses.Load() != s.losses {
		return len(b), nil
	}
	return s.Conn.Write(b)
}

func (s *forgettable) Read(b []byte) (n int, err error) {
	for n, err = s.Conn.Read(b); err == nil && s.firewall.losses.Load() != s.losses; {
		n, err = s.Conn.Read(b)
	}
	return n, err
}

func TestForgottenConnectionsAreReplacedInASecond(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx, firewall := Start(t, Options{}), t.Context(), new(forgetful)
		e := c.StartEdgeBehind(firewall.dial, "a", edge.Options{})
		app, news := c.appOf(e), c.subscribe(e, 20)
		var round int64
		for name, use := range map[string]func() error{
			"a read":  func() error { return app.Exists(ctx, "count").Err() },
			"a write": func() error { round++; return expectCount(round, app.Do(ctx, "INCR", "count")) },
			"a transaction": func() error {
				_, err := app.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Exists(ctx, "count").Err() })
				return err
			},
			"a message": func() error { news.publish(); news.expectAllWithin(time.Second); return nil },
		} {
			c.check(use())
			time.Sleep(2 * time.Second)
			firewall.losses.Add(1)
			began := time.Now()
			if err := use(); err != nil || time.Since(began) > time.Second {
				t.Errorf("%s took %v: %v", name, time.Since(began), err)
			}
			time.Sleep(2 * time.Second)
		}
	})
}

// A node with no room for more connections still serves those that it has.
func TestAnEdgeGoesPastNodesThatTakeNoMoreConnections(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{Readers: []string{"a"}}), t.Context()
		var areFull atomic.Bool
		e := c.StartEdgeBehind(func(address string, dial func() (net.Conn, error)) (net.Conn, error) {
			if areFull.Load() && (address == c.Nodes[0].Client || address == c.Nodes[3].Client) {
				return nil, io.EOF
			}
			return dial()
		}, "a", edge.Options{})
		app, large := c.appOf(e), strings.Repeat("v", 2*resp.MaxShared)
		c.check(app.Ping(ctx).Err())
		time.Sleep(time.Second)
		areFull.Store(true)
		_, err := app.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Set(ctx, "large", large, 0).Err() })
		c.check(err)
		if got, err := app.Get(ctx, "large").Result(); got != large {
			t.Errorf("a large read: %v", err)
		}
		news := c.subscribe(e, 3)
		news.publish()
		news.expectAllWithin(time.Second)
	})
}

// A narrow socket passes 100 MB a second.
type narrow struct{ net.Conn }

func (s narrow) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b[:min(len(b), 32<<10)])
	time.Sleep(time.Duration(n) * 10 * time.Nanosecond)
	return n, err
}

func TestLargeRepliesDelayNoSmallOne(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const keys, readers = 60, 10
		c, ctx := Start(t, Options{Voters: []string{"a"}}), t.Context()
		e := c.StartEdgeBehind(func(_ string, dial func() (net.Conn, error)) (net.Conn, error) {
			socket, err := dial()
			return narrow{socket}, err
		}, "a", edge.Options{})
		app, value := c.appOf(e), bytes.Repeat([]byte("v"), 256<<10)
		for i := range keys {
			c.check(app.Set(ctx, fmt.Sprint("large:", i), value, 0).Err())
		}
		swap := func() *redis.StatusCmd { return app.SetArgs(ctx, "large:0", value, redis.SetArgs{Get: true}) }
		c.check(swap().Err())
		var next atomic.Int64
		expectLarge := func(reply interface{ Bytes() ([]byte, error) }) error {
			if got, err := reply.Bytes(); !bytes.Equal(got, value) {
				return fmt.Errorf("got %d bytes, %w", len(got), err)
			}
			return nil
		}
		read := func(int64) error { return expectLarge(app.Get(ctx, fmt.Sprint("large:", next.Add(1)%keys))) }
		write := func(int64) error { return expectLarge(swap()) }
		defer c.repeat(0, append(slices.Repeat([]func(int64) error{read}, readers), write)...)()
		for next.Load() < 2*keys { // Each key is new to the edge once.
			began := time.Now()
			if err := app.Exists(ctx, "small").Err(); err != nil || time.Since(began) > 2*time.Millisecond {
				t.Fatalf("a small read took %v: %v", time.Since(began), err)
			}
			time.Sleep(time.Millisecond)
		}
	})
}

func TestTheRoomForSubscriptionsGrowsWithMemory(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, Options{Voters: []string{"a"}, Node: func(o *node.Options) { o.Memory = 1 << 30 }})
		listener := c.appAt(c.Nodes[0]).Subscribe(t.Context())
		defer listener.Close()
		for i := range 100 { // The manual's figure for 1 GiB.
			var names []string
			for j := range 1000 {
				names = append(names, fmt.Sprintf("player:%08d", 1000*i+j))
			}
			c.check(listener.Subscribe(t.Context(), names...))
			for range names {
				_, err := listener.Receive(t.Context())
				c.check(err)
			}
		}
	})
}

// neverRead opens a connection that sends some commands, and reads no reply.
func (c *Cluster) neverRead(address string, times int, args ...string) {
	socket, err := c.Network.Local.Dial(c.t.Context(), address)
	c.check(err)
	c.t.Cleanup(func() { _ = socket.Close() })
	_, err = socket.Write(bytes.Repeat(resp.AppendCommand(nil, args...), times))
	c.check(err)
}

func TestStuckRepliesHoldUpNoOthers(t *testing.T) {
	for name, test := range map[string]struct {
		buffers  int64 // of the edge, or zero for none
		pipeline int
	}{"at a node": {0, 10}, "an edge's memory fills": {32 << 20, 1}, "its node's memory fills": {256 << 20, 10}} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, ctx := Start(t, Options{Voters: []string{"a"}}), t.Context()
				address := c.Nodes[0].Client
				if test.buffers > 0 {
					address = c.StartEdge("a", edge.Options{MaxBuffered: test.buffers}).Address
				}
				connect := func() *redis.Client { return c.RedisOn(c.Network.Local, &redis.Options{Addr: address, MaxRetries: -1}) }
				app := connect()
				c.check(app.Set(ctx, "large", strings.Repeat("v", 1<<20), 0).Err())
				for i := range 40 {
					began := time.Now()
					if err := app.Get(ctx, "large").Err(); err != nil || time.Since(began) > 20*time.Millisecond {
						t.Fatalf("beside %d stuck clients, a read took %v: %v", i, time.Since(began), err)
					}
					c.neverRead(address, test.pipeline, "GET", "large")
					if test.pipeline > 1 {
						time.Sleep(50 * time.Millisecond)
					}
				}
				c.check(connect().Get(ctx, "large").Err()) // A newcomer may have to wait.
			})
		})
	}
}

func TestAStuckSubscriberHoldsUpNoOtherAtAnEdge(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, Options{Voters: []string{"a"}})
		e := c.StartEdge("a", edge.Options{MaxBuffered: 8 << 20})
		news := c.subscribe(e, 1)
		c.neverRead(e.Address, 1, "SUBSCRIBE", "bulk")
		for range 40 {
			c.check(news.publisher.Publish(t.Context(), "bulk", make([]byte, 256<<10)).Err())
			news.publish()
			news.expectAllWithin(30 * time.Millisecond)
		}
	})
}
