package cluster

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
)

// slowThenHealed returns a reader whose links have just healed. All its readings of the voters' clocks are still slow.
func slowThenHealed(t *testing.T) (*Cluster, *Node) {
	c := Start(t, Options{Readers: []string{"d"}, RoundTrip: 10 * time.Millisecond})
	setRoundTrip := func(roundTrip time.Duration) {
		for _, region := range []string{"a", "b", "c"} {
			c.Network.SetRoundTrip("d", region, roundTrip)
		}
	}
	setRoundTrip(900 * time.Millisecond)
	time.Sleep(5 * time.Second)
	setRoundTrip(10 * time.Millisecond)
	return c, c.Nodes[3]
}

func TestALifetimeHasBegunByItsReply(t *testing.T) {
	t.Parallel()
	const lifetime = 10 * time.Second
	for name, words := range map[string][]any{
		"SET":    {"SET", "k", "v", "PX", lifetime.Milliseconds()},
		"script": {"EVAL", "return redis.call('SET', KEYS[1], 'v', 'PX', ARGV[1])", 1, "k", lifetime.Milliseconds()},
		"repeat": {"ONCE", "token", "SET", "k", "v", "PX", lifetime.Milliseconds()},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, origin := slowThenHealed(t)
				voter, answerer := c.Redis(c.Nodes[0].Client), c.Redis(origin.Client)
				sent := time.Now()
				if name == "repeat" { // Another node answers for the first copy.
					first := answerer
					go first.Do(t.Context(), words...)
					c.Await("it has run", func() bool { return voter.Exists(t.Context(), "k").Val() == 1 })
					answerer = voter
				}
				c.check(answerer.Do(t.Context(), words...).Err())
				answered := time.Now()
				deadline, err := voter.Do(t.Context(), "PEXPIRETIME", "k").Int64()
				c.check(err)
				began := time.UnixMilli(deadline).Add(-lifetime)
				if began.Before(sent.Truncate(time.Millisecond)) {
					t.Errorf("the lifetime counts from %v before the sending", sent.Sub(began))
				}
				if began.After(answered) {
					t.Errorf("the lifetime counts from %v after the reply", began.Sub(answered))
				}
			})
		})
	}
}
