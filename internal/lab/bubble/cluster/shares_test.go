package cluster

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
)

// withShares has the voters a-1, b-1 and c-1, and then readers in region a with the given shares.
func withShares(shares ...string) Options {
	return Options{
		Readers: slices.Repeat([]string{"a"}, len(shares)), NumberByRegion: true, RoundTrip: 20 * time.Millisecond,
		File: func(file *config.Cluster) {
			for i, text := range shares {
				file.Nodes[3+i].Share, _ = share.Parse(text)
			}
		},
		Node: func(o *node.Options) { // The test goes on editing the file.
			o.Cluster = new(*o.Cluster)
			o.Cluster.Nodes = slices.Clone(o.Cluster.Nodes)
		},
	}
}

func inBubble(t *testing.T, test func(*testing.T)) {
	tool.SkipIfShort(t)
	t.Parallel()
	bubble.Test(t, test)
}

// giveShare edits the file.
func (c *Cluster) giveShare(n *Node, text string) {
	listed := &c.File.Nodes[slices.Index(c.Nodes, n)]
	listed.Share, _ = share.Parse(text)
	listed.Voter = false
}

func (c *Cluster) rebuild(n *Node, part string) {
	n.Stop()
	n.Wipe()
	c.giveShare(n, part)
	n.Start()
}

func (c *Cluster) statusOf(n *Node) admin.NodeStatus {
	return c.Operator.Survey(c.t.Context()).Nodes[slices.Index(c.Nodes, n)]
}

// fill writes so many counters, and one key that is common.
func (c *Cluster) fill(count int) map[string]string {
	data := map[string]string{"bull:queue:id": "7"}
	for i := range count {
		data[fmt.Sprint("key:", i)] = fmt.Sprint(i)
	}
	c.check(c.Redis(c.Nodes[0].Client).MSet(c.t.Context(), data).Err())
	return data
}

func (c *Cluster) expectKeys(what string, got []string, want map[string]string) {
	c.t.Helper()
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(maps.Keys(want))) {
		c.t.Errorf("%s has %d keys, and not the %d that were written", what, len(got), len(want))
	}
}

func (c *Cluster) expectFailure(err error, reason string) {
	c.t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		c.t.Errorf("got the error %v, and not one with %q", err, reason)
	}
}

func TestANodeWithAShareListsAndCountsEveryKey(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, withShares("1/2", "none")), t.Context()
		c.moveLeader(c.Nodes[1])
		data := c.fill(2500)
		c.Nodes[0].Host.SetSyncTime(80 * time.Millisecond) // It saves a write well after the others have acknowledged it.
		for _, n := range c.Nodes[3:] {
			app := c.Redis(n.Client)
			c.check(app.Set(ctx, "brief", 1, 50*time.Millisecond).Err())
			time.Sleep(50 * time.Millisecond)
			data[n.Name] = "latest"
			c.check(app.Set(ctx, n.Name, "latest", 0).Err())
			c.expectKeys("KEYS", app.Keys(ctx, "*").Val(), data)
			time.Sleep(time.Second)
			if size, info := app.DBSize(ctx).Val(), app.Info(ctx, "keyspace").Val(); size != int64(len(data)) || !strings.Contains(info, fmt.Sprint("keys=", len(data), ",")) {
				t.Errorf("%s counts %d of %d keys, and says %q", n.Name, size, len(data), info)
			}
		}

		// The nearest voter takes the first step of a scan, and then freezes.
		app := c.RedisOn(c.Network.Local, &redis.Options{Addr: c.Nodes[3].Client, MaxRetries: -1})
		keys, cursor := app.Scan(ctx, 0, "*", 10).Val()
		c.Nodes[0].Host.Freeze()
		for cursor != 0 {
			step := app.Scan(ctx, cursor, "*", 10)
			c.check(step.Err())
			var more []string
			more, cursor = step.Val()
			keys = append(keys, more...)
		}
		c.expectKeys("SCAN", keys, data)
		c.Nodes[0].Host.Thaw()
	})
}

func TestAShareIsRebuiltFromTheNearestNodeThatContainsIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, withShares("1/2", "2/2", "2/2"))
		c.fill(100)
		expectSource := func(n *Node, part, source string) {
			t.Helper()
			before := len(c.LogText())
			if n.Stop(); !n.Voter {
				c.giveShare(n, part)
			}
			n.Wipe()
			n.Start()
			c.AwaitHealth()
			for line := range strings.Lines(c.LogText()[before:]) {
				if strings.Contains(line, `"fetching a snapshot"`) && !strings.Contains(line, "peer="+source) {
					t.Errorf("%s should copy %s from %s: %s", n.Name, part, source, line)
				}
			}
		}
		expectSource(c.Nodes[5], "2/2", "a-3")
		expectSource(c.Nodes[3], "1/2", "a-1")
		c.Network.SetRoundTrip("a", "c", 40*time.Millisecond)
		expectSource(c.Nodes[0], "all", "b-1")
	})
}

