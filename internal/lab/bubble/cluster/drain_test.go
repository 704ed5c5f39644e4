package cluster

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/sys/config"
)

// startWithSentinels starts a cluster whose nodes have all five ports.
func startWithSentinels(t *testing.T, o Options) *Cluster {
	o.File = func(file *config.Cluster) {
		for i := range file.Nodes {
			n := &file.Nodes[i]
			n.Replica, n.Sentinel = strings.Replace(n.Client, ":6400", ":6500", 1), strings.Replace(n.Client, ":6400", ":6600", 1)
		}
	}
	return Start(t, o)
}

// sentinelClient asks a sentinel whenever it connects. go-redis's own client for Sentinel dials under a mutex, which stops simulated time.
func (c *Cluster) sentinelClient(region string, readsOnly bool) *redis.Client {
	host := c.Network.NewHost(region)
	sentinel := redis.NewSentinelClient(&redis.Options{Addr: c.File.Nodes[1].Sentinel, Dialer: host.DialContext})
	c.t.Cleanup(func() { sentinel.Close() })
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			if readsOnly {
				if replicas := sentinel.Replicas(ctx, region).Val(); len(replicas) > 0 {
					return host.Dial(ctx, net.JoinHostPort(replicas[0]["ip"], replicas[0]["port"]))
				}
			} else if master := sentinel.GetMasterAddrByName(ctx, region).Val(); len(master) == 2 {
				return host.Dial(ctx, net.JoinHostPort(master[0], master[1]))
			}
		}
		return nil, ctx.Err()
	}
	return c.RedisOn(host, &redis.Options{ClientName: "region=" + region, Dialer: dial})
}

