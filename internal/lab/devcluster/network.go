package devcluster

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
)

// A network puts distance between the nodes. For each ordered pair it runs a
// TCP proxy, which the first node's cluster file gives as the second node's
// peer address. So the port tells who is calling whom, and the network need
// not understand a byte of what they say.
//
//	use-1 ──► proxy{use-1, apn-1} ──► apn-1     over link{use-1, apn-1}
//	      ◄──                     ◄──           over link{apn-1, use-1}
//
// Faults belong to links, which follow the direction of the data, whichever
// node opened the connection.
type network struct {
	links   map[route]*link  // constant
	proxies map[route]string // constant; the address at which from reaches to

	mu     sync.Mutex // serializes changes of conditions
	cancel context.CancelFunc
	wg     sync.WaitGroup
}

// A route is an ordered pair of nodes.
type route struct{ from, to string }

func (r route) back() route { return route{r.to, r.from} }

func newNetwork(nodes []config.Node, g *geo.Geography) (*network, error) {
	ctx, cancel := context.WithCancel(context.Background())
	n := &network{links: map[route]*link{}, proxies: map[route]string{}, cancel: cancel}
	peer := map[string]string{}
	for _, from := range nodes {
		peer[from.Name] = from.Peer
		for _, to := range nodes {
			if from != to {
				n.links[route{from.Name, to.Name}] = newLink(g, from.Region, to.Region)
			}
		}
	}
	for r, out := range n.links {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			n.close()
			return nil, err
		}
		n.proxies[r] = l.Addr().String()
		p := proxy{target: peer[r.to], out: out, back: n.links[r.back()]}
		n.wg.Go(func() { p.serve(ctx, l) })
	}
	return n, nil
}

// seenFrom returns nodes as one of them must address them.
func (n *network) seenFrom(name string, nodes []config.Node) []config.Node {
	nodes = slices.Clone(nodes)
	for i, to := range nodes {
		if to.Name != name {
			nodes[i].Peer = n.proxies[route{name, to.Name}]
		}
	}
	return nodes
}

// change edits the conditions of the selected links.
func (n *network) change(selected func(route) bool, edit func(*conditions)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for r, l := range n.links {
		if !selected(r) {
			continue
		}
		next := *l.Load()
		edit(&next)
		if old := l.Swap(&next); old.healed != nil && next.healed == nil {
			close(old.healed)
		}
	}
}

func (n *network) close() {
	n.cancel()
	n.wg.Wait()
}

// A link is the way from one node to another. Its conditions are replaced whole
// and never edited, so that the data's path takes no shared lock.
type link struct{ atomic.Pointer[conditions] }

type conditions struct {
	distance time.Duration // one way
	jitter   time.Duration
	epoch    time.Time // sets the moments of spikes; differs from link to link

	scale              float64 // of distance
	extra              time.Duration
	loss               float64       // the fraction of packets; below 1
	spike, spikePeriod time.Duration // spike < spikePeriod, unless both are zero
	healed             chan struct{} // nil unless the link is cut; closed when that ends
}

func newLink(g *geo.Geography, from, to string) *link {
	c := &conditions{distance: g.RoundTrip(from, to) / 2, scale: 1, epoch: time.Now().Add(-rand.N(24 * time.Hour))}
	if from != to {
		c.jitter = g.Jitter
	}
	l := new(link)
	l.Store(c)
	return l
}

func (c *conditions) cut() {
	if c.healed == nil {
		c.healed = make(chan struct{})
	}
}

func (c *conditions) heal() {
	*c = conditions{distance: c.distance, jitter: c.jitter, epoch: c.epoch, scale: 1}
}

// oneWay is the least time that a trip takes.
func (c *conditions) oneWay() time.Duration {
	return time.Duration(float64(c.distance)*c.scale) + c.extra
}

// arrival draws when something sent now arrives.
func (c *conditions) arrival(now time.Time) time.Time {
	d := c.oneWay() + rand.N(c.jitter+1)
	if c.spike > 0 {
		d += max(0, c.spike-now.Sub(c.epoch)%c.spikePeriod)
	}
	return now.Add(d)
}

// loses draws whether any packet of so many bytes is lost.
func (c *conditions) loses(bytes int) bool {
	packets := (bytes + packetSize - 1) / packetSize
	return c.loss > 0 && rand.Float64() >= math.Pow(1-c.loss, float64(packets))
}

// awaitOpen returns when the link is not cut, or false if ctx ends first. What
// a cut has held up must still make the trip, so that time is included.
func (l *link) awaitOpen(ctx context.Context) bool {
	for c := l.Load(); c.healed != nil; c = l.Load() {
		select {
		case <-c.healed:
		case <-ctx.Done():
			return false
		}
		if !clock.Sleep(ctx, l.Load().oneWay()) {
			return false
		}
	}
	return true
}

// Distant returns an address through which target seems to lie in one region, as
// seen from another. It lasts until ctx ends. It puts other systems under the same
// distances as a Cluster.
func Distant(ctx context.Context, g *geo.Geography, from, to, target string) (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	go proxy{target: target, out: newLink(g, from, to), back: newLink(g, to, from)}.serve(ctx, l)
	return l.Addr().String(), nil
}
