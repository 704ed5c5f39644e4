package cluster

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/sys/config"
)

func TestAGroupAtAnEdgeHoldsItsEntriesThroughATakeover(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		o := withShares("1/2", "2/2")
		giveShares := o.File
		o.File = func(file *config.Cluster) {
			giveShares(file)
			file.LogMaxSize, file.LogHoldSize = 100<<10, 1<<20
		}
		c, ctx := Start(t, o), t.Context()
		app, watched := c.Redis(c.StartEdge("a", edge.Options{}).Address), c.Nodes[len(c.Nodes)-1]
		flood := func(kib int) {
			for range kib / 50 {
				c.check(app.Set(ctx, "presence", strings.Repeat("p", 50<<10), 0).Err())
			}
			time.Sleep(5 * time.Second)
		}
		read := func(id string) ([]redis.XStream, error) {
			return app.XRead(ctx, &redis.XReadArgs{Streams: []string{"perch:log:ban:", id}, Block: -1}).Result()
		}
		c.check(app.XGroupCreateMkStream(ctx, "perch:log:ban:", "warehouse", "$").Err())
		began := time.Now()
		c.check(app.Eval(ctx, "redis.call('INCR', KEYS[1]) return redis.call('INCRBY', KEYS[2], 7)", []string{"secret", "ban:1"}).Err())
		flood(300)
		c.Leader().Crash()
		flood(300)

		for _, id := range []string{"0", "-", fmt.Sprint("@", began.UnixMilli())} {
			streams, err := read(id)
			c.check(err)
			if got := streams[0].Messages[0].Values["effects"]; got != "*3\r\n$3\r\nSET\r\n$5\r\nban:1\r\n$1\r\n7\r\n" {
				t.Errorf("from %s the effects are %q", id, got)
			}
		}
		if groups := app.XInfoGroups(ctx, "perch:log:ban:").Val(); len(groups) != 1 || groups[0].Lag != 13 {
			t.Errorf("the groups are %+v", groups)
		}
		for name, least := range map[string]float64{"group_lag_bytes": 600 << 10, "group_lag_seconds": 5, "stream_oldest_age_seconds": 10} {
			if got := c.metric(watched, "perch_"+name); got < least || got > 2*least {
				t.Errorf("%s is %v", name, got)
			}
		}

		flood(600)
		if _, err := read(fmt.Sprint("@", began.UnixMilli())); !redis.HasErrorPrefix(err, "position") || c.metric(watched, "perch_group_lost") != 1 {
			t.Errorf("beyond the cap, a read gets %v", err)
		}
		if kept := c.metric(watched, "perch_stream_bytes"); kept > 200<<10 {
			t.Errorf("a group that is lost holds %v bytes", kept)
		}
	})
}

func TestTheDisksThatAreRunningSizeWhatGroupsHold(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, Options{Readers: []string{"b"}})
		expect := func(leastGiB, mostGiB float64) {
			t.Helper()
			time.Sleep(5 * time.Second)
			if got := c.metric(c.Leader(), "perch_stream_max_held_bytes") / (1 << 30); got < leastGiB || got > mostGiB {
				t.Errorf("groups may hold %.1f GiB", got)
			}
		}
		expect(30, 33.4) // of 100
		reader := c.Nodes[len(c.Nodes)-1]
		reader.disk.free.Store(1 << 30)
		expect(30, 33.4) // Another program has filled one disk.
		c.Nodes[0].disk.free.Store(24 << 30)
		expect(6, 8)
		reader.Crash()
		expect(30, 33.4)
		c.Nodes[0].disk.free.Store(200 << 20)
		expect(30, 33.4)
		c.Nodes[1].disk.free.Store(200 << 20)
		expect(1, 1)
	})
}

func TestAReadOfSeveralPrefixesAtAnEdgeSkipsNothingWhenItsNodeFails(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{}), t.Context()
		app := c.Redis(c.StartEdge("a", edge.Options{}).Address)
		c.check(app.Set(ctx, "ent:0", "old", 0).Err())
		got := make(chan []redis.XStream)
		go func() {
			got <- app.XRead(ctx, &redis.XReadArgs{Streams: []string{"perch:log:ban:", "perch:log:ent:", "0", "$"}, Block: time.Minute}).Val()
		}()
		time.Sleep(time.Second)
		c.Nodes[0].Crash()
		c.check(c.Redis(c.Nodes[1].Client).Set(ctx, "ent:1", "new", 0).Err())
		if streams := <-got; len(streams) != 1 || len(streams[0].Messages) != 1 || streams[0].Messages[0].ID != "2-0" {
			t.Errorf("got %v", streams)
		}
	})
}

func TestABlockedReadWaitsForItsTime(t *testing.T) {
	for _, stream := range []string{"perch:log", "perch:log:ban:"} {
		t.Run(stream, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, ctx := Start(t, Options{}), t.Context()
				writer := c.Redis(c.Nodes[0].Client)
				defer c.count("ban:1", writer, writer)()
				for _, address := range []string{c.Nodes[1].Client, c.StartEdge("b", edge.Options{}).Address} {
					from := time.Now().Add(3 * time.Second).UnixMilli()
					read := func(patience time.Duration) *redis.XStreamSliceCmd {
						return c.Redis(address).XRead(ctx, &redis.XReadArgs{Streams: []string{stream, fmt.Sprint("@", from)}, Block: patience})
					}
					if early := read(time.Second); !errors.Is(early.Err(), redis.Nil) {
						t.Fatalf("before its time, the read got %v", early)
					}
					got, err := read(5 * time.Second).Result()
					c.check(err)
					first, err := writer.XRangeN(ctx, "perch:log", fmt.Sprint("@", from), "+", 1).Result()
					c.check(err)
					if got[0].Messages[0].ID != first[0].ID {
						t.Errorf("the read began at %v, and its time at %v", got[0].Messages[0], first[0])
					}
				}
			})
		})
	}
}
