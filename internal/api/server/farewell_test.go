package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/sys/poll"
)

// resenders has what each client that resends whole pipelines says first, and how its farewell begins.
var resenders = map[string]struct{ greeting, farewell string }{
	"go-redis":   {"CLIENT SETINFO LIB-NAME go-redis(,go1.26)", "-READONLY"},
	"go-redis 8": {"set greeted 1", "-UNKNOWN"},
	"node-redis": {"CLIENT SETINFO LIB-NAME node-redis", "-UNKNOWN"},
	"redis-py":   {"CLIENT SETINFO LIB-NAME redis-py", "UNKNOWN"},
}

// forEachParting plays a client whose pipeline of two commands begins 10 ms after the node has begun to part from it, or
// 50 ms before. The client must get both replies, or a farewell in place of the second if that did not run. Otherwise it would send both again.
func forEachParting(t *testing.T, play func(t *testing.T, c *pipedClient, early bool)) {
	for name, part := range partings {
		for library, client := range resenders {
			if name == "handover" && library == "redis-py" {
				continue // It does not hang up at an announcement.
			}
			for _, early := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					n := newNode(t, Options{})
					c := n.dialPipe()
					opening := client.greeting + "; SET opened 1"
					c.exchange(strings.Count(opening, ";")+1, 0, packet(opening))
					time.AfterFunc(50*time.Millisecond, func() { part(n, c) })
					if !early {
						time.Sleep(60 * time.Millisecond)
					}
					play(t, c, early)
					replies := c.exchange(2, 0)
					_ = c.Close()
					time.Sleep(time.Minute)
					check(t, n.Shutdown(t.Context()))
					last := client.farewell
					if _, ran := n.state.Get(nil, []byte("seen"), 0, 100); ran {
						last = "+OK"
					}
					if replies == nil || replies[0] != ":1" || !strings.HasPrefix(replies[1], last) {
						t.Errorf("%s, %s, early %t: the replies are %q, and should end with %s", name, library, early, replies, last)
					}
				})
			}
		}
	}
}

func mustSend(t *testing.T, c *pipedClient, p []byte) {
	if _, err := c.Write(p); err != nil {
		t.Errorf("the pipeline could not be sent, so it would be sent again: %v", err)
	}
}

func TestAPipelineWhoseEndNeverArrivesEndsInAFarewell(t *testing.T) {
	forEachParting(t, func(t *testing.T, c *pipedClient, _ bool) { mustSend(t, c, packet("INCR coins")) })
}

func TestAPartingWaitsForAClientThatStallsInsideACommand(t *testing.T) {
	forEachParting(t, func(t *testing.T, c *pipedClient, _ bool) {
		last := packet("SET seen 1")
		mustSend(t, c, append(packet("INCR coins"), last[:9]...))
		time.Sleep(6 * time.Second)
		mustSend(t, c, last[9:])
	})
}

// A client that is owed a reply is not idle, so it is waited for.
func TestAPartingWaitsForAClientThatStallsBetweenCommands(t *testing.T) {
	forEachParting(t, func(t *testing.T, c *pipedClient, early bool) {
		mustSend(t, c, packet("INCR coins"))
		if early {
			time.Sleep(1300 * time.Millisecond)
		} else {
			time.Sleep(5 * time.Second)
		}
		mustSend(t, c, packet("SET seen 1"))
	})
}

// These write in lower case too, and resend no pipeline. ioredis would throw at a farewell.
func TestAClientThatOpensWithAnInquiryIsNotTakenForGoRedis(t *testing.T) {
	for _, inquiry := range []string{"info nothing", "COMMAND DOCS"} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode(t, Options{})
			c := n.dialPipe()
			mustSend(t, c, packet(inquiry+"; incr coins"))
			synctest.Wait()
			check(t, n.Shutdown(t.Context()))
			var last string
			for reply := range c.replies {
				last = reply
			}
			if last != ":1" {
				t.Errorf("after %s, the last line is %q", inquiry, last)
			}
			time.Sleep(time.Minute)
		})
	}
}

