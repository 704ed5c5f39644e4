package node_test

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/admin"
)

// One voter grows to three, and then comes back alone on a copy of its folder, with the file of that day. It adds a
// node of its own, so that both sides have changed their members.
func TestAnOldDiskThatWentOnAloneStopsForGood(t *testing.T) {
	c := formed(t, "a")
	c.agree("before", "a")
	c.terminate("a")
	c.check(os.CopyFS(c.path("old"), os.DirFS(c.path("a"))))
	oldFile := c.file
	c.start("a")
	for _, name := range []string{"b", "c"} {
		c.describe(name)
		c.start(name)
		c.must("member", "add", name, "--allow-region-majority")
	}
	c.agree("after", c.names()...)
	trueFile := c.file

	c.kill("a")
	c.pause("b", "c")
	c.check(os.RemoveAll(c.path("a")))
	c.check(os.Rename(c.path("old"), c.path("a")))
	c.file = oldFile
	c.writeFile()
	c.start("a")
	c.await(ready, "a")
	c.describe("d")
	c.start("d")
	defer c.kill("d")
	c.must("member", "add", "d", "--allow-region-majority")
	c.agree("astray", "a", "d")

	c.signal(syscall.SIGCONT, "b", "c")
	c.awaitStop("a", "d")
	c.kill("a", "d")
	c.start("a", "d")
	c.awaitStop("a", "d")
	c.terminate("a")
	c.restoredFrom(c.path("a")).recall("astray", "solo")

	c.kill("d")
	c.file = trueFile
	c.writeFile()
	c.check(os.RemoveAll(c.path("a")))
	c.start("a")
	c.await(ready, c.names()...)
	c.recall("after", c.names()...)
	c.expect("a", "0", "EXISTS", "astray")
}

func (c *cluster) awaitStop(names ...string) {
	c.eventually("the old side has stopped", func() bool {
		stopped := func(n admin.NodeStatus) bool { return n.Stopped && strings.Contains(n.Error, "stopped for good") }
		nodes := slices.DeleteFunc(c.survey().Nodes, func(n admin.NodeStatus) bool { return !stopped(n) })
		return len(nodes) == len(names)
	})
	for _, name := range names {
		client := redis.NewClient(&redis.Options{Addr: c.node(name).Client, MaxRetries: -1})
		for _, command := range [][]any{{"GET", "before"}, {"SET", "k", "v"}} {
			if err := client.Do(c.Context(), command...).Err(); err == nil || !strings.Contains(err.Error(), "stopped for good") {
				c.Errorf("%v at %s ended with %v", command, name, err)
			}
		}
		c.check(client.Close())
	}
}
