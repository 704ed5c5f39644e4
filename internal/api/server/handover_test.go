package server

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/master"
)

func everyClient(Client) bool { return true }

func allPaused(Client) drain.Fate { return drain.Paused }

func allClosed(Client) drain.Fate { return drain.Closed }

// drain does as a master.Keeper does before it names a successor. It reports false if it gave up.
func (h *Hold) drain() bool {
	for began := time.Now(); time.Since(began) < 9*time.Second; {
		time.Sleep(25 * time.Millisecond)
		if h.Drained() && h.Seal() {
			return true
		}
	}
	return false
}

func (n *node) noCall() {
	n.t.Helper()
	if len(n.calls) > 0 {
		n.t.Fatalf("%q reached the backend", (<-n.calls).command)
	}
}

// sealedHold is one that no write gets past.
func (n *node) sealedHold(fate func(Client) drain.Fate) *Hold {
	hold := n.HoldWrites(fate)
	hold.Seal()
	return hold
}

func (n *node) has(key string) bool {
	_, found := n.state.Get(nil, []byte(key), 0, 100)
	return found
}

func TestAHoldStopsNewWritesAndDrainsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, Options{})
		defer n.followTime()()
		n.manual.Store(true)
		c := n.dialPipe()
		mustSend(t, c, packet("INCR a"))
		inFlight := n.nextCall()
		hold := n.HoldWrites(allClosed)
		time.Sleep(drain.OpenFor + 100*time.Millisecond)
		if !hold.Drained() || hold.Seal() {
			t.Fatal("the pipeline should have ended, and not be answered")
		}
		late := n.dialPipe()
		mustSend(t, late, packet("INCR b"))
		mustSend(t, c, packet("INCR a; ONCE token INCR a"))
		time.Sleep(100 * time.Millisecond)
		n.noCall()
		n.manual.Store(false)
		n.carryOut(inFlight)
		if !hold.drain() || len(c.replies) != 1 || len(late.replies) != 0 {
			t.Fatalf("the clients have %d and %d replies", len(c.replies), len(late.replies))
		}
		hold.Release()
		if replies := append(c.exchange(3, 0), late.exchange(1, 0)...); strings.Join(replies, " ") != ":1 :2 :3 :1" {
			t.Errorf("the replies are %q", replies)
		}
	})
}

func TestAHoldSparesReadsAndWritesThatNoStockClientSends(t *testing.T) {
	n := startNode(t, Options{})
	defer n.sealedHold(allClosed).Release()
	n.dial().send("GET a").expect("$-1")
	n.dial().send("ONCE token INCR a").expect(":1")
	n.dial().send("TAGGED 7 INCR a").expect("[7 :2]")
}

func TestAHeldWriteIsDroppedIfItsClientHangsUp(t *testing.T) {
	onSimulatedTime(t, 0, func(t *testing.T, n *node, leaver *pipedClient) {
		hold := n.sealedHold(allPaused)
		mustSend(t, leaver, packet("INCR a"))
		check(t, leaver.Close())
		quitter := n.dialPipe()
		mustSend(t, quitter, packet("INCR b; QUIT"))
		time.Sleep(time.Second)
		hold.Release()
		time.Sleep(time.Second)
		if replies := quitter.exchange(2, 0); replies == nil || replies[0] != ":1" || n.has("a") {
			t.Errorf("the client that stayed got %q, and the other's write ran: %t", replies, n.has("a"))
		}
	})
}

// The write reaches the hold late, since it is behind a slow command.
func TestAWriteThatAwaitsItsTurnIsDroppedIfItsClientHangsUpInAHold(t *testing.T) {
	for _, commands := range []string{"ONCE token INCR b; PING; INCR a", "ONCE token INCR b; CLIENT SETNAME x; INCR a", "ONCE token INCR b; WATCH b; MULTI; INCR a; EXEC"} {
		onSimulatedTime(t, 2*time.Second, func(t *testing.T, n *node, leaver *pipedClient) {
			hold := n.sealedHold(allPaused)
			mustSend(t, leaver, packet(commands))
			check(t, leaver.Close())
			time.Sleep(master.Notice)
			hold.Release()
			time.Sleep(time.Minute)
			if n.has("a") {
				t.Errorf("%s: the write ran", commands)
			}
		})
	}
}

func TestAHoldTreatsEachConnectionByItsName(t *testing.T) {
	onSimulatedTime(t, 0, func(t *testing.T, n *node, plain *pipedClient) {
		guest, own := n.dialPipe(), n.dialPipe()
		guest.ask("CLIENT SETNAME shop,region=usw")
		own.ask("CLIENT SETNAME region=use")
		hold := n.sealedHold(func(c Client) drain.Fate {
			return map[string]drain.Fate{"usw": drain.Closed, "": drain.Paused}[c.Region]
		})
		mustSend(t, guest, packet("INCR guest"))
		mustSend(t, plain, packet("INCR plain"))
		if own.ask("INCR own") == nil || n.has("plain") {
			t.Error("the wrong connection is held")
		}
		hold.Close()
		time.Sleep(master.Notice)
		hold.Release()
		if guest.exchange(1, 0) != nil || n.has("guest") || plain.exchange(1, 0) == nil {
			t.Error("the wrong connection is closed")
		}
	})
}

