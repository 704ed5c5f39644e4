package edge_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/bubble/cluster"
	"github.com/perchdb/perch/internal/lab/pipelines"
)

var (
	firstPipeline = flag.Uint64("first-pipeline", 0, "the first seed of the search of pipelines")
	pipelineCount = flag.Uint64("pipelines", 48, "how many seeds it plays")
)

// Each new connection goes to the other edge, so nothing that an edge remembers could help.
func TestGoRedisRepeatsNoPipeline(t *testing.T) {
	searchPipelines(t, *pipelineCount, pipelines.New, twoEdges)
}

func TestGoRedisRepeatsNoPipelineOfAnyKind(t *testing.T) {
	t.Parallel()
	t.Run("edges", func(t *testing.T) { searchPipelines(t, *pipelineCount/3, pipelines.NewOfAllKinds, twoEdges) })
	t.Run("nodes", func(t *testing.T) { searchPipelines(t, *pipelineCount/2, pipelines.NewOfAllKinds, twoReaders) })
}

type (
	planner func(seed uint64, timeOut time.Duration, scale int) *pipelines.Plan

	// A stage starts a cluster, and returns two addresses of processes that no test freezes.
	stage func(t *testing.T, roundTrip time.Duration) (_ *cluster.Cluster, servers []string)
)

func twoEdges(t *testing.T, roundTrip time.Duration) (*cluster.Cluster, []string) {
	c := cluster.Start(t, cluster.Options{RoundTrip: roundTrip})
	return c, []string{c.StartEdge("a", edge.Options{}).Address, c.StartEdge("a", edge.Options{}).Address}
}

func twoReaders(t *testing.T, roundTrip time.Duration) (*cluster.Cluster, []string) {
	c := cluster.Start(t, cluster.Options{RoundTrip: roundTrip, Readers: []string{"a", "a"}})
	return c, []string{c.Nodes[voters].Client, c.Nodes[voters+1].Client}
}

const voters = 3

func searchPipelines(t *testing.T, count uint64, newPlan planner, start stage) {
	t.Parallel()
	if testing.Short() {
		count = 4
	}
	for seed := *firstPipeline; seed < *firstPipeline+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { playPipeline(t, seed, newPlan, start) })
		})
	}
}

func playPipeline(t *testing.T, seed uint64, newPlan planner, start stage) {
	const ms = time.Millisecond
	r := rand.New(rand.NewPCG(seed, 1))
	c, servers := start(t, []time.Duration{10 * ms, 60 * ms, 200 * ms}[r.IntN(3)])
	options, timeOut := redis.Options{}, 5*time.Second
	switch r.IntN(5) {
	case 0: // as it came before 9.22
		timeOut = 3 * time.Second
		options = redis.Options{ReadTimeout: timeOut, DisableIdentity: true}
	case 1:
		timeOut = 8 * time.Second
		options = redis.Options{ReadTimeout: timeOut, ClientName: "timeout=8s"}
	}
	plan := newPlan(seed, timeOut, 40_000)
	t.Logf("with %v: %v", timeOut, plan)
	judge := c.Client(client.Options{Region: "b", Timeout: time.Minute})
	must(t, plan.Prepare(t.Context(), judge))

	local := c.Network.Local
	proxy, err := local.Listen(local.Address(0))
	must(t, err)
	defer proxy.Close()
	var dials atomic.Int32
	go plan.Proxy(proxy, func() (net.Conn, error) { return local.Dial(t.Context(), servers[dials.Add(1)%2]) })
	options.Addr = proxy.Addr().String()
	app := c.RedisOn(local, &options)

	isFaulty := r.IntN(2) == 0
	over := make(chan error, 2)
	go func() { over <- plan.PushLateJob(t.Context(), judge) }()
	go func() {
		if isFaulty {
			freezeSome(c, r, timeOut)
		}
		over <- nil
	}()
	results := sendPipeline(t.Context(), app, plan.Commands)
	must(t, errors.Join(<-over, <-over))
	c.AwaitHealth()
	time.Sleep(10 * time.Second) // for the writes in doubt

	inDoubt, err := plan.Judge(t.Context(), judge, results)
	must(t, err)
	if dials.Load() > 1 {
		t.Errorf("it was sent %d times", dials.Load())
	}
	if len(inDoubt) > 0 && !isFaulty {
		t.Errorf("%d writes are in doubt, with no fault: %s", len(inDoubt), inDoubt[0])
	}
}

// freezeSome freezes one voter or two, at any moment of the client's time.
func freezeSome(c *cluster.Cluster, r *rand.Rand, timeOut time.Duration) {
	time.Sleep(time.Duration(r.Int64N(int64(timeOut))))
	for _, i := range r.Perm(voters)[:1+r.IntN(2)] {
		c.Nodes[i].Host.Freeze()
		defer c.Nodes[i].Host.Thaw()
	}
	time.Sleep(time.Duration(r.Int64N(int64(timeOut))))
}

func sendPipeline(ctx context.Context, app *redis.Client, commands [][]string) (results []string) {
	sent, _ := app.Pipelined(ctx, func(pipe redis.Pipeliner) error {
		for _, command := range commands {
			var args []any
			for _, word := range command {
				args = append(args, word)
			}
			pipe.Do(ctx, args...)
		}
		return nil
	})
	for _, command := range sent {
		switch err := command.Err(); {
		case err == nil:
			results = append(results, pipelines.Value)
		case errors.Is(err, redis.Nil):
			results = append(results, pipelines.Null)
		default:
			results = append(results, err.Error())
		}
	}
	return results
}

// Its callers' writes overlap, so it is never owed nothing. It gives no name, and writes in lower case as go-redis 8 does.
func TestASharedConnectionHasNoDeadline(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const writes = 1000
		c := cluster.Start(t, cluster.Options{})
		socket, err := c.Network.Local.Dial(t.Context(), c.StartEdge("a", edge.Options{}).Address)
		must(t, err)
		defer socket.Close()
		go func() {
			for range writes {
				_, _ = io.WriteString(socket, "*3\r\n$6\r\ngetset\r\n$4\r\nnone\r\n$1\r\n1\r\n")
				time.Sleep(10 * time.Millisecond)
			}
			_, _ = io.WriteString(socket, "*1\r\n$4\r\nquit\r\n")
		}()
		replies, err := io.ReadAll(socket)
		if want := "$-1\r\n" + strings.Repeat("$1\r\n1\r\n", writes-1) + "+OK\r\n"; string(replies) != want {
			_, failure, _ := strings.Cut(string(replies), "\n-")
			t.Errorf("it got %.100q, %v", failure, err)
		}
	})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
