package cluster

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/bubble"
)

// The pops' replies wait behind one that is too large for the kernel. Each push then takes a round trip between regions.
func TestAnEdgeThatStopsPutsBackALongPipelineOfPops(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const jobs = 4000
		c := Start(t, Options{RoundTrip: 200 * time.Millisecond})
		e, node := c.StartEdge("a", edge.Options{}), c.Redis(c.Nodes[0].Client)
		c.check(node.Set(t.Context(), "large", strings.Repeat("x", 1<<20), 0).Err())
		c.check(node.RPush(t.Context(), "jobs", slices.Repeat([]any{"job"}, jobs)...).Err())
		worker, err := c.Network.Local.Dial(t.Context(), e.Address)
		c.check(err)
		defer worker.Close()
		_, err = io.WriteString(worker, "MGET"+strings.Repeat(" large", 6)+"\r\n"+strings.Repeat("LPOP jobs\r\n", jobs))
		c.check(err)
		c.Await("all jobs are popped", func() bool { return node.Exists(t.Context(), "jobs").Val() == 0 })

		began := time.Now()
		e.Stop()
		if took := time.Since(began); took > 15*time.Second {
			t.Errorf("the stop took %v", took)
		}
		replies, _ := io.ReadAll(worker)
		got, left := strings.Count(string(replies), "\r\njob\r\n"), node.LLen(t.Context(), "jobs").Val()
		if got+int(left) != jobs {
			t.Errorf("of %d jobs, the worker has %d and the list %d", jobs, got, left)
		}
	})
}
