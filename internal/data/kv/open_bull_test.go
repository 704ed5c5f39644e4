package kv

import (
	"fmt"
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// The script makes the calls that Bull makes for each delayed job that is due. Bull takes up to 1,000 at once.
func TestAScriptMovesAThousandDelayedJobs(t *testing.T) {
	knownbug.Shows(t, "bull-delayed-jobs-never-run", "the script is too much work", func(t *testing.T) {
		n := newNode(t)
		for id := range 1000 {
			n.do(fmt.Sprintf("HSET bull:q:%d data {} priority 0 delay 5000", id))
			n.do(fmt.Sprintf("ZADD bull:q:delayed %d %d", id, id))
		}
		move := lua("local due = redis.call('ZRANGE', KEYS[1], 0, 999) " +
			"redis.call('ZREM', KEYS[1], unpack(due)) " +
			"for _, id in ipairs(due) do " +
			"redis.call('HGET', 'bull:q:' .. id, 'priority') " +
			"redis.call('LPUSH', KEYS[2], id) " +
			"redis.call('PUBLISH', 'bull:q:waiting', id) " +
			"redis.call('HSET', 'bull:q:' .. id, 'delay', 0) " +
			"end return redis.call('LLEN', KEYS[2])")
		n.script("EVAL " + move + " 2 bull:q:delayed bull:q:wait => :1000")
	})
}