func TestAStrayGetsItsRepliesBeforeItIsClosed(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.manual.Store(true)
		plain := n.dial()
		stray := n.dial().send("HELLO 2 SETNAME region=usw; INCR a")
		stray.expect("[server perch...")
		inFlight := n.nextCall()
		isStray := func(c Client) bool { return c.Region == "usw" }
		n.DismissStrays(isStray, 2)
		stray.sync()
		n.DismissStrays(isStray, 2)
		n.carryOut(inFlight)
		stray.expect(":1", "EOF")
		plain.sync()
	})
}

// The client may have gone elsewhere, and left its writes in the socket or its connections in a pool.
func TestAnEvictedConnectionStartsNoWrite(t *testing.T) {
	onSimulatedTime(t, 0, func(t *testing.T, n *node, writer *pipedClient) {
		reader, idle := n.dialPipe(), n.dialPipe()
		idle.ask("INCR earlier")
		time.Sleep(time.Minute)
		writer.ask("INCR earlier")
		n.Evict()
		if replies := writer.exchange(1, 0, packet("INCR a")); replies == nil || !strings.HasPrefix(replies[0], "-TRYAGAIN") {
			t.Errorf("what may be the end of a pipeline got %q", replies)
		}
		time.Sleep(time.Minute)
		if reader.ask("EXISTS a") == nil || reader.ask("ONCE token INCR b") == nil {
			t.Error("a connection was closed for nothing")
		}
		if reader.exchange(1, 0, packet("INCR a")) != nil || writer.exchange(1, 0) != nil || idle.exchange(1, 0) != nil || n.has("a") {
			t.Error("a connection from before is left, or has written")
		}
		if n.dialPipe().ask("INCR a") == nil {
			t.Error("a new connection cannot write")
		}
	})
}

func TestAWriteStartsOnlyWithAPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var permit atomic.Int32
		n := newNode(t, Options{Permit: func(time.Duration) drain.Verdict { return drain.Verdict(permit.Load()) }})
		defer n.followTime()()
		c := n.dialPipe()
		for then, want := range map[drain.Verdict]string{drain.Run: ":1", drain.Wait: "-TRYAGAIN", drain.Refuse: "-TRYAGAIN"} {
			permit.Store(int32(drain.Wait))
			time.AfterFunc(time.Second, func() { permit.Store(int32(then)) })
			sent := time.Now()
			reply := c.exchange(1, 0, packet("INCR a"))[0]
			if took := time.Since(sent); !strings.HasPrefix(reply, want) || took < time.Second || took >= 3*time.Second {
				t.Errorf("after %v, the reply is %q, and should be %s", took, reply, want)
			}
		}
		permit.Store(int32(drain.Refuse))
		if c.ask("ONCE token INCR b") == nil {
			t.Error("a write with a token needs a permit")
		}
	})
}

// go-redis 8 sends a write again after 3 s.
func TestANodeInDoubtAnswersItsWritesBeforeTheyAreSentAgain(t *testing.T) {
	onSimulatedTime(t, 3*time.Second, func(t *testing.T, n *node, c *pipedClient) {
		sent := time.Now()
		mustSend(t, c, packet("INCR a; EXISTS a; INCR a"))
		for len(c.replies) < 3 {
			time.Sleep(100 * time.Millisecond)
			n.GiveUpWrites(master.AnswerWithin)
			synctest.Wait()
		}
		if reply, took := c.exchange(3, 0)[2], time.Since(sent); !strings.HasPrefix(reply, "-UNKNOWN") || took > master.AnswerWithin || took < 2*time.Second {
			t.Errorf("after %v, the reply is %q", took, reply)
		}
		time.Sleep(time.Second)
		if replies := c.ask("PING"); replies == nil || replies[0] != "+PONG" {
			t.Errorf("the next reply is %q", replies)
		}
	})
}

func TestANodeInDoubtGivesUpASlowReadBehindAWrite(t *testing.T) {
	onSimulatedTime(t, 2*time.Second, func(t *testing.T, n *node, c *pipedClient) {
		mustSend(t, c, packet("INCR a; DBSIZE"))
		time.Sleep(master.AnswerWithin)
		synctest.Wait()
		n.GiveUpWrites(master.AnswerWithin)
		synctest.Wait()
		if len(c.replies) < 2 {
			t.Error("the pipeline is not answered, and would be sent again")
		}
	})
}