// count raises a counter through one client and reads it through another, until stop is called. Every reply must be exact.
func (c *Cluster) count(key string, writer, reader *redis.Client) (stop func()) {
	var isStopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for want := int64(1); !isStopped.Load(); want++ {
			written, writeErr := writer.Incr(context.Background(), key).Result()
			read, readErr := reader.Get(context.Background(), key).Int64()
			if written != want || read != want {
				c.t.Errorf("at %s, %s should be %d: INCR gave %d (%v), and GET %d (%v)", time.Now().Format(time.StampMilli), key, want, written, writeErr, read, readErr)
				return
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
	return func() {
		isStopped.Store(true)
		running.Wait()
	}
}

func (c *Cluster) probe(n *Node, path string) int {
	balancer := http.Client{Transport: &http.Transport{DialContext: c.Network.Local.DialContext, DisableKeepAlives: true}}
	response, err := balancer.Get("http://" + n.Admin + path)
	c.check(err)
	c.check(response.Body.Close())
	return response.StatusCode
}

// takesCommands reports whether a node gets a GET or an INCR in the next two seconds.
func (c *Cluster) takesCommands(n *Node) bool {
	direct := c.Redis(n.Client)
	calls := func() (lines []string) {
		for line := range strings.Lines(direct.Info(c.t.Context(), "commandstats").Val()) {
			if strings.HasPrefix(line, "cmdstat_get:") || strings.HasPrefix(line, "cmdstat_incr:") {
				lines = append(lines, strings.Split(line, ",")[0])
			}
		}
		return lines
	}
	before := calls()
	time.Sleep(2 * time.Second)
	return !slices.Equal(before, calls())
}

func (c *Cluster) refuses(err error, want string) {
	c.t.Helper()
	if !strings.Contains(fmt.Sprint(err), want) {
		c.t.Fatalf("got %v, and want an error with %q", err, want)
	}
}

func TestClientsLeaveADrainedRegionAndNoRequestFails(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		ctx := t.Context()
		c := startWithSentinels(t, Options{Readers: []string{"a"}})
		voter, reader := c.Nodes[0], c.Nodes[3]
		c.check(c.Operator.MoveLeader(ctx, voter.Name))
		c.check(c.Operator.Pin(ctx, "pinned:", []string{"a"}))
		pins := func() (ranges []string) {
			for _, r := range c.Operator.Survey(ctx).Roster {
				if r.Pinned {
					ranges = append(ranges, fmt.Sprint(r.Start, r.End, r.Responders))
				}
			}
			return ranges
		}
		before := pins()
		app := c.Redis(c.StartEdge("a", edge.Options{}).Address)
		defer c.count("edge", app, app)()
		defer c.count("pinned:edge", app, app)()
		defer c.count("sentinel", c.sentinelClient("a", false), c.sentinelClient("a", true))()
		time.Sleep(3 * time.Second)
		if !c.takesCommands(voter) {
			t.Fatal("no client uses the region's voter")
		}

		c.check(c.Operator.Drain(ctx, "a"))
		isOut := func(n *Node) {
			t.Helper()
			if s := c.statusOf(n); !s.Drained || !s.Ready || s.Lease || s.MasterOf != nil || c.Leader() == n || c.takesCommands(n) {
				t.Fatalf("%s is still in service: %+v", n.Name, s)
			}
			if balancer, patcher := c.probe(n, "/readyz"), c.probe(n, "/readyz?drained=ok"); balancer != 503 || patcher != 200 {
				t.Fatalf("/readyz gives %d, and %d with drained=ok", balancer, patcher)
			}
		}
		isOut(voter)
		isOut(reader)
		var printed strings.Builder
		c.check(c.Operator.Survey(ctx).Print(&printed))
		if strings.Count(printed.String(), "DRAINED") != 2 {
			t.Errorf("the status hides the drain:\n%s", &printed)
		}
		c.refuses(c.Operator.MoveLeader(ctx, voter.Name), "sitting out")

		voter.Stop()
		voter.Start()
		reader.Crash()
		reader.Wipe()
		reader.Start()
		c.Await("both are back", func() bool { return c.statusOf(voter).Ready && c.statusOf(reader).Ready })
		isOut(voter)
		isOut(reader)

		c.check(c.Operator.Undrain(ctx, "a"))
		c.AwaitHealth()
		c.Await("clients are back", func() bool { return c.takesCommands(voter) && c.statusOf(voter).MasterOf != nil })
		if after := pins(); !reflect.DeepEqual(before, after) {
			t.Errorf("the roster was %q, and is %q", before, after)
		}
	})
}

func TestWritesDoNotWaitForADrainedVoterWhichStillVotes(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		ctx := t.Context()
		c := Start(t, Options{RoundTrip: 20 * time.Millisecond})
		far := c.Nodes[2]
		c.Network.SetRoundTrip("a", "c", 250*time.Millisecond)
		c.Network.SetRoundTrip("b", "c", 250*time.Millisecond)
		time.Sleep(20 * time.Second)
		c.AwaitHealth()
		app := c.Redis(c.Nodes[0].Client)
		write := func() time.Duration {
			began := time.Now()
			c.check(app.Incr(ctx, "k").Err())
			return time.Since(began)
		}
		write()
		before := write()
		c.check(c.Operator.Drain(ctx, far.Name))
		if after := write(); before < 250*time.Millisecond || after > 80*time.Millisecond {
			t.Errorf("a write took %v before the drain, and %v after it", before, after)
		}
		if got := c.Redis(far.Client).Get(ctx, "k"); got.Val() != "3" {
			t.Errorf("a client that stays got %v", got)
		}

		c.check(c.Operator.CanStop(ctx, c.Nodes[1].Name))
		c.Nodes[1].Crash()
		write()
		if c.Leader() == far {
			t.Error("the drained voter leads")
		}
	})
}

