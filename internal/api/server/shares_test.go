package server

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

const distantRead = "XREAD BLOCK 0 STREAMS perch:log 999999999-0"

func sharingUsers(t *testing.T) *access.Users {
	hash, err := access.HashPassword(password)
	check(t, err)
	return access.NewUsers([]access.User{
		{Name: "greedy", PasswordHash: hash, Write: []string{""}},
		{Name: "modest", PasswordHash: hash, Write: []string{""}},
	})
}

func startShared(t *testing.T, o Options) *node {
	o.Users = sharingUsers(t)
	return startNode(t, o)
}

func TestStrangersTakeNoPlaceFromUsers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startShared(t, Options{MaxConnections: 16})
		early := n.as("modest")
		first := n.dial()
		for range 50 {
			n.dial()
		}
		n.as("modest").send("PING").expect("+PONG")
		early.send("PING").expect("+PONG")
		first.expect("EOF")
		n.eventually("the strangers are few", func() bool { return n.Stats().Connections <= 2+16/4 })
	})
}

func TestOneUserCannotTakeEveryConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startShared(t, Options{MaxConnections: 16})
		var last *client
		for range 14 {
			last = n.as("greedy")
		}
		n.dial().send("AUTH greedy "+password+"; PING").expect("-ERR max number of clients reached", "EOF")
		n.as("modest")
		n.as("modest")
		n.dial().send("AUTH modest "+password).expect("-ERR max number of clients reached", "EOF")

		last.send("RESET; AUTH modest "+password+"; QUIT").expect("+RESET", "+OK", "+OK", "EOF")
		n.eventually("its place is free", func() bool { return n.Stats().Connections == 15 })
		n.as("greedy")
	})
}

func threeUsers(t *testing.T) *access.Users { return threeUsersAnd(t, 0) }

// threeUsersAnd adds so many users that never log in.
func threeUsersAnd(t *testing.T, idle int) *access.Users {
	hash, err := access.HashPassword(password)
	check(t, err)
	var users []access.User
	for _, name := range []string{"first", "second", "third"} {
		users = append(users, access.User{Name: name, PasswordHash: hash, Write: []string{""}})
	}
	for i := range idle {
		users = append(users, access.User{Name: fmt.Sprint("idle", i), PasswordHash: hash})
	}
	return access.NewUsers(users)
}

func TestTwoUsersCannotTakeAllMemory(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const limit = 4 << 20
		n := startNode(t, Options{MaxBuffered: limit, Users: threeUsers(t)})
		step := "SET k " + strings.Repeat("v", 15<<10)
		for _, user := range []string{"first", "second"} {
			for refusals := 0; refusals < 10; {
				c := n.as(user)
				c.send("MULTI; " + step + "; " + step + "; " + step).expect("+OK")
				replies := []string{c.reply(), c.reply(), c.reply()}
				if strings.Contains(fmt.Sprint(replies), "TRYAGAIN") {
					refusals++
				}
			}
		}
		large := strings.Repeat("v", 100<<10)
		n.as("third").send("SET k "+large+"; GET k").expect("+OK", large)
	})
}

func TestTwoUsersCannotShutOutAThird(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{MaxConnections: 32, Users: threeUsers(t)})
		takeAll := func(user string) (taken []*client) {
			for {
				c := n.dial()
				if c.send("AUTH "+user+" "+password).reply() != "+OK" {
					return taken
				}
				taken = append(taken, c)
			}
		}
		for range 2 { // every place is given back
			taken := [][]*client{takeAll("first"), takeAll("second"), takeAll("third")}
			if got := fmt.Sprint(len(taken[0]), len(taken[1]), len(taken[2])); got != "26 4 2" {
				t.Fatalf("the users got %s connections", got)
			}
			for _, c := range slices.Concat(taken...) {
				check(t, c.Close())
			}
			n.eventually("they have gone", func() bool { return n.Stats().Connections == 0 })
		}
	})
}

