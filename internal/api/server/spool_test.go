package server

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/bubble"
)

func TestAClientMaySendALargePipelineBeforeItReads(t *testing.T) {
	const echoes = 2500
	text := strings.Repeat("x", 8<<10)
	// The poller's workers answer commands that come one by one, and the receiver a flood.
	for name, pause := range map[string]time.Duration{"at once": 0, "one by one": 200 * time.Microsecond} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startNode(t, Options{}).dial()
				check(t, c.SetReadBuffer(256<<10))
				for i := range echoes {
					c.send("ECHO " + text)
					if i < echoes/4 {
						time.Sleep(pause)
					}
				}
				c.send("ONCE t INCR n")
				for range echoes {
					c.expect(text)
				}
				c.expect(":1")
			})
		})
	}
}

func TestGoRedisResendsNoPipelineThatIsTooLargeToSpool(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{MaxBuffered: 8 << 20})
		n.sendTooLargeAPipeline(t, n.address)
	})
}

func TestGoRedisResendsNoPipelineThatIsTooLargeForAnEdge(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, dialEdge := startWithEdge(t)
		n.sendTooLargeAPipeline(t, dialEdge().RemoteAddr().String())
	})
}

// The pop stands for nodes that are slow.
func TestGoRedisResendsNoPipelineThatAnEdgeIsSlowToTake(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, dialEdge := startWithEdge(t)
		large := []any{"ECHO", strings.Repeat("x", 900<<10)}
		n.sendTooLargeAPipeline(t, dialEdge().RemoteAddr().String(), large, []any{"BLPOP", "jobs", 0})
	})
}

func (n *node) sendTooLargeAPipeline(t *testing.T, address string, commands ...[]any) {
	c := bubble.Redis(t, &redis.Options{Addr: address, ReadTimeout: patience, MaxRetries: 1})
	defer c.Close()
	pipeline, text := c.Pipeline(), strings.Repeat("x", 8<<10)
	pipeline.Incr(t.Context(), "coins")
	for _, command := range commands {
		pipeline.Do(t.Context(), command...)
	}
	for range 8000 {
		pipeline.Echo(t.Context(), text)
	}
	if _, err := pipeline.Exec(t.Context()); err == nil || os.IsTimeout(err) {
		t.Errorf("the pipeline got %v", err)
	}
	n.dial().send("GET coins").expect("1")
}

// The client is as stuck as in a standoff, but only until the node answers.
func TestAnEdgeGivesUpNoPipelineThatWaitsForItsNode(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, dialEdge := startWithEdge(t)
		c, text := dialEdge(), strings.Repeat("x", 64<<10)
		check(t, c.SetReadBuffer(64<<10))
		c.send("SET large " + text).expect("+OK")
		c.send(strings.Repeat("GET large; ", 16) + "BLPOP jobs 0; ECHO " + text)
		n.awaitWaiters(1)
		time.Sleep(1500 * time.Millisecond)
		n.dial().send("RPUSH jobs a").expect(":1")
		for range 16 {
			c.expect(text)
		}
		c.expect("[jobs a]", text)
	})
}
