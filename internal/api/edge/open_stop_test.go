package edge

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// The connection's clock stands still during a visit, so no stall of the test matters.
func TestAStopDoesNotCutAPipelineThatIsStillArriving(t *testing.T) {
	knownbug.Shows(t, "stopping-edge-cuts-a-long-pipeline", "the connection ends inside the pipeline", func(t *testing.T) {
		const gap = 100 * time.Millisecond
		h := start(t, Options{})
		h.hook(agreeToAll)
		h.dial().say("SET a 1").expect("+OK")
		var c *conn
		h.count(func(only *conn) bool { c = only; return true })
		c.visit(func() {
			c.parting.lull.Start(c.parting.taken, c.age())
			c.parting.pipelines, c.parting.isStopping = true, true
			for sent := gap; sent <= 4500*time.Millisecond; sent += gap {
				c.parting.skip(gap)
				c.arrivedAt = c.lane.Now()
				w := split([][]byte{[]byte("INCR"), []byte("n")}, nil)
				c.take(&w)
				if c.lookForLull(sent) {
					t.Errorf("the connection ends inside the pipeline, %v after its first write ran", sent)
					return
				}
			}
		})
	})
}
