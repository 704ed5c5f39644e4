package takeover

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/geo"
)

var (
	// -idle demands the 1 s of promise 5, and runs TestWhilePacketsAreLost. One run had 12 pauses, 682 ms at worst
	// (journal/runs/outside-check-5.md, W1). It is off because a busy machine can miss the limit by itself. Pass it with
	// four idle cores, after a change to takeovers or the transport.
	idle      = flag.Bool("idle", false, "the machine is otherwise idle, so that writes must resume within 1 s")
	pauses    = flag.Int("pauses", 2, "how many leaders are paused, one after another")
	writeRate = flag.Float64("writes", 200, "writes a second, at all nodes together")
	// -loss and -large gain no speed. They are off so that TestLeaderPauses plays the plain case. Set them to vary the
	// cases of journal/bugs/packet-loss-breaks-promise-5.md and journal/bugs/large-value-breaks-promise-5.md.
	loss     = flag.Float64("loss", 0, "the share of packets that each link loses")
	megabits = flag.Int("megabits", 1000, "what each link carries in a second")
	// See -loss.
	largeSize  = flag.Int("large", 0, "the size of a value that the last region is sent just before each pause")
	geography  = flag.String("geography", "kestrel", "the regions and their distances, as for perch dev")
	binaryPath = flag.String("perch", "", "the program to test, in place of one built from this source")
	// -udp is off because the fallback to TCP is the harder case. Set it to time what nodes do by default: see journal/transport-wiring.md.
	passesUDP = flag.Bool("udp", false, "let datagrams pass between the nodes")
	// Output only: pass it to look into a failure. Nothing was measured, and no journal entry covers it.
	showLogs = flag.Bool("logs", false, "print the nodes' logs")
)

const (
	calm          = 6 * time.Second // before each pause
	shortestPause = 3 * time.Second
)

// This one takes all its settings from the flags.
func TestLeaderPauses(t *testing.T) {
	inNamespace(t, func(binary string) { pauseLeaders(t, binary) })
}

func TestBehindALargeValue(t *testing.T) {
	inNamespace(t, func(binary string) {
		*largeSize = 1_000_000
		pauseLeaders(t, binary)
	})
}

func TestOverUDPWithLossAndALargeValue(t *testing.T) {
	inNamespace(t, func(binary string) {
		*passesUDP = true
		*loss = 0.01
		*largeSize = 1_000_000
		pauseLeaders(t, binary)
	})
}

func TestWhilePacketsAreLost(t *testing.T) {
	if !*idle {
		t.Skip("its load needs four cores, so it runs only with -idle")
	}
	inNamespace(t, func(binary string) {
		*loss = 0.001
		*writeRate = 5000
		*pauses = max(*pauses, 8)
		pauseLeaders(t, binary)
	})
}

func pauseLeaders(t *testing.T, binary string) {
	g, err := geo.Load(*geography)
	check(t, err)
	startRouter(t, g)
	nodes := startCluster(t, binary, g)
	writers, stop := startLoad(t, nodes)
	defer stop()
	for range *pauses {
		time.Sleep(calm)
		logLatency(t, writers, calm/2)
		pauseLeader(t, nodes, writers)
	}
	stop()
	for _, n := range nodes {
		for _, w := range writers {
			n.mustHave(t, w.writes())
		}
	}
}

func startLoad(t *testing.T, nodes []*node) (writers []*writer, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for _, n := range nodes {
		writers = append(writers, &writer{node: n})
	}
	for _, w := range writers {
		clients.Go(func() { w.run(ctx, t, *writeRate/float64(len(nodes))) })
		clients.Go(func() { readLatest(ctx, t, w.node, writers) })
	}
	return writers, func() {
		cancel()
		clients.Wait()
	}
}

// logLatency tells how long the writes took that were acknowledged of late.
func logLatency(t *testing.T, writers []*writer, last time.Duration) {
	since := time.Now().Add(-last)
	var took []int64
	for _, w := range writers {
		for _, write := range w.writes() {
			if write.okAt.After(since) {
				took = append(took, write.okAt.Sub(write.sentAt).Milliseconds())
			}
		}
	}
	if slices.Sort(took); len(took) > 0 {
		t.Logf("%d writes in %v: median %d ms, p99 %d ms", len(took), last, took[len(took)/2], took[len(took)*99/100])
	}
}

// pauseLeader keeps the leader paused until every other node has had a new write acknowledged.
// It returns how long the last of them took.
func pauseLeader(t *testing.T, nodes []*node, writers []*writer) time.Duration {
	leader := nodes[findLeader(t, nodes)]
	others := slices.DeleteFunc(slices.Clone(writers), func(w *writer) bool { return w.node == leader })
	last := others[len(others)-1].node
	if *largeSize > 0 {
		var client sync.WaitGroup
		defer client.Wait()
		client.Go(func() { setLarge(t, last) })
		time.Sleep(50 * time.Millisecond)
	}
	pausedAt := time.Now()
	check(t, leader.process.Signal(syscall.SIGSTOP))
	time.Sleep(shortestPause)

	times := map[string]time.Duration{}
	var worst time.Duration
	for _, w := range others {
		await(t, "writes to resume at "+w.name, func() bool {
			took, ok := w.resumed(pausedAt)
			times[w.name] = took.Round(time.Millisecond)
			return ok
		})
		worst = max(worst, times[w.name])
	}
	t.Logf("%s paused at %s, and writes resumed after %d ms: %v; %d ballots so far",
		leader.name, pausedAt.Format("15:04:05.000"), worst.Milliseconds(), times, last.ballots())
	if *idle && worst > time.Second {
		t.Errorf("too slow: promise 5 allows 1 s")
	}
	check(t, leader.process.Signal(syscall.SIGCONT))
	return worst
}

func setLarge(t *testing.T, n *node) {
	start := time.Now()
	key := fmt.Sprint("item:large", start.UnixNano())
	value := strings.Repeat("v", *largeSize)
	result := n.client.Set(t.Context(), key, value, 0)
	t.Logf("the large value at %s took %v, with error %v", n.name, time.Since(start).Round(time.Millisecond), result.Err())
	if result.Err() != nil {
		return
	}
	if got, err := n.client.Get(t.Context(), key).Result(); errors.Is(err, redis.Nil) || (err == nil && got != value) {
		t.Errorf("%s lacks the large value that it acknowledged", n.name)
	}
}