func TestIdleUsersDoNotShrinkWhatOneUserLeavesAnother(t *testing.T) {
	const places = 64
	for _, idle := range []int{0, 4, 7, 15, 29, 100} {
		t.Run(fmt.Sprint(idle), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := startNode(t, Options{MaxConnections: places, Users: threeUsersAnd(t, idle)})
				for n.dial().send("AUTH first "+password).reply() == "+OK" {
				}
				for range places / 8 {
					n.as("second")
				}
			})
		})
	}
}

func TestIdleUsersDoNotShrinkTheMemoryThatOneUserLeavesAnother(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const limit = 4 << 20
		n := startNode(t, Options{MaxBuffered: limit, Users: threeUsersAnd(t, 30)})
		step := "SET k " + strings.Repeat("v", 15<<10)
		for refusals := 0; refusals < 10; {
			c := n.as("first")
			c.send("MULTI; " + step + "; " + step + "; " + step).expect("+OK")
			replies := []string{c.reply(), c.reply(), c.reply()}
			if strings.Contains(fmt.Sprint(replies), "TRYAGAIN") {
				refusals++
			}
		}
		large := strings.Repeat("v", 100<<10)
		n.as("second").send("SET k "+large+"; GET k").expect("+OK", large)
	})
}

func TestOneUserCannotTakeAllMemory(t *testing.T) {
	const limit = 1 << 20
	value := strings.Repeat("v", 15<<10)
	for name, hog := range map[string][]byte{
		"half-sent commands": packet("SET k " + value + value)[:20<<10],
		"open transactions":  packet("MULTI" + strings.Repeat("; SET k "+value, 3)),
		"blocked reads":      packet("PING" + strings.Repeat("; TAGGED t "+distantRead, 200)),
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := startShared(t, Options{MaxBuffered: limit})
				for range 100 {
					_, err := n.as("greedy").Write(hog)
					check(t, err)
				}
				n.eventually("it has taken what it can", func() bool { return n.Stats().Buffered >= limit/2 })
				large := strings.Repeat("v", 100<<10)
				n.as("modest").send("SET k "+large+"; GET k").expect("+OK", large)
			})
		})
	}
}

func TestACommandWithManyArgumentsIsCountedWhileItWaits(t *testing.T) {
	const limit, keys = 1 << 20, 2000
	for name, read := range map[string][]byte{
		"array":  packet("TAGGED t MGET big" + strings.Repeat(" a", keys)),
		"inline": []byte("TAGGED t MGET big" + strings.Repeat(" a", keys) + "\r\n"),
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := startShared(t, Options{MaxBuffered: limit})
				proceed := make(chan struct{})
				finish := sync.OnceFunc(func() { close(proceed) })
				defer finish()
				n.watchLargeReads(func() { <-proceed })
				value := strings.Repeat("v", 20<<10)
				n.as("modest").send("SET big " + value).expect("+OK")
				ask := func(user string) *client {
					c := n.as(user)
					_, err := c.Write(slices.Concat(read, packet("PING")))
					check(t, err)
					return c
				}
				var waiting []*client
				for i := range 5 {
					waiting = append(waiting, ask("greedy"))
					n.eventually("it is counted", func() bool { return n.Stats().Buffered >= int64(i+1)*keys*perArg })
				}
				if name == "array" {
					ask("greedy").expect("[t -TRYAGAIN ...", "+PONG")
				} else {
					ask("greedy").expect("-ERR Protocol error: too big inline request", "EOF")
				}
				waiting = append(waiting, ask("modest"))
				finish()
				for _, c := range waiting {
					c.expect("[t ["+value+strings.Repeat(" $-1", keys)+"]]", "+PONG")
				}
				n.eventually("it is freed", func() bool { return n.Stats().Buffered == 0 })
			})
		})
	}
}

