package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
)

// Celery restores a task by such a loop, while each task of any other worker changes the key.
// This client takes no time between WATCH and EXEC, so on Redis its first try would succeed.
func TestATransactionOnABusyKeySucceedsInTheEnd(t *testing.T) {
	threeTrials(t, func(c *trial) {
		c.lighten(200 * ms)
		c.keepSending(c.leader, 1, 50*ms)
		worker := c.anotherVoter()
		for !worker.tryWatched("bulk", "SET restored 1") {
			if c.Now()-c.start > 10*time.Second {
				c.Failf("no progress: every try for 10 s has met a change of the key")
			}
		}
		c.load.Stop()
	})
}

func (n *Node) tryWatched(key, command string) bool {
	var list *kv.WatchList
	n.Watch([]string{key}, func(watched *kv.WatchList) { list = watched })
	n.world.Await("the key is watched", answerWithin, func() bool { return list != nil })
	return n.SendIfUnchanged(list, transaction(command)).Wait().OK()
}
