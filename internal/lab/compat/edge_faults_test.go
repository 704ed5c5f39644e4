package compat

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/devcluster"
	"github.com/perchdb/perch/internal/lab/tool"
)

// The drivers of this file (testdata/stock/edge.*) give their clients an address and nothing
// else, but for rueidis's DisableCache. They print a line for each request, as other drivers do.
//
//   - write: eight workers share a client. Each adds to a counter of its own, by a command, a pipeline
//     or a transaction, and checks the reply. So a write that applies twice or out of order is "wrong".
//   - read: between two writes, a worker reads any counter. It is "wrong" if that is below what was acknowledged.
//   - quiet: a second client only reads, and nobody writes its key.
//   - cached: if there are resting counters, one more worker writes them. A third client reads each the moment
//     that is acknowledged, and four callers read them at random. Those are judged as other reads are.
func startEdgeDrivers(t *testing.T, j job) (drivers []*driver) {
	goProgram := goRedisCommand(t, "edge.go")
	for _, client := range stockClients {
		command := goProgram
		switch client {
		case "redis-py":
			command = scriptCommand(t, client, "edge.py")
		case "ioredis", "node-redis":
			command = scriptCommand(t, client, "edge.mjs")
		}
		if command == nil {
			t.Run(client, func(t *testing.T) { tool.Missing(t, client) })
			continue
		}
		j.Client, j.Prefix = client, client+":"
		drivers = append(drivers, startDriver(t, j, command))
	}
	return drivers
}

// awaitWork returns once each driver has finished some requests of every kind that began from now on.
func awaitWork(t *testing.T, drivers []*driver) {
	const enough = 24
	from := time.Now()
	for _, d := range drivers {
		for _, kind := range []string{"write", "read", "quiet"} {
			await(t, d.Client+" goes on", func() bool {
				d.mustRun()
				succeeded, _ := d.since(from, kind)
				return len(succeeded) >= enough
			})
		}
	}
}

func TestStockClientsWithDefaultSettingsByWayOfAnEdge(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	cluster, nodes := startReaders(t, 1, 20, "use", "usw", "euw")
	drivers := startEdgeDrivers(t, job{Ping: startEdge(t, nodes, "--region", "use")})
	harmEdgesNodes(t, cluster, drivers, func() {})
}

// harmEdgesNodes calls prepare before each fault. In the end it stops the drivers, and judges them.
func harmEdgesNodes(t *testing.T, cluster *devcluster.Cluster, drivers []*driver, prepare func()) {
	awaitWork(t, drivers)
	began := time.Now()
	longestStall := watchStalls()
	for _, fault := range []struct {
		target     string
		begin, end func(target string) error
	}{
		{"use-2", cluster.Pause, cluster.Resume},
		{"use-1", cluster.Kill, cluster.Restart},
		{"use-2", cluster.Terminate, cluster.Restart},
		{"use-2", cluster.Cut, func(string) error { return cluster.Heal() }},
		{"use", cluster.Pause, cluster.Resume},
		{"use", cluster.Kill, cluster.Restart},
	} {
		prepare()
		check(t, fault.begin(fault.target))
		awaitWork(t, drivers)
		check(t, fault.end(fault.target))
		check(t, cluster.WaitReady(t.Context()))
		awaitWork(t, drivers) // A node that wakes still has the writes that it was sent.
	}
	stall := longestStall()
	for _, d := range drivers {
		d.stop()
		judgeEdgeDriver(t, d, began, stall)
	}
}

// judgeEdgeDriver holds a client to no wrong answer and no failure, with one exception:
// a machine that stands still for long takes the leases of all the nodes at once.
func judgeEdgeDriver(t *testing.T, d *driver, began time.Time, stall time.Duration) {
	const ruinousStall = 500 * time.Millisecond
	for _, kind := range []string{"write", "read", "quiet", "cached"} {
		succeeded, failed := d.since(time.Time{}, kind)
		during, _ := d.since(began, kind)
		t.Logf("%-10s %-5s %6d succeeded, the slowest in %v; %s", d.Client, kind, len(succeeded), percentile(during, 100), describe(failed))
		failed = slices.DeleteFunc(failed, func(r request) bool {
			if strings.Contains(r.failure, "wrong") {
				return false
			}
			return stall > ruinousStall && strings.Contains(r.failure, "the edge")
		})
		if len(failed) > 0 {
			t.Errorf("%s, %s: %s; the machine stood still for %v at most", d.Client, kind, describe(failed), stall)
		}
	}
}

// watchStalls sleeps in short steps until the function that it returns is called. That says how late a step ended at worst.
func watchStalls() (longestStall func() time.Duration) {
	const step = 10 * time.Millisecond
	result := make(chan time.Duration)
	var stop atomic.Bool
	go func() {
		var worst time.Duration
		for !stop.Load() {
			began := time.Now()
			time.Sleep(step)
			worst = max(worst, time.Since(began)-step)
		}
		result <- worst
	}()
	return func() time.Duration {
		stop.Store(true)
		return <-result
	}
}
