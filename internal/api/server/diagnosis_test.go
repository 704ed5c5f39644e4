package server

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/sys/access"
)

func (c *client) match(command, pattern string) {
	c.t.Helper()
	if got := c.send(command).reply(); !regexp.MustCompile("(?s)" + pattern).MatchString(got) {
		c.t.Errorf("%s: got %.2000q, want %s", command, got, pattern)
	}
}

func (c *client) mustNotShow(command, pattern string) {
	c.t.Helper()
	if got := c.send(command).reply(); regexp.MustCompile(pattern).MatchString(got) {
		c.t.Errorf("%s shows %s: %.2000q", command, pattern, got)
	}
}

func TestTheSlowLogSaysWhatAReadWaitedFor(t *testing.T) {
	const wait = int64(20 * time.Millisecond)
	forward := func(n *node, c *client, commands string) {
		n.manual.Store(true)
		c.send(commands).sync()
		n.mono.Add(wait)
		n.carryOut(n.nextCall())
	}
	for cause, delay := range map[string]func(*node, *client){
		"write": func(n *node, c *client) {
			write := n.receiveWrite("k", gate.Stamp{})
			c.send("GET k").sync()
			n.mono.Add(wait)
			write.carryOut("new")
		},
		"lease": func(n *node, c *client) {
			n.gate.Close()
			forward(n, c, "GET k")
		},
		"roster": func(n *node, c *client) {
			n.gate.Open(time.Second, roster.Keys{{End: "a"}})
			forward(n, c, "GET k")
		},
		"turn": func(n *node, c *client) {
			forward(n, c, "SET other 1; GET k")
			c.expect("+OK")
		},
		"disk": func(n *node, c *client) {
			resume := n.stopDisk(func() { c.send("GET cold") })
			n.mono.Add(wait)
			resume()
		},
	} {
		n := startNode(t, Options{})
		c := n.dial()
		c.send("CLIENT SETNAME app; GET quick").expect("+OK", "$-1")
		delay(n, c)
		c.reply()
		c.match("SLOWLOG GET", `^\[\[:0 :\d+ :20000 \[GET (k|cold)] `+c.LocalAddr().String()+` app user=default waited=`+cause+`]]$`)
		c.match("INFO waits", "perch_reads_waited_"+cause+":calls=1,usec=20000\r")
		c.match("INFO commandstats", "cmdstat_get:calls=2,usec=20000,usec_per_call=10000.00,")
	}
}

func TestAReadThatFetchesBehindAnotherHasWaitedForTheDisk(t *testing.T) {
	n := startNode(t, Options{})
	c := n.dial()
	resume := n.stopDisk(func() { c.send("GET cold1; GET cold2").sync() })
	n.mono.Add(int64(20 * time.Millisecond))
	resume()
	c.expect("$-1", "$-1")
	c.match("INFO waits", "perch_reads_waited_disk:calls=2,")
}

func TestTheSlowLogHasEachKindOfCommandInBrief(t *testing.T) {
	n := startReloadable(t, Options{})
	c := n.as("default")
	c.send("CONFIG SET slowlog-log-slower-than 0").expect("+OK")
	for command, want := range map[string]string{
		"TAGGED t ONCE token SET k v":             "SET k v",
		"SET k " + strings.Repeat("v", 4*ownRoom): `SET k v{128}\.\.\. \(65408 more bytes\)`,
		"DEL" + strings.Repeat(" a", 40):          `DEL( a){30} \.\.\. \(10 more arguments\)`,
		"EVAL return(redis.call('DEL','a')) 1 a":  `EVAL return\S+ 1 a`,
		"KEYS k*":                                 `KEYS k\*`,
		"PUBLISH channel text":                    "PUBLISH channel text",
	} {
		c.send(command).reply()
		c.match("SLOWLOG GET 1", ` \[`+want+`] `)
	}
	c.send("SET k " + strings.Repeat("v", 4*ownRoom)).expect("+OK")
	c.send("GET k").reply()
	c.match("SLOWLOG GET 1", `\[GET k] .* waited=work`)
	c.send("SLOWLOG RESET; XREAD BLOCK 1 STREAMS perch:log $; AUTH "+password+"; SLOWLOG LEN").expect("+OK", "*-1", "+OK", ":0")
	for range 2 * diagnosis.SlowLogLength {
		n.mono.Add(int64(time.Millisecond))
		c.send("SET k v").expect("+OK")
	}
	c.send("SLOWLOG LEN; SLOWLOG GET -2; SLOWLOG GET x; SLOWLOG").expect(":128", "-ERR count...", "-ERR count...", "-ERR wrong number...")
	c.send("CONFIG SET slowlog-log-slower-than soon; CONFIG GET slowlog-log-slower-than").expect("-ERR CONFIG SET failed...", "[slowlog-log-slower-than 0]")
}

