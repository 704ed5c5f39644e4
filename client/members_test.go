package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

// tellMembers has a node list some others.
func tellMembers(teller *fakeserver.Node, version int, more string, members ...*fakeserver.Node) {
	text := fmt.Sprint("perch_members:", version)
	for _, m := range members {
		text += "," + m.Name + "/" + m.Region + "/" + m.Client
	}
	teller.AddToInfo(text + "\r\n" + more)
}

func seededBy(t *testing.T, cluster *fakeserver.Cluster, opts Options) (connected func() []string) {
	cluster.Log.Store(&prod)
	opts.Addrs, opts.Dial, opts.TickInterval = cluster.Addrs()[:1], cluster.Dial, time.Second
	c, err := New(t.Context(), opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return func() (addrs []string) {
		time.Sleep(3 * time.Second)
		for _, n := range c.Nodes() {
			if n.IsConnected {
				addrs = append(addrs, n.Addr)
			}
		}
		return addrs
	}
}

func TestAClientFollowsMembersButNotToAnotherCluster(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, drill := fakeserver.Start(t, "a", "a", "a"), fakeserver.Start(t, "a", "a", "a", "a")
		other := prod
		other.Cluster++
		drill.Log.Store(&other)
		seed, addrs := cluster.Nodes[0], cluster.Addrs()
		tellMembers(seed, 1, "", seed, cluster.Nodes[1], drill.Nodes[3])
		tellMembers(drill.Nodes[3], 9, "", cluster.Nodes[2])
		connected := seededBy(t, cluster, Options{})
		if got := connected(); !slices.Equal(got, addrs[:2]) {
			t.Errorf("at first it uses %v", got)
		}
		tellMembers(seed, 2, "", seed, cluster.Nodes[2])
		if got := connected(); !slices.Equal(got, []string{addrs[0], addrs[2]}) {
			t.Errorf("after a replacement it uses %v", got)
		}
	})
}

func TestWhoseMembersAreNotFollowed(t *testing.T) {
	for _, teller := range []string{"an edge", "any, if discovery is off"} {
		bubble.Test(t, func(t *testing.T) {
			cluster := fakeserver.Start(t, "a", "a")
			tellMembers(cluster.Nodes[0], 1, map[string]string{"an edge": "perch_cache_hits:0\r\n"}[teller], cluster.Nodes...)
			if got := seededBy(t, cluster, Options{DisableDiscovery: teller == "any, if discovery is off"})(); len(got) != 1 {
				t.Errorf("on the word of %s it uses %v", teller, got)
			}
		})
	}
}

func TestANodeWithoutALeaseIsHeardOnlyAboutLaterMembers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a", "a", "a")
		seed := cluster.Nodes[0]
		seed.Unleased.Store(true)
		tellMembers(seed, 1, "", seed, cluster.Nodes[1])
		connected := seededBy(t, cluster, Options{})
		for _, step := range []struct{ version, wanted int }{{1, 1}, {2, 2}} {
			tellMembers(seed, step.version, "", seed, cluster.Nodes[2])
			if got := connected(); !slices.Equal(got, []string{seed.Client, cluster.Nodes[step.wanted].Client}) {
				t.Errorf("at version %d it uses %v", step.version, got)
			}
		}
	})
}

func TestAClientStartsInARegionWhereItHasNoSeed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a", "b")
		tellMembers(cluster.Nodes[0], 1, "", cluster.Nodes...)
		if got := seededBy(t, cluster, Options{Region: "b", DisableFallback: true})(); !slices.Contains(got, cluster.Nodes[1].Client) {
			t.Errorf("it uses %v", got)
		}
	})
}
