package devcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/lab/wan"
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
	LoseBursts  Kind = "lose-bursts"
	Blackout    Kind = "blackout"
	Jitter      Kind = "jitter"
	Reorder     Kind = "reorder"
	Duplicate   Kind = "duplicate"
	Narrow      Kind = "narrow"
	BlockUDP    Kind = "block-udp"
	MTU         Kind = "mtu"
	BlackHole   Kind = "black-hole"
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
	Length time.Duration // Blackout, Delay, Jitter, Narrow, Reorder, SlowSync, Spikes, Stutter
	Period time.Duration // Blackout, Spikes, Stutter
	Factor float64       // Duplicate, Lose, LoseBursts, Narrow, Reorder, ScaleDelays
	Bytes  int           // BlackHole, MTU
}

func (f Fault) is(kinds ...Kind) bool { return slices.Contains(kinds, f.Kind) }

func (f Fault) check() error {
	switch {
	case f.Length < 0:
		return errors.New("a duration cannot be negative")
	case f.is(Blackout, Spikes, Stutter) && f.Length >= f.Period:
		return fmt.Errorf("%v in every %v leaves no time between: make the period longer", f.Length, f.Period)
	case f.is(Lose, LoseBursts, Reorder, Duplicate) && !(f.Factor >= 0 && f.Factor < 1):
		return errors.New("give the fraction from 0 to below 1, such as 0.02; to lose everything, use cut")
	case f.Kind == ScaleDelays && !(f.Factor >= 0 && f.Factor <= 1000):
		return errors.New("give a factor from 0 to 1000")
	case f.Kind == Narrow && !(f.Factor == 0 || f.Factor >= 1000):
		return errors.New("give a rate of 1kbit or more, such as 15Mbit, or 0 for no limit")
	case f.is(MTU, BlackHole) && (f.Bytes < minMTU || f.Bytes > wan.MaxPacket):
		return fmt.Errorf("give a size from %d to %d bytes", minMTU, wan.MaxPacket)
	}
	return nil
}

func (h *host) apply(f Fault) ([]string, error) {
	if err := f.check(); err != nil {
		return nil, err
	}
	if f.Kind == Heal {
		h.heal()
		return nil, nil
	}
	if i := slices.Index(names(h.edges), f.Target); i >= 0 {
		return []string{f.Target}, h.edges[i].applyToEdge(f)
	}
	if linkFaults[f.Kind] != nil {
		return h.applyToLinks(f)
	}
	nodes, err := h.resolve(f.Kind, f.Target)
	if err != nil {
		return nil, err
	}
	return names(nodes), each(nodes, func(n *node) error { return n.apply(f) })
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

func (h *host) heal() {
	h.network.Heal()
	for _, n := range h.nodes {
		n.heal()
	}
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