// An opaqueSocket keeps go-redis from looking for input on an idle connection, as TLS does.
type opaqueSocket struct{ net.Conn }

func (n *node) handBack() {
	hold := n.HoldWrites(allPaused)
	if !hold.drain() {
		n.t.Error("the hand-back did not drain")
	}
	hold.Close()
	time.Sleep(master.Notice)
	hold.Release()
}

// dialPiped returns a real go-redis on simulated time, which cannot see that an idle connection has been closed.
func (n *node) dialPiped(options redis.Options) *redis.Client {
	options.Addr = "127.0.0.1:1" // It would look a name up.
	options.Dialer = func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		n.admit(far, ClientPort)
		return opaqueSocket{near}, nil
	}
	return redis.NewClient(&options)
}

// Callers begin all the time, so that some write meets each moment of the hand-back. An open watch draws that out.
func TestAHandoverFailsNoCommandOfAPlainGoRedisThatNeverRetries(t *testing.T) {
	onSimulatedTime(t, 150*time.Millisecond, func(t *testing.T, n *node, slow *pipedClient) {
		time.AfterFunc(800*time.Millisecond, func() { slow.ask("WATCH other") })
		c := n.dialPiped(redis.Options{MaxRetries: -1, PoolSize: 100, ReadTimeout: promised})
		defer c.Close()
		time.AfterFunc(time.Second, n.handBack)
		const writes = 200
		failures := make(chan error)
		for range writes {
			go func() { failures <- c.Incr(t.Context(), "coins").Err() }()
			time.Sleep(47 * time.Millisecond)
		}
		for range writes {
			if err := <-failures; err != nil {
				t.Error(err)
			}
		}
		if count := c.Get(t.Context(), "coins").Val(); count != "200" {
			t.Errorf("the count is %s", count)
		}
	})
}

// Such a write must run in time, or only when its client has given up on it.
func TestAHandoverMakesNoPlainClientRepeatAWriteAtItsTimeOut(t *testing.T) {
	onSimulatedTime(t, 300*time.Millisecond, func(t *testing.T, n *node, _ *pipedClient) {
		c := n.dialPiped(redis.Options{PoolSize: 100, ReadTimeout: 3 * time.Second})
		defer c.Close()
		time.AfterFunc(time.Second, n.handBack)
		var callers sync.WaitGroup
		for i := range 200 {
			callers.Go(func() {
				if count, err := c.Incr(t.Context(), fmt.Sprint("coins:", i)).Result(); count != 1 {
					t.Errorf("one increment gave %d, %v", count, err)
				}
			})
			time.Sleep(47 * time.Millisecond)
		}
		callers.Wait()
	})
}

// A slow connection draws the hand-back out, so the others begin pipelines in it.
func TestAHandoverCutsNoStalledPipelineOfAConnectionThatStays(t *testing.T) {
	for delay := time.Duration(0); delay < 3*time.Second; delay += 97 * time.Millisecond {
		onSimulatedTime(t, 0, func(t *testing.T, n *node, slow *pipedClient) {
			slow.ask("WATCH other")
			c := n.dialPipe()
			go partings["handover"](n, c)
			time.Sleep(delay)
			if c.exchange(2, 2*time.Second, packet("INCR coins"), packet("SET seen 1")) == nil && n.has("coins") {
				t.Errorf("after %v: the pipeline took effect, and would be sent again", delay)
			}
		})
	}
}

// Each try would meet another connection of the pool, which has only read so far.
func TestAHandoverFailsNoWriteOfAPlainGoRedisWithAnIdlePool(t *testing.T) {
	onSimulatedTime(t, 0, func(t *testing.T, n *node, _ *pipedClient) {
		c := n.dialPiped(redis.Options{})
		defer c.Close()
		var pool []*redis.Conn
		for range c.Options().MaxRetries + 1 {
			one := c.Conn()
			check(t, one.Ping(t.Context()).Err())
			pool = append(pool, one)
		}
		for _, one := range pool {
			check(t, one.Close())
		}
		go n.handBack()
		for range 20 {
			time.Sleep(100 * time.Millisecond)
			check(t, c.Incr(t.Context(), "coins").Err())
		}
	})
}

// A node that is cut off refuses writes before they reach the hold. Only a close makes go-redis ask a sentinel again.
func TestAnEvictedConnectionIsClosedEvenIfItsWritesAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, Options{Full: func(admission.User) bool { return true }})
		defer n.followTime()()
		c := n.dialPipe()
		c.ask("PING")
		n.Evict()
		c.exchange(1, 0, packet("INCR a"))
		time.Sleep(time.Second)
		if c.ask("PING") != nil {
			t.Error("it is still open")
		}
	})
}
