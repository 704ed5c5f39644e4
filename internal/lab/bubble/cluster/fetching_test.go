package cluster

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/node"
)

// startSplitFarApart is startSplit with regions 150 ms apart.
func startSplitFarApart(t *testing.T) *Cluster {
	o := inHalves()
	o.RoundTrip = 150 * time.Millisecond
	c := Start(t, o)
	for _, voter := range c.Nodes[:3] {
		c.reshare(voter, "1/2")
	}
	return c
}

// patientApp neither times out nor tries again.
func (c *Cluster) patientApp(n *Node) *redis.Client {
	return c.RedisOn(c.Network.NewHost(n.Region), &redis.Options{Addr: n.Client, MaxRetries: -1, ReadTimeout: Patience, PoolSize: 100})
}

func TestAnMGETOfLargeValuesIsAnsweredByAFarKeeper(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := startSplitFarApart(t)
		keys, app := c.keysIn(2, "large:", 100), c.patientApp(c.Nodes[0])
		for _, key := range keys {
			c.check(c.Redis(c.Nodes[1].Client).Set(t.Context(), key, strings.Repeat("v", 70_000), 0).Err())
		}
		c.Nodes[3].Stop()
		c.Nodes[0].Stop() // So it has none of the values in memory.
		c.Nodes[0].Start()
		time.Sleep(10 * time.Second)
		c.check(app.Get(t.Context(), keys[0]).Err())
		if err := app.MGet(t.Context(), keys...).Err(); err != nil {
			t.Errorf("the MGET got %v", err)
		}
	})
}

// stream sends a few commands every 10 ms on one connection, without waiting for replies. It returns the errors among those.
func (c *Cluster) stream(n *Node, lasting time.Duration, next func() []string) (refusals []string) {
	conn, err := c.Network.NewHost(n.Region).Dial(c.t.Context(), n.Client)
	c.check(err)
	defer func() { _ = conn.Close() }()
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() { // The reader notices if the connection breaks.
		for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			var batch []byte
			for _, command := range next() {
				words := strings.Fields(command)
				batch = fmt.Appendf(batch, "*%d\r\n", len(words))
				for _, word := range words {
					batch = fmt.Appendf(batch, "$%d\r\n%s\r\n", len(word), word)
				}
			}
			_, _ = conn.Write(batch)
		}
		_, _ = conn.Write([]byte("*1\r\n$4\r\nPING\r\n"))
	})
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		if line := lines.Text(); line == "+PONG" {
			return refusals
		} else if strings.HasPrefix(line, "-") {
			refusals = append(refusals, line)
		}
	}
	c.t.Fatal("the connection broke")
	return nil
}

// Each key is read all through the seconds after its deletion, so some read is on its way when its entry leaves the table.
func TestPipelinedReadsOfDeletedKeysAreAnswered(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := startSplitFarApart(t)
		keys, round := c.keysIn(2, "k:", 20), 0
		refusals := c.stream(c.Nodes[0], 8*time.Second, func() []string {
			round++
			write := "SET other v"
			if key := keys[round/10%len(keys)]; round%10 == 0 && round <= 10*len(keys) {
				write = "SET " + key + " v PX 1000"
			}
			return []string{write, "GET " + keys[2*round%len(keys)], "GET " + keys[(2*round+1)%len(keys)]}
		})
		if len(refusals) > 0 {
			t.Errorf("%d were refused, the first with %s", len(refusals), refusals[0])
		}
	})
}

func TestWritesToDeletedKeysNeedNoNearKeeper(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := startSplitFarApart(t)
		keys, random := c.keysIn(2, "session:", 1000), rand.New(rand.NewPCG(1, 1))
		c.Nodes[3].Stop()
		time.Sleep(5 * time.Second)
		refusals := c.stream(c.Nodes[0], 8*time.Second, func() (commands []string) {
			for range 2 {
				commands = append(commands, fmt.Sprint("INCR visits:", random.Int()))
				for range 2 {
					commands = append(commands, "SET "+keys[random.IntN(len(keys))]+" 1 NX", "DEL "+keys[random.IntN(len(keys))])
				}
			}
			return commands
		})
		if len(refusals) > 0 {
			t.Errorf("%d were refused, the first with %s", len(refusals), refusals[0])
		}
	})
}

