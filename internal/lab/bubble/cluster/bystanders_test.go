package cluster

import (
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/sys/config"
)

// The tests of stock clients excuse refused reads once a second node has left its region's list of
// replicas, as happens on a busy machine. This shows that Perch gives no cause for that.
func TestAStopOrAFreezeCostsNoOtherNodeItsLease(t *testing.T) {
	tool.SkipIfShort(t)
	faults := map[string]func(*Cluster, *Node){
		"stop": func(c *Cluster, n *Node) {
			n.Stop()
			time.Sleep(3 * time.Second)
			n.Start()
		},
		"freeze": func(_ *Cluster, n *Node) {
			n.Host.Freeze()
			time.Sleep(3 * time.Second)
			n.Host.Thaw()
		},
	}
	for name, fault := range faults {
		for _, readers := range [][]string{nil, {"a", "a"}} {
			for _, isLeader := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%d readers/leader %t", name, len(readers), isLeader), func(t *testing.T) {
					t.Parallel()
					bubble.Test(t, func(t *testing.T) {
						c := Start(t, Options{Readers: readers, RoundTrip: 80 * time.Millisecond, File: addSentinels})
						faulty, leader := c.Nodes[0], c.Nodes[0]
						if !isLeader {
							leader = c.Nodes[1]
						}
						c.moveLeader(leader)
						stop := c.watchAllBut(faulty)
						time.Sleep(time.Second)
						fault(c, faulty)
						c.AwaitHealth()
						time.Sleep(3 * time.Second)
						stop()
					})
				})
			}
		}
	}
}

func addSentinels(file *config.Cluster) {
	for i := range file.Nodes {
		n := &file.Nodes[i]
		ip := netip.MustParseAddrPort(n.Client).Addr()
		n.Sentinel, n.Replica = netip.AddrPortFrom(ip, 26400).String(), netip.AddrPortFrom(ip, 16400).String()
	}
}

func (c *Cluster) moveLeader(to *Node) {
	if c.Leader() != to {
		c.check(c.Operator.MoveLeader(c.t.Context(), to.Name))
	}
	c.Await("it leads", func() bool { return c.Leader() == to })
}

// watchAllBut has each other node take writes, and fails the test if one refuses a read or leaves its region's list.
func (c *Cluster) watchAllBut(faulty *Node) (stop func()) {
	ctx := c.t.Context()
	var running sync.WaitGroup
	var isOver, sawFaultyLeave atomic.Bool
	repeat := func(do func()) {
		running.Go(func() {
			for ; !isOver.Load(); time.Sleep(20 * time.Millisecond) {
				do()
			}
		})
	}
	for _, n := range c.File.Nodes {
		if n.Name == faulty.Name {
			continue
		}
		writer, reader := c.Redis(n.Client), c.RedisOn(c.Network.Local, &redis.Options{Addr: n.Replica, MaxRetries: -1})
		repeat(func() { _ = writer.Incr(ctx, "count").Err() }) // Only the reads are judged.
		repeat(func() {
			if err := reader.Exists(ctx, "count").Err(); err != nil {
				c.t.Errorf("%s refused a read: %v", n.Name, err)
			}
		})
	}
	events := c.Redis(c.File.Nodes[2].Sentinel).Subscribe(ctx, "+sdown")
	running.Go(func() {
		for event, err := events.ReceiveMessage(ctx); err == nil; event, err = events.ReceiveMessage(ctx) {
			for _, n := range c.File.Nodes {
				isOffItsList := strings.Contains(event.Payload, " "+n.Replica+" ") && strings.Contains(event.Payload, " @ "+n.Region+" ")
				if isOffItsList && (n.Name != faulty.Name || sawFaultyLeave.Swap(true)) {
					c.t.Errorf("%s has left its list: %s", n.Name, event.Payload)
				}
			}
		}
	})
	return func() {
		isOver.Store(true)
		c.check(events.Close())
		running.Wait()
		if !sawFaultyLeave.Load() {
			c.t.Errorf("%s never left its list, so the test could not see another leave", faulty.Name)
		}
	}
}