func TestAConnectionGoesOnAfterAnyCommandWithManyArguments(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, limit := range []int64{1, 40 << 10, 200 << 10, 64 << 20} {
			c := startNode(t, Options{MaxBuffered: limit}).dial()
			for _, args := range []int{keptArgs - 3, keptArgs - 2, 3000, 20_000, 700_000} {
				c.send("PING; TAGGED t EXISTS" + strings.Repeat(" a", args) + "; ECHO after")
				c.expect("+PONG", "[t ...", "after")
			}
			_, err := c.Write([]byte(strings.Repeat(" ", 3*keptArgs) + "\r\nPING\r\n"))
			check(t, err)
			c.expect("+PONG")
		}
	})
}

func TestLargeReadsTakeTurnsByUser(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const greedy = 30
		n := startShared(t, Options{})
		var built atomic.Int64
		proceed := make(chan struct{})
		defer close(proceed)
		n.watchLargeReads(func() {
			built.Add(1)
			<-proceed
		})
		value := strings.Repeat("v", 100<<10)
		modest := n.as("modest")
		modest.send("SET big " + value).expect("+OK")
		for range greedy {
			n.as("greedy").send("STRLEN big; GET big")
		}
		before := n.Stats().ReadsLocal
		modest.send("GET none; GET big")
		n.eventually("it has asked", func() bool { return n.Stats().ReadsLocal > before })

		var answered atomic.Bool
		var pacer sync.WaitGroup
		defer pacer.Wait()
		defer answered.Store(true)
		pacer.Go(func() {
			for !answered.Load() {
				time.Sleep(20 * time.Millisecond)
				select {
				case proceed <- struct{}{}:
				default:
				}
			}
		})
		modest.expect("$-1", value)
		if got := built.Load(); got > greedy/2 {
			t.Errorf("it waited for %d of another user's reads", got-1)
		}
	})
}

func TestOnlyTheUserWithTheMostUnreadRepliesIsDropped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = 64 << 20
		n := startShared(t, Options{MaxBuffered: limit})
		value := strings.Repeat("v", 1<<20)
		slow := n.as("modest")
		slow.send("SET big " + value).expect("+OK")
		slow.send("MGET" + strings.Repeat(" big", 12))
		n.eventually("its reply is waiting", func() bool { return n.Stats().Buffered >= 12<<20 })
		for range 20 {
			n.as("greedy").send("PING" + strings.Repeat("; MGET big big big big", 20))
		}
		n.eventually("some are dropped", func() bool { return n.Stats().Connections < 15 })
		slow.expect("[" + strings.Repeat(value+" ", 11) + value + "]")
	})
}

func TestRepliesToCommandInfoAreCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startShared(t, Options{})
		proceed := make(chan struct{})
		defer close(proceed)
		var building atomic.Bool
		n.watchLargeReads(func() {
			building.Store(true)
			<-proceed
		})
		n.as("greedy").send("SET big " + strings.Repeat("v", 100<<10) + "; GET big")
		n.eventually("the only builder is busy", building.Load)
		c := n.as("greedy").send("COMMAND INFO" + strings.Repeat(" GET", 1000))
		check(t, c.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
		if _, err := c.in.Peek(1); err == nil {
			t.Error("it was built without a builder")
		}
	})
}

// In an endlessState, a scan from the first key never reaches the last.
type endlessState struct {
	State
	scans *atomic.Int64 // running
}

func (s endlessState) Scan(space machine.Space, from, to []byte, visit func(key, value []byte) bool) {
	if len(from) > 0 {
		s.State.Scan(space, from, to, visit)
		return
	}
	s.scans.Add(1)
	defer s.scans.Add(-1)
	for key := make([]byte, 4<<10); visit(key, nil); {
		time.Sleep(time.Millisecond)
	}
}

func (n *node) makeScansEndless() (running *atomic.Int64) {
	n.Server.mu.Lock()
	defer n.Server.mu.Unlock()
	running = new(atomic.Int64)
	n.options.State = endlessState{n.state, running}
	return running
}