// wantNoUnaskedReply stops the node of an idle client. Its last reply must be its last complete line.
func wantNoUnaskedReply(t *testing.T, opening string) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, Options{})
		near, far := net.Pipe()
		n.admit(far, ClientPort)
		received := make(chan []byte)
		go func() {
			all, _ := io.ReadAll(near)
			received <- all
		}()
		_, err := near.Write(packet(opening + "incr coins"))
		check(t, err)
		synctest.Wait()
		check(t, n.Shutdown(t.Context()))
		all := string(<-received)
		if complete := all[:strings.LastIndex(all, "\r")+1]; !strings.HasSuffix(complete, ":1\r") {
			t.Errorf("after %q, the client got a reply that it did not ask for: %.80q", opening, all[strings.LastIndex(all, ":1\r"):])
		}
		time.Sleep(time.Minute)
	})
}

// These are the openings of ioredis 5 and node_redis 3 with no ready check, of ioredis 6
// with no name, and of a library that is not known. Such a reply would end a Node.js process.
func TestAClientThatOnlyLooksLikeGoRedisGetsNoReplyThatItDidNotAskFor(t *testing.T) {
	for _, opening := range []string{"", "hello 3; info nothing; ", "hello 3; client setinfo lib-name other; "} {
		wantNoUnaskedReply(t, opening)
	}
}

// ioredis 6 with neither a name nor a ready check opens just as go-redis does with no name.
func TestAClientThatOnlySaysHelloGetsNoReplyThatItDidNotAskFor(t *testing.T) {
	knownbug.Shows(t, "farewell-crashes-other-clients", "did not ask for", func(t *testing.T) { wantNoUnaskedReply(t, "hello 3; ") })
}

// A cutOffLender is a socket whose output does not reach its client until it is healed.
type cutOffLender struct {
	poll.Lender
	healed atomic.Bool
}

func (*cutOffLender) Unread() int { return 0 }

func (l *cutOffLender) Unacknowledged() int {
	if l.healed.Load() {
		return 0
	}
	return 1
}

func TestAHandoverWaitsUntilTheFarewellIsAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, Options{})
		c := n.dialPipe()
		c.exchange(2, 0, packet(resenders["go-redis"].greeting+"; INCR coins"))
		synctest.Wait()
		link := &cutOffLender{}
		served := n.connections(everyClient)[0]
		served.mu.Lock()
		served.lender = link
		served.mu.Unlock()
		time.AfterFunc(4*time.Second, func() { link.healed.Store(true) })
		hold := n.HoldWrites(everyClient)
		hold.Drain(t.Context())
		if !link.healed.Load() {
			t.Error("it drained before the client could have had its farewell")
		}
		hold.Release()
		check(t, n.Shutdown(t.Context()))
		time.Sleep(time.Minute)
	})
}

// lossySocket loses all of a pipeline that follows its increment.
type lossySocket struct{ net.Conn }

func (s lossySocket) Write(p []byte) (int, error) {
	increment := packet("incr coins")
	if !bytes.HasPrefix(p, increment) {
		return s.Conn.Write(p)
	}
	_, err := s.Conn.Write(increment)
	return len(p), err
}

// dialInTurn returns a go-redis client with the default retries. Its first connection goes to one node, and all later ones to another.
func dialInTurn(t *testing.T, first, second *node, wrap func(net.Conn) net.Conn, edits ...func(*redis.Options)) *redis.Client {
	var dials atomic.Int32
	options := &redis.Options{
		Addr: first.address, ReadTimeout: patience, WriteTimeout: patience,
		Dialer: func(_ context.Context, network, address string) (net.Conn, error) {
			if dials.Add(1) > 1 {
				return net.Dial(network, second.address)
			}
			socket, err := net.Dial(network, address)
			return wrap(socket), err
		},
	}
	for _, edit := range edits {
		edit(options)
	}
	c := redis.NewClient(options)
	t.Cleanup(func() { check(t, c.Close()) })
	return c
}