// alter changes some values on the disk of a stopped node.
func (c *Cluster) alter(n *Node, change func(s *store.Store) []machine.Mutation) {
	s, err := store.Open(n.dir, store.Options{Cluster: c.File.Name, Node: n.Name, FS: n.disk, Memory: 16 << 20})
	c.check(err)
	c.check(errors.Join(s.SaveState([]*machine.Save{{Checkpoint: s.Boot().Checkpoint, Mutations: change(s)}}), s.Close()))
}

// startWithAlteredKeeper returns a cluster whose node a-2 has ten times the values of two keys, and one of those keys.
func startWithAlteredKeeper(t *testing.T) (c *Cluster, key string) {
	c = Start(t, withShares("all", "all"))
	c.fill(20) // before the switch, so that the window lacks them
	c.check(c.Operator.EnableShares(t.Context()))
	keeper := c.Nodes[3]
	c.rebuild(keeper, "1/2")
	c.rebuild(c.Nodes[4], "2/2")
	c.AwaitHealth()
	keeper.Stop()
	var altered []machine.Mutation
	c.alter(keeper, func(s *store.Store) []machine.Mutation {
		s.Scan(machine.Data, []byte("key:"), []byte("key;"), func(key, record []byte) bool {
			altered = append(altered, machine.Mutation{Key: slices.Clone(key), Value: append(slices.Clone(record), '0')})
			return len(altered) < 2
		})
		return altered
	})
	keeper.Start()
	c.AwaitHealth()
	return c, string(altered[1].Key)
}

func TestAKeepersAlteredValueDoesNotSpread(t *testing.T) {
	tool.SkipIfShort(t)
	knownbug.Shows(t, "an-altered-input-spreads", "the altered value has spread", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			c, key := startWithAlteredKeeper(t)
			voter := c.Redis(c.Nodes[0].Client)
			before, err := voter.Get(t.Context(), key).Int()
			c.check(err)
			c.appAt(c.Nodes[3]).Incr(t.Context(), key)
			if after, err := voter.Get(t.Context(), key).Int(); after > before+1 {
				t.Errorf("the altered value has spread: %d has become %d: %v", before, after, err)
			}
		})
	})
}

func TestAKeepersAlteredValueIsNoticedAndTheKeeperOutvoted(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, key := startWithAlteredKeeper(t)
		keeper, healthy, ctx := c.Nodes[3], c.Nodes[4], t.Context()
		c.check(c.Redis(keeper.Client).Incr(ctx, key).Err())
		c.Await("the audit outvotes the keeper", func() bool { return !keeper.IsRunning() })
		if err := keeper.Wait(); !errors.Is(err, replica.ErrForked) {
			t.Errorf("the keeper has stopped with %v", err)
		}
		time.Sleep(time.Second)
		if warnings := c.Operator.Survey(ctx).ShareWarnings; !strings.Contains(fmt.Sprint(warnings), "other old values than a-1 had") {
			t.Errorf("the warnings are %q", warnings)
		}
		if !healthy.IsRunning() || !c.statusOf(healthy).Ready {
			t.Error("the audit has harmed a healthy keeper")
		}
	})
}

func TestARepeatedRestoreAddsTheNodesWithShares(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{Voters: []string{"a"}}), t.Context()
		data, path := c.fill(50), filepath.Join(t.TempDir(), "backup")
		_, err := c.Operator.Backup(ctx, path, admin.BackupOptions{})
		c.check(err)

		options := withShares("1/2", "2/2")
		options.Name = "restored"
		next := New(t, options)
		for _, n := range next.Nodes {
			n.Start()
		}
		time.Sleep(time.Second)
		restore := func() error {
			_, err := next.Operator.Restore(ctx, path)
			return err
		}
		next.check(restore()) // Each run is killed a step later.
		next.check(next.Redis(next.Nodes[0].Client).Set(ctx, "later", "1", 0).Err())
		data["later"] = "1"
		next.check(errors.Join(restore(), next.Operator.EnableShares(ctx), next.Operator.Add(ctx, next.Nodes[3].Name)))
		next.empty(next.Nodes[1])
		next.check(errors.Join(restore(), next.Operator.AddShares(ctx)))
		next.AwaitHealth()
		for _, n := range next.Nodes {
			next.expectKeys(n.Name, next.Redis(n.Client).Keys(ctx, "*").Val(), data)
		}
		next.expectFailure(restore(), "needs no repeat")
	})
}

