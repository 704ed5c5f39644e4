package server

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
)

func TestConnectionCommands(t *testing.T) {
	c := startNode(t, Options{}).dial()
	c.send("ping; PING x; ECHO y; SELECT 0; SELECT 1; CLIENT GETNAME; CLIENT SETNAME me; CLIENT getname; CLIENT ID x; CLIENT NOPE").
		expect("+PONG", "x", "y", "+OK", "-"+kv.ErrNoSuchDB.Error(), "$-1", "+OK", "me",
			"-ERR wrong number of arguments for 'client|id' command", "-ERR unknown subcommand...")
	c.send("CONFIG GET appendo*; COMMAND INFO mset nope; TAGGED; TAGGED 1; TAGGED 2 TAGGED 3 PING; ONCE t; NOPE").
		expect("[appendonly yes]", "[[mset :-3 [+write] :1 :-1 :2 [] [] [] []] $-1]", "-ERR wrong number...",
			"[1 -ERR wrong number...", "[2 -ERR unknown command 'TAGGED'...", "-ERR wrong number...", "-ERR unknown command...")
	c.send("SET a 1 XX; HELLO 4; HELLO 3 AUTH u p; GET a; HELLO 3; SET a 1 XX; GET a; QUIT; PING").
		expect("$-1", "-NOPROTO...", "-ERR AUTH...", "$-1", "%[server perch...", "_", "_", "+OK", "EOF")
}

func TestPipelinedWritesAreInFlightTogether(t *testing.T) {
	n := startNode(t, Options{})
	n.manual.Store(true)
	c := n.dial().send("SET a 1; INCR b; GET a; SET a 2; GET a; TAGGED t SET z 1")
	calls := []call{n.nextCall(), n.nextCall(), n.nextCall(), n.nextCall(), n.nextCall()}
	tie := func(i int) uint64 { return n.machine.Quote(calls[i].command).Estimate(machine.Glance).Connection }
	for i := range 4 {
		if tie(i) == 0 || tie(i) != tie(0) || calls[i].read {
			t.Errorf("command %d is not tied to the first in the log: %v, %v", i, tie(i), tie(0))
		}
	}
	if tie(4) != 0 {
		t.Errorf("a tagged write is tied: %v", tie(4))
	}
	n.carryOut(calls[1])
	n.carryOut(calls[4])
	c.expect("[t +OK]")
	c.sync()
	if len(n.calls) != 0 {
		t.Fatal("a read with no write behind it went through the log")
	}
	for _, i := range []int{0, 2, 3} {
		n.carryOut(calls[i])
	}
	c.expect("+OK", ":1", "1", "+OK", "2")
}

