package client

import (
	"context"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/contacts"
)

// This file keeps the client's connections in step with the cluster's members. Package contacts has the rule.

const (
	followPeriod = 200 * time.Millisecond

	// A member that is no longer needed is kept so long, in case the one that took its place fails again.
	spareLinger = 10 * time.Second

	// A seed that is no member is dialled so seldom, while some other node answers.
	formerSeedRest = 5 * time.Second

	// maxFound bounds the nodes that a client connects to beside its seeds.
	maxFound = 64
)

// A link is what the connections to one address share.
type link struct {
	isSeed bool
	life   context.Context // ends when the client lets go of the address
	end    context.CancelFunc
	parent *parent // nil without a cache

	wantedAt time.Time // belongs to whoever calls followMembers
}

// conns returns the connections of all links, without those at their sides. The caller must not change it.
func (c *Client) conns() []*conn {
	if all := c.allConns.Load(); all != nil {
		return *all
	}
	return nil
}

// firstConns has one for each address.
func (c *Client) firstConns() []*conn {
	return slices.DeleteFunc(slices.Clone(c.conns()), func(cn *conn) bool { return !cn.isFirst })
}

func (c *Client) addrs() []string {
	addrs := slices.Clone(c.opts.Addrs)
	for _, cn := range c.conns() {
		if cn.isFirst && !cn.isSeed {
			addrs = append(addrs, cn.addr)
		}
	}
	return addrs
}

// addLink returns connections that are yet to run.
func (c *Client) addLink(addr string, isSeed bool) (added []*conn) {
	l := &link{isSeed: isSeed, wantedAt: time.Now()}
	l.life, l.end = context.WithCancel(c.life)
	for range c.opts.ConnsPerNode {
		added = append(added, newConn(c, addr, l))
	}
	added[0].isFirst = true
	if c.cache != nil {
		l.parent = newParent(c.freeParentNumber(), added[0])
	}
	c.allConns.Store(new(slices.Concat(c.conns(), added)))
	return added
}

// freeParentNumber may return that of a node which has gone. The cache then drops that node's entries.
func (c *Client) freeParentNumber() (number int) {
	for slices.ContainsFunc(c.conns(), func(cn *conn) bool { return cn.parent.number == number }) {
		number++
	}
	return number
}

func (cn *conn) contact() contacts.Contact {
	contact := contacts.Contact{Address: cn.addr, IsSeed: cn.isSeed}
	if node := cn.node.Load(); node != nil {
		contact.Name = node.name
	}
	switch {
	case cn.up.Load() && !cn.silent.Load() && !cn.lapsed.Load():
		contact.State = contacts.Well
	case cn.up.Load():
		contact.State = contacts.Ailing
	case cn.hasBeenTried.Load():
		contact.State = contacts.Down
	}
	return contact
}

// followMembers lets go of the nodes that are not needed, and returns the connections to new ones, which are yet to run.
// It is for New, and then for Client.watch.
func (c *Client) followMembers(now time.Time) (added []*conn) {
	members := c.members()
	if len(members.Members) == 0 {
		return nil
	}
	self := contacts.Client{Region: c.region, StaysInside: c.opts.DisableFallback, Salt: c.salt}
	present := c.firstConns()
	for _, cn := range present {
		self.Contacts = append(self.Contacts, cn.contact())
	}
	wanted := members.Wanted(self)
	for i, cn := range present {
		switch {
		case cn.isSeed:
		case slices.Contains(wanted, cn.addr) && !cn.isLeaving.Load():
			cn.wantedAt = now
		case now.Sub(cn.wantedAt) >= spareLinger, !members.Has(self.Contacts[i]):
			c.dropLink(cn.link)
		}
	}
	for _, addr := range wanted {
		if c.connTo(addr) == nil && len(c.addrs()) < len(c.opts.Addrs)+maxFound {
			added = append(added, c.addLink(addr, false)...)
		}
	}
	return added
}

func (c *Client) members() contacts.List {
	if c.opts.DisableDiscovery {
		return contacts.List{}
	}
	return c.opts.Bond.knownMembers()
}

// dropLink is called until the link has gone. It first only keeps new commands away, so that none is cut off.
func (c *Client) dropLink(l *link) {
	isBusy := false
	for _, cn := range c.conns() {
		if cn.link == l {
			isBusy = !cn.isLeaving.Swap(true) || cn.isInUse() || isBusy
		}
	}
	if !isBusy {
		l.end()
		c.allConns.Store(new(slices.DeleteFunc(slices.Clone(c.conns()), func(cn *conn) bool { return cn.link == l })))
	}
	c.reroute()
}

func (cn *conn) isInUse() bool {
	cn.mu.Lock()
	hasWork := cn.pending.count > 0 || len(cn.lines) > 0
	cn.mu.Unlock()
	return hasWork || slices.ContainsFunc(cn.sideConns(), (*conn).isInUse)
}

// isFormerSeed reports whether the cluster has members, and this is none of them.
func (cn *conn) isFormerSeed() bool {
	members := cn.client.members()
	return cn.isSeed && len(members.Addresses()) > 0 && !members.Has(cn.contact())
}

// A Node is an address that a client dials.
type Node struct {
	Addr         string
	Name, Region string // empty until a node has answered there
	IsSeed       bool   // it is one of Options.Addrs
	IsLocal      bool   // it is in the client's region
	IsConnected  bool
	IsServing    bool // it is connected, answers, and holds a lease
}

// Nodes returns the seeds, and the members that the client has found beside them.
func (c *Client) Nodes() (nodes []Node) {
	for _, cn := range c.firstConns() {
		n := Node{Addr: cn.addr, IsSeed: cn.isSeed, IsLocal: cn.isLocal(), IsConnected: cn.up.Load(), IsServing: cn.contact().State == contacts.Well}
		if node := cn.node.Load(); node != nil {
			n.Name, n.Region = node.name, node.region
		}
		nodes = append(nodes, n)
	}
	return nodes
}
