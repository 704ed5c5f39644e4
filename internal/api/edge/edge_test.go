package edge

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/machine"
)

// Package compat tries the edge with real nodes and clients, and package relay has the tests of its order.

// patience only keeps a broken test from hanging.
const patience = time.Minute

const firstTick = 100

type harness struct {
	*Edge
	t       *testing.T
	cluster *fakeserver.Cluster
	address string
	stop    context.CancelFunc
}

func start(t *testing.T, o Options) *harness {
	cluster := fakeserver.Start(t, "a", "a")
	cluster.Tick.Store(firstTick)
	return startAt(t, cluster, o)
}

func startAt(t *testing.T, cluster *fakeserver.Cluster, o Options) *harness {
	o.Nodes = cluster.Addrs()
	o.Dial = cluster.Dial
	listener := bubble.Listen(t)
	ctx, stop := context.WithCancel(context.Background())
	h := &harness{New(o), t, cluster, listener.Addr().String(), stop}
	served := make(chan error)
	go func() { served <- h.Serve(ctx, listener) }()
	t.Cleanup(func() {
		stop()
		check(t, <-served)
		h.eventually("all memory and turns are given back", func() bool { return h.memory.used.Load() == 0 && h.memory.overdrafts.Load() == 0 })
	})
	return h
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (h *harness) eventually(what string, holds func() bool) {
	h.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			h.t.Fatalf("it never happened that %s; %d bytes are in use", what, h.memory.used.Load())
		}
	}
}

func (h *harness) hook(hook fakeserver.Hook) {
	for _, n := range h.cluster.Nodes {
		n.SetHook(hook)
	}
}

// count returns how many connections meet a condition.
func (h *harness) count(meets func(*conn) bool) (count int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for c := range h.conns {
		c.mu.Lock()
		if meets(c) {
			count++
		}
		c.mu.Unlock()
	}
	return count
}

func (h *harness) lastClient() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.accepted
}

type application struct {
	net.Conn
	t  *testing.T
	in *bufio.Reader
}

func (h *harness) dial() *application {
	socket, err := bubble.Dialer(h.t)(h.t.Context(), h.address)
	check(h.t, err)
	check(h.t, socket.SetDeadline(time.Now().Add(patience)))
	h.t.Cleanup(func() { _ = socket.Close() })
	return &application{socket, h.t, bufio.NewReader(socket)}
}

// send returns at once, since the edge may not be reading.
func (a *application) send(times int, args ...string) *application {
	go func() { _, _ = a.Write(bytes.Repeat(resp.AppendCommand(nil, args...), times)) }()
	return a
}

// say sends one packet, with semicolons between its commands.
func (a *application) say(script string) *application {
	var packet []byte
	for command := range strings.SplitSeq(script, ";") {
		packet = resp.AppendCommand(packet, strings.Fields(command)...)
	}
	_, err := a.Write(packet)
	check(a.t, err)
	return a
}

// expect reads one line of a reply for each beginning.
func (a *application) expect(beginnings ...string) {
	a.t.Helper()
	for _, want := range beginnings {
		if got, err := a.in.ReadString('\n'); !strings.HasPrefix(got, want) {
			a.t.Fatalf("got %.100q, %v; want %.100q", got, err, want)
		}
	}
}

func TestClientsThatDoNotReadAreBoundedAndStarveNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = 16 << 20
		h := start(t, Options{MaxBuffered: limit})
		value := strings.Repeat("v", kv.MaxValueSize)
		victim := h.dial()
		victim.send(1, "TAGGED", "t", "PING").expect("*2", "$1", "t", "+PONG")
		victim.send(1, "SET", "large", value).expect("+OK")
		for range 10 {
			h.dial().send(200, "GET", "large")
			h.dial().send(20, "TAGGED", "t", "GET", "large")
		}
		h.eventually("all have been taken", func() bool {
			return h.lastClient() == 21 && h.count(func(c *conn) bool { return c.received == 0 }) == 0
		})
		h.eventually("each is disconnected, or has had its replies refused", func() bool {
			if used := h.memory.used.Load(); used > 4*limit {
				t.Fatalf("%d bytes are in use", used)
			}
			victim.send(1, "GET", "none").expect("$-1")
			h.memory.hasRoom(limit) // as a large reply would ask
			return h.count(func(c *conn) bool { return c.pending > 0 || c.out.Size() > allowance }) == 0
		})
		victim.send(1, "GET", "large").expect("$1048576", value)
	})
}

