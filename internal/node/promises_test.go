package node_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/tool"
)

func TestKillingAllUnderLoadLosesNoAcknowledgedWrite(t *testing.T) {
	tool.KeepInShort(t)
	c := formed(t, "a", "b", "c", "d", "e")
	const writersPerNode = 4
	key := func(writer int, n int64) string { return fmt.Sprint(writer, ":", n) }
	acknowledged := make([]atomic.Int64, writersPerNode*len(c.names()))
	var writers sync.WaitGroup
	for w := range acknowledged {
		client := c.redis(c.names()[w/writersPerNode])
		writers.Go(func() {
			for n := int64(1); ; {
				err := client.Set(t.Context(), key(w, n), n, 0).Err()
				if _, answered := err.(redis.Error); err == nil {
					acknowledged[w].Store(n)
					n++
				} else if !answered {
					return
				}
			}
		})
	}
	for w := range acknowledged {
		c.eventually("writes are acknowledged", func() bool { return acknowledged[w].Load() >= 50 })
	}
	c.signal(syscall.SIGKILL, c.names()...)
	c.kill(c.names()...)
	writers.Wait()

	c.start(c.names()...)
	c.await(ready, c.names()...)
	for w := range acknowledged {
		exists := []any{"EXISTS"}
		for n := range acknowledged[w].Load() {
			exists = append(exists, key(w, n+1))
		}
		for _, name := range c.names() {
			c.expect(name, fmt.Sprint(len(exists)-1), exists...)
		}
	}
}

// A terminal is a plain connection, for what a client library would not send.
type terminal struct {
	*cluster
	conn net.Conn
	in   *bufio.Reader
}

func (c *cluster) terminal(name string) terminal {
	conn, err := net.Dial("tcp", c.node(name).Client)
	c.check(err)
	c.Cleanup(func() { _ = conn.Close() })
	c.check(conn.SetDeadline(time.Now().Add(patience)))
	return terminal{c, conn, bufio.NewReader(conn)}
}

func (t terminal) send(text string) terminal {
	_, err := io.WriteString(t.conn, text)
	t.check(err)
	return t
}

// reply returns a simple reply, or the content of a one-line string.
func (t terminal) reply() string {
	t.Helper()
	line, err := t.in.ReadString('\n')
	if t.check(err); line[0] == '$' && line[1] != '-' {
		return t.reply()
	}
	return strings.TrimSpace(line)
}

func TestWokenNodeServesNothingStale(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.must("leader", "move", "a")
	for _, sleeper := range []string{"a", "b"} { // the leader first
		const queued = 200
		c.expect("c", "OK", "SET", "ban", "old")
		c.await(ready, c.names()...)
		early := c.terminal(sleeper)
		c.contains(early.send("GET ban\r\n").reply(), "old")
		c.pause(sleeper)
		woken := time.After(3 * time.Second)
		c.overwrite("c", "ban", "new")
		terminals := []terminal{early, c.terminal(sleeper)}
		for _, term := range terminals {
			term.send(strings.Repeat("GET ban\r\n", queued))
		}
		<-woken
		c.signal(syscall.SIGCONT, sleeper)
		for i := range 2 * queued {
			if got := terminals[i%2].reply(); got != "new" && !strings.HasPrefix(got, "-NOLEASE") {
				t.Fatalf("%s woke and answered %q", sleeper, got)
			}
		}
		c.expect(sleeper, "new", "GET", "ban")
	}
}

func TestCutOffNodeRefuses(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	inlets := c.addInlets()
	c.form()
	c.agree("ban", "a", "b", "c")
	inlets["b"].shut()
	c.overwrite("a", "ban", "new")
	c.contains(c.terminal("b").send("GET ban\r\n").reply(), "-NOLEASE")
	inlets["b"].reopen()
	c.expect("b", "new", "GET", "ban")
}

