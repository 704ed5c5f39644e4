package cluster

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/config"
)

// These are for R37.

// bornInHalves has the voters a-1, b-1 and c-1 with the share 1/2, and the keepers a-2, b-2 and c-2.
func bornInHalves() Options {
	options := inHalves()
	readers := options.File
	options.File = func(file *config.Cluster) {
		readers(file)
		for i := range 3 {
			file.Nodes[i].Share, _ = share.New(1, 2)
		}
	}
	return options
}

// addReader starts a new reader with a share, and makes it a member.
func (c *Cluster) addReader(name, part string) *Node {
	c.addNode(name, name[:1], false)
	n := c.Node(name)
	c.giveShare(n, part)
	n.Start()
	c.check(c.Operator.Add(c.t.Context(), name))
	c.Await(name+" is ready", func() bool { return c.statusOf(n).Ready })
	return n
}

func (c *Cluster) unlist(n *Node) {
	i := slices.Index(c.Nodes, n)
	c.Nodes, c.File.Nodes = slices.Delete(c.Nodes, i, i+1), slices.Delete(c.File.Nodes, i, i+1)
}

func (c *Cluster) awaitShown(text string) {
	c.t.Helper()
	var shown bytes.Buffer
	defer func() {
		if c.t.Failed() {
			c.t.Log(shown.String())
		}
	}()
	c.Await(fmt.Sprintf("perch shares show says %q", text), func() bool {
		shown.Reset()
		c.check(c.Operator.Survey(c.t.Context()).PrintShares(&shown))
		return strings.Contains(shown.String(), text)
	})
}

// outgrowLogs overwrites some keys with more than a node keeps of its log by choice.
func (c *Cluster) outgrowLogs(at *Node, data map[string]string) {
	app := c.Redis(at.Client)
	for i := range 60 {
		key := fmt.Sprint("large:", i%20)
		data[key] = noise(i, 100<<10)
		c.check(app.Set(c.t.Context(), key, data[key], 0).Err())
	}
	time.Sleep(3 * time.Second)
}

func noise(seed, size int) string {
	bytes := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(bytes) // It never fails.
	return string(bytes)
}

func TestAClusterIsFormedWithSharingVoters(t *testing.T) {
	for _, voters := range []int{1, 3} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				options := bornInHalves()
				if voters == 1 {
					options = withShares("2/2")
					options.Voters = []string{"a"}
					options.File = func(file *config.Cluster) {
						file.Nodes[0].Share, file.Nodes[1].Share = share.Share{Part: 1, Of: 2}, share.Share{Part: 2, Of: 2}
					}
				}
				c := Start(t, options)
				c.awaitShown("a-1 1/2, a-2 2/2")
				data := c.fill(300)
				for _, n := range c.Nodes {
					n.CutPower()
				}
				for _, n := range c.Nodes {
					n.Start()
				}
				c.AwaitHealth()
				for _, n := range c.Nodes {
					c.expectData(n, data)
				}
			})
		})
	}
}

func TestInitSaysWhichSharesAVoterLacks(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := New(t, bornInHalves())
		c.giveShare(c.Node("b-2"), "3/4")
		c.expectFailure(c.Operator.Init(t.Context()), `b-1 would lack some keys: it needs a running reader in b, of no other replica, for each of the shares ["4/4"]`)

		for _, n := range c.Nodes {
			n.Start()
		}
		c.giveShare(c.Node("b-2"), "2/2")
		c.expectFailure(c.Operator.Init(t.Context()), `started with the share "3/4"`)
	})
}

// Only a-2 stores the last writes to its half, and then it is lost. The voters' logs must make up for that.
func TestVotersKeepTheLogThatKeepersLack(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, bornInHalves())
		data := c.fill(300)
		c.Node("b-2").Stop()
		c.awaitShown("the replica of b-1 counts as failed without its keeper b-2")
		c.Node("c-2").Stop()
		c.awaitShown("only 1 of 3 replicas have some keys on a running node")
		c.outgrowLogs(c.Node("a-1"), data)
		for _, n := range []*Node{c.Node("b-1"), c.Node("c-1")} { // A start has yet to learn what is safe.
			n.Stop()
			n.Start()
			c.Await("it is back", func() bool { return c.statusOf(n).Ready })
		}
		c.empty(c.Node("a-2"))
		c.Node("b-2").Start()
		c.Node("c-2").Start()
		c.AwaitHealth()
		c.expectData(c.Node("a-2"), data)
	})
}