func TestOnlyAMinorityOfTheVotersCanBeDrained(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		ctx := t.Context()
		c := Start(t, Options{Readers: []string{"d"}, SkipUpgrade: true})
		c.check(c.Operator.Promote(ctx, "d-4"))
		c.refuses(c.Operator.Drain(ctx, "a"), "run perch upgrade")
		_, err := c.Operator.Upgrade(ctx)
		c.check(err)
		c.refuses(c.Operator.Drain(ctx, "nowhere"), "neither a member")
		c.check(c.Operator.Drain(ctx, "a"))
		c.check(c.Operator.Drain(ctx, "a"))
		c.Nodes[1].Crash()
		c.check(c.Operator.Drain(ctx, "b-2"))
		c.refuses(c.Operator.Drain(ctx, "c"), "not drained")
		c.refuses(c.Operator.Remove(ctx, "d-4"), "undrain one first")
		c.check(c.Operator.Remove(ctx, "b-2"))

		for _, n := range []*Node{c.Nodes[0], c.Nodes[2], c.Nodes[3]} {
			n.CutPower()
			n.Start()
		}
		c.Await("the drain has outlasted a change of members and a power cut", func() bool {
			s := c.statusOf(c.Nodes[0])
			return s.Ready && s.Drained
		})
		for _, want := range []string{"order=drain target=b-2 ", "order=remove target=b-2 "} {
			if !strings.Contains(c.LogText(), want) {
				t.Errorf("no node has logged %q", want)
			}
		}
	})
}

// The answer is asked for all the time, and acted on at once. A node that stops may crash instead.
func TestStoppingWhateverCanStopKeepsTheMajority(t *testing.T) {
	for _, voters := range [][]string{{"a", "b", "c"}, {"a", "b", "c", "d", "e"}} {
		t.Run(fmt.Sprint(len(voters)), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := startWithSentinels(t, Options{Voters: voters})
				app := c.Redis(c.StartEdge("a", edge.Options{}).Address)
				defer c.count("k", app, app)()
				c.check(c.sentinelClient("a", false).Ping(t.Context()).Err()) // A stop now takes seconds.
				var restarts sync.WaitGroup
				for i, n := range c.Nodes {
					for c.Operator.CanStop(t.Context(), n.Name) != nil {
						time.Sleep(10 * time.Millisecond)
					}
					restarts.Go(func() {
						if i%2 == 0 {
							n.Stop()
						} else {
							n.Crash()
						}
						time.Sleep(5 * time.Second)
						n.Start()
					})
					time.Sleep(time.Millisecond)
				}
				restarts.Wait()
				c.AwaitHealth()
			})
		})
	}
}

func TestCanStopSaysWhatStandsInTheWay(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, Options{Readers: []string{"a"}})
		canStop := func(target string) error { return c.Operator.CanStop(t.Context(), target) }
		for _, target := range []string{"a-1", "b-2", "c-3", "a-4", "a"} {
			c.check(canStop(target))
		}
		c.refuses(canStop(""), "neither a member")

		c.check(c.Operator.MoveLeader(t.Context(), "a-1"))
		c.Nodes[3].Stop()
		c.Network.Cut(c.Nodes[1].Host, c.Nodes[2].Host)
		time.Sleep(5 * time.Second)
		c.refuses(canStop("a-1"), "would reach each other")
		c.Network.Heal()

		c.Nodes[2].Crash()
		c.refuses(canStop("b-2"), "c-3 does not count: unreachable")
		c.check(canStop("c-3"))
		c.check(canStop("a-4"))
		c.Nodes[2].Start()
		c.Await("it has joined", func() bool { return c.statusOf(c.Nodes[2]).Joined })
		c.refuses(canStop("a"), "c-3 does not count: it waits for any leases")
		c.Await("the others can stop", func() bool { return canStop("a") == nil })
	})
}

