package cluster

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/replica"
)

// These tests are of reads and writes where no node has every key, the leader included.

// keysIn returns so many names that fall in one half of the bins.
func (c *Cluster) keysIn(half int, prefix string, count int) (keys []string) {
	var seed share.Seed
	_, text, _ := strings.Cut(c.appAt(c.Nodes[0]).Info(c.t.Context()).Val(), "perch_bin_seed:")
	_, err := fmt.Sscanf(text, "%x", &seed)
	c.check(err)
	for i := 0; len(keys) < count; i++ {
		if key := fmt.Sprint(prefix, i); (share.Share{Part: uint16(half), Of: 2}).Stores(seed, []byte(key)) {
			keys = append(keys, key)
		}
	}
	return keys
}

func numbered(prefix string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

func (c *Cluster) setAll(app *redis.Client, keys []string, value string, lifetime time.Duration) {
	c.t.Helper()
	_, err := app.Pipelined(c.t.Context(), func(p redis.Pipeliner) error {
		for _, key := range keys {
			p.Set(c.t.Context(), key, value, lifetime)
		}
		return nil
	})
	c.check(err)
}

// expiredKeys counts the keys that the stream says have ended.
func (c *Cluster) expiredKeys(app *redis.Client, prefix string) (count int) {
	entries, err := app.XRange(c.t.Context(), "perch:log", "-", "+").Result()
	c.check(err)
	for _, entry := range entries {
		if text := fmt.Sprint(entry.Values); strings.Contains(text, "EXPIRED") {
			count += strings.Count(text, prefix)
		}
	}
	return count
}

func TestCommandsSpanSharesThatNoNodeHasTogether(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := startSplit(t), t.Context()
		own, other := c.keysIn(1, "k", 6), c.keysIn(2, "k", 6)
		app := c.appAt(c.Nodes[0])
		c.setAll(app, slices.Concat(own[:3], other[:3]), "5", 0)
		c.check(app.SAdd(ctx, other[3], numbered("member:", 3000)).Err())
		c.check(app.RPush(ctx, other[4], "job").Err())
		c.forget(c.Nodes...)

		expect := func(want string, args ...any) {
			t.Helper()
			if reply, err := app.Do(ctx, args...).Result(); fmt.Sprint(reply) != want {
				t.Errorf("%v got %.40v, %v", args, reply, err)
			}
		}
		expect("10", "EVAL", "return redis.call('INCRBY', KEYS[1], redis.call('GET', KEYS[2]))", 2, own[0], other[0])
		expect("3000", "SUNIONSTORE", own[3], other[3])
		expect("job", "BLMOVE", other[4], own[4], "LEFT", "LEFT", 1)
		c.check(app.Watch(ctx, func(tx *redis.Tx) error {
			_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Rename(ctx, other[1], own[5]).Err() })
			return err
		}, other[1], other[2]))
		expect("[10 5 <nil>]", "MGET", own[0], own[5], other[1])

		// Only another node responds for these keys, and it lacks one too.
		c.check(c.Operator.Pin(ctx, "k", []string{c.Nodes[1].Name}))
		c.forget(c.Nodes[1])
		expect("[5 5]", "MGET", own[2], other[2])
		expect("OK", "FLUSHALL")
		expect("0", "EXISTS", own[0], other[0], other[3])
	})
}

// No node could hold the values together, nor answer for all of them.
func TestLargeValuesAreReadAcrossShares(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := startSplit(t), t.Context()
		keys, value := slices.Concat(c.keysIn(1, "k", 3), c.keysIn(2, "k", 12)), strings.Repeat("v", 1<<20)
		app := c.appAt(c.Nodes[0])
		for _, key := range keys {
			c.check(app.Set(ctx, key, value, time.Hour).Err())
		}
		c.forget(c.Nodes[0])
		received := c.receivedBy(c.Nodes[0])
		if exist, err := app.Exists(ctx, keys...).Result(); exist != 15 || app.TTL(ctx, keys[14]).Val() < time.Minute || c.receivedBy(c.Nodes[0]) > received+1<<19 {
			t.Errorf("%d keys exist, by %.0f bytes: %v", exist, c.receivedBy(c.Nodes[0])-received, err)
		}
		if values, err := app.MGet(ctx, keys...).Result(); !slices.Equal(values, slices.Repeat([]any{value}, 15)) {
			t.Errorf("MGET got %d values: %v", len(values), err)
		}
		if forwarded := c.metric(c.Nodes[0], `perch_reads_total{path="forwarded"}`); forwarded > 0 {
			t.Errorf("%.0f keys were read elsewhere", forwarded)
		}
	})
}

