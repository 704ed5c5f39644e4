package node_test

import (
	"fmt"
	"testing"
	"time"
)

// The points lie before the keys' ends, among them, and after them. By the time of each restore, all those keys are due.
func TestARestoreToAnyPointShowsNoKeyThatIsDue(t *testing.T) {
	const brief = 40
	c, to := newCluster(t, "a"), t.TempDir()
	key := c.formWithBackups(to)
	c.expect("a", "OK", "SET", "lasting", "v", "EX", "3600")
	c.expect("a", "OK", "SET", "persisted", "v", "EX", "3600")
	c.expect("a", "1", "PERSIST", "persisted")
	client := c.redis("a")
	const script = `for i = 1, #KEYS do redis.call('SET', KEYS[i], 'v', 'PX', 20 * i) end return 0`
	var keys []string
	for i := range brief {
		keys = append(keys, fmt.Sprint("brief:", i))
	}
	c.check(client.Eval(c.Context(), script, keys).Err())
	const written = 4
	var end int64
	c.eventually("the keys have ended", func() bool {
		left, err := client.Exists(c.Context(), keys...).Result()
		end = client.XLen(c.Context(), "perch:log").Val()
		return err == nil && left == 0 && end > written
	})
	c.awaitBackups()

	for _, position := range []int64{written, (written + end) / 2, end} {
		next := c.successor()
		next.must("restore", to, "--unsigned", "--key", key, "--scratch", c.dir, "--position", fmt.Sprint(position))
		next.expect("new", "-1", "TTL", "persisted")
		restored := next.redis("new")
		if left, err := restored.Exists(c.Context(), keys...).Result(); left > 0 || err != nil {
			t.Errorf("at position %d, %d due keys are shown: %v", position, left, err)
		}
		if ttl := restored.TTL(c.Context(), "lasting").Val(); ttl <= 0 || ttl > time.Hour {
			t.Errorf("at position %d, a key of an hour has %v left", position, ttl)
		}
		next.kill("new")
	}
}