func TestAVoterIsNarrowedOnceItsRegionHasTheRest(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, withShares("2/3"))
		data, voter := c.fill(300), c.Node("a-1")
		c.File.Nodes[0].Share, _ = share.New(1, 3)
		c.awaitShown(`do not empty its folder yet, since the replica of a-1 would lack some keys: it needs a running reader in a, of no other replica, for each of the shares ["3/3"]`)
		c.empty(voter)
		c.Await("it says what it lacks", func() bool { return strings.Contains(c.statusOf(voter).Waiting, `["3/3"]`) })
		c.addReader("a-3", "3/3")
		c.AwaitHealth()
		c.awaitShown("a-1 1/3, a-2 2/3, a-3 3/3")
		c.expectData(voter, data)
	})
}

func TestAKeeperIsReplacedAndAShareIsSplit(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, bornInHalves()), t.Context()
		data, lost := c.fill(300), c.Node("a-2")
		lost.Crash()
		c.expectFailure(c.Operator.Remove(ctx, lost.Name), `for each of the shares ["2/2"]`)
		keeper := c.addReader("a-3", "2/2")
		c.check(c.Operator.Remove(ctx, lost.Name))
		c.unlist(lost)
		c.awaitShown("a-1 1/2, a-3 2/2\n")
		c.expectFailure(c.Operator.Promote(ctx, keeper.Name), "is a keeper in the replica of a-1")

		c.addReader("a-4", "4/4")
		c.reshare(keeper, "3/4")
		c.awaitShown("a-1 1/2, a-3 3/4, a-4 4/4\n")
		c.expectData(keeper, data)
	})
}

func TestAReplicaIsReplacedByAnother(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, bornInHalves()), t.Context()
		data, voter := c.fill(300), c.addReader("a-3", "1/2")
		c.Operator.AllowRegionMajority = true
		c.expectFailure(c.Operator.Promote(ctx, voter.Name), `for each of the shares ["2/2"]`)

		// Without c's replica, the second half would be on one running node of two.
		c.Node("b-2").Stop()
		time.Sleep(time.Second)
		c.expectFailure(c.Operator.Remove(ctx, "c-1"), "unless more of [b-2] are running")
		c.Node("b-2").Start()

		c.check(c.Operator.Remove(ctx, "a-1"))
		c.check(c.Operator.Promote(ctx, voter.Name))
		c.awaitShown("a-2 2/2, a-3 1/2\n")
		c.expectData(voter, data)
	})
}

func TestARecoveryNeedsAKeeperOfEveryShare(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, bornInHalves()), t.Context()
		data := c.fill(300)
		c.Node("b-2").Stop()
		c.outgrowLogs(c.Node("a-1"), data)
		for _, n := range c.Nodes {
			n.CutPower()
		}
		for _, name := range []string{"a-1", "b-1"} {
			c.Node(name).Start()
		}
		agree := func(_, _ []string) error { return nil }
		c.Node("b-2").Start() // The log that it lacks has been trimmed.
		time.Sleep(time.Second)
		c.expectFailure(c.Operator.Recover(ctx, agree), `no running node has the shares ["2/2"]`)
		c.Node("a-2").Start()
		c.check(c.Operator.Recover(ctx, agree))
		c.Await("the keeper has caught up", func() bool { return c.statusOf(c.Node("b-2")).Ready })
		c.awaitShown("b-1 1/2, b-2 2/2\n")
		c.expectData(c.Node("b-2"), data)
	})
}

// Region b lags behind all the logs, and a is lost. No one node of c has a half.
func TestARecoveryGathersAVotersShareFromSeveralNodes(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, bornInHalves()), t.Context()
		c.addReader("c-3", "2/4")
		c.reshare(c.Node("c-1"), "1/4")
		data := c.fill(300)
		c.Node("b-1").Stop()
		c.Node("b-2").Stop()
		c.outgrowLogs(c.Node("a-1"), data)
		for _, n := range c.Nodes {
			n.CutPower()
		}
		for _, name := range []string{"b-1", "b-2", "c-1", "c-2", "c-3"} {
			c.Node(name).Start()
		}
		time.Sleep(time.Second)
		c.check(c.Operator.Recover(ctx, func(_, _ []string) error { return nil }))
		c.Await("the keeper has caught up", func() bool { return c.statusOf(c.Node("b-2")).Ready })
		c.expectData(c.Node("b-1"), data)
	})
}
