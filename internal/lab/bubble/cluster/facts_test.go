package cluster

import (
	"bufio"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/node"
)

// forget restarts nodes, so that their memory has no key outside their shares.
func (c *Cluster) forget(nodes ...*Node) {
	time.Sleep(time.Second)
	for _, n := range nodes {
		n.Stop()
		n.Start()
		c.AwaitHealth()
	}
}

func (c *Cluster) appAt(n *Node) *redis.Client {
	return c.RedisOn(c.Network.NewHost(n.Region), &redis.Options{Addr: n.Client, MaxRetries: -1})
}

// receivedBy returns the bytes that a node's present process has had from its peers.
func (c *Cluster) receivedBy(n *Node) float64 { return c.metric(n, "perch_peer_received_bytes_total") }

func (c *Cluster) metric(n *Node, prefix string) (sum float64) {
	web := &http.Client{Transport: &http.Transport{DialContext: c.Network.Local.DialContext, DisableKeepAlives: true}}
	answer, err := web.Get("http://" + n.Admin + "/metrics")
	c.check(err)
	defer answer.Body.Close()
	for lines := bufio.NewScanner(answer.Body); lines.Scan(); {
		if name, value, _ := strings.Cut(lines.Text(), " "); strings.HasPrefix(name, prefix) {
			bytes, _ := strconv.ParseFloat(value, 64)
			sum += bytes
		}
	}
	return sum
}

func TestEveryKindOfCommandReachesKeysOutsideTheShare(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, withShares("1/2", "2/2", "none")), t.Context()
		data, app, large := c.fill(300), c.appAt(c.Nodes[5]), strings.Repeat("v", 1<<20)
		fields := map[string]string{}
		for i := range 3000 {
			fields[fmt.Sprint("field:", i)] = fmt.Sprint(i)
		}
		c.check(app.HSet(ctx, "hash", fields).Err())
		c.check(app.RPush(ctx, "list", "a").Err())
		c.check(app.Set(ctx, "large", large, 0).Err())
		c.check(app.Set(ctx, "timed", 1, time.Hour).Err())
		c.forget(c.Nodes[5])

		expect := func(want string, args ...any) {
			t.Helper()
			if reply, err := app.Do(ctx, args...).Result(); fmt.Sprint(reply) != want {
				t.Errorf("%v got %.40v, %v", args, reply, err)
			}
		}
		expect("1", "GET", "key:1")
		expect("0", "EXISTS", "absent")
		expect("[2 <nil> 3]", "MGET", "key:2", "missing", "key:3")
		expect(large, "GET", "large")
		expect("5", "INCR", "key:4")
		expect("<nil>", "SET", "key:5", "taken", "NX")
		expect("6", "EVAL_RO", "return redis.call('GET', KEYS[1])", 1, "key:6")
		expect("1", "PERSIST", "timed")
		expect("[list a]", "BLPOP", "list", 1)
		expect("<nil>", "BLPOP", "empty", 1)
		if got := app.HGetAll(ctx, "hash").Val(); !maps.Equal(got, fields) {
			t.Errorf("the hash has %d fields", len(got))
		}
		data["key:4"] = "5"
		keys := slices.Sorted(maps.Keys(data))
		for i, value := range app.MGet(ctx, keys...).Val() {
			if value != data[keys[i]] {
				t.Errorf("%s is %v", keys[i], value)
			}
		}
		c.check(app.FlushAll(ctx).Err())
		expect("<nil>", "GET", "key:7")
	})
}

func TestAFrozenKeeperFailsNoRequest(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, withShares("1/2", "1/2", "2/2")), t.Context()
		c.moveLeader(c.Nodes[1])
		c.fill(2000)
		asker, next := c.Nodes[5], 0
		c.forget(asker)
		app := c.appAt(asker)
		readFor := func(d, limit time.Duration) {
			t.Helper()
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				began := time.Now()
				if got, err := app.Get(ctx, fmt.Sprint("key:", next)).Result(); got != strconv.Itoa(next) || time.Since(began) > limit {
					t.Fatalf("key %d is %q, %v, after %v", next, got, err, time.Since(began))
				}
				next++
			}
			c.check(app.Incr(ctx, fmt.Sprint("key:", 1999-next)).Err())
		}
		readFor(time.Second, time.Millisecond)
		for _, frozen := range []*Node{c.Nodes[3], c.Nodes[4]} {
			frozen.Host.Freeze()
			readFor(2*time.Second, 10*time.Millisecond)
		}
		c.Nodes[0].Host.Freeze() // The nearest keeper is now 20 ms away.
		readFor(2*time.Second, 60*time.Millisecond)
		for _, n := range c.Nodes {
			n.Host.Thaw()
		}
	})
}

// The values would not fit in the node's memory together.
func TestLargeValuesStayAtTheirKeepers(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const count = 40
		options := withShares("none")
		edit := options.Node
		options.Node = func(o *node.Options) {
			if edit(o); o.Name == "a-2" {
				o.Memory = 128 << 20
			}
		}
		c, ctx := Start(t, options), t.Context()
		app, value := c.appAt(c.Nodes[3]), strings.Repeat("v", 1<<20)
		var keys []string
		for i := range count {
			keys = append(keys, fmt.Sprint("large:", i))
			c.check(app.Set(ctx, keys[i], value, 0).Err())
		}
		c.forget(c.Nodes[3])
		if exist, err := app.Exists(ctx, keys...).Result(); exist != count {
			t.Errorf("%d keys exist: %v", exist, err)
		}
		if values, err := app.MGet(ctx, keys[:3]...).Result(); !slices.Equal(values, []any{value, value, value}) {
			t.Errorf("MGET got %d values: %v", len(values), err)
		}
		if size, err := app.SetRange(ctx, keys[0], 0, "w").Result(); size != 1<<20 {
			t.Errorf("SETRANGE got %d: %v", size, err)
		}
		if deleted, err := app.Del(ctx, keys...).Result(); deleted != count {
			t.Errorf("%d keys were deleted: %v", deleted, err)
		}
		if received := c.receivedBy(c.Nodes[3]); received > count<<20/2 {
			t.Errorf("the node has received %.0f bytes", received)
		}
	})
}

// One after another, the reads' facts would take some sixty hops.
func TestReadsBehindAWaitingOneAskForTheirFactsAtOnce(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const hop, reads = 4 * time.Millisecond, 100
		options := withShares("1/3", "2/3", "3/3")
		options.Readers = []string{"d", "d", "d"}
		c, ctx := Start(t, options), t.Context()
		c.Network.SetRoundTrip("d", "d", hop)
		c.fill(4 * reads)
		c.forget(c.Nodes[3:]...)
		next := 0
		read := func(app *redis.Client) time.Duration {
			pipe := app.Pipeline()
			for range reads {
				pipe.Get(ctx, fmt.Sprint("key:", next))
				next++
			}
			began := time.Now()
			_, err := pipe.Exec(ctx)
			c.check(err)
			return time.Since(began)
		}
		e := c.StartEdge("d", edge.Options{Nodes: []string{c.Nodes[3].Client}, Region: "d"})
		for hops, app := range map[time.Duration]*redis.Client{2: c.appAt(c.Nodes[3]), 3: c.appOf(e)} {
			read(app) // to connect
			if took := read(app); took > hops*hop {
				t.Errorf("a pipeline took %v, and not %d hops", took, hops)
			}
		}
	})
}