func TestABackupAskedOfAShareRestoresEveryKey(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, withShares("1/2")), t.Context()
		data, path := c.fill(500), filepath.Join(t.TempDir(), "backup")
		_, err := c.Operator.Backup(ctx, path, admin.BackupOptions{Node: "a-2"})
		c.check(err)

		options := withShares("2/3")
		options.Name = "restored"
		next := New(t, options)
		for _, n := range next.Nodes {
			n.Start()
		}
		time.Sleep(time.Second)
		_, err = next.Operator.Restore(ctx, path)
		next.check(errors.Join(err, next.Operator.AddShares(ctx)))
		next.AwaitHealth()
		for _, n := range []*Node{next.Nodes[0], next.Nodes[3]} {
			next.expectKeys(n.Name, next.Redis(n.Client).Keys(ctx, "*").Val(), data)
		}

		for _, voter := range c.Nodes[:3] {
			voter.Crash()
		}
		_, err = c.Operator.Backup(ctx, path+"2", admin.BackupOptions{Salvage: true})
		c.expectFailure(err, "a backup needs one that stores every key")
	})
}

func TestAForcedRecoveryCountsNoShareAndTakesThemAlong(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, withShares("1/2", "2/2")), t.Context()
		data := c.fill(200)
		for _, n := range c.Nodes {
			n.CutPower()
		}
		for _, n := range slices.Delete(slices.Clone(c.Nodes), 1, 3) {
			n.Start()
		}
		time.Sleep(5 * time.Second)
		agree := func(_, _ []string) error { return nil }
		c.expectFailure(c.Operator.Recover(ctx, agree), "needs a majority of the voters")

		c.Nodes[1].Start()
		time.Sleep(5 * time.Second)
		c.check(c.Operator.Recover(ctx, agree))
		c.Nodes[2].Start()
		c.AwaitHealth()
		for _, n := range c.Nodes[3:] {
			c.expectKeys(n.Name, c.Redis(n.Client).Keys(ctx, "*").Val(), data)
		}
	})
}

// No request may fail until the power is cut, and no answer may be wrong.
func TestCountersOutliveFrozenAndEmptiedKeepersASplitAndAPowerCut(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, withShares("all", "all", "all")), t.Context()
		c.moveLeader(c.Nodes[1])
		const counters = 400
		data, next := c.fill(counters), 0
		c.check(c.Operator.EnableShares(ctx))
		for i, part := range []string{"1/2", "2/2", "none"} {
			c.rebuild(c.Nodes[3+i], part)
			c.AwaitHealth()
		}
		// Each turn takes counters that no node has been asked for, and reads back those of all earlier turns.
		count := func(at *Node) {
			t.Helper()
			app := c.RedisOn(c.Network.Local, &redis.Options{Addr: at.Client, MaxRetries: -1})
			for range counters / 20 {
				key := fmt.Sprint("key:", next)
				if next++; next%2 == 0 {
					c.check(app.Incr(ctx, key).Err())
					data[key] = fmt.Sprint(next)
				}
			}
			for i := range next {
				key := fmt.Sprint("key:", i)
				if got, err := app.Get(ctx, key).Result(); got != data[key] || err != nil {
					t.Fatalf("%s has %s = %q and %v, not %s", at.Name, key, got, err, data[key])
				}
			}
		}
		voter, first, second, none := c.Nodes[0], c.Nodes[3], c.Nodes[4], c.Nodes[5]
		for _, frozen := range []*Node{first, voter} {
			frozen.Host.Freeze()
			count(none)
			count(second)
			frozen.Host.Thaw()
			c.AwaitHealth()
			count(frozen)
		}
		second.Crash()
		second.Wipe()
		count(none)
		second.Start()
		c.rebuild(first, "2/4")
		count(none)
		c.AwaitHealth()
		count(first)
		for _, n := range c.Nodes {
			n.CutPower()
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		c.AwaitHealth()
		for _, n := range c.Nodes {
			count(n)
		}
	})
}

// Two voters are put back to old disks, and the third is gone. Only a node with a share then has the last write.
func TestAForcedRecoveryKeepsWhatOnlyASharesLogHas(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, withShares("1/2"))
		old := []*disk{c.Nodes[0].disk.afterCrash(100), c.Nodes[1].disk.afterCrash(100)}
		data := c.fill(10)
		time.Sleep(time.Second)
		for _, n := range c.Nodes {
			n.Crash()
		}
		c.Nodes[0].disk, c.Nodes[1].disk = old[0], old[1]
		for _, i := range []int{0, 1, 3} {
			c.Nodes[i].Start()
		}
		time.Sleep(5 * time.Second)
		c.check(c.Operator.Recover(t.Context(), func(_, _ []string) error { return nil }))
		c.expectKeys("a voter", c.Redis(c.Nodes[1].Client).Keys(t.Context(), "*").Val(), data)
	})
}
