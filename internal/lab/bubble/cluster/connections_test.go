package cluster

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

// As at an edge's successor, or behind a load balancer.
func TestNoInvalidationsAreRedirectedToAStrangerAtAnotherProcess(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{}), t.Context()
		edges := []string{c.StartEdge("a", edge.Options{}).Address, c.StartEdge("a", edge.Options{}).Address}
		for _, servers := range [][]string{edges, c.File.ClientAddresses()} {
			id, err := c.Redis(servers[0]).ClientID(ctx).Result()
			c.check(err)
			for range 20 {
				c.check(c.Redis(servers[1]).ClientID(ctx).Err())
			}
			c.refuses(c.Redis(servers[1]).Do(ctx, "CLIENT", "TRACKING", "ON", "REDIRECT", id).Err(), "does not exist")
		}
	})
}

func TestAPipelineOfReadsThatArePinnedToTwoOtherRegionsIsAnswered(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{RoundTrip: 150 * time.Millisecond}), t.Context()
		for _, region := range []string{"b", "c"} {
			c.check(c.Operator.Pin(ctx, region+":", []string{region}))
		}
		app := c.Redis(c.Nodes[0].Client)
		c.check(app.MSet(ctx, "b:k", "b", "c:k", "c").Err())
		time.Sleep(3 * time.Second)
		began, p := time.Now(), app.Pipeline()
		for range 1500 {
			p.Get(ctx, "b:k")
			p.Get(ctx, "c:k")
		}
		reads, err := p.Exec(ctx)
		if last := reads[len(reads)-1].(*redis.StringCmd).Val(); err != nil || last != "c" || time.Since(began) > 2*time.Second {
			t.Errorf("after %v, the last read has %q: %v", time.Since(began), last, err)
		}
	})
}

// The edge's own login is rotated too, and then given back.
func TestAnEdgeStopsUsingALoginThatTheNodesRefuse(t *testing.T) {
	password, hash, err := access.DrawPassword()
	if err != nil {
		t.Fatal(err)
	}
	inBubble(t, func(t *testing.T) {
		users := []access.User{
			{Name: "default", PasswordHash: hash, Admin: []string{""}}, {Name: "edge", PasswordHash: hash}, {Name: "game", PasswordHash: hash, Write: []string{"k"}},
		}
		c := Start(t, Options{Voters: []string{"a"}, Login: access.Login{User: "default", Password: password}, File: func(file *config.Cluster) { file.Users = users }})
		restartWith := func(users []access.User) {
			c.Nodes[0].Stop()
			c.File.Users = users
			c.Nodes[0].Start()
			c.AwaitHealth()
		}
		var dials atomic.Int32
		e := c.StartEdgeBehind(func(_ string, dial func() (net.Conn, error)) (net.Conn, error) {
			socket, err := dial()
			if err == nil {
				dials.Add(1)
			}
			return socket, err
		}, "a", edge.Options{User: "edge", Password: password})
		c.check(c.RedisOn(e.Host, &redis.Options{Addr: e.Address, Username: "game", Password: password}).Incr(t.Context(), "k").Err())
		dials.Store(0)
		restartWith(users[:1])
		if time.Sleep(time.Minute); dials.Load() > 10 {
			t.Errorf("it has made %d guesses", dials.Load())
		}
		restartWith(users)
		c.Await("the edge has logged in again", func() bool { return len(e.Status().Nodes) > 0 })
	})
}

// The clock of region a's node is 40 ms ahead of the others. It tells the time, and another node is then asked for the key.
func TestNoNodeFindsAKeyThatIsDueByTheTimeThatAnEdgeWasTold(t *testing.T) {
	t.Run("with a bound", func(t *testing.T) { findNoKeyThatIsDueByAnEdgesTime(t, 50*time.Millisecond) })
	t.Run("with none", func(t *testing.T) { findNoKeyThatIsDueByAnEdgesTime(t, 0) })
}

