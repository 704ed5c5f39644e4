package cluster

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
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

// looks are the ways to find a key, each a pipeline that ends with the look. That replies 1 if the key is there.
var looks = []func(key string) [][]any{
	func(key string) [][]any { return [][]any{{"EXISTS", key}} },
	func(key string) [][]any { return [][]any{{"INCR", "n"}, {"EXISTS", key, "other"}} },
	func(key string) [][]any { return [][]any{{"COPY", key, "copy:" + key, "REPLACE"}} },
	func(key string) [][]any {
		return [][]any{{"EVAL", "redis.call('INCR', KEYS[1]) return redis.call('EXISTS', ARGV[1])", 1, "bull:n", key}}
	},
}

func TestKeysEndOnTimeWhileLinksSlowDownAndHeal(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(*lifetimeSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { raceLifetimes(t, seed) })
		})
	}
}

var lifetimeSeeds = flag.Int("lifetime-seeds", 2, "how many seeds race lifetimes with changes of the links")

func raceLifetimes(t *testing.T, seed uint64) {
	c := Start(t, Options{Readers: []string{"d"}, RoundTrip: 10 * time.Millisecond})
	random := rand.New(rand.NewPCG(seed, 0))
	var apps []*redis.Client
	for _, address := range append(c.File.ClientAddresses(), c.StartEdge("d", edge.Options{}).Address) {
		apps = append(apps, c.RedisOn(c.Network.Local, &redis.Options{Addr: address, MaxRetries: -1, ReadTimeout: Patience}))
	}
	var clients sync.WaitGroup
	var answers atomic.Int64
	for round := range 6 {
		slow, roundTrip := random.IntN(len(c.Nodes)+1), 10*time.Millisecond
		if round%2 == 0 {
			roundTrip = time.Duration(400+random.IntN(550)) * time.Millisecond
		}
		for i, a := range c.Nodes {
			for j, b := range c.Nodes[:i] {
				if round%2 == 1 || slow == i || slow == j || slow == len(c.Nodes) {
					c.Network.SetRoundTrip(a.Region, b.Region, roundTrip)
				}
			}
		}
		for i := range 60 {
			key, lifetime := fmt.Sprint("bull:", round, ":", i), time.Duration(50+random.IntN(2000))*time.Millisecond
			writer, reader, look := apps[random.IntN(len(apps))], apps[random.IntN(len(apps))], looks[random.IntN(len(looks))](key)
			clients.Go(func() {
				if writer.Set(t.Context(), key, "v", lifetime).Err() != nil {
					return
				}
				time.Sleep(lifetime + time.Millisecond)
				pipeline := reader.Pipeline()
				var last *redis.Cmd
				for _, words := range look {
					last = pipeline.Do(t.Context(), words...)
				}
				_, _ = pipeline.Exec(t.Context()) // A refusal is no wrong answer.
				if found, err := last.Int(); err == nil {
					if answers.Add(1); found != 0 {
						t.Errorf("%v at %s finds a key that was set at %s for %v", look, reader.Options().Addr, writer.Options().Addr, lifetime)
					}
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
	}
	clients.Wait()
	t.Log(answers.Load(), "of 360 looks were answered")
	if answers.Load() < 120 {
		t.Error("that is too few")
	}
}
