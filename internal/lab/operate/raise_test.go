package operate

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/lab/harness"
	"github.com/perchdb/perch/internal/protocol/version"
)

var releaseFlag = flag.String("release", "", "the `binary` of an earlier release to upgrade from (default: this source, held at feature level 0)")

// changedCommands has a use of each command whose result or charge some feature level has changed.
// A # stands for a digit, and a ~ for a space within a word. Each pipeline has them all, in this order.
var changedCommands = []string{
	"SET brief# 1 PX 1#", "INCR brief#", "GET brief#", "PERSIST brief#", "PEXPIRE brief# 1#", "KEYS brief*",
	"WATCH brief# brief#", "MULTI", "INCR watched", "SCRIPT FLUSH", "EXEC",
	"WATCH brief#", "MULTI", "MGET brief# brief#", "EXEC",
	"EVAL redis.call('SET',KEYS[1],redis.call('TIME')[2],'PX',9) 1 bull:#",
	"EVAL for~i=0,9~do~redis.call('APPEND','bull:'..i,1)~end 1 bull:q",
	"EVAL_RO return~redis.call('GET','bull:#') 1 bull:q",
	"MULTI", "INCR limited", "SETRANGE limited 2000000 x", "EXEC",
	"EVAL redis.call('INCR',KEYS[1])~local~function~f()~return~1+f()~end~pcall(f) 1 limited",
	"EVAL redis.call('SET',KEYS[1],tostring(0/0)..string.format('%5s','é')..math.random(#+1)) 1 lua",
	"EVAL for~i=1,ARGV[1]^4~do~end~redis.call('INCR',KEYS[1]) 1 loops #",
	"ZADD lex 1 a 2 b 3 c # d", "ZRANGESTORE copy lex [b [c BYLEX", "ZREMRANGEBYLEX lex [c +",
	"RPUSH jobs " + strings.Repeat("#", 300), "ONCE token#### LPOP jobs", "ONCE flush# SCRIPT FLUSH", "SCRIPT LOAD return~#",
	"MULTI", "TIME", "INCR timed", "ONCE timed### EXEC",
	"EVAL redis.call('SET',KEYS[1],math.random(2^40)) 1 wide", "ONCE token#### FORFEIT",
	"EXECFENCED 1 0 2 INCR fenced", "XADD perch:log * user #",
}

func drawWords(line string) (words []any) {
	for strings.Contains(line, "#") {
		line = strings.Replace(line, "#", fmt.Sprint(rand.IntN(10)), 1)
	}
	for word := range strings.FieldsSeq(line) {
		words = append(words, strings.ReplaceAll(word, "~", " "))
	}
	return words
}

// sendChangedCommands heeds no reply. The nodes judge each other's results.
func (c *cluster) sendChangedCommands() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	for _, n := range c.file.Nodes {
		stock := c.connect(n.Client, "", "")
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_, _ = stock.Pipelined(ctx, func(pipe redis.Pipeliner) error {
					for _, line := range changedCommands {
						pipe.Do(ctx, drawWords(line)...)
					}
					return nil
				})
			}
		})
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func TestNoNodeForksAsTheLevelIsRaisedUnderEveryChangedCommand(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds perch again")
	}
	t.Parallel()
	old := *releaseFlag
	if old == "" {
		old = buildWith(t, map[string]string{"protocol/version": "level0.go.txt"})
	}
	c := startNodesOf(t, old, 3)
	c.awaitAll("every node answers", func(n admin.NodeStatus) bool { return n.Error == "" })
	if out, err := exec.Command(old, "init", "--config", c.path(0, ".toml")).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	c.awaitReady()
	load, stop := c.startLoad(), c.sendChangedCommands()
	askNode := func(i int, args ...any) string { return ask(t, c.connect(c.file.Nodes[i].Client, "", ""), args...) }
	awaitProgress := func() {
		c.awaitReady()
		load.awaitProgress()
		watcher := c.connect(c.file.Nodes[0].Client, "", "")
		for range 5 {
			before := ask(t, watcher, "GET", "loops")
			eventually(t, "the pipelines go on", func() bool { return ask(t, watcher, "GET", "loops") != before })
		}
	}
	kill := func(i int) { c.processes[i].Kill() }
	empty := func(i int) { // It then takes a snapshot.
		c.stop(i)
		check(t, os.RemoveAll(c.path(i, "")))
	}
	restartAll := func() {
		for i, end := range []func(int){empty, kill, c.stop} {
			awaitProgress()
			end(i)
			c.start(i, harness.Perch())
		}
		awaitProgress()
	}

	restartAll()
	c.awaitStatus(fmt.Sprint("lacks the fixes of level ", version.Build.Newest))
	c.must("upgrade")
	restartAll()
	stop()
	load.stop()

	end := askNode(0, "ONCE", "end", "XADD", "perch:log", "*", "the", "end")
	entry := askNode(0, "XRANGE", "perch:log", end, end)
	mustContain(t, entry, "hash") // It covers every result so far.
	for i := range c.processes {
		mustContain(t, askNode(i, "XRANGE", "perch:log", end, end), entry)
		if strings.Contains(c.log(i), "forked") {
			t.Errorf("n%d has met another result", i)
		}
	}
	c.awaitAll("all are at the newest level, and have set no data aside", func(n admin.NodeStatus) bool {
		return n.Ready && n.LevelInUse == version.Build.Newest && len(n.SetAside) == 0
	})
}