// The followers exchange only reports, so neither notices what is wrong with their link.
func TestALeaderCannotStopIfItsFollowersLinkDropsLargePackets(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{}), t.Context()
		c.check(c.Operator.MoveLeader(ctx, "a-1"))
		c.check(c.Operator.CanStop(ctx, "a-1"))
		c.Network.DropLarge(c.Nodes[1].Host, c.Nodes[2].Host, 900)
		c.refuses(c.Operator.CanStop(ctx, "a-1"), "large packets have not passed from b-2 to c-3")
		c.check(c.Operator.CanStop(ctx, "b-2"))
		c.check(c.Redis(c.Nodes[2].Client).Set(ctx, "large", make([]byte, 5000), 0).Err())
		c.Network.Heal()
		c.Await("the leader can stop", func() bool { return c.Operator.CanStop(ctx, "a-1") == nil })
	})
}

// All that c-3 sends to a-1 passes b-5, and then b-2.
func TestTheSecondRelayOfADetourCannotStop(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, Options{Readers: []string{"a", "b"}})
		c.check(c.Operator.MoveLeader(t.Context(), "a-1"))
		for _, cut := range [][2]string{{"c-3", "a-1"}, {"c-3", "b-2"}, {"b-5", "a-1"}} {
			c.Network.CutOneWay(c.Node(cut[0]).Host, c.Node(cut[1]).Host)
		}
		c.Network.Cut(c.Node("a-4").Host, c.Node("c-3").Host)
		c.Network.Cut(c.Node("a-4").Host, c.Node("b-2").Host)
		time.Sleep(6 * time.Second)
		c.refuses(c.Operator.CanStop(t.Context(), "b-2"), "c-3 reaches a-1 only through b-2")
	})
}

func TestAKeeperCanStopOnlyWhenItsVoterCould(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, withShares("2/2", "1/2"))
		voter, keeper, spare := c.Nodes[0], c.Nodes[3], c.Nodes[4]
		c.rebuild(voter, "1/2")
		c.AwaitHealth()
		canStop := func(n *Node) error { return c.Operator.CanStop(t.Context(), n.Name) }
		c.Await("the keeper can stop", func() bool { return canStop(keeper) == nil })

		app := c.Redis(c.StartEdge("a", edge.Options{}).Address)
		stopCounting := c.count("k", app, app)
		for _, target := range []string{keeper.Name, "a"} {
			c.check(c.Operator.Drain(t.Context(), target))
			c.check(canStop(c.Nodes[1]))
		}
		c.check(c.Operator.Undrain(t.Context(), "a"))
		stopCounting()

		keeper.Stop()
		c.refuses(canStop(c.Nodes[1]), keeper.Name+" does not count")
		c.check(canStop(voter))
		keeper.Start()
		c.AwaitHealth()

		c.Nodes[1].Stop()
		c.Leader()
		c.refuses(canStop(keeper), "would leave 1 of 3")
		c.check(canStop(spare))
	})
}

func TestABlockedReadAtAnEdgeLastsWhileItsDrainedNodeIsInTouch(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{}), t.Context()
		drained := c.Nodes[0]
		e := c.StartEdge("a", edge.Options{Nodes: []string{drained.Client}, DisableDiscovery: true})
		app := c.RedisOn(e.Host, &redis.Options{Addr: e.Address, ReadTimeout: time.Minute, MaxRetries: -1})
		await := func() error { return app.Do(ctx, "XREAD", "BLOCK", 0, "STREAMS", "perch:log:ban:", "$").Err() }
		c.check(c.Operator.Drain(ctx, "a"))

		var later sync.WaitGroup
		defer later.Wait()
		later.Go(func() {
			time.Sleep(10 * time.Second)
			if err := c.appAt(c.Nodes[1]).Set(ctx, "ban:1", "x", 0).Err(); err != nil {
				t.Error(err)
			}
		})
		c.check(await())

		c.Network.Cut(drained.Host, c.Nodes[1].Host)
		c.Network.Cut(drained.Host, c.Nodes[2].Host)
		cutAt := time.Now()
		c.refuses(await(), "NOLEASE")
		if took := time.Since(cutAt); took > 6*time.Second {
			t.Errorf("the read hid the cut for %v", took)
		}
	})
}
