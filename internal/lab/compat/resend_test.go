package compat

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
)

// startNodeRedis runs both of the page's blocks for node-redis as they stand. It does not wait until they have connected.
func (s *stage) startNodeRedis() {
	s.job.Watches = true
	s.drivers = launchDrivers(s.T, s.job, "node-redis")
	if len(s.drivers) == 0 {
		s.SkipNow()
	}
}

// awaitNodeRedisAt also waits for the clients that watch.
func (s *stage) awaitNodeRedisAt(nodes ...string) {
	s.Helper()
	s.awaitClientsAt(nodes...)
	from := time.Now()
	for _, kind := range []string{"watched", "abandoned"} {
		await(s.T, "the client of the "+kind+" transactions works", func() bool {
			succeeded, _ := s.drivers[0].since(from, kind)
			return len(succeeded) > 0
		})
	}
}

func TestNodeRedisResendsNoWriteWhenItsNodeFails(t *testing.T) {
	skipIfShort(t)
	cluster, _ := startCluster(t, 80, "use", "usw", "euw")
	s := newStage(t, cluster, cluster.Config(), crashJob())
	s.startNodeRedis()
	awaitGreetings(t, s.drivers)
	s.awaitNodeRedisAt("use-1")
	suffer := func(begin, end func(string) error) {
		check(t, begin("use-1"))
		s.down = "use-1"
		s.awaitNodeRedisAt("usw-1", "euw-1")
		check(t, end("use-1"))
		s.down = ""
		s.awaitNodeRedisAt("use-1")
	}
	suffer(cluster.Kill, cluster.Restart)
	suffer(cluster.Pause, cluster.Resume)
	suffer(cluster.Terminate, cluster.Restart)
	s.finish()
	if _, failed := s.drivers[0].since(time.Time{}, "watched"); strings.Contains(describe(failed), "only-watched") {
		t.Errorf("a node had to refuse the copy of a watched transaction: %s", describe(failed))
	}
}

// By default node-redis looks for a sentinel 17 times, a second apart.
func TestNodeRedisOutlastsTheLossOfAllNodes(t *testing.T) {
	skipIfShort(t)
	cluster, _ := startCluster(t, 80, "use", "usw", "euw")
	early := newStage(t, cluster, cluster.Config(), crashJob())
	late := newStage(t, cluster, cluster.Config(), crashJob())
	early.startNodeRedis()
	awaitGreetings(t, early.drivers)
	early.awaitNodeRedisAt("use-1")
	for _, n := range early.file.Nodes {
		check(t, cluster.Kill(n.Name))
	}
	late.startNodeRedis()
	await(t, "it refuses to queue more writes", func() bool {
		late.drivers[0].mustRun()
		_, failed := early.drivers[0].since(time.Time{}, "write")
		return strings.Contains(describe(failed), "not sent")
	})
	for _, n := range early.file.Nodes {
		check(t, cluster.Restart(n.Name))
		connect(t, "tcp", n.Client)
	}
	awaitGreetings(t, late.drivers)
	for _, s := range []*stage{early, late} {
		s.awaitNodeRedisAt("use-1")
	}
	early.finish()
	late.finish()
}

// A frozen node's kernel accepts a connection. node-redis has no time-out for the greeting, and all its commands wait for that.
func TestNodeRedisLeavesANodeThatIgnoresItsGreeting(t *testing.T) {
	skipIfShort(t)
	command := scriptCommand(t, "node-redis", "frozen.mjs")
	if command == nil {
		tool.Missing(t, "node-redis")
		return
	}
	rewrite(t, command[1], "// WATCHING", settingsOf(t, "Watching with node-redis"))
	expectScriptToPrint(t, command, "it works, and has left the master and the replica that froze: true\n")
}