// The pipeline would run again at the other node.
func TestGoRedisResendsNoPipelineThatAStopCuts(t *testing.T) {
	for lost, want := range map[int]string{1: "READONLY", 2: "UNKNOWN", farewellErrors: "UNKNOWN", farewellErrors + 1: "UNKNOWN"} {
		t.Run(fmt.Sprint(lost, " lost"), func(t *testing.T) {
			t.Parallel()
			n := startNode(t, Options{})
			other := startNode(t, Options{})
			pipeline := dialInTurn(t, n, other, func(c net.Conn) net.Conn { return lossySocket{c} }).Pipeline()
			increment := pipeline.Incr(t.Context(), "coins")
			var last *redis.StatusCmd
			for range lost {
				last = pipeline.Set(t.Context(), "seen", "x", 0)
			}
			result := make(chan error)
			go func() {
				_, err := pipeline.Exec(t.Context())
				result <- err
			}()
			n.eventually("the increment ran", func() bool { return n.Stats().Writes > 0 })
			check(t, n.Shutdown(t.Context()))
			if err := <-result; err == nil || !strings.Contains(fmt.Sprint(last.Err()), want) {
				t.Errorf("the application got %v, and %v for the last command", err, last.Err())
			}
			if redis.IsReadOnlyError(increment.Err()) {
				t.Errorf("the increment ran, but got %v", increment.Err())
			}
			other.dial().send("GET coins").expect("$-1")
		})
	}
}

// This go-redis opens as ioredis 6 does, so it gets the unfinished farewell.
func TestGoRedisResendsNoPipelineAfterAnUnfinishedFarewell(t *testing.T) {
	n := startNode(t, Options{})
	other := startNode(t, Options{})
	pipeline := dialInTurn(t, n, other, func(c net.Conn) net.Conn { return lossySocket{c} }, func(o *redis.Options) {
		o.DisableIdentity = true
		o.OnConnect = func(ctx context.Context, c *redis.Conn) error { return c.Info(ctx).Err() }
	}).Pipeline()
	pipeline.Incr(t.Context(), "coins")
	pipeline.Set(t.Context(), "seen", "x", 0)
	result := make(chan error)
	go func() {
		_, err := pipeline.Exec(t.Context())
		result <- err
	}()
	n.eventually("the increment ran", func() bool { return n.Stats().Writes > 0 })
	check(t, n.Shutdown(t.Context()))
	if err := <-result; !strings.Contains(fmt.Sprint(err), "UNKNOWN") {
		t.Errorf("the application got %v", err)
	}
	other.dial().send("GET coins").expect("$-1")
}

// An opaqueSocket keeps go-redis from looking for input on an idle connection, as TLS does.
type opaqueSocket struct{ net.Conn }

func TestAFarewellFailsNoReadOfAnIdleGoRedisOverTLS(t *testing.T) {
	for _, reads := range []int{1, 2, farewellErrors} {
		t.Run(fmt.Sprint(reads, " reads"), func(t *testing.T) {
			t.Parallel()
			n := startNode(t, Options{})
			other := startNode(t, Options{})
			other.dial().send("SET coins 1").expect("+OK")
			c := dialInTurn(t, n, other, func(c net.Conn) net.Conn { return opaqueSocket{c} })
			send := func(commands int, args ...any) error {
				if reads == 1 { // Pipelines have a pool of their own.
					return c.Do(t.Context(), args...).Err()
				}
				pipeline := c.Pipeline()
				for range commands {
					pipeline.Do(t.Context(), args...)
				}
				_, err := pipeline.Exec(t.Context())
				return err
			}
			check(t, send(1, "INCR", "coins"))
			check(t, n.Shutdown(t.Context()))
			check(t, send(reads, "GET", "coins"))
		})
	}
}

// Any user can turn handovers on, by calling a sentinel port once.
func TestAHandoverFailsNoCommandOfAPlainGoRedisThatNeverRetries(t *testing.T) {
	knownbug.Shows(t, "handover-fails-plain-clients", "READONLY", func(t *testing.T) {
		n := startNode(t, Options{})
		c := redis.NewClient(&redis.Options{
			Addr: n.address, MaxRetries: -1, ReadTimeout: patience, WriteTimeout: patience,
			Dialer: func(_ context.Context, network, address string) (net.Conn, error) {
				socket, err := net.Dial(network, address)
				return opaqueSocket{socket}, err
			},
		})
		defer c.Close()
		check(t, c.Incr(t.Context(), "coins").Err())
		hold := n.HoldWrites(everyClient)
		hold.Drain(t.Context())
		hold.Release()
		check(t, c.Incr(t.Context(), "coins").Err())
	})
}

