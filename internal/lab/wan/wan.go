// Package wan puts a wide-area network between processes on one machine: distance, loss, narrow
// links and cuts. It needs no root, and no help from the processes.
//
// It has two ways to carry their traffic, which obey the same Conditions.
//
// With Packets, each node runs in a network namespace of its own, whose only device is a TUN. The
// network reads IP packets from one device and, when they are due, writes them to another. So
// the kernel's own TCP and UDP meet the distance and the loss, as between separate machines.
//
//	use-1 ──► TUN ──► pump ──► TUN ──► apn-1
//	  ▲
//	  └── clients, over the host's loopback (see hostsocket_linux.go)
//
// With Proxies, which work on any system, each ordered pair of nodes has a port that passes TCP
// streams and UDP datagrams on. A datagram fares as a packet would. But the node's TCP speaks
// only to the proxy, and sees neither distance nor loss, so the proxy has to imitate their effect.
//
//	use-1 ──► proxy{use-1, apn-1} ──► apn-1
package wan

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/lab/geo"
	"github.com/perchdb/perch/internal/sys/config"
)

// A Mode is a way to carry traffic.
type Mode string

// The modes. Auto is Packets where the system allows it, and otherwise Proxies.
const (
	Auto    Mode = "auto"
	Packets Mode = "packets"
	Proxies Mode = "proxies"
)

// A Route is an ordered pair of nodes. It follows the direction of the data, whichever node
// opened the connection.
type Route struct{ From, To string }

// Back returns the opposite route.
func (r Route) Back() Route { return Route{r.To, r.From} }

// Everywhere selects all routes.
func Everywhere(Route) bool { return true }

// A Network joins some nodes. Its methods may be called concurrently.
type Network struct {
	// These are constant once New has returned.
	links     map[Route]*link
	addresses map[Route]string    // at which From reaches To; a node's route to itself is where it listens
	machines  map[string]*Machine // empty with Proxies

	lateness lateness
	busy     atomic.Int64 // nanoseconds of the pump's CPU time

	mu      sync.Mutex // serializes changes of conditions
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// New starts a network with a geography's distances and losses.
func New(nodes []config.Node, g *geo.Geography, mode Mode) (*Network, error) {
	n := &Network{links: newLinks(nodes, g), addresses: map[Route]string{}}
	start := n.startProxies
	switch mode {
	case Proxies:
	case Auto, Packets:
		if err := CheckPackets(); err == nil {
			start = n.startPump
		} else if mode == Packets {
			return nil, err
		}
	default:
		return nil, fmt.Errorf("there is no network %q: choose %s, %s or %s", mode, Auto, Packets, Proxies)
	}
	var ctx context.Context
	ctx, n.cancel = context.WithCancel(context.Background())
	if err := start(ctx, nodes); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

// newLinks gives all links from one region to another the same trunk, and both directions the
// same epoch. Within a region, each link is a trunk by itself.
func newLinks(nodes []config.Node, g *geo.Geography) map[Route]*link {
	links := map[Route]*link{}
	trunks := map[Route]*trunk{}
	for _, from := range nodes {
		for _, to := range nodes {
			if from == to {
				continue
			}
			route := Route{from.Name, to.Name}
			ends := Route{from.Region, to.Region}
			if from.Region == to.Region {
				ends = route
			}
			if trunks[ends] == nil {
				epoch := time.Now().Add(-rand.N(24 * time.Hour))
				trunks[ends] = &trunk{epoch: epoch}
				trunks[ends.Back()] = &trunk{epoch: epoch}
			}
			links[route] = newLink(g, from.Region, to.Region, trunks[ends])
		}
	}
	return links
}

// Machine returns the place where a node's processes must run, or nil if any will do.
func (n *Network) Machine(node string) *Machine { return n.machines[node] }

// SeenFrom returns nodes as one of them must address them, and itself.
func (n *Network) SeenFrom(name string, nodes []config.Node) []config.Node {
	nodes = slices.Clone(nodes)
	for i, to := range nodes {
		nodes[i].Peer = n.addresses[Route{name, to.Name}]
	}
	return nodes
}

// BetweenRegions selects the routes that leave a region.
func (n *Network) BetweenRegions(r Route) bool { return n.links[r].betweenRegions }

// Conditions returns how things stand on every route.
func (n *Network) Conditions() map[Route]Conditions {
	all := map[Route]Conditions{}
	for r, l := range n.links {
		all[r] = l.Load().Conditions
	}
	return all
}

// Change edits the conditions of the selected routes.
func (n *Network) Change(selected func(Route) bool, edit func(*Conditions)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for r, l := range n.links {
		if selected(r) {
			next := l.Load().Conditions
			edit(&next)
			l.set(next)
		}
	}
}

// Settle makes the present conditions the usual ones.
func (n *Network) Settle() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range n.links {
		l.usual = l.Load().Conditions
	}
}

// Heal returns to the usual conditions.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range n.links {
		l.set(l.usual)
	}
}

// Close ends the network, and waits for that.
func (n *Network) Close() {
	n.cancel()
	n.running.Wait()
}
