package intake

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/policy/debt"
	"github.com/perchdb/perch/internal/protocol/custody"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// This file tells package debt which nodes count.

const (
	// Writes of largeWrite or more can outrun any disk that is a little slower than the rest. One that saves floodBytes of them a second is healthy.
	largeWrite = 4 << 10
	floodBytes = 8 << 20

	// While a light user writes, a heavy one is held to any disk that saves sharedFloodBytes, so that the light one keeps that node.
	sharedFloodBytes = 1 << 20
	sharingMemory    = time.Minute
)

// pacing is this origin's pace, and room for working it out.
type pacing struct {
	debt.Pace
	writers map[admission.User]awake.Time // when each user's last command ran

	nodes    []debt.Node
	wants    []float64
	replicas []replicaRate
}

// A replicaRate is what a voter or a keeper allows.
type replicaRate struct {
	node   wire.NodeID
	allows float64
}

// ReviewPace runs once a beat. stuck is as for pressure.Gauge.Admits, and ownPath is what this node's debt.Path allows.
func (in *Intake) ReviewPace(now awake.Time, stuck *wire.Write, ownPath float64) {
	p, table := &in.pacing, in.cfg.Peers
	p.nodes, p.wants, p.replicas = p.nodes[:0], p.wants[:0], p.replicas[:0]
	for _, m := range table.View().Members {
		peer := table.Get(m.Node)
		n := describe(peer)
		if peer != table.Self() && !peer.IsSilent() {
			p.wants = append(p.wants, float64(n.Wants))
		}
		if peer.IsSilent() || n.Hangs() {
			continue
		}
		p.nodes = append(p.nodes, n)
		if m.Voter || m.Completes != "" {
			p.replicas = append(p.replicas, replicaRate{m.Node, n.Allows()})
		}
	}
	rate := debt.Follow(p.nodes, in.majorityAllows(), in.healthyDisk(now))
	p.Review(now, debt.Share(min(rate, ownPath), p.wants), !in.hasWindow(now, stuck))
}

// describe takes a drained node to bear any load. One that is catching up is no holder.
func describe(p *peers.Peer) debt.Node {
	if p.Member().Drained {
		return debt.Node{Pacing: wire.Pacing{Wants: p.Report().Pacing.Wants}}
	}
	isHolder := p.Is(wire.Leased) || p.Is(wire.HasJoined|wire.Current)
	return debt.Node{Pacing: p.Report().Pacing, IsHolder: isHolder, IsFull: p.Is(wire.Burdened | wire.Leased)}
}

// majorityAllows returns the rate of the slowest node without which some bin would be on too few replicas that keep up (R37).
func (in *Intake) majorityAllows() float64 {
	replicas := in.pacing.replicas
	slices.SortStableFunc(replicas, func(a, b replicaRate) int { return cmp.Compare(a.allows, b.allows) })
	for i, slowest := range replicas {
		if slowest.allows == debt.Unlimited {
			break
		}
		const keepsUp = 1 // stands for a slot that only the faster nodes have
		awaited := custody.Awaited(in.cfg.Peers.View(), keepsUp, func(m wire.Member) wire.Slot {
			if slices.ContainsFunc(replicas[i+1:], func(r replicaRate) bool { return r.node == m.Node }) {
				return keepsUp
			}
			return 0
		})
		if slices.Contains(awaited, slowest.node) {
			return slowest.allows
		}
	}
	return debt.Unlimited
}

// healthyDisk returns the rate from which a holder's disk is followed, however slow it is beside the others.
func (in *Intake) healthyDisk(now awake.Time) float64 {
	bytes, writes := in.cfg.Gauge.ByteRate(), in.cfg.Gauge.WriteRate()
	weightPerByte := float64(debt.Weight(int(writes), int(bytes))) / max(bytes, 1)
	switch {
	case in.hasLightWriter(now):
		return sharedFloodBytes * weightPerByte
	case bytes >= largeWrite*writes:
		return floodBytes * weightPerByte
	}
	return debt.Unlimited
}

// hasLightWriter is false among users of about the same load. To hold them back would spare nobody.
func (in *Intake) hasLightWriter(now awake.Time) (found bool) {
	heavy := in.accounts.Heavy()
	for user, at := range in.pacing.writers {
		if now > at.Add(sharingMemory) {
			delete(in.pacing.writers, user)
		} else if heavy.Spares(user) {
			found = true
		}
	}
	return found
}

// Pace returns this origin's.
func (in *Intake) Pace() *debt.Pace { return &in.pacing.Pace }