func TestAConnectionIsNotReadWhileTooMuchIsUnanswered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		a := h.dial()
		a.send(1, "PING").expect("+PONG")
		answer := make(chan struct{})
		h.hook(func(args []string, run func() string) string {
			if args[0] == "XLEN" {
				<-answer
				return ":0\r\n"
			}
			return run()
		})
		const commands = 4 * maxPending
		go func() {
			_, _ = a.Write(resp.AppendCommand(nil, "XLEN", kv.StreamKey))
			a.send(commands, "GET", "none")
		}()
		h.eventually("the connection is full", func() bool { return h.memory.used.Load() >= maxPendingBytes })
		time.Sleep(100 * time.Millisecond)
		if used := h.memory.used.Load(); used > maxPendingBytes+1<<20 {
			t.Errorf("%d bytes are in use", used)
		}
		close(answer)
		a.expect(":0")
		for range commands {
			a.expect(fakeserver.Null)
		}
		a.say("PING").expect("+PONG")
	})
}

func TestBadInput(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{MaxConnections: 1})
		a := h.dial()
		a.send(1, "SET", "k", strings.Repeat("v", 2*kv.MaxCommandSize)).expect("-ERR command is too large")
		a.send(1, "TAGGED", "t", "MULTI").expect("*2", "$1", "t", "-ERR")
		h.dial().expect("-ERR max number of clients")
		_, err := a.Write([]byte("PING\r\n*x\r\nPING\r\n"))
		check(t, err)
		a.expect("+PONG", "-ERR Protocol error")
		if _, err := a.in.ReadByte(); err != io.EOF {
			t.Errorf("after a protocol error: %v", err)
		}
	})
}

func TestAPipelineLeavesASilentNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		a := h.dial()
		a.send(2, "GET", "none").expect("$-1", "$-1")
		for _, n := range h.cluster.Nodes { // the line is at one, and then at the other
			n.Pause()
			a.send(2, "GET", "none").expect("$-1", "$-1")
			n.Resume()
		}
	})
}

// A transaction's steps are kept after their replies, in case its line has to move.
func TestOpenTransactionsAreBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = 1 << 20
		h := start(t, Options{MaxBuffered: limit})
		h.hook(func(args []string, run func() string) string {
			if reply, ok := map[string]string{"MULTI": "+OK", "SET": "+QUEUED", "GET": "-ERR wrong number of arguments"}[args[0]]; ok {
				return reply + "\r\n"
			}
			return run()
		})
		a := h.dial()
		a.send(1, "MULTI").expect("+OK")
		for range 1000 {
			a.send(1, "SET", "k", strings.Repeat("v", 4<<10)).expect("")
			if used := h.memory.used.Load(); used > 2*limit {
				t.Fatalf("%d bytes are in use", used)
			}
		}
	})
}

func TestEveryKindOfCommandHasARoute(t *testing.T) {
	for _, command := range kv.Commands {
		if !Carries(command.Name) {
			t.Errorf("%s is of a kind that the edge cannot carry: add a row to routesOfKinds", command.Name)
		}
	}
}

// The reply is larger than the socket's buffers.
func TestALargeReplyToALoneCommandArrivesWhole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		value := strings.Repeat("v", kv.MaxValueSize)
		a := h.dial()
		a.send(1, "SET", "k", value).expect("+OK")
		for range 3 {
			a.say("MGET k k k k k k k k").expect("*8")
			for range 8 {
				a.expect("$1048576", value+"\r\n")
			}
		}
	})
}

func TestARefusalIsWordedAsANodeWouldWordIt(t *testing.T) {
	const loading = "-LOADING catching up\r\n"
	full := "-TRYAGAIN " + machine.ErrDisksFull.Error() + "\r\n"
	for _, test := range []struct {
		request                *request
		library, refusal, want string
	}{
		{&request{}, "", loading, "-TRYAGAIN\tcatching up\r\n"},
		{&request{}, "redis-py", loading, "-TRYAGAIN catching up\r\n"},
		{&request{header: []byte("tag")}, "", loading, loading},
		{&request{isWatched: true}, "", loading, "*-1\r\n"},
		{&request{isWatched: true}, "", full, "-OOM "},
		{&request{isWatched: true, hasToken: true}, "", full, "-TRYAGAIN\t"},
	} {
		test.request.upstream, test.request.conn = &upstream{login: anonymous}, new(conn)
		test.request.conn.parting.library.NoteInfo([]byte("LIB-NAME"), []byte(cmp.Or(test.library, "go-redis")))
		if got := test.request.reword([]byte(test.refusal)); !strings.HasPrefix(string(got), test.want) {
			t.Errorf("%q became %q, not %q", test.refusal, got, test.want)
		}
	}
}

func TestALoginThatTheNodesNoLongerAcceptEndsItsConnections(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		a := h.dial()
		a.say("AUTH game old; PING").expect("+OK", "+PONG")
		h.cluster.RefusesLogins.Store(true)
		h.hook(func([]string, func() string) string { return fakeserver.HangUp })
		if _, err := a.in.ReadByte(); err != io.EOF {
			t.Errorf("the connection is not closed: %v", err)
		}
		h.dial().say("AUTH game old").expect("-WRONGPASS")
	})
}
