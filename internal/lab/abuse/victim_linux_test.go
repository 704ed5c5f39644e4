package abuse

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/perchdb/perch/internal/sys/clock"
)

// A request that takes longer than requestTimeout has failed.
const requestTimeout = 2 * time.Second

func init() { logging.Disable() }

// A habit is one kind of request that the victim makes at every node.
type habit struct {
	name     string
	interval time.Duration
	request  func(ctx context.Context, v visit) error
}

// A visit is where a request goes.
type visit struct {
	cluster *cluster
	node    *node
	client  *redis.Client
}

func (v visit) key(name string) string { return "victim:" + v.node.name + ":" + name }

var largeValue = strings.Repeat("v", 100_000)

var habits = []habit{
	{"GET", 10 * time.Millisecond, func(ctx context.Context, v visit) error {
		return v.client.Get(ctx, v.key("small")).Err()
	}},
	{"SET", 20 * time.Millisecond, func(ctx context.Context, v visit) error {
		return v.client.Set(ctx, v.key("small"), 1, 0).Err()
	}},
	{"ONCE", 50 * time.Millisecond, func(ctx context.Context, v visit) error {
		return v.client.Do(ctx, "ONCE", rand.Text(), "INCR", v.key("counter")).Err()
	}},
	{"WATCH", 100 * time.Millisecond, func(ctx context.Context, v visit) error {
		key := v.key(rand.Text())
		return v.client.Watch(ctx, func(tx *redis.Tx) error {
			_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Set(ctx, key, 1, 0).Err() })
			return err
		}, key)
	}},
	{"large", 100 * time.Millisecond, func(ctx context.Context, v visit) error {
		if err := v.client.Set(ctx, v.key("large"), largeValue, 0).Err(); err != nil {
			return err
		}
		return v.client.Get(ctx, v.key("large")).Err()
	}},
	{"SCAN", 100 * time.Millisecond, func(ctx context.Context, v visit) error {
		return v.client.Scan(ctx, 0, v.key("s*"), 10).Err()
	}},
	{"connect", 100 * time.Millisecond, func(ctx context.Context, v visit) error {
		fresh := v.cluster.client(v.node, "victim")
		defer fresh.Close()
		return fresh.Get(ctx, v.key("small")).Err()
	}},
	{"/readyz", 100 * time.Millisecond, func(_ context.Context, v visit) error {
		_, err := v.cluster.get(v.node, "/readyz")
		return err
	}},
	{"/status", 100 * time.Millisecond, func(_ context.Context, v visit) error {
		_, err := v.cluster.get(v.node, "/status")
		return err
	}},
}

// A victim is a well-behaved user and an operator. Its load is open loop: it starts each
// request on time, whatever became of the last. So a stall counts for as long as it lasts.
type victim struct {
	cancel   context.CancelFunc
	running  sync.WaitGroup
	outcomes map[string]*tally // by habit
}

func startVictim(c *cluster) *victim {
	ctx, cancel := context.WithCancel(context.Background())
	v := &victim{cancel: cancel, outcomes: map[string]*tally{}}
	for _, h := range habits {
		outcomes := &tally{}
		v.outcomes[h.name] = outcomes
		for _, n := range c.nodes {
			v.running.Go(func() {
				for clock.Sleep(ctx, h.interval) {
					h.keep(ctx, visit{c, n, c.client(n, "victim")}, outcomes)
				}
			})
		}
	}
	return v
}

// keep returns when the node is excused, since its connections will be lost.
func (h habit) keep(ctx context.Context, v visit, outcomes *tally) {
	var requests sync.WaitGroup
	defer v.client.Close()
	defer requests.Wait()
	for ticks := time.Tick(h.interval); ctx.Err() == nil && !v.node.excused.Load(); <-ticks {
		requests.Go(func() {
			start := time.Now()
			outcomes.add(h.try(v))
			outcomes.noteTime(time.Since(start))
		})
	}
}

func (h habit) try(v visit) string {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	err := h.request(ctx, v)
	switch {
	case err == nil, errors.Is(err, redis.Nil):
		return success
	case errors.Is(err, redis.TxFailedErr): // an offender who may write every key may disturb a watch
		return success
	}
	return err.Error()
}

func (v *victim) stop() {
	v.cancel()
	v.running.Wait()
}

func (v *victim) summary() string {
	var parts []string
	for _, h := range habits {
		parts = append(parts, fmt.Sprintf("%s %.1f%%", h.name, 100*v.outcomes[h.name].successRate()))
	}
	return fmt.Sprintf("%s; slowest SET %d ms", strings.Join(parts, ", "), v.outcomes["SET"].slowest.Milliseconds())
}

func (v *victim) check(t *testing.T) {
	for _, h := range habits {
		if outcomes := v.outcomes[h.name]; outcomes.successRate() < minSuccess {
			t.Errorf("too many of the victim's %s requests failed: %s", h.name, outcomes)
		}
	}
}

const success = "ok"

// A tally counts outcomes, each of which is success or an error's text.
type tally struct {
	mu     sync.Mutex
	counts map[string]int

	slowest time.Duration
}

func (t *tally) noteTime(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.slowest = max(t.slowest, took)
}

// particulars are the parts of an error that differ from one connection to the next.
var particulars = regexp.MustCompile(`(https://)?127\.[\d.:>-]+`)

func (t *tally) add(outcome string) {
	if outcome != success {
		outcome = fmt.Sprintf("%.110s", particulars.ReplaceAllString(outcome, ""))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[string]int{}
	}
	t.counts[outcome]++
}

func (t *tally) successRate() float64 {
	total := 0
	for _, count := range t.counts {
		total += count
	}
	return float64(t.counts[success]) / float64(max(total, 1))
}

func (t *tally) has(pattern string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(t.counts)), regexp.MustCompile(pattern).MatchString)
}

// String lists the commonest outcomes.
func (t *tally) String() string {
	outcomes := slices.SortedFunc(maps.Keys(t.counts), func(a, b string) int { return t.counts[b] - t.counts[a] })
	var parts []string
	for _, outcome := range outcomes[:min(len(outcomes), 5)] {
		parts = append(parts, fmt.Sprintf("%d × %q", t.counts[outcome], outcome))
	}
	return strings.Join(parts, ", ")
}
