package cluster

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
)

// startFarFromResponders returns a node of region a, and keys under "far:" that only the two readers of region b answer.
func startFarFromResponders(t *testing.T) (c *Cluster, asker *Node, responders []*Node) {
	c = Start(t, Options{Readers: []string{"b", "b"}})
	responders = c.Nodes[3:]
	c.check(c.Operator.Pin(t.Context(), "far:", []string{responders[0].Name, responders[1].Name}))
	time.Sleep(time.Second)
	return c, c.Nodes[0], responders
}

func TestAPipelineOfForwardedReadsTakesOneRoundTrip(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c, asker, responders := startFarFromResponders(t)
		app := c.RedisOn(c.Network.NewHost("a"), &redis.Options{Addr: asker.Client})
		c.check(app.MSet(t.Context(), "far:0", 0, "far:1", 1, "far:2", 2).Err())
		time.Sleep(time.Second)
		read := func(limit time.Duration) {
			t.Helper()
			began := time.Now()
			replies, err := app.Pipelined(t.Context(), func(p redis.Pipeliner) error {
				for i := range 1000 {
					p.Get(t.Context(), fmt.Sprint("far:", i%3))
				}
				return nil
			})
			c.check(err)
			for i, reply := range replies {
				if got := reply.(*redis.StringCmd).Val(); got != strconv.Itoa(i%3) {
					t.Fatalf("read %d got %q", i, got)
				}
			}
			if took := time.Since(began); took > limit {
				t.Errorf("the pipeline took %v", took)
			}
		}
		read(DefaultRoundTrip + 5*time.Millisecond)
		for _, frozen := range responders {
			frozen.Host.Freeze()
			read(3 * DefaultRoundTrip)
			frozen.Host.Thaw()
			time.Sleep(time.Second)
			c.AwaitHealth()
		}
	})
}

// Together they are more than a node keeps for one connection.
func TestLargeForwardedRepliesWaitForASlowClient(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const count, size = 90, 1 << 20
		c, asker, _ := startFarFromResponders(t)
		c.check(c.Redis(asker.Client).Set(t.Context(), "far:large", strings.Repeat("v", size), 0).Err())
		socket, err := c.Network.NewHost("a").Dial(t.Context(), asker.Client)
		c.check(err)
		defer socket.Close()
		_, err = io.WriteString(socket, strings.Repeat("GET far:large\r\n", count))
		c.check(err)
		time.Sleep(2 * time.Second)
		in := bufio.NewReader(socket)
		for i := range count {
			if header, err := in.ReadString('\n'); err != nil || header != fmt.Sprintf("$%d\r\n", size) {
				t.Fatalf("read %d got %q, %v", i, header, err)
			}
			_, err = in.Discard(size + 2)
			c.check(err)
		}
	})
}