func TestHeldReadDelaysOnlyUntaggedCommands(t *testing.T) {
	n := startNode(t, Options{})
	c, mark := n.dial(), n.mark("a")
	c.send("MGET a b; SET b 1; GET b; TAGGED 1 GET a; TAGGED 2 GET b").expect("[2 $-1]")
	n.dial().send("SET a new").expect("+OK")
	n.gate.Finish(mark)
	got := []string{c.reply(), c.reply(), c.reply(), c.reply()}
	got = slices.DeleteFunc(got, func(reply string) bool { return reply == "[1 new]" })
	if want := []string{"[new $-1]", "+OK", "1"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if stats := n.Stats(); stats.ReadsHeld != 3 || stats.ReadsLocal != 2 || stats.Writes != 2 {
		t.Errorf("%+v", stats)
	}
}

func TestReadsThatTheGateGivesUpOn(t *testing.T) {
	n := startNode(t, Options{})
	n.manual.Store(true)
	n.mark("a")
	c := n.dial().send("GET a")
	c.sync()
	n.gate.Expire(1)
	n.carryOut(n.nextCall())
	c.expect("$-1")

	// The lease lapses while a read waits its turn.
	c.send("SET b 1; MGET b c").sync()
	n.mono.Store(int64(time.Second))
	n.carryOut(n.nextCall())
	if read := n.nextCall(); read.read {
		read.done(nil, machine.ErrLoading)
	}
	c.expect("+OK", "-NOLEASE ...")

	text := c.send("INFO perch").reply()
	for _, field := range []string{"node:use-1", "region:use", "leader:euw-1", "backup:usw-1", "lease:none", "position:1", "reads_local:0", "reads_held:0", "reads_forwarded:1", "reads_refused:2"} {
		if !strings.Contains(text, "perch_"+field+"\r\n") {
			t.Errorf("no %s in\n%s", field, text)
		}
	}
}

func TestFailures(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.manual.Store(true)
		c := n.dial()
		for failure, want := range map[error]string{machine.ErrTryAgain: "-TRYAGAIN ...", machine.ErrLoading: "-TRYAGAIN reason: this node is not ready", machine.ErrUnknown: "-UNKNOWN ...", errors.New("other"): "-UNKNOWN ..."} {
			c.send("SET a 1")
			n.nextCall().done(nil, fmt.Errorf("reason: %w", failure))
			c.expect(want)
		}

		// Commands behind a time-out do not each wait for one of their own.
		n.gate.Close()
		c.send("SET a 1; CLIENT SETNAME x; GET a; PING; SET a 2; GET a").sync()
		n.nextCall().done(nil, machine.ErrUnknown)
		c.expect("-UNKNOWN ...", "+OK", "-NOLEASE ...", "+PONG", "-TRYAGAIN ...", "-NOLEASE ...")

		// Nor do those behind a read that went through the log with its writes.
		c.send("SET a 1; GET a; SET a 2; CLIENT SETNAME x; SET a 3; GET a").sync()
		for range 3 {
			n.nextCall().done(nil, machine.ErrUnknown)
		}
		c.expect("-UNKNOWN ...", "-NOLEASE ...", "-UNKNOWN ...", "+OK", "-TRYAGAIN ...", "-NOLEASE ...")
		n.manual.Store(false)
		c.send("SET a 3; GET a").expect("+OK", "3")
	})
}

func TestStreamReads(t *testing.T) {
	c := startNode(t, Options{}).dial()
	value := strings.Repeat("v", 10<<10)
	for i := range 50 {
		c.send(fmt.Sprintf("ONCE t%d SET k %s", i/2, value)).expect("+OK")
	}
	c.send("XLEN perch:log; XRANGE perch:log x +; XRANGE perch:log 25 +").expect(":25", "-ERR Invalid stream ID...", "[[25-0 [command *3\r\n$3\r\nSET...")
	if reply := c.send("TAGGED all XRANGE perch:log - +").reply(); strings.Count(reply, value) != 25 || !strings.HasSuffix(reply, " token t24]]]]") {
		t.Errorf("%d entries", strings.Count(reply, value))
	}
}

func TestOversizedAndMalformedCommands(t *testing.T) {
	c := startNode(t, Options{}).dial()
	value := strings.Repeat("v", kv.MaxValueSize)
	c.send("SET k " + value).expect("+OK")
	c.send("SET k v" + value + "; TAGGED 7 SET k " + strings.Repeat(value, 9) + "; GET k")
	c.expect("-ERR value of 1048577 bytes is too large...", "[7 -ERR command is too large...", value)
	_, err := c.Write([]byte("INCR 'n'\r\n*1\r\n$x\r\nPING\r\n"))
	check(t, err)
	c.expect(":1", "-ERR Protocol error: invalid bulk length", "EOF")
}

func TestServerWideLimits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{MaxConnections: 1, MaxBuffered: 100 << 10})
		c := n.dial()
		c.send("SET k "+strings.Repeat("v", 200<<10)+"; PING").expect("-TRYAGAIN ...", "+PONG")
		n.dial().expect("-ERR max number of clients reached", "EOF")
		n.tick(1, 80) // room for one token
		c.send("ONCE a INCR n").expect(":1")
		c.send("ONCE b INCR n; INCR n").expect("-OOM ...", ":2")

		n.manual.Store(true)
		c.send("SET k v") // With GET, its reply would be the only copy of a value, and so be kept.
		n.nextCall().done(resp.AppendBulk(nil, make([]byte, 200<<10)), nil)
		c.expect("-UNKNOWN ...")
	})
}

