package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
)

// hangDisk makes each of a node's syncs outlast the test's question, and its checks.
func (c *Cluster) hangDisk(n *Node) {
	n.Host.SetSyncTime(5 * time.Minute)
	c.t.Cleanup(func() { n.Host.SetSyncTime(0) })
}

func TestAVoterWhoseDiskHangsDoesNotCount(t *testing.T) {
	for _, writes := range []int{0, 50} {
		t.Run(fmt.Sprint(writes, " writes"), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, ctx := Start(t, Options{}), t.Context()
				c.check(c.Operator.MoveLeader(ctx, "a-1"))
				time.Sleep(10 * time.Second)
				c.hangDisk(c.Node("c-3"))
				app := c.Redis(c.Node("a-1").Client)
				for range writes {
					c.check(app.Incr(ctx, "k").Err())
				}
				c.refuses(c.Operator.Remove(ctx, "b-2"), "c-3 does not count: its disk has synced")
				c.refuses(c.Operator.CanStop(ctx, "b-2"), "c-3 does not count")
				c.check(c.Operator.CanStop(ctx, "c-3"))
				c.check(c.Operator.Remove(ctx, "c-3"))
				c.check(app.Incr(ctx, "k").Err())
			})
		})
	}
}

func TestAReaderWhoseDiskHangsDoesNotBecomeTheSecondVoter(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, Options{Voters: []string{"a"}, Readers: []string{"a"}})
		c.hangDisk(c.Node("a-2"))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		c.refuses(c.Operator.Promote(ctx, "a-2"), "interrupted")
		c.check(c.Redis(c.Node("a-1").Client).Incr(t.Context(), "k").Err())
	})
}

func TestPromotingADrainedReaderNamesTheDrain(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, Options{Readers: []string{"d"}})
		c.check(c.Operator.Drain(t.Context(), "d"))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		c.refuses(c.Operator.Promote(ctx, "d-4"), "perch undrain")
	})
}

func TestAReaderThatIsTheVotersOnlyRelayMustStay(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{Readers: []string{"d"}}), t.Context()
		c.Node("c-3").Crash()
		c.Network.Cut(c.Node("a-1").Host, c.Node("b-2").Host)
		time.Sleep(10 * time.Second)
		c.check(c.Redis(c.Node("a-1").Client).Incr(ctx, "k").Err())
		c.refuses(c.Operator.CanStop(ctx, "d-4"), "only through d-4")
		c.refuses(c.Operator.Remove(ctx, "d-4"), "only through d-4")
		c.check(c.Operator.Remove(ctx, "c-3"))
	})
}

func TestFullDisksKeepNoVoterFromBeingRemoved(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{Voters: []string{"a", "b", "c", "d", "e"}}), t.Context()
		fill := func(n *Node) {
			n.disk.free.Store(1 << 20)
			c.Await("its disk is full", func() bool { return c.statusOf(n).DiskFull })
		}
		c.check(c.Operator.MoveLeader(ctx, "a-1"))
		fill(c.Node("d-4"))
		fill(c.Node("e-5"))
		c.refuses(c.Operator.Remove(ctx, "b-2"), "its disk is nearly full")
		fill(c.Node("c-3"))
		c.check(c.Operator.Remove(ctx, "e-5"))
	})
}

func TestWritesGoOnAfterWhateverTheOperatorWasAllowed(t *testing.T) {
	tool.SkipIfShort(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T) { askAmidFaults(t, rand.New(rand.NewPCG(seed, 94))) })
		})
	}
}

// askAmidFaults asks about each node in turn, and takes away the first that it may.
func askAmidFaults(t *testing.T, random *rand.Rand) {
	regions := []string{"a", "b", "c", "d", "e"}
	c, ctx := Start(t, Options{Voters: regions[:3+2*random.IntN(2)], Readers: []string{"f"}}), t.Context()
	voters := c.Nodes[:len(c.Nodes)-1]
	for range 1 + random.IntN(len(voters)) {
		order := random.Perm(len(voters))
		switch a, b := voters[order[0]], voters[order[1]]; random.IntN(5) {
		case 0:
			t.Logf("the disk of %s hangs", a.Name)
			c.hangDisk(a)
		case 1:
			if a.IsRunning() {
				t.Logf("%s crashes", a.Name)
				a.Crash()
			}
		case 2:
			t.Logf("%s and %s lose large packets", a.Name, b.Name)
			c.Network.DropLarge(a.Host, b.Host, 900)
		default:
			t.Logf("%s and %s are cut apart", a.Name, b.Name)
			c.Network.Cut(a.Host, b.Host)
		}
	}
	time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)

	ask := c.Operator.CanStop
	if random.IntN(2) == 0 {
		ask = c.Operator.Remove
	}
	for _, i := range random.Perm(len(c.Nodes)) {
		target := c.Nodes[i]
		if !target.IsRunning() {
			continue
		}
		if err := ask(ctx, target.Name); err != nil {
			t.Log(err)
			continue
		}
		t.Logf("%s may go", target.Name)
		target.Crash()
		c.Await("a large write succeeds", func() bool {
			return slices.ContainsFunc(c.Nodes, func(n *Node) bool {
				return n.IsRunning() && c.Redis(n.Client).Set(ctx, "large", make([]byte, 5000), 0).Err() == nil
			})
		})
		return
	}
}

func TestCanStopNeedsTheOldFileUntilANodeHasMoved(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{}), t.Context()
		withOldFile, file := c.Operator, *c.File
		file.Nodes = slices.Clone(file.Nodes)
		file.Nodes[0].Admin = c.Network.NewHost("a").Address(8400)
		c.File = &file
		c.addOperator()
		c.refuses(c.Operator.CanStop(ctx, "b-2"), "a-1 does not count: unreachable")
		c.check(withOldFile.CanStop(ctx, "b-2"))
		c.check(c.Operator.CanStop(ctx, "a-1"))
	})
}