func TestALostShareStopsNoOther(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const lifetime = 25 * time.Second
		var dueAt time.Time
		c, ctx := startSplitWith(t, func(c *Cluster, app *redis.Client) {
			c.setAll(app, numbered("lost:", 60), "1", 0)
			for _, key := range numbered("large:", 20) {
				c.check(app.SAdd(t.Context(), key, numbered("member:", 2000)).Err())
			}
			dueAt = time.Now().Add(lifetime)
			c.setAll(app, numbered("due:", 300), "v", lifetime)
		}), t.Context()
		app, lost := c.appAt(c.Nodes[0]), c.keysIn(2, "lost:", 1)
		for _, keeper := range c.Nodes[3:] {
			keeper.Crash()
		}
		if time.Now().After(dueAt) {
			t.Fatal("the keys have fallen due too soon")
		}
		for _, voter := range c.Nodes[:3] { // They have fetched the owners of the large collections.
			voter.Stop()
			voter.Start()
			c.Await("the voter is back", func() bool { return c.statusOf(voter).Ready })
		}
		time.Sleep(max(time.Until(dueAt), 0) + 5*time.Second)

		for _, command := range []string{"GET", "INCR"} {
			began := time.Now()
			if c.expectFailure(c.appAt(c.Nodes[0]).Do(ctx, command, lost[0]).Err(), "no keeper"); time.Since(began) > 300*time.Millisecond { // A stock client gets any refusal after 250 ms.
				t.Errorf("it took %v to refuse %s", time.Since(began), command)
			}
		}
		c.expectFailure(app.Do(ctx, "ONCE", "token", "INCR", lost[0]).Err(), "no keeper")
		slot := c.statusOf(c.Nodes[0]).Saved
		time.Sleep(4 * time.Second)
		if logged := c.statusOf(c.Nodes[0]).Saved - slot; logged > 3 {
			t.Errorf("%d chores were logged for keys that nobody has", logged)
		}

		// The brake would let a thousand of these through in a second.
		began := time.Now()
		c.setAll(app, c.keysIn(1, "brief:", 5000), "v", time.Second)
		if took := time.Since(began); took > time.Second {
			t.Errorf("writes with lifetimes took %v", took)
		}
		time.Sleep(3 * time.Second)
		if ended := c.expiredKeys(app, "brief:"); ended != 5000 {
			t.Errorf("%d keys of the other share have ended", ended)
		}

		c.Nodes[3].Start()
		c.Await("the lost share's keys end", func() bool { return c.expiredKeys(app, "due:") == 300 })
		if count, err := app.Do(ctx, "ONCE", "token", "INCR", lost[0]).Int(); count != 2 {
			t.Errorf("the counter is %d: %v", count, err)
		}
	})
}

func TestAFullShareRefusesOnlyItsOwnWrites(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := startSplit(t), t.Context()
		app, roomy, full := c.appAt(c.Nodes[0]), c.keysIn(1, "k", 1)[0], c.keysIn(2, "k", 1)[0]
		leave := func(mebibytes uint64, keepers ...*Node) {
			for _, n := range keepers {
				n.disk.free.Store(mebibytes << 20)
			}
			time.Sleep(time.Second)
		}
		leave(100, c.Nodes[3])
		c.check(app.Set(ctx, full, "a majority of the replicas has room", 0).Err())
		leave(100, c.Nodes[4])
		c.expectFailure(app.Set(ctx, full, 1, 0).Err(), "nearly full")
		c.expectFailure(app.MSet(ctx, roomy, 1, full, 1).Err(), "nearly full")
		c.expectFailure(app.Set(ctx, "bull:common", 1, 0).Err(), "nearly full")
		c.check(app.Set(ctx, roomy, 1, 0).Err())
		c.check(app.Del(ctx, full).Err())
		leave(50, c.Nodes[4])
		c.expectFailure(app.Set(ctx, roomy, 1, 0).Err(), "nearly full")
		leave(0, c.Nodes[3:]...)
		c.check(app.Set(ctx, full, 1, 0).Err())
	})
}