func TestOneUsersScansDoNotHoldUpAnothers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startShared(t, Options{})
		running := n.makeScansEndless()
		n.as("greedy").send("PING" + strings.Repeat("; TAGGED t DBSIZE", 10)).expect("+PONG")
		n.eventually("one runs", func() bool { return running.Load() > 0 })
		n.as("modest").send("SET a 1; KEYS a*").expect("+OK", "[a]")
	})
}

func TestOneUserCannotPushOutAnothersCursor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if testing.Short() {
			t.Skip("it takes thousands of scans")
		}
		n := startShared(t, Options{})
		modest, greedy := n.as("modest"), n.as("greedy")
		write := "MSET"
		for i := range 1001 {
			write += fmt.Sprintf(" k%d 1", i)
		}
		modest.send(write).expect("+OK")
		cursor := strings.Fields(modest.send("SCAN 0 MATCH *x").reply()[1:])[0]
		for range 41 {
			greedy.send("PING" + strings.Repeat("; TAGGED t SCAN 0 MATCH *x", 100)).expect("+PONG")
			greedy.expect(slices.Repeat([]string{"[t [..."}, 100)...)
		}
		modest.send("SCAN " + cursor + " MATCH *x").expect("[0 []]")
	})
}

func (n *node) awaitAllFreed() {
	n.t.Helper()
	n.eventually("all is freed", func() bool {
		stats := n.Stats()
		return stats.Connections == 0 && stats.Buffered == 0
	})
}

func TestAClientThatHangsUpBehindABlockedReadIsNoticed(t *testing.T) {
	for name, commands := range map[string]string{
		"pings":              distantRead + strings.Repeat("; PING", 100),
		"more blocked reads": distantRead + strings.Repeat("; "+distantRead, 100),
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := startNode(t, Options{MaxBuffered: 1})
				c := n.dial().send(commands)
				n.eventually("its allowance is used", func() bool { return n.Stats().Buffered >= allowance })
				check(t, c.Close())
				n.awaitAllFreed()
			})
		})
	}
}

func TestAScanEndsWhenItsClientHasGone(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		running := n.makeScansEndless()
		c := n.dial().send("TAGGED t DBSIZE" + strings.Repeat("; TAGGED t DBSIZE", 10))
		n.eventually("one runs", func() bool { return running.Load() > 0 })
		check(t, c.Close())
		n.awaitAllFreed()
		n.eventually("none runs", func() bool { return running.Load() == 0 })
	})
}

func TestCostlyReadsEndWhenTheirClientHasGone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const reads = 30
		n := startNode(t, Options{})
		var built atomic.Int64
		n.watchLargeReads(func() {
			built.Add(1)
			time.Sleep(20 * time.Millisecond)
		})
		c := n.dial()
		c.send("SADD big " + strings.Repeat("v", 100<<10)).expect(":1")
		c.send("SISMEMBER big x" + strings.Repeat("; SISMEMBER big x", reads-1))
		check(t, c.Close())
		n.awaitAllFreed()
		if got := built.Load(); got > reads/2 {
			t.Errorf("%d reads were carried out", got)
		}
	})
}

func TestASilentFloodDoesNotEvictAClientThatHasBegunItsHandshake(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := &config.Cluster{Name: "test", Certs: t.TempDir(), Nodes: []config.Node{{Name: "a", Client: "127.0.0.1:1", Admin: "127.0.0.1:2"}}}
		_, err := certs.Make(cluster, false)
		check(t, err)
		own, err := certs.Load(cluster, "a")
		check(t, err)
		n := startNodeOn(t, Options{Users: sharingUsers(t), MaxStrangers: 16}, own.Secure(listenPolled(t)))

		trust := own.AsClient()
		trust.ServerName = "127.0.0.1"
		trust.VerifyConnection = func(tls.ConnectionState) error {
			first := n.dial()
			for range 50 {
				n.dial()
			}
			first.expect("EOF")
			return nil
		}
		c := n.dial()
		secured := tls.Client(c.Socket, trust)
		_, err = secured.Write(packet("AUTH modest " + password))
		check(t, err)
		c.in = bufio.NewReader(secured)
		c.expect("+OK")
	})
}