func TestDiagnosisShowsNothingOfOthersKeys(t *testing.T) {
	n := startReloadable(t, Options{Holdings: func() Holdings { return Holdings{Keys: 7, Expiring: 2, InMemory: 2 << 20} }})
	n.reload(n.root, n.game, access.User{Name: "monitor", PasswordHash: n.game.PasswordHash, Monitor: true})
	root, game, monitor := n.as("default"), n.as("game"), n.as("monitor")
	root.send("CLIENT SETNAME console; CONFIG SET slowlog-log-slower-than 0; SET secret value").expect("+OK", "+OK", "+OK")
	game.send("INCR a").expect(":1")

	root.match("SLOWLOG GET", `\[INCR a].*user=game.*\[SET secret value]`)
	game.match("SLOWLOG GET", `\[INCR a]`)
	monitor.match("SLOWLOG GET", `\[INCR].*\[SET]`)
	monitor.match("INFO", "used_memory:2097152\r.*db0:keys=7,expires=2,")
	monitor.match("CLIENT LIST", "name=console .*user=game ")
	game.match("INFO ALL", "maxmemory_policy:noeviction.*cmdstat_incr:")
	for _, command := range []string{"SLOWLOG GET", "CLIENT LIST", "INFO ALL"} {
		game.mustNotShow(command, "secret|console|SET|cmdstat_set|db0|used_memory|keyspace_")
		monitor.mustNotShow(command, "secret|value")
	}
	for _, c := range []*client{game, monitor} {
		c.send("MEMORY USAGE secret; CONFIG SET slowlog-log-slower-than -1").expect("-NOPERM ...", "-NOPERM ...")
		c.send("CLIENT KILL USER default; CLIENT KILL "+root.LocalAddr().String()+"; SLOWLOG RESET").expect(":0", "-ERR No such client", "+OK")
	}
	root.send("SLOWLOG LEN; MEMORY USAGE secret SAMPLES 0; MEMORY USAGE absent").expect(":1", ":28", "$-1")

	// A connection that has logged out by the question's turn is nobody, and not everybody.
	n.manual.Store(true)
	game.send("INCR a; SLOWLOG GET; CLIENT LIST; RESET; TAGGED t PING").expect("[t -NOAUTH ...")
	n.carryOut(n.nextCall())
	game.expect(":2", "[]", "", "+RESET")
}

func TestClientsAreListedAndKilled(t *testing.T) {
	n := startNode(t, Options{})
	operator, writer, subscriber := n.dial(), n.dial(), n.dial()
	subscriber.send("SUBSCRIBE news").expect("[subscribe news :1]")
	writer.send("CLIENT SETNAME app; CLIENT SETINFO LIB-NAME lib\nid=9; GET k").expect("+OK", "+OK", "$-1")
	operator.match("CLIENT LIST", `^(id=\d+ addr=[^\n]+\n){3}$`)
	operator.match("CLIENT LIST ADDR "+writer.LocalAddr().String(), `^id=\d+ addr=\S+ laddr=\S+ name=app age=\d+ idle=0 flags=N db=0 cmd=get user=default lib-name=lib_id=9 lib-ver=\n$`)
	operator.match("CLIENT INFO", "addr="+operator.LocalAddr().String()+" ")
	for _, bad := range []string{"KILL ID x", "KILL TYPE any", "KILL USER a b", "KILL SKIPME perhaps", "LIST ID"} {
		operator.send("CLIENT " + bad).expect("-ERR ...")
	}
	operator.send("CLIENT KILL TYPE pubsub").expect(":1")
	subscriber.expect("EOF")
	n.eventually("it has gone", func() bool { return n.Stats().Connections == 2 })

	write := n.receiveWrite("k", gate.Stamp{})
	writer.send("GET k").sync()
	operator.send("CLIENT KILL TYPE normal; CLIENT KILL TYPE normal").expect(":1", ":0")
	write.carryOut("new")
	if reply := writer.reply(); reply != "EOF" { // which it is if the test has been starved for all of killGrace
		writer.expect("EOF")
	}
	operator.send("CLIENT KILL USER default SKIPME no").expect(":1", "EOF")
}

func TestAClientThatDoesNotReadIsListedAndKilled(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		operator, deaf := n.dial(), n.dial()
		deaf.send("CLIENT SETNAME deaf; SET k "+strings.Repeat("v", ownRoom/2)).expect("+OK", "+OK")
		deaf.send("GET k" + strings.Repeat("; GET k", 3000))
		operator.match("CLIENT LIST", "name=deaf ")
		operator.send("CLIENT KILL " + deaf.LocalAddr().String()).expect("+OK")
		n.eventually("it has gone", func() bool { return n.Stats().Connections == 1 })
	})
}

func TestCommandsAreCountedOnceAndOutlastTheirConnection(t *testing.T) {
	n := startNode(t, Options{})
	c := n.dial()
	c.send("SET k v; SET evicted v; INCR k; GET; NONSENSE").expect("+OK", "+OK", "-ERR ...", "-ERR ...", "-ERR ...")
	c.send("GET k; GET evicted; GET absent; HGET k f").expect("v", "v", "$-1", "-WRONGTYPE ...")
	c.send("MULTI; SET k w; EXEC; QUIT").expect("+OK", "+QUEUED", "[+OK]", "+OK", "EOF")
	n.eventually("it has gone", func() bool { return n.Stats().Connections == 0 })
	for command, want := range map[string][2]int{"set": {3, 0}, "get": {4, 1}, "incr": {1, 1}, "hget": {1, 1}, "exec": {1, 0}, "unknown": {1, 1}} {
		n.dial().match("INFO commandstats", fmt.Sprintf(`cmdstat_%s:calls=%d,\S+failed_calls=%d\r`, command, want[0], want[1]))
	}
	n.dial().match("INFO", "keyspace_hits:2\r\nkeyspace_misses:1\r")
	n.dial().mustNotShow("INFO", "cmdstat")
}
