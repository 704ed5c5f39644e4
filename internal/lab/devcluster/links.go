package devcluster

import (
	"fmt"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/lab/wan"
)

// minMTU is the size of packet that every host must accept.
const minMTU = 576

// linkFaults says what each fault of the network does to a link that it strikes.
var linkFaults = map[Kind]func(Fault, *wan.Conditions){
	Cut:         cut,
	CutLink:     cut,
	Deafen:      cut,
	Delay:       delay,
	ScaleDelays: func(f Fault, c *wan.Conditions) { c.Scale = f.Factor },
	Jitter:      func(f Fault, c *wan.Conditions) { c.Jitter = f.Length },
	Spikes:      func(f Fault, c *wan.Conditions) { c.Spike = f.recurrence() },
	Lose:        func(f Fault, c *wan.Conditions) { c.Loss = f.Factor },
	LoseBursts:  func(f Fault, c *wan.Conditions) { c.Bursts = f.Factor },
	Blackout:    func(f Fault, c *wan.Conditions) { c.Blackout = f.recurrence() },
	Reorder:     reorder,
	Duplicate:   func(f Fault, c *wan.Conditions) { c.Duplicate = f.Factor },
	BlockUDP:    func(_ Fault, c *wan.Conditions) { c.NoUDP = true },
	Narrow:      narrow,
	MTU:         lowerMTU,
	BlackHole:   lowerMTU,
}

func cut(_ Fault, c *wan.Conditions) { c.Cut = true }

// delay lengthens the round trip by the same, whether it strikes one direction or both.
func delay(f Fault, c *wan.Conditions) {
	c.Extra = f.Length
	if !strings.Contains(f.Target, oneWay) {
		c.Extra /= 2
	}
}

func reorder(f Fault, c *wan.Conditions) {
	c.Reorder = f.Factor
	c.ReorderBy = f.Length
}

func narrow(f Fault, c *wan.Conditions) {
	c.Rate = f.Factor
	c.Queue = f.Length
}

func lowerMTU(f Fault, c *wan.Conditions) {
	c.MTU = f.Bytes
	c.BlackHole = f.Kind == BlackHole
}

func (f Fault) recurrence() wan.Recurrence { return wan.Recurrence{Length: f.Length, Period: f.Period} }

// These join the two ends of a target that names links.
const (
	bothWays = "/"
	oneWay   = ":"
)

// Mode returns how the cluster's traffic will be carried. Proxies cost less and start on any
// system, but only packets let TCP meet a loss.
func (o *Options) Mode() wan.Mode {
	switch {
	case o.Network != "":
		return o.Network
	case o.Geography.IsRough() || len(o.Impairments) > 0:
		return wan.Auto
	}
	return wan.Proxies
}

// impair applies the faults that hold from the start.
func (h *host) impair() error {
	for _, f := range h.opts.Impairments {
		if _, err := h.apply(f); err != nil {
			return fmt.Errorf("%s: %w", f.Kind, err)
		}
	}
	h.network.Settle()
	return nil
}

func (h *host) traffic() (wan.Traffic, error) { return h.network.Traffic(), nil }

func (h *host) applyToLinks(f Fault) (nodes []string, err error) {
	nodes, selected, err := h.selectLinks(f)
	if err == nil {
		h.network.Change(selected, func(c *wan.Conditions) { linkFaults[f.Kind](f, c) })
	}
	return nodes, err
}

// selectLinks returns the links that a fault strikes, and the nodes at their first end.
func (h *host) selectLinks(f Fault) (nodes []string, selected func(wan.Route) bool, err error) {
	if f.is(ScaleDelays, Spikes) {
		return nil, wan.Everywhere, nil
	}
	if f.Kind == CutLink {
		return h.linksFrom(f.Target, f.To)
	}
	if from, to, found := strings.Cut(f.Target, oneWay); found {
		return h.linksFrom(from, to)
	}
	if f.Target == "all" && f.is(Cut, Deafen, Delay) {
		return names(h.nodes), wan.Everywhere, nil // each node is parted from the rest
	}
	if f.Target == "all" {
		return names(h.nodes), h.network.BetweenRegions, nil
	}
	near, far, found := strings.Cut(f.Target, bothWays)
	if !found {
		far = "all"
	}
	nodes, outward, err := h.linksFrom(near, far)
	return nodes, func(r wan.Route) bool { return outward(r.Back()) || f.Kind != Deafen && outward(r) }, err
}

// linksFrom selects the links from one target to another. At one end, "all" means all the rest.
func (h *host) linksFrom(from, to string) (nodes []string, selected func(wan.Route) bool, err error) {
	senders, err := h.resolve(CutLink, from)
	if err != nil {
		return nil, nil, err
	}
	receivers, err := h.resolve(CutLink, to)
	if err != nil {
		return nil, nil, err
	}
	if from == "all" && to != "all" {
		senders = without(senders, receivers)
	}
	if to == "all" && from != "all" {
		receivers = without(receivers, senders)
	}
	nodes = names(senders)
	others := names(receivers)
	return nodes, func(r wan.Route) bool { return slices.Contains(nodes, r.From) && slices.Contains(others, r.To) }, nil
}

func without(nodes, these []*node) []*node {
	return slices.DeleteFunc(nodes, func(n *node) bool { return slices.Contains(these, n) })
}