func findNoKeyThatIsDueByAnEdgesTime(t *testing.T, bound time.Duration) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{
			Readers: []string{"a"},
			File:    func(file *config.Cluster) { file.MaxClockOffset = bound },
			Node: func(o *node.Options) {
				if o.Name == "a-1" {
					o.Skew.Offset = 40 * time.Millisecond
				}
			},
		}), t.Context()
		app := c.appOf(c.StartEdge("a", edge.Options{Nodes: []string{c.Nodes[0].Client}, DisableDiscovery: true}))
		other := c.Redis(c.Nodes[3].Client)
		for name, askTime := range map[string]func() time.Time{
			"alone": func() time.Time { return app.Time(ctx).Val() },
			"in a pipeline": func() time.Time {
				p := app.Pipeline()
				p.Do(ctx, "unwatch")
				told := p.Time(ctx)
				_, err := p.Exec(ctx)
				c.check(err)
				return told.Val()
			},
		} {
			deadline := time.Now().Add(2 * time.Second).Truncate(time.Millisecond)
			c.check(other.Do(ctx, "set", "k", 1, "pxat", deadline.UnixMilli()).Err())
			for askTime().Before(deadline) {
				time.Sleep(time.Millisecond)
			}
			if found, err := other.Exists(ctx, "k").Result(); found != 0 || err != nil {
				t.Errorf("%s: the key is found: %v", name, err)
			}
		}
	})
}

// Its line is lost while the script is in doubt, so the edge must not take the kept reply for a node's refusal.
func TestAScriptsOwnErrorPassesForNoOutcomeOfANode(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{}), t.Context()
		app := c.appOf(c.StartEdge("a", edge.Options{}))
		for _, text := range []string{"NOAUTH the session has expired", outcome.NoAuth, once.Forfeited} {
			p := app.Pipeline()
			p.Do(ctx, "unwatch")
			script, write := p.Eval(ctx, "redis.call('incr', KEYS[1]) return redis.error_reply(ARGV[1])", []string{"n"}, text), p.Incr(ctx, "n")
			time.AfterFunc(20*time.Millisecond, c.Nodes[0].Host.Freeze)
			_, _ = p.Exec(ctx) // The script fails.
			c.Nodes[0].Host.Thaw()
			c.refuses(script.Err(), text)
			if c.check(write.Err()); outcome.OfText(script.Err().Error()) != outcome.Rejected {
				t.Errorf("the script got %v", script.Err())
			}
			c.AwaitHealth()
			time.Sleep(10 * time.Second)
		}
	})
}

// Waits, leases, put-backs and the first stage of a blocking read are commands that Perch adds to the user's own.
func TestTheGoClientNeedsOnlyItsUsersFewPrefixes(t *testing.T) {
	password, hash, err := access.DrawPassword()
	if err != nil {
		t.Fatal(err)
	}
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{Login: access.Login{User: "default", Password: password}, File: func(file *config.Cluster) {
			file.MaxClockOffset = time.Millisecond
			file.Users = []access.User{{Name: "default", PasswordHash: hash, Admin: []string{""}}, {Name: "game", PasswordHash: hash, Write: []string{"game:"}}}
		}, RoundTrip: 100 * time.Millisecond}), t.Context()
		app := c.Client(client.Options{Region: "a", Username: "game", Password: password})
		for _, wait := range [][]string{{"BLPOP", "game:jobs", "5"}, {"XREAD", "BLOCK", "5000", "STREAMS", "perch:log:game:", "$"}} {
			pushed := make(chan error)
			time.AfterFunc(time.Second, func() {
				_, err := app.Do(ctx, "RPUSH", "game:jobs", "job")
				pushed <- err
			})
			reply, err := app.Do(ctx, wait[0], wait[1:]...)
			if c.check(errors.Join(err, <-pushed)); len(reply.Elems) == 0 {
				t.Errorf("%s got nothing", wait[0])
			}
		}

		leaving, leave := context.WithTimeout(ctx, 60*time.Millisecond)
		defer leave()
		if _, err := app.Do(leaving, "LPOP", "game:jobs"); err == nil {
			t.Fatal("the pop was answered before its caller left")
		}
		time.Sleep(5 * time.Second)
		if reply, err := app.Do(ctx, "LLEN", "game:jobs"); reply.Int != 1 {
			t.Errorf("%d jobs were put back: %v", reply.Int, err)
		}
		c.Await("a read is cached", func() bool {
			for range 20 {
				_, _, err := app.Get(ctx, "game:ban")
				c.check(err)
			}
			return app.CacheStats().Hits > 0
		})
	})
}