func TestBackpressure(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.manual.Store(true)
		c := n.dial()
		const total = maxPending + 500
		var sender sync.WaitGroup
		defer sender.Wait()
		sender.Go(func() { _, _ = c.Write(slices.Repeat(packet("INCR n"), total)) })
		n.eventually("the connection is full", func() bool { return len(n.calls) >= maxPending })
		n.dial().sync()
		if len(n.calls) != maxPending {
			t.Fatalf("%d commands are in flight", len(n.calls))
		}
		for i := range total {
			n.carryOut(n.nextCall())
			c.expect(fmt.Sprintf(":%d", i+1))
		}
	})
}

func TestClientThatDoesNotReadBlocksNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		other := n.dial()
		other.send("SET big " + strings.Repeat("v", kv.MaxValueSize)).expect("+OK")
		n.manual.Store(true)
		n.dial().send("TAGGED 1 INCR n" + strings.Repeat("; GET big", 500))
		write := n.nextCall()
		n.eventually("a large reply is being written", func() bool { return n.Stats().Buffered > kv.MaxValueSize })
		n.carryOut(write)
		other.send("GET n").expect("1")
		if stats := n.Stats(); stats.ReadsLocal > 100 || stats.Buffered > 4*kv.MaxValueSize {
			t.Errorf("%+v", stats)
		}
	})
}

func TestClientsThatDoNotReadAreDroppedWhenMemoryIsShort(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = 8 << 20
		n := startNode(t, Options{MaxBuffered: limit})
		value, reader := strings.Repeat("v", kv.MaxValueSize), n.dial()
		reader.send("SET big " + value).expect("+OK")
		for range 30 {
			n.dial().send("PING" + strings.Repeat("; GET big", 100))
		}
		n.eventually("most are dropped", func() bool {
			stats := n.Stats()
			return stats.ReadsLocal >= 30 && stats.Connections < 10 && stats.Buffered < limit
		})
		reader.send("GET big; SET big "+value).expect(value, "+OK")
	})
}

func TestIdleConnectionsKeepNoLargeBuffer(t *testing.T) {
	n, value := startNode(t, Options{}), strings.Repeat("v", kv.MaxValueSize)
	n.dial().send("SET big " + value).expect("+OK")
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The first leaves what is pooled.
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := live()
	for range 40 {
		n.dial().send("GET big").expect(value)
	}
	if grown := live() - before; grown > 10*kv.MaxValueSize {
		t.Errorf("40 idle connections hold %d MiB", grown>>20)
	}
}

func TestHalfClosedClientGetsItsReplies(t *testing.T) {
	n := startNode(t, Options{})
	var clients []*client
	for range 20 {
		c := n.dial().send("SET a 1; GET a")
		check(t, c.CloseWrite())
		clients = append(clients, c)
	}
	for _, c := range clients {
		c.expect("+OK", "1", "EOF")
	}
}

func TestShutdownSendsRepliesInFlight(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.manual.Store(true)
		idle, busy := n.dial(), n.dial().send("SET a 1; GET a")
		idle.sync()
		write := n.nextCall()
		stopped := make(chan error)
		go func() { stopped <- n.Shutdown(context.Background()) }()
		idle.expect("EOF")
		n.carryOut(write)
		busy.expect("+OK", "1", "EOF")
		check(t, <-stopped)
	})
}

func TestShutdownGivesUpOnACongestedConnection(t *testing.T) {
	n := startNode(t, Options{MaxBuffered: 1})
	n.manual.Store(true)
	n.dial().send("INCR n" + strings.Repeat("; INCR n", 100))
	n.eventually("its allowance is used", func() bool { return n.Stats().Buffered >= allowance })
}

