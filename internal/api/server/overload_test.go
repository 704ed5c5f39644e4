package server

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/poll"
)

// watchedState tells a test of each large value that is taken from it.
type watchedState struct {
	State
	onLarge func()
}

func (s watchedState) GetAtOnce(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	value, found, known = s.State.GetAtOnce(dst, key, hash, limit)
	if len(value) > ownRoom {
		s.onLarge()
	}
	return value, found, known
}

// watchLargeReads must come before the connections that it is to see.
func (n *node) watchLargeReads(onLarge func()) {
	n.Server.mu.Lock()
	defer n.Server.mu.Unlock()
	n.options.State = watchedState{n.state, onLarge}
}

func TestLargeRepliesAreBuiltAFewAtATime(t *testing.T) {
	const builders, clients = 2, 20
	var turns, building atomic.Int64
	n := startNode(t, Options{MaxBuilders: builders, Yield: func(wire.Time) bool { turns.Add(1); return false }})
	slowDisk := make(chan struct{})
	n.watchLargeReads(func() { building.Add(1); <-slowDisk })
	value := strings.Repeat("v", 100<<10)
	small := n.dial()
	small.send("SET big "+value+"; SET small 1").expect("+OK", "+OK")

	before := turns.Load()
	var readers []*client
	for range clients {
		readers = append(readers, n.dial().send("PING; TAGGED 7 MGET big small"))
	}
	n.eventually("all have asked", func() bool { return turns.Load() >= before+clients && building.Load() >= builders })
	small.send("GET small").expect("1")
	if got := building.Load(); got != builders {
		t.Errorf("%d large replies are being built at once", got)
	}
	close(slowDisk)
	for _, c := range readers {
		c.expect("+PONG", "[7 ["+value+" 1]]")
	}
}

func TestRepliesNeverPassTheirLimitByMoreThanOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = 8 << 20
		n := startNode(t, Options{MaxBuffered: limit})
		n.watchLargeReads(func() {
			if got := n.buffered.used.Load(); got > limit/2+2*kv.MaxValueSize+chunkSize {
				t.Errorf("replies hold %d MiB", got>>20)
			}
		})
		n.dial().send("SET big " + strings.Repeat("v", kv.MaxValueSize)).expect("+OK")
		for range 30 {
			n.dial().send("PING" + strings.Repeat("; MGET big big", 100))
		}
		n.eventually("most are dropped", func() bool {
			stats := n.Stats()
			return stats.ReadsLocal >= 60 && stats.Connections < 10
		})
	})
}

func TestReadsOfEverySizeAroundAConnectionsRoom(t *testing.T) {
	c := startNode(t, Options{}).dial()
	for _, near := range []int{ownRoom / 2, ownRoom, flushSize} {
		for size := near - 20; size < near+4; size++ {
			value := strings.Repeat("v", size)
			c.send("SET k "+value+"; DEL h; HSET h f "+value).expect("+OK", ":...", ":1")
			c.send("GET k; MGET k k none; HGET h f; EXISTS k h").expect(value, "["+value+" "+value+" $-1]", value, ":2")
		}
	}
}

func TestLargeReadsAreRefusedOnlyWhenTheirQueueKeepsGrowing(t *testing.T) {
	const answers, each = 400, 10 * time.Millisecond
	waver := func(answered int) int { // up by ten in a second, then down again
		if answered%10 != 0 {
			return 1
		}
		return 2 - answered/100%2*2
	}
	slowStart := func(answered int) int {
		if answered%20 != 0 || answered > 100 {
			return 0
		}
		return 25 << (answered / 20)
	}
	for _, test := range []struct {
		name    string
		crowded bool
		first   int
		more    func(answered int) int // requests that arrive during an answer
		refused bool
	}{
		{"three times the load", true, 1, func(int) int { return 3 }, true},
		{"a node with time to spare", false, 1, func(int) int { return 3 }, false},
		{"one long pipeline", true, 1000, func(int) int { return 0 }, false},
		{"a deep window", true, 1000, func(int) int { return 1 }, false},
		{"a window that wavers", true, 1000, waver, false},
		{"a pipeline from afar", true, 50, slowStart, false},
		{"a pipeline in parts", true, 100, func(i int) int { return i % 50 / 49 * 200 }, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { // There no write to the socket lasts until the connection spools its input.
				n := startNode(t, Options{Yield: func(wire.Time) bool { return test.crowded }})
				n.gate.Open(time.Hour, roster.Keys{{}})
				value := strings.Repeat("v", flushSize)
				socket, answered, sent := &instantSocket{answer: resp.AppendBulk(nil, []byte(value))}, 0, 0
				ask := func(count int) {
					sent += count
					socket.arrive(slices.Repeat(packet("GET big"), count))
				}
				n.watchLargeReads(func() {
					n.mono.Add(int64(each))
					if answered++; answered < answers {
						ask(test.more(answered))
					}
				})
				n.dial().send("SET big " + value).expect("+OK")
				c := newConn(n.Server, socket, 0)
				serve := func(count int) {
					for ask(count); socket.Unread() > 0; {
						c.serve(socket.take(c.input.space()))
					}
				}

				serve(test.first)
				refusals := socket.refusals
				if (refusals > 0) != test.refused || socket.answers+refusals != sent {
					t.Errorf("of %d reads, %d were answered and %d refused", sent, socket.answers, refusals)
				}
				answered = answers
				if serve(1); socket.answers+refusals != sent {
					t.Error("a read was not answered after the queue had gone")
				}
			})
		})
	}
}