func TestAWriteThatReadsMuchRunsBesideManySmallOnes(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{RoundTrip: 150 * time.Millisecond, Node: func(o *node.Options) { o.Memory = 4 << 30 }}), t.Context()
		leader := c.Leader()
		near, keys := c.patientApp(leader), numbered("doc:", 200)
		c.setAll(near, keys, strings.Repeat("v", 100_000), 0)
		c.check(c.Operator.EnableShares(ctx))
		far := c.patientApp(c.Nodes[(slices.Index(c.Nodes, leader)+1)%3])
		var writers sync.WaitGroup
		var isOver atomic.Bool
		defer writers.Wait()
		defer isOver.Store(true)
		for writer := range 8 {
			writers.Go(func() {
				for round := 0; !isOver.Load(); round++ {
					var pairs []any
					for _, key := range numbered(fmt.Sprint(writer, ":", round%16, ":"), 1000) {
						pairs = append(pairs, key, strings.Repeat("s", 140))
					}
					if err := near.MSet(ctx, pairs...).Err(); err != nil {
						t.Error(err)
					}
				}
			})
		}
		var err error
		for range 4 {
			_, err = far.TxPipelined(ctx, func(p redis.Pipeliner) error {
				for _, key := range keys {
					p.StrLen(ctx, key)
				}
				return p.Set(ctx, "checked", "yes", 0).Err()
			})
			if err == nil {
				return
			}
		}
		t.Errorf("the last of 4 tries got %v", err)
	})
}

// startFarFromKeepers returns a node that has the first half and a table of some size, and keys of the other half with values of another.
// It has none of those in memory, and their nearest keeper is 150 ms away.
func startFarFromKeepers(t *testing.T, tableSize int64, count, size int) (c *Cluster, keys []string) {
	c = startSplitFarApart(t)
	keys = c.keysIn(2, "far:", count)
	for part := range slices.Chunk(keys, max(1<<20/size, 1)) {
		c.setAll(c.patientApp(c.Nodes[1]), part, strings.Repeat("v", size), 0)
	}
	edit := c.options.Node
	c.options.Node = func(o *node.Options) {
		edit(o)
		o.Probe.TableSize = tableSize
	}
	c.Nodes[3].Stop()
	c.Nodes[0].Stop()
	c.Nodes[0].Start()
	time.Sleep(10 * time.Second)
	return c, keys
}

func TestABurstOfMGETsThatOverflowsTheTableTakesAFewRoundTrips(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, keys := startFarFromKeepers(t, 2<<20, 8000, 1000)
		app, start := c.patientApp(c.Nodes[0]), time.Now()
		var readers sync.WaitGroup
		for part := range slices.Chunk(keys, 200) {
			readers.Go(func() {
				if values, err := app.MGet(t.Context(), part...).Result(); err != nil || slices.Contains(values, nil) {
					t.Errorf("an MGET got %v", err)
				}
			})
		}
		if readers.Wait(); time.Since(start) > 3*time.Second {
			t.Errorf("the burst took %v", time.Since(start))
		}
	})
}

func TestAPipelineFetchesItsLargeValuesTogether(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, keys := startFarFromKeepers(t, 64<<20, 100, 70_000)
		start := time.Now()
		_, err := c.patientApp(c.Nodes[0]).Pipelined(t.Context(), func(p redis.Pipeliner) error {
			for _, key := range keys {
				p.Get(t.Context(), key)
			}
			return nil
		})
		if err != nil || time.Since(start) > 3*time.Second {
			t.Errorf("the pipeline took %v, and got %v", time.Since(start), err)
		}
	})
}

func TestATransactionFetchesNoValueThatItOnlyDeletes(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const count, size = 40, 500_000
		c, keys := startFarFromKeepers(t, 64<<20, count, size)
		before := c.receivedBy(c.Nodes[0])
		_, err := c.patientApp(c.Nodes[0]).TxPipelined(t.Context(), func(p redis.Pipeliner) error {
			for _, key := range keys {
				p.Del(t.Context(), key)
			}
			return p.Incr(t.Context(), "deletions").Err()
		})
		time.Sleep(2 * time.Second)
		if received := c.receivedBy(c.Nodes[0]) - before; err != nil || received > count*size/10 {
			t.Errorf("the transaction got %v, and its node has received %.0f bytes", err, received)
		}
	})
}

func TestAScriptGetsItsLargeValuesInAnyOrder(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, keys := startFarFromKeepers(t, 64<<20, 120, 70_000)
		const backwards = "local sum = 0 for i = #KEYS, 1, -1 do sum = sum + #redis.call('GET', KEYS[i]) end return sum"
		app := c.patientApp(c.Nodes[0])
		c.check(app.ScriptLoad(t.Context(), backwards).Err()) // or it would go through the log
		if sum, err := app.EvalRO(t.Context(), backwards, keys).Int(); sum != 120*70_000 {
			t.Errorf("the script got %d bytes: %v", sum, err)
		}
	})
}

func TestPipelinedTransactionsFetchTheirLargeValuesTogether(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, keys := startFarFromKeepers(t, 64<<20, 20, 70_000)
		refusals := c.stream(c.Nodes[0], time.Millisecond, func() (commands []string) {
			for _, key := range keys {
				commands = append(commands, "MULTI", "DEL "+key+":old", "STRLEN "+key, "SET "+key+" v", "EXEC")
			}
			return commands
		})
		if len(refusals) > 0 {
			t.Errorf("%d were refused, the first with %s", len(refusals), refusals[0])
		}
	})
}
