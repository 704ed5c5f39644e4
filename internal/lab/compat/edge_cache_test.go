package compat

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/devcluster"
)

// startCachingEdge starts a cluster that lends keys, and an edge in its first region.
func startCachingEdge(t *testing.T, readers int) (_ *devcluster.Cluster, nodes []string, edge string) {
	cluster, nodes := startWithClocks(t, time.Millisecond, readers, 80, "use", "usw", "euw")
	return cluster, nodes, startEdge(t, nodes, "--region", "use")
}

// infoNumber returns a field of INFO.
func (s session) infoNumber(name string) int {
	s.t.Helper()
	info := s.do("INFO")
	match := regexp.MustCompile(name + `:(\d+)`).FindStringSubmatch(info.text)
	if match == nil {
		s.t.Fatalf("INFO has no %s: %v", name, info)
	}
	n, _ := strconv.Atoi(match[1])
	return n
}

// keepWriting sends pipelines of INCR on several connections until stop is called. No count may go up by more than was sent.
func keepWriting(t *testing.T, address string) (stop func() (writes int64)) {
	const connections, pipeline = 8, 40
	var stopped atomic.Bool
	var total atomic.Int64
	var writers sync.WaitGroup
	for i := range connections {
		c := connect(t, "tcp", address)
		commands := slices.Repeat([][]string{{"INCR", fmt.Sprint("load:", i)}}, pipeline)
		writers.Go(func() {
			for last, failed := 0, 0; !stopped.Load(); total.Add(pipeline) {
				replies, err := c.pipeline(patience, commands...)
				for _, r := range replies {
					if r.failed() { // The drivers judge failures, since they know of stalls.
						failed++
						continue
					}
					n, _ := strconv.Atoi(strings.TrimPrefix(r.head, ":"))
					if err != nil || n <= last || n > last+1+failed {
						t.Errorf("after %d and %d failures, INCR got %q, %v", last, failed, r.head, err)
						return
					}
					last, failed = n, 0
				}
			}
		})
	}
	return func() int64 {
		stopped.Store(true)
		writers.Wait()
		return total.Load()
	}
}

func TestStockClientsWithDefaultSettingsByWayOfACachingEdge(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	cluster, _, edge := startCachingEdge(t, 1)
	watcher := connect(t, "tcp", edge)
	drivers := startEdgeDrivers(t, job{Ping: edge, Resting: 16})
	stop := keepWriting(t, edge)
	defer func() { t.Logf("%d more writes went through the edge", stop()) }()
	harmEdgesNodes(t, cluster, drivers, func() {
		before := watcher.infoNumber("perch_cache_hits")
		await(t, "the cache is in use", func() bool { return watcher.infoNumber("perch_cache_hits") > before+500 })
	})
	t.Logf("%d hits and %d misses", watcher.infoNumber("perch_cache_hits"), watcher.infoNumber("perch_cache_misses"))
}

// The news leaves a node as soon as it applies the write, and long before the writer has its reply.
func TestACachedReadSeesTheWriteThatAMessageOrAnInvalidationTellsOf(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		cluster, nodes := simulate(t, time.Millisecond, 0, 80, "use", "usw", "euw")
		edge := cluster.startEdge("use")
		writer := connect(t, "tcp", nodes[1])
		reader, subscriber, tracker := connect(t, "tcp", edge), connect(t, "tcp", edge), connect(t, "tcp", edge)
		subscriber.do("SUBSCRIBE", "news")
		tracker.all([]string{"HELLO", "3"}, []string{"CLIENT", "TRACKING", "ON"})
		next := func(s session) reply {
			check(t, s.SetDeadline(time.Now().Add(patience)))
			r, err := readReply(s.in)
			check(t, err)
			return r
		}
		for round := range 6 {
			key := fmt.Sprint("k", round)
			listener, asker, news := subscriber, reader, "message"
			if round%2 == 1 {
				listener, asker, news = tracker, tracker, "invalidate"
			}
			get := func() reply { return asker.do("GET", key) }
			await(t, key+" is cached", func() bool {
				before := reader.infoNumber("perch_cache_hits")
				for range 100 {
					get()
				}
				return reader.infoNumber("perch_cache_hits") > before
			})
			_, err := writer.Write(resp.AppendCommand(resp.AppendCommand(nil, "SET", key, "new"), "PUBLISH", "news", key))
			check(t, err)
			heard := next(listener)
			for news == "message" && heard.elements[2].text != key {
				heard = next(listener)
			}
			if got := get(); heard.elements[0].text != news || !strings.Contains(heard.String(), key) || got.text != "new" {
				t.Errorf("after %q, the read got %q", heard, got)
			}
			next(writer)
			next(writer)
		}
	})
}