// An instantSocket has its input as soon as it is sent. TCP may take a millisecond, which
// is a long gap on a test's clock.
type instantSocket struct {
	poll.Lender
	mu                sync.Mutex // for in: after a refusal, the connection's timer calls Unread
	in                bytes.Buffer
	answer            []byte
	answers, refusals int
}

func (s *instantSocket) arrive(input []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.in.Write(input)
}

func (s *instantSocket) take(space []byte) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return copy(space, s.in.Next(len(space)))
}

func (s *instantSocket) Unread() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.in.Len()
}

func (s *instantSocket) WriteParts(parts [][]byte) (int, error) {
	return s.Write(slices.Concat(parts...))
}

// Write fails on anything but whole answers and refusals.
func (s *instantSocket) Write(b []byte) (n int, err error) {
	refusal := resp.AppendError(nil, errFallingBehind.Error())
	for n < len(b) {
		switch {
		case bytes.HasPrefix(b[n:], s.answer):
			n, s.answers = n+len(s.answer), s.answers+1
		case bytes.HasPrefix(b[n:], refusal):
			n, s.refusals = n+len(refusal), s.refusals+1
		default:
			return n, errors.New("a wrong reply")
		}
	}
	return n, nil
}

func TestWritesAreRefusedAtOnceWhileTheBackendIsFull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var full atomic.Bool
		n := startNode(t, Options{Full: func(admission.User) bool { return full.Load() }})
		c := n.dial()
		c.send("SET a 1").expect("+OK")
		full.Store(true)
		c.send("TAGGED 7 INCR a; SET a 2; MULTI; INCR a; EXEC; GET a")
		c.expect("[7 -TRYAGAIN ...", "-TRYAGAIN ...", "+OK", "+QUEUED", "-TRYAGAIN ...", "1")
		if stats := n.Stats(); stats.WritesRefused != 3 {
			t.Errorf("%+v", stats)
		}
	})
}

func TestAReplyLargerThanTheSocketsBuffersArrivesWhole(t *testing.T) {
	c, value := startNode(t, Options{}).dial(), make([]byte, kv.MaxValueSize)
	for i := range value {
		value[i] = 'a' + byte(i%23)
	}
	c.send("SET k " + string(value)).expect("+OK")
	c.send("PING; MGET"+strings.Repeat(" k", 15)+"; PING").expect("+PONG", "["+strings.Repeat(string(value)+" ", 14)+string(value)+"]", "+PONG")
}

// Left in the socket, a write would wait for the answers before it, and only then start its own 3 s.
func TestTaggedCommandsAreRefusedNotLeftUnreadWhenMemoryIsSpent(t *testing.T) {
	n := startNode(t, Options{MaxBuffered: 1})
	n.manual.Store(true)
	n.mark("held")
	c := n.dial()
	c.send("TAGGED 1 SET k " + strings.Repeat("v", allowance-pendingOverhead))
	first := n.nextCall()
	c.send("TAGGED 2 INCR n; TAGGED 3 GET held; TAGGED 4 GET n; PING")
	c.expect("[2 -TRYAGAIN ...", "[3 -NOLEASE ...", "[4 $-1]", "+PONG")
	if stats := n.Stats(); stats.WritesRefused != 1 || stats.ReadsRefused != 1 || len(n.calls) > 0 {
		t.Errorf("%d more commands reached the backend, and %+v", len(n.calls), stats)
	}
	n.carryOut(first)
	c.expect("[1 +OK]")
	c.send("TAGGED 5 INCR n")
	n.carryOut(n.nextCall())
	c.expect("[5 :1]")
}

func (*instantSocket) RemoteAddr() net.Addr { return &net.TCPAddr{} }