// startSplitWith is startSplit for data that is older than the window, so that writes must bring it as inputs.
func startSplitWith(t *testing.T, fill func(*Cluster, *redis.Client)) *Cluster {
	c := Start(t, Options{Readers: []string{"a", "b", "c"}, NumberByRegion: true, Node: withShares().Node})
	fill(c, c.Redis(c.Nodes[0].Client))
	c.check(c.Operator.EnableShares(t.Context()))
	for i, n := range slices.Backward(c.Nodes) {
		c.reshare(n, []string{"1/2", "2/2"}[i/3])
	}
	return c
}

// The altered value reaches the log as a fact, by way of a voter that does not store the key.
func TestAWrongInputIsNoticedWithoutAWholeVoter(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		data := map[string]string{}
		for _, key := range numbered("key:", 60) {
			data[key] = "7"
		}
		c, ctx := startSplitWith(t, func(c *Cluster, app *redis.Client) { c.check(app.MSet(t.Context(), data).Err()) }), t.Context()
		keeper, keys := c.Nodes[3], c.keysIn(2, "key:", 2)
		keeper.Stop()
		c.alter(keeper, func(s *store.Store) (altered []machine.Mutation) {
			for _, key := range keys {
				record, _ := s.Get(nil, []byte(key), gate.Hash([]byte(key)), 100)
				altered = append(altered, machine.Mutation{Key: []byte(key), Value: append(record, '0')})
			}
			return altered
		})
		keeper.Start()
		c.AwaitHealth()

		c.check(c.Redis(c.Nodes[0].Client).Incr(ctx, keys[0]).Err())
		c.Await("the audit outvotes the keeper", func() bool { return !keeper.IsRunning() })
		if err := keeper.Wait(); !errors.Is(err, replica.ErrForked) {
			t.Errorf("the keeper has stopped with %v", err)
		}
		time.Sleep(time.Second)
		if warnings := fmt.Sprint(c.Operator.Survey(ctx).ShareWarnings); !strings.Contains(warnings, "other old values than") {
			t.Errorf("the warnings are %s", warnings)
		}
		c.empty(keeper)
		c.AwaitHealth()
		data[keys[0]] = "71" // The write has taken effect. The other key is mended.
		for _, n := range c.Nodes {
			c.expectData(n, data)
		}
	})
}

func TestAnInputShowsNowhereButInTheLog(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := startSplitWith(t, func(c *Cluster, app *redis.Client) { c.setAll(app, []string{"a", "b", "c"}, "secret", 0) }), t.Context()
		app := c.appAt(c.Nodes[0])
		c.check(app.ConfigSet(ctx, "slowlog-log-slower-than", "0").Err())
		shown := fmt.Sprint(app.Incr(ctx, "a"), app.Do(ctx, "SET", "b", "new", "IFEQ", "guess"), app.HSet(ctx, "c", "f", "v"))
		slow, err := app.Do(ctx, "SLOWLOG", "GET", 100).Result()
		c.check(err)
		if shown += fmt.Sprint(slow, app.XRange(ctx, "perch:log", "4", "+").Val(), app.Info(ctx, "everything"), c.statusOf(c.Nodes[0]), c.LogText()); strings.Contains(shown, "secret") {
			t.Errorf("an old value is shown: %s", shown)
		}
		if !strings.Contains(fmt.Sprint(slow), "guess") || c.metric(c.Nodes[0], "perch_inputs_compared_total") < 3 {
			t.Errorf("the writes had no inputs, or are not among %v", slow)
		}
	})
}
