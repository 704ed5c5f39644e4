package devcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Kind names a fault, or the end of one. Each is explained at the Cluster
// method of the same name.
type Kind string

// The kinds, spelt as the commands of `perch dev`. Only FailSync is not one.
const (
	Pause       Kind = "pause"
	Resume      Kind = "resume"
	Kill        Kind = "kill"
	Terminate   Kind = "terminate"
	Restart     Kind = "restart"
	Cut         Kind = "cut"
	CutLink     Kind = "cut-link"
	Deafen      Kind = "deafen"
	Heal        Kind = "heal"
	Delay       Kind = "delay"
	ScaleDelays Kind = "scale-delays"
	Lose        Kind = "lose"
	Spikes      Kind = "spikes"
	SlowSync    Kind = "slow-sync"
	FailSync    Kind = "fail-sync"
	Stutter     Kind = "stutter"
	Starve      Kind = "starve"
)

// A Fault is one thing done to a cluster, as a value that can be listed in a
// schedule or sent over the control socket.
type Fault struct {
	Kind   Kind
	Target string        // all kinds but Heal, ScaleDelays and Spikes
	To     string        // CutLink
	Length time.Duration // Delay, SlowSync, Spikes, Stutter
	Period time.Duration // Spikes, Stutter
	Factor float64       // Lose, ScaleDelays
}

func (f Fault) check() error {
	switch {
	case f.Length < 0:
		return errors.New("a duration cannot be negative")
	case (f.Kind == Spikes || f.Kind == Stutter) && f.Length >= f.Period:
		return fmt.Errorf("%v in every %v leaves no time between: make the period longer", f.Length, f.Period)
	case f.Kind == Lose && !(f.Factor >= 0 && f.Factor < 1):
		return errors.New("give the fraction lost from 0 to below 1, such as 0.02; to lose everything, use cut")
	case f.Kind == ScaleDelays && !(f.Factor >= 0 && f.Factor <= 1000):
		return errors.New("give a factor from 0 to 1000")
	}
	return nil
}

func (h *host) apply(f Fault) ([]string, error) {
	if err := f.check(); err != nil {
		return nil, err
	}
	switch f.Kind {
	case Heal:
		h.heal()
	case ScaleDelays:
		h.network.change(everyLink, func(c *conditions) { c.scale = f.Factor })
	case Spikes:
		h.network.change(everyLink, func(c *conditions) { c.spike, c.spikePeriod = f.Length, f.Period })
	default:
		nodes, err := h.resolve(f.Kind, f.Target)
		if err != nil {
			return nil, err
		}
		return names(nodes), h.applyTo(nodes, f)
	}
	return nil, nil
}

func (h *host) applyTo(nodes []*node, f Fault) error {
	into, outOf := h.boundary(names(nodes))
	across := func(r route) bool { return into(r) || outOf(r) }
	switch f.Kind {
	case Cut:
		h.network.change(across, (*conditions).cut)
	case Deafen:
		h.network.change(into, (*conditions).cut)
	case Delay:
		h.network.change(across, func(c *conditions) { c.extra = f.Length / 2 })
	case Lose:
		h.network.change(across, func(c *conditions) { c.loss = f.Factor })
	case CutLink:
		return h.cutLink(nodes, f.To)
	default:
		return each(nodes, func(n *node) error { return n.apply(f) })
	}
	return nil
}

func (n *node) apply(f Fault) error {
	switch f.Kind {
	case Pause, Resume:
		return n.setPaused(f.Kind == Pause)
	case Kill:
		n.kill()
		return nil
	case Terminate:
		return n.terminate()
	case Restart:
		ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
		defer cancel()
		return n.restart(ctx)
	case SlowSync:
		return n.slowSync(f.Length)
	case FailSync:
		return n.failSync()
	case Stutter:
		return n.afflict(Stutter, func(ctx context.Context, p *process) (func(), error) {
			return func() { p.stutter(ctx, f.Length, f.Period) }, nil
		})
	case Starve:
		return n.afflict(Starve, starve)
	}
	return fmt.Errorf("there is no fault %q", f.Kind)
}

func (h *host) cutLink(from []*node, target string) error {
	to, err := h.resolve(CutLink, target)
	if err != nil {
		return err
	}
	h.network.change(func(r route) bool {
		return slices.Contains(names(from), r.from) && slices.Contains(names(to), r.to)
	}, (*conditions).cut)
	return nil
}

func (h *host) heal() {
	h.network.change(everyLink, (*conditions).heal)
	for _, n := range h.nodes {
		n.heal()
	}
}

func everyLink(route) bool { return true }

// boundary selects the links into and out of a group. The whole cluster has no
// outside, so there each node is a group of its own.
func (h *host) boundary(group []string) (into, outOf func(route) bool) {
	if len(group) == len(h.nodes) {
		return everyLink, everyLink
	}
	into = func(r route) bool { return slices.Contains(group, r.to) && !slices.Contains(group, r.from) }
	outOf = func(r route) bool { return into(r.back()) }
	return into, outOf
}

func (h *host) resolve(kind Kind, target string) ([]*node, error) {
	if target == "leader" {
		return h.resolveLeader(kind)
	}
	nodes := slices.DeleteFunc(slices.Clone(h.nodes), func(n *node) bool {
		return target != "all" && target != n.Name && target != n.Region
	})
	if len(nodes) == 0 {
		return nil, fmt.Errorf("there is no %q: name a node (%s), a region (%s), leader or all",
			target, strings.Join(names(h.nodes), ", "), strings.Join(h.config.Regions(), ", "))
	}
	return nodes, nil
}

func (h *host) resolveLeader(kind Kind) ([]*node, error) {
	h.mu.Lock()
	down := h.downLeader
	h.mu.Unlock()
	if (kind == Resume || kind == Restart) && down != nil && down.isDown() {
		return []*node{down}, nil
	}
	name, err := awaitLeader(h.config)
	if err != nil {
		return nil, err
	}
	nodes, err := h.resolve(kind, name)
	if err == nil && (kind == Pause || kind == Kill || kind == Terminate) {
		h.mu.Lock()
		h.downLeader = nodes[0]
		h.mu.Unlock()
	}
	return nodes, err
}

func names(nodes []*node) []string {
	var s []string
	for _, n := range nodes {
		s = append(s, n.Name)
	}
	return s
}