// Each try meets another connection of the pool, which has only read so far.
func TestAHandoverFailsNoWriteOfAPlainGoRedisWithAnIdlePool(t *testing.T) {
	knownbug.Shows(t, "handover-fails-plain-clients", "EOF", func(t *testing.T) {
		n := startNode(t, Options{})
		c := redis.NewClient(&redis.Options{Addr: n.address, ReadTimeout: patience, WriteTimeout: patience})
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
		n.BarWrites(everyClient, time.Hour)
		check(t, c.Incr(t.Context(), "coins").Err())
	})
}

// Each write's fate is unknown after 3 s. The second arrives just before the lull, so the farewell is due after 4.9 s.
func TestAFarewellKeepsNoWriteWaitingBeyondThePromise(t *testing.T) {
	for name, part := range partings {
		synctest.Test(t, func(t *testing.T) {
			n := newNode(t, Options{})
			defer n.followTime()()
			n.manual.Store(true)
			c := n.dialPipe()
			c.exchange(1, 0, packet(resenders["node-redis"].greeting))
			sent := time.Now()
			for _, pause := range []time.Duration{1900 * time.Millisecond, 0} {
				c.exchange(0, 0, packet("INCR n"))
				write := n.nextCall()
				time.AfterFunc(3*time.Second, func() { write.done(nil, machine.ErrUnknown) })
				time.Sleep(pause)
			}
			go part(n, c)
			reply := <-c.replies
			if took := time.Since(sent); !strings.HasPrefix(reply, "-UNKNOWN") || took >= promised {
				t.Errorf("%s: after %v, the reply is %q", name, took, reply)
			}
			time.Sleep(time.Minute)
			_ = c.Close()
			time.Sleep(time.Minute)
		})
	}
}

// A deafSocket ends as the replies to its first increments arrive.
type deafSocket struct {
	net.Conn
	deaf bool
}

func (s *deafSocket) Write(p []byte) (int, error) {
	s.deaf = s.deaf || bytes.Contains(p, []byte("incr"))
	return s.Conn.Write(p)
}

func (s *deafSocket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if s.deaf {
		_ = s.Close() // so that no later read waits
		return 0, io.EOF
	}
	return n, err
}

// If a retry's replies are lost, go-redis leaves all commands but the first with their errors from the try before.
func TestAFarewellLeavesNoRefusalOnAWriteThatARetryRan(t *testing.T) {
	n := startNode(t, Options{})
	other := startNode(t, Options{})
	var dials atomic.Int32
	c := redis.NewClient(&redis.Options{
		Addr: n.address, ReadTimeout: patience, WriteTimeout: patience, MaxRetries: 1,
		Dialer: func(_ context.Context, network, address string) (net.Conn, error) {
			if dials.Add(1) > 1 {
				socket, err := net.Dial(network, other.address)
				return &deafSocket{Conn: socket}, err
			}
			socket, err := net.Dial(network, address)
			return opaqueSocket{socket}, err
		},
	})
	defer func() { check(t, c.Close()) }()
	increments := func(pipeline redis.Pipeliner) error {
		pipeline.Incr(t.Context(), "coins")
		pipeline.Incr(t.Context(), "gems")
		return nil
	}
	_, err := c.Pipelined(t.Context(), increments)
	check(t, err)
	check(t, n.Shutdown(t.Context()))

	commands, _ := c.Pipelined(t.Context(), increments) // Each command has its own error.
	other.eventually("both increments ran", func() bool { return other.Stats().Writes == 2 })
	for _, command := range commands {
		if redis.IsReadOnlyError(command.Err()) {
			t.Errorf("%v ran, but got %v", command.Args(), command.Err())
		}
	}
}
