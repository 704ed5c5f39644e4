package fakeserver

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/sublease"
)

// A ring makes a node the simplest of parents (R25). It lists every key that SET, DEL or INCRBY
// writes, and each such write waits out all sub-leases. It is under the cluster's lock.
type ring struct {
	tags []sublease.Tag
	debt time.Time
}

// subleaseLength is long, so that a busy machine seldom lets one lapse.
const subleaseLength = 200 * time.Millisecond

func (n *Node) head() sublease.Position {
	return sublease.Position{Ring: uint64(1 + slices.Index(n.cluster.Nodes, n)), Count: uint64(len(n.ring.tags))}
}

func (n *Node) grant(cursor string) string {
	n.Renewals.Add(1)
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	g := sublease.Grant{Next: n.head(), Refusal: "this cluster does not lend"}
	if from, _ := sublease.ParsePosition([]byte(cursor)); from.Ring == g.Next.Ring {
		g.Tags = n.ring.tags[from.Count:]
	}
	if n.Unleased.Load() {
		g.Refusal = sublease.NoLease
	} else if n.cluster.Lends.Load() {
		g.Length, g.Refusal = subleaseLength, ""
		n.ring.debt = time.Now().Add(subleaseLength)
	}
	return bulk(string(g.Append(nil)))
}

func (n *Node) lend(args []string) string {
	c := n.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	reply := n.execute(args[0], args[1:])
	if slices.ContainsFunc(args[1:], func(key string) bool { return c.writing[key] > 0 }) {
		return reply
	}
	return string(sublease.AppendLoan(nil, n.head())) + reply
}

// takeBack returns once no cache can answer for the key that a command writes. None can until done is called.
func (c *Cluster) takeBack(args []string) (done func()) {
	if !c.Lends.Load() || !slices.Contains([]string{"SET", "DEL", "INCRBY"}, args[0]) {
		return func() {}
	}
	key := args[1]
	var wait time.Duration
	c.mu.Lock()
	c.writing[key]++
	for _, n := range c.Nodes {
		n.ring.tags = append(n.ring.tags, sublease.TagOf([]byte(key)))
		wait = max(wait, time.Until(n.ring.debt))
	}
	c.mu.Unlock()
	time.Sleep(wait)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.writing[key]--
	}
}
