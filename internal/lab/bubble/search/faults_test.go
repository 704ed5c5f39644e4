package search

import (
	"sync"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/bubble/cluster"
)

// A fault has been drawn in full, so that faults can overlap without sharing the run's random numbers.
type fault struct {
	name       string
	begin, end func() // A cut ends with its episode.
}

func nothing() {}

// playEpisode overlaps a few faults, each of another node, edge or client, and ends them all.
func (r *run) playEpisode() {
	nodes := r.shuffledNodes()
	var faults []fault
	switch r.random.IntN(12) {
	case 0:
		r.replaceDisk(nodes[0])
	case 1:
		for _, n := range nodes {
			faults = append(faults, fault{"cut the power of " + n.Name, n.CutPower, n.Start})
		}
	case 2: // A majority is gone for longer than a client waits.
		for _, n := range nodes[:len(nodes)-1] {
			faults = append(faults, fault{"freeze " + n.Name + " for 5s more", n.Host.Freeze, func() { time.Sleep(5 * time.Second); n.Host.Thaw() }})
		}
	default:
		for _, n := range nodes[:pick(r.random, 1, 1, 2)] {
			faults = append(faults, r.nodeFault(n))
		}
	}
	if r.random.IntN(2) == 0 {
		faults = append(faults, r.clientFault())
	}
	var playing sync.WaitGroup
	for _, f := range faults {
		delay, length := upTo(r.random, time.Second), upTo(r.random, pick(r.random, 100*time.Millisecond, 2*time.Second, 6*time.Second))
		playing.Go(func() {
			time.Sleep(delay)
			r.note("%s, for %v", f.name, length.Round(time.Millisecond))
			f.begin()
			time.Sleep(length)
			f.end()
		})
	}
	playing.Wait()
	r.Network.Heal()
	r.note("all is mended")
}

// shuffledNodes begins with the leader, every other time.
func (r *run) shuffledNodes() (nodes []*cluster.Node) {
	for _, i := range r.random.Perm(len(r.Nodes)) {
		nodes = append(nodes, r.Nodes[i])
	}
	if r.random.IntN(2) == 0 {
		leader := r.Leader()
		for i, n := range nodes {
			if n == leader {
				nodes[0], nodes[i] = leader, nodes[0]
			}
		}
	}
	return nodes
}

// replaceDisk overlaps nothing: beside a restart of another voter, it may rightly need `perch recover`.
func (r *run) replaceDisk(n *cluster.Node) {
	r.AwaitHealth()
	r.note("replace the disk of %s", n.Name)
	n.Crash()
	n.Wipe()
	n.Start()
	r.AwaitHealth()
}

func (r *run) nodeFault(n *cluster.Node) fault {
	host, other := n.Host, pick(r.random, r.Nodes...)
	otherHost := other.Host
	var peers, region []*bubble.Host
	for _, peer := range r.Nodes {
		if peer != n {
			peers = append(peers, peer.Host)
		}
		if peer.Region == n.Region {
			region = append(region, peer.Host)
		}
	}
	cutPeers := func(cut func(peer *bubble.Host)) func() {
		return func() {
			for _, peer := range peers {
				cut(peer)
			}
		}
	}
	network := r.Network
	return pick(r.random,
		fault{"crash " + n.Name, n.Crash, n.Start},
		fault{"cut the power of " + n.Name, n.CutPower, n.Start},
		fault{"stop " + n.Name, n.Stop, n.Start},
		fault{"freeze " + n.Name, host.Freeze, host.Thaw},
		fault{"reset the connections of " + n.Name, host.ResetConnections, host.ResetConnections},
		fault{"slow the disk of " + n.Name, func() { host.SetSyncTime(400 * time.Millisecond) }, func() { host.SetSyncTime(0) }},
		fault{"isolate " + n.Name, func() { network.Isolate(host) }, nothing},
		fault{"isolate the nodes of " + n.Region, func() { network.Isolate(region...) }, nothing},
		fault{"cut " + n.Name + " from its peers", cutPeers(func(peer *bubble.Host) { network.Cut(host, peer) }), nothing},
		fault{"deafen " + n.Name, cutPeers(func(peer *bubble.Host) { network.CutOneWay(peer, host) }), nothing},
		fault{"mute " + n.Name, cutPeers(func(peer *bubble.Host) { network.CutOneWay(host, peer) }), nothing},
		fault{"cut " + n.Name + " from " + other.Name, func() { network.Cut(host, otherHost) }, nothing},
	)
}

func (r *run) clientFault() fault {
	steady, fragile, app := r.steadyEdge, r.fragileEdge, pick(r.random, r.appHosts...)
	node := pick(r.random, r.Nodes...)
	network, nodeHost := r.Network, node.Host
	return pick(r.random,
		fault{"stop the steady edge", steady.Stop, steady.Start},
		fault{"isolate the steady edge", func() { network.Isolate(steady.Host) }, nothing},
		fault{"deafen the steady edge to " + node.Name, func() { network.CutOneWay(nodeHost, steady.Host) }, nothing},
		fault{"crash the fragile edge", fragile.Crash, fragile.Start},
		fault{"freeze the fragile edge", fragile.Host.Freeze, fragile.Host.Thaw},
		fault{"reset the connections of the fragile edge", fragile.Host.ResetConnections, nothing},
		fault{"isolate a Go client", func() { network.Isolate(app) }, nothing},
		fault{"reset the connections of a Go client", app.ResetConnections, app.ResetConnections},
	)
}
