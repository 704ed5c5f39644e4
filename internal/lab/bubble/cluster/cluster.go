// Package cluster runs real nodes and edges in a bubble: node.Run with Pebble, both transports and the admin port.
//
//	bubble.Test(t, func(t *testing.T) {
//		c := cluster.Start(t, cluster.Options{})
//		app := c.Redis(c.StartEdge("a", edge.Options{}).Address)
//		c.Leader().Crash()
//		...
//	})
//
// Tests of packages that a node or an edge imports can use it from their external test package.
package cluster

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

// DefaultRoundTrip is the distance between two regions.
const DefaultRoundTrip = 60 * time.Millisecond

// Patience is how long Await waits.
const Patience = time.Minute

// Options describe a cluster. All may be left out.
type Options struct {
	Name      string        // "bubble" by default
	Voters    []string      // the region of each; "a", "b" and "c" by default
	Readers   []string      // likewise; none by default
	RoundTrip time.Duration // between any two of those regions

	// NumberByRegion names the nodes a-1, b-1, a-2, as `perch dev` does, and not a-1, b-2, a-3.
	NumberByRegion bool

	// File changes the cluster file before any node has read it.
	File func(*config.Cluster)

	// Node changes a node's options at each of its starts.
	Node func(*node.Options)

	// Login is the operator's.
	Login access.Login

	// SkipUpgrade leaves the cluster at feature level 0, where `perch init` would raise it.
	SkipUpgrade bool

	// Level, unless zero, is the highest to which the Operator raises it.
	Level wire.Level
}

// A Cluster lasts until its test ends. If that has failed, it prints the end of its log.
type Cluster struct {
	Network  *bubble.Network
	File     *config.Cluster
	Nodes    []*Node       // voters first
	Operator *admin.Client // on the test's own host
	Log      *slog.Logger  // shared by nodes, edges and the test

	t       *testing.T
	options Options
	log     *logTail
}

// Start founds a cluster, and returns once every node has a lease. It must be called in a bubble.
func Start(t *testing.T, o Options) *Cluster {
	t.Helper()
	c := New(t, o)
	for _, n := range c.Nodes {
		n.Start()
	}
	time.Sleep(time.Second) // for the nodes to find each other
	c.check(c.Operator.Init(t.Context()))
	if !o.SkipUpgrade {
		_, err := c.Operator.Upgrade(t.Context())
		c.check(err)
	}
	c.check(c.Operator.AddShares(t.Context()))
	c.AwaitHealth()
	return c
}

// New is Start without running any node.
func New(t *testing.T, o Options) *Cluster {
	t.Helper()
	if o.Voters == nil {
		o.Voters = []string{"a", "b", "c"}
	}
	c := &Cluster{Network: bubble.NetworkOf(t), File: &config.Cluster{Name: cmp.Or(o.Name, "bubble")}, t: t, options: o, log: new(logTail)}
	if c.Network == nil {
		t.Fatal("a cluster needs the t that bubble.Test gives to its function")
	}
	c.Log = slog.New(slog.NewTextHandler(c.log, nil))
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the log of cluster %s ends:\n%s", c.File.Name, c.LogText())
		}
	})
	regions := slices.Concat(o.Voters, o.Readers)
	counts := map[string]int{}
	for i, region := range regions {
		number := i + 1
		if counts[region]++; o.NumberByRegion {
			number = counts[region]
		}
		c.addNode(fmt.Sprint(region, "-", number), region, i < len(o.Voters))
		for _, other := range regions {
			if other != region {
				c.Network.SetRoundTrip(region, other, cmp.Or(o.RoundTrip, DefaultRoundTrip))
			}
		}
	}
	if o.File != nil {
		o.File(c.File)
	}
	c.addOperator()
	return c
}

// Provision puts a new node in the operator's cluster file, and takes out some others. The running nodes keep the file that they have.
func (c *Cluster) Provision(name, region string, isVoter bool, without ...string) *Node {
	file := *c.File
	file.Nodes = slices.DeleteFunc(slices.Clone(file.Nodes), func(n config.Node) bool { return slices.Contains(without, n.Name) })
	c.File = &file
	c.addNode(name, region, isVoter)
	c.addOperator()
	return c.Node(name)
}

func (c *Cluster) addOperator() {
	c.Operator = admin.NewClient(c.File, c.options.Login, io.Discard)
	c.Operator.MaxLevel = c.options.Level
	c.Operator.Dial = c.Network.Local.Dial
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// LogText returns the end of the log.
func (c *Cluster) LogText() string { return c.log.String() }

// Await fails the test unless a condition comes to hold within Patience.
func (c *Cluster) Await(what string, holds func() bool) {
	c.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > Patience {
			c.t.Fatalf("it never happened that %s", what)
		}
	}
}

// AwaitHealth returns once there is a leader, and every node in the file is ready and has a lease.
func (c *Cluster) AwaitHealth() {
	c.t.Helper()
	c.Await("every node has a lease", func() bool {
		survey := c.Operator.Survey(c.t.Context())
		return survey.Leader != "" && !slices.ContainsFunc(survey.Nodes, func(n admin.NodeStatus) bool { return !n.Lease || !n.Ready })
	})
}

// Leader waits until there is one.
func (c *Cluster) Leader() (leader *Node) {
	c.t.Helper()
	c.Await("a node leads", func() bool {
		leader = c.Node(c.Operator.Survey(c.t.Context()).Leader)
		return leader != nil
	})
	return leader
}

// Node returns the node of a name, or nil.
func (c *Cluster) Node(name string) *Node {
	if i := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == name }); i >= 0 {
		return c.Nodes[i]
	}
	return nil
}

// Redis returns go-redis with its defaults, on the test's own host.
func (c *Cluster) Redis(address string) *redis.Client {
	return c.RedisOn(c.Network.Local, &redis.Options{Addr: address})
}

// RedisOn returns go-redis on some host.
func (c *Cluster) RedisOn(host *bubble.Host, o *redis.Options) *redis.Client {
	if o.Dialer == nil {
		o.Dialer = host.DialContext
	}
	return bubble.Redis(c.t, o)
}

// Client returns Perch's Go client, on a new host in o.Region. It is given all nodes, unless o names some.
func (c *Cluster) Client(o client.Options) *client.Client {
	c.t.Helper()
	if o.Addrs == nil {
		o.Addrs = c.File.ClientAddresses()
	}
	if o.Dial == nil {
		o.Dial = c.Network.NewHost(o.Region).Dial
	}
	app, err := client.New(c.t.Context(), o)
	c.check(err)
	c.t.Cleanup(func() { app.Close() })
	return app
}