// Each client checks its own counter while the gate holds, refuses and answers.
func TestOrderUnderLoad(t *testing.T) {
	n := startNode(t, Options{})
	n.manual.Store(true)
	ctx, cancel := context.WithCancel(context.Background())
	var loop, clients sync.WaitGroup
	loop.Go(func() {
		for ctx.Err() == nil {
			mark := n.mark(fmt.Sprint(rand.IntN(4)))
			select {
			case c := <-n.calls:
				n.carryOut(c)
			case <-time.After(50 * time.Microsecond):
				n.gate.Expire(time.Duration(rand.IntN(2)))
			}
			n.gate.Finish(mark)
		}
	})
	for key := range 4 {
		c := n.dial()
		clients.Go(func() {
			for i := 2; i < 400; i += 2 {
				c.send(fmt.Sprintf("INCR %d; INCR %[1]d; GET %[1]d; MGET %[1]d x", key))
				c.expect(fmt.Sprint(":", i-1), fmt.Sprint(":", i), fmt.Sprint(i), fmt.Sprintf("[%d $-1]", i))
			}
		})
	}
	clients.Wait()
	cancel()
	loop.Wait()
}

// sink is a socket that counts writes.
type sink struct {
	net.Conn
	writes int
}

func (s *sink) Write(b []byte) (int, error) {
	s.writes++
	return len(b), nil
}

func packetServer(t testing.TB, commands string) (n *node, socket *sink, serve func()) {
	n, socket = startNode(t, Options{}), &sink{}
	n.dial().send("SET entitlement:12345678 " + strings.Repeat("v", 64)).expect("+OK")
	c, input := newConn(n.Server, socket, 0), packet(commands)
	return n, socket, func() { c.serve(copy(c.input.space(), input)) }
}

func TestCostOfLocalReads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, socket, serve := packetServer(t, "GET absent"+strings.Repeat("; TAGGED 12 GET entitlement:12345678", 50))
		_, _, serveMany := packetServer(t, "MGET a entitlement:12345678 b; EXISTS a b")
		synctest.Wait() // The connection that set the key reads the same clock.
		before := n.clockReadings.Load()
		serve()
		if readings := n.clockReadings.Load() - before; readings != 1 || socket.writes != 1 {
			t.Errorf("a packet took %d clock readings and %d writes", readings, socket.writes)
		}
		least := math.Inf(1) // The count is of the whole process, so what other tests have left running can only add to it.
		for try := 0; try < 5 && least > 0; try++ {
			least = min(least, testing.AllocsPerRun(100, func() { serve(); serveMany() }))
		}
		if least != 0 {
			t.Errorf("%v allocations", least)
		}
	})
}

func BenchmarkPacketOf16(b *testing.B) {
	_, _, serve := packetServer(b, "GET entitlement:12345678"+strings.Repeat("; GET entitlement:12345678", 15))
	b.ReportAllocs()
	for b.Loop() {
		serve()
	}
}

type failingLog struct{ t *testing.T }

func (l failingLog) Printf(_ context.Context, format string, args ...any) {
	l.t.Errorf("go-redis warns: "+format, args...)
}

func TestGoRedis(t *testing.T) {
	redis.SetLogger(failingLog{t})
	t.Cleanup(logging.Disable) // The logger is the whole process's, and must not outlive t.
	n, ctx := startNode(t, Options{}), t.Context()
	for _, protocol := range []int{2, 3} {
		c := bubble.Redis(t, &redis.Options{Addr: n.address, Protocol: protocol, ClientName: "test"})
		check(t, c.Set(ctx, "a", protocol, 0).Err())
		values, info, commands := c.MGet(ctx, "a", "b").Val(), c.InfoMap(ctx).Val(), c.Command(ctx).Val()
		entries := c.XRange(ctx, kv.StreamKey, "-", "+").Val()
		if fmt.Sprint(values) != fmt.Sprintf("[%d <nil>]", protocol) || info["Perch"]["perch_lease"] != "held" || commands["get"] == nil || len(entries) != protocol-1 {
			t.Errorf("RESP%d: %v, %v, %v, %v", protocol, values, info, commands, entries)
		}
		check(t, c.Close())
	}
}

func TestRedisTools(t *testing.T) {
	tool.Need(t, "redis-benchmark")
	_, port, _ := net.SplitHostPort(startNode(t, Options{}).address)
	for _, args := range [][]string{{"redis-benchmark", "-q", "-n", "200", "-c", "4", "-P", "4", "-t", "ping,set,get,incr,mset"}, {"redis-cli", "-3", "-e", "INFO"}} {
		output, err := exec.Command(args[0], append([]string{"-p", port}, args[1:]...)...).CombinedOutput()
		if text := strings.ToUpper(string(output)); err != nil || strings.Contains(text, "WARNING") || strings.Contains(text, "ERROR") {
			t.Errorf("%s: %v\n%s", args[0], err, output)
		}
	}
}

