package search

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/bubble/cluster"
	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 12, "how many seeds to play, and a quarter as many with shares; -short plays the start of one")
)

func TestSeeds(t *testing.T) { playSeeds(t, *seeds, newWholeRun) }

func playSeeds(t *testing.T, count uint64, newRun func(*testing.T, uint64) *run) {
	logging.Disable()
	episodes := 6
	if testing.Short() {
		count, episodes = 1, 1
	}
	for seed := *first; seed < *first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { newRun(t, seed).play(episodes) })
		})
	}
}

// A run is one seed's cluster, with its applications.
type run struct {
	*cluster.Cluster
	t      *testing.T
	seed   uint64
	random *rand.Rand // for the test's own goroutine
	record *record

	// go-redis repeats commands that get no reply, so the edge that it uses with its defaults only ever stops cleanly.
	steadyEdge, fragileEdge *cluster.Edge

	apps     []*app
	appHosts []*bubble.Host // of the Go clients

	withShares []*cluster.Node
	keepers    []keeper
	starved    atomic.Pointer[cluster.Node]
	fills      *fills // nil unless some nodes have shares
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func upTo(random *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(most) + 1))
}

func newRun(t *testing.T, seed uint64) *run {
	return &run{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), record: &record{began: time.Now()}}
}

func skewOf(seed uint64, name string, bound time.Duration) clock.Skew {
	return clock.Skew{Offset: upTo(rand.New(rand.NewPCG(seed, uint64(name[len(name)-1]))), bound/2)}
}

func newWholeRun(t *testing.T, seed uint64) *run {
	r := newRun(t, seed)
	random := r.random
	bound := pick(random, 0, 2*time.Millisecond, 2*time.Millisecond)
	options := cluster.Options{
		Voters:    pick(random, []string{"a", "b", "c"}, []string{"a", "b", "c"}, []string{"a", "a", "b", "b", "c"}),
		Readers:   pick(random, nil, []string{"a"}, []string{"a", "b"}),
		RoundTrip: pick(random, 2*time.Millisecond, 40*time.Millisecond, 90*time.Millisecond, 160*time.Millisecond),
		File:      func(file *config.Cluster) { file.MaxClockOffset = bound },
		Node:      func(o *node.Options) { o.Skew = skewOf(seed, o.Name, bound) },
	}
	t.Logf("voters in %v and readers in %v, %v apart; clocks within %v", options.Voters, options.Readers, options.RoundTrip, bound)
	r.start(options)
	return r
}

func (r *run) start(options cluster.Options) {
	r.Cluster = cluster.Start(r.t, options)
	r.steadyEdge = r.StartEdge("a", edge.Options{Cache: client.NewCache(1 << 20)})
	r.fragileEdge = r.StartEdge("b", edge.Options{Cache: client.NewCache(1 << 20)})
	r.addApps()
}

func (r *run) addApps() {
	defaults := &redis.Options{Addr: r.steadyEdge.Address, Dialer: r.dialer(r.blameEdge)}
	if r.random.IntN(2) == 0 { // as it came before 9.22
		defaults.ReadTimeout, defaults.DisableIdentity = 3*time.Second, true
	}
	stock := r.RedisOn(r.Network.Local, defaults)
	r.addGroup("go-redis at the steady edge", goRedis{stock})
	r.addGroup("go-redis at the fragile edge", r.withoutRetries(r.fragileEdge.Address))
	for _, n := range r.Nodes {
		r.addApp("go-redis at "+n.Name, r.withoutRetries(n.Client), mixed)
	}
	for _, region := range []string{"a", "c"} {
		host := r.Network.NewHost(region)
		r.appHosts = append(r.appHosts, host)
		r.addGroup("the Go client in "+region, goClient{r.Client(client.Options{Region: region, Dial: host.Dial, Cache: client.NewCache(1 << 20)})})
	}
}

func (r *run) withoutRetries(address string) goRedis {
	return goRedis{r.RedisOn(r.Network.Local, &redis.Options{Addr: address, MaxRetries: -1, Dialer: r.dialer(nothing)})}
}

func (r *run) addGroup(name string, through library) {
	for _, kind := range []habit{mixed, mixed, polling} {
		r.addApp(name, through, kind)
	}
}

func (r *run) addApp(name string, through library, kind habit) {
	r.apps = append(r.apps, r.newApp(name, through, kind))
}

func (r *run) newApp(name string, through library, kind habit) *app {
	id := len(r.apps) + len(r.keepers) + 1
	return &app{id: id, name: name, library: through, habit: kind, record: r.record, random: rand.New(rand.NewPCG(r.seed, uint64(id)))}
}

func (r *run) play(episodes int) {
	ctx, stop := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, a := range r.apps {
		running.Go(func() { a.run(ctx) })
	}
	for i := range episodes {
		time.Sleep(upTo(r.random, 2*time.Second))
		if r.withShares != nil && i%2 == 0 {
			r.playStalls()
		} else {
			r.playEpisode()
		}
	}
	r.AwaitHealth()
	healedAt := r.record.now()
	r.Await("every application has had an answer since the last fault", func() bool {
		return !slices.ContainsFunc(r.apps, func(a *app) bool { return a.answeredAt.Load() <= healedAt })
	})
	stop()
	running.Wait()
	r.judge()
}

// note tells the test's output and the cluster's log, each on its own clock.
func (r *run) note(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	r.t.Logf("%v: %s", time.Duration(r.record.now()).Round(time.Millisecond), text)
	r.Log.Info("TEST: " + text)
}
