package kv

import (
	"fmt"
	"strings"
	"testing"
)

// moveDueJobs makes the calls that Bull makes for each delayed job that is due. Bull takes up to 1,000 at once.
var moveDueJobs = "EVAL " + lua(`
local due = redis.call('ZRANGE', KEYS[1], 0, 999)
redis.call('ZREM', KEYS[1], unpack(due))
for _, id in ipairs(due) do
	local rank = redis.call('HGET', 'bull:q:' .. id, 'priority')
	local neighbour
	if rank ~= '0' then
		redis.call('ZADD', KEYS[3], rank, id)
		neighbour = redis.call('LINDEX', KEYS[2], redis.call('LLEN', KEYS[2]) + 1 - redis.call('ZCOUNT', KEYS[3], 0, rank))
	end
	if neighbour then
		redis.call('LINSERT', KEYS[2], 'BEFORE', neighbour, id)
	else
		redis.call('LPUSH', KEYS[2], id)
	end
	redis.call('PUBLISH', 'bull:q:waiting', id)
	redis.call('HSET', 'bull:q:' .. id, 'delay', 0)
end
return redis.call('LLEN', KEYS[2])`) + " 3 bull:q:delayed bull:q:wait bull:q:priority"

func addAThousandJobs(do func(line string) string, size, priority int) {
	for id := 1_000_000; id < 1_001_000; id++ {
		do(fmt.Sprintf("HSET bull:q:%d data %s priority %d delay 5000", id, strings.Repeat("x", size), priority))
		do(fmt.Sprintf("ZADD bull:q:delayed %d %d", id, id))
	}
}

// moveAThousandJobs has the first release add them, which keeps a hash of any size in one record.
func moveAThousandJobs(t *testing.T, size, priority int) {
	n := newRevisedNode(t)
	addAThousandJobs(n.do, size, priority)
	expectStart(t, n.underestimated(moveDueJobs), ":1000")
}

func TestAScriptMovesAThousandDelayedJobs(t *testing.T) {
	moveAThousandJobs(t, 2, 0)
	moveAThousandJobs(t, 20_000, 0)
	moveAThousandJobs(t, 5000, 3)
}

// A large field has a page to itself, which the script neither reads nor writes.
func TestAScriptMovesAThousandLargeJobs(t *testing.T) {
	for _, size := range []int{30_000, 100_000} {
		n := newRevisedNode(t)
		addAThousandJobs(n.underestimated, size, 0)
		expectStart(t, n.underestimated(moveDueJobs), ":1000")
	}
}

func TestAScriptOnManyJobsIsStillBounded(t *testing.T) {
	for _, code := range []string{
		"for i = 1, 1400 do redis.call('EXISTS', 'bull:' .. i) end",
		"for i = 1, 1300 do redis.call('EXISTS', 'bull:' .. i) end while true do end",
	} {
		n := newRevisedNode(t)
		result, _ := n.Parse(Owner(0).Meter(n.dated(1000, 0, "EVAL "+lua(code)+" 1 bull:q"))).Apply(n.slot+1, true, nil)
		expectStart(t, string(result.Reply), "-ERR the script is too much work")
		if result.Work > maxJobWork+maxWork/8 {
			t.Errorf("%s took %d units of work", code, result.Work)
		}
	}
}
