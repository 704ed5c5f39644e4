package edge

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
)

// sendThroughStop has a write arrive every 100 ms of the connection's clock. The client must get all replies, or else last words.
func sendThroughStop(t *testing.T, greeting string, duration time.Duration) {
	h := start(t, Options{})
	h.hook(agreeToAll)
	h.dial().say(greeting+"; SET a 1").expect("", "+OK")
	var c *conn
	h.count(func(only *conn) bool { c = only; return true })
	defer c.kill() // Its clock has run ahead.
	c.visit(func() {
		sendWrites(c, duration, func(sent time.Duration) {
			if c.lastWords() == "" {
				t.Errorf("the connection ends inside the pipeline, %v after its first write ran", sent)
			}
		})
	})
}

// sendWrites is for a holder of the connection's lock. It calls onEnd if the stop is over before the writes are.
func sendWrites(c *conn, duration time.Duration, onEnd func(sent time.Duration)) {
	const gap = 100 * time.Millisecond
	c.parting.NoteHabits(true, true)
	c.parting.Leave(c.age(), true)
	for sent := gap; sent <= duration && !c.ending; sent += gap {
		c.now = c.lane.Now().Add(gap)
		c.arrivedAt = c.now
		w := split([][]byte{[]byte("INCR"), []byte("n")}, nil)
		c.take(&w)
		if c.lookForLull() {
			onEnd(sent)
		}
	}
}

func TestAStopDoesNotCutAPipelineThatIsStillArriving(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		sendThroughStop(t, "CLIENT ID", 9*time.Second)
	})
}

func TestAStopThatCutsAPipelineKeepsGoRedisFromResendingIt(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		sendThroughStop(t, "CLIENT SETINFO LIB-NAME go-redis", time.Minute)
	})
}

func TestAStopThatCutsAPipelineWarnsAClientThatOnlyLooksLikeGoRedis(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		sendThroughStop(t, "set b 1", time.Minute)
	})
}