func TestAWriteThatWaitedItsTurnIsStillAnsweredInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for waited, want := range map[time.Duration]string{2700 * time.Millisecond: "-UNKNOWN ...", 3 * time.Second: "-TRYAGAIN ..."} {
			n := startNode(t, Options{})
			n.manual.Store(true) // so the write is never carried out
			mark := n.mark("a")
			c := n.dial().send("GET a; SET b 1")
			c.sync()
			n.mono.Add(int64(waited))
			n.gate.Finish(mark)
			c.expect("$-1", want)
		}
	})
}

func TestSlowReadsGiveWayToTheWriteBehindThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, held := range []bool{true, false} {
			n := startNode(t, Options{})
			n.manual.Store(true) // so nothing answers the second read
			n.gate.Open(time.Minute, roster.Keys{{}})
			mark := n.mark("a")
			n.mark("b")
			c := n.dial().send("GET a; GET b; SET c 1")
			c.sync()
			n.mono.Add(int64(3100 * time.Millisecond))
			if !held {
				n.gate.Open(time.Minute, roster.Keys{{End: "b"}})
			}
			n.gate.Finish(mark)
			c.expect("$-1", "-NOLEASE ...", "-TRYAGAIN ...")
		}
	})
}

// As behind a blocked XREAD: to refuse the read would not bring the write's reply in time.
func TestAReadDoesNotGiveWayToAWriteThatIsLateAlready(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.gate.Open(time.Minute, roster.Keys{{}})
		first, second := n.mark("a"), n.mark("b")
		c := n.dial().send("GET a; GET b; SET c 1")
		c.sync()
		n.mono.Add(int64(5 * time.Second))
		n.gate.Finish(first)
		c.expect("$-1")
		c.sync()
		n.gate.Finish(second)
		c.expect("$-1", "-TRYAGAIN ...")
	})
}

func TestAWriteHasNoTimeWhileThatIsInDoubt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.wall.Store(int64(time.Hour))
		c := n.dial()
		c.send("SET a 1").expect("+OK")
		n.inDoubt.Store(true)
		c.send("SET a 2").expect("+OK")
		c.send("MULTI; SET a 3; TTL a; EXEC").expect("+OK", "+QUEUED", "+QUEUED", "-TRYAGAIN ...")
		n.mu.Lock()
		defer n.mu.Unlock()
		if e := kv.Entries(n.state); len(e) != 2 || e[0].Time != time.Hour.Milliseconds() || e[1].Time != 0 {
			t.Errorf("the log has %v", e)
		}
	})
}

func TestOnlyDeadlinesAreRefusedWhileTheTimeIsInDoubt(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.inDoubt.Store(true)
		c := n.dial()
		for _, command := range []string{
			"SET a 1 EX 30", "SET a 1 NX PX 5", "ONCE t SETEX a 5 1", "PSETEX a 5 1", "GETEX a EXAT 5",
			"PEXPIRE a 5", "EXPIREAT a 5", "PEXPIREAT a 5",
		} {
			c.send(command).expect("-TRYAGAIN ...")
		}
		c.send("WATCH a; MULTI; SETEX a 5 1; EXEC").expect("+OK", "+OK", "+QUEUED", "*-1")
		c.send("WATCH a; MULTI; SETEX a 5 1; ONCE w:u EXEC").expect("+OK", "+OK", "+QUEUED", "-TRYAGAIN ...")
		c.send("MULTI; SET a 1; EXPIRE a 5; EXEC; GET a").expect("+OK", "+QUEUED", "+QUEUED", "-TRYAGAIN ...", "$-1")
		c.send("SET a EX; SET a 2 IFEQ EX KEEPTTL; GETEX a PERSIST; TTL a").expect("+OK", "+OK", "2", ":-1")
	})
}