// Three voters acknowledge a write. Two of them pause and the third forgets it, so that
// a majority is running in which nobody has it.
func TestForgetfulVoterCannotUndoAWrite(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			c := newCluster(t, "a", "b", "c", "d", "e")
			inlets := c.addInlets()
			c.form()
			c.expect("a", "OK", "SET", "ban", "old")
			c.terminate("c")
			c.check(os.Mkdir(c.path("empty"), 0o700))
			c.check(os.CopyFS(c.path("old"), os.DirFS(c.path("c"))))
			c.start("c")
			c.await(ready, c.names()...)

			inlets["d"].shut()
			inlets["e"].shut()
			c.overwrite("a", "ban", "new")
			c.pause("a", "b")
			c.kill("c")
			c.check(os.RemoveAll(c.path("c")))
			c.check(os.Rename(c.path(disk), c.path("c")))
			c.start("c")
			c.eventually("c listens", func() bool { return c.redis("c").Ping(t.Context()).Err() == nil })
			inlets["d"].reopen()
			inlets["e"].reopen()

			// This is several times as long as a restart from disks takes to begin.
			for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				for _, name := range []string{"c", "d", "e"} {
					c.contains(c.terminal(name).send("GET ban\r\n").reply(), "-NOLEASE")
				}
			}
			c.await(func(n admin.NodeStatus) bool {
				t.Log(n.Name, ": ", n.Waiting)
				return !n.Ready && strings.Contains(n.Waiting, "voters")
			}, "c", "d", "e")

			c.signal(syscall.SIGCONT, "a", "b")
			for _, name := range c.names() {
				c.expect(name, "new", "GET", "ban")
			}
		})
	}
}

func TestBadCommandsGetClearErrorsAndCostNothing(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("kept", "a", "b", "c")
	bulk := func(size int) string { return fmt.Sprintf("$%d\r\n%s\r\n", size, strings.Repeat("x", size)) }
	for command, want := range map[string]string{
		"FROB kept\r\n": "unknown command",
		"SET kept\r\n":  "wrong number of arguments",
		"INCR kept\r\n": "not an integer",
		"*3\r\n$3\r\nSET\r\n" + bulk(kv.MaxKeySize+1) + bulk(1):         fmt.Sprint(kv.MaxKeySize),
		"*3\r\n$3\r\nSET\r\n$4\r\nkept\r\n" + bulk(kv.MaxValueSize+1):   fmt.Sprint(kv.MaxValueSize),
		"*3\r\n$3\r\nSET\r\n$4\r\nkept\r\n" + bulk(2*kv.MaxCommandSize): "send at most",
	} {
		term := c.terminal("b").send(command + "GET kept\r\n")
		c.contains(term.reply(), want)
		c.contains(term.reply(), "of kept")
	}
	c.contains(c.terminal("b").send("*1\r\n$-7\r\n").reply(), "Protocol error")
	c.recall("kept", "a", "b", "c")

	c.check(os.WriteFile(c.path("cluster.toml"), append(c.file.Marshal(), "votr = true\n"...), 0o644))
	c.refuses("votr", c.serveArgs("a")...)
	c.kill("a")
	c.file.Name = "another"
	c.writeFile()
	c.refuses("give --data this node's own folder", c.serveArgs("a")...)
}

func TestRedisToolsWorkAtEveryNode(t *testing.T) {
	tool.Need(t, "redis-benchmark")
	c := formed(t, "a", "b", "c")
	run := func(tool, name string, args ...string) string {
		_, port, _ := net.SplitHostPort(c.node(name).Client)
		out, err := exec.CommandContext(t.Context(), tool, append([]string{"-p", port}, args...)...).CombinedOutput()
		if text := strings.ToUpper(string(out)); err != nil || strings.Contains(text, "WARNING") || strings.Contains(text, "ERROR") {
			t.Fatalf("%s at %s: %v\n%s", tool, name, err, out)
		}
		return string(out)
	}
	for i, name := range c.names() {
		run("redis-benchmark", name, "-q", "-n", "200", "-c", "4", "-P", "5", "-t", "ping,set,get,incr,mset")
		c.contains(run("redis-cli", name, "-e", "SET", "ban", "by "+name), "OK")
		c.contains(run("redis-cli", c.names()[(i+1)%3], "-e", "-3", "GET", "ban"), "by "+name)
	}
}
