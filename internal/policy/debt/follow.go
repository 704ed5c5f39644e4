package debt

import (
	"math"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Unlimited is the rate of a node, or a cluster, that has shown no limit.
const Unlimited = math.MaxFloat64

const (
	// A node that is behind is left enough time to catch up in about this long. A change of pace
	// takes a write's time to reach it, so a much quicker repayment would swing.
	repayment = time.Second

	// However far behind it is, writes get this share of its rate.
	leastShare = 0.5

	// Machines differ, so a holder is sick only if it carries less than this share of what the others do.
	healthyShare = 2.0 / 3

	// leastRate is about a hundred small writes a second.
	leastRate = 64 << 10
)

// A Node is a member that is running, as its last report describes it.
type Node struct {
	wire.Pacing
	IsHolder bool // it answers reads, or is about to
	IsFull   bool // it would lose its lease if its disk fell any further behind
}

// Hangs reports whether the node's disk has stopped, so that no pace would help it.
func (n *Node) Hangs() bool { return n.Saves.Rate == 0 && n.Saves.Debt > 0 }

// Allows returns the rate at which the node keeps up, and pays its debts.
func (n *Node) Allows() float64 { return min(allowance(n.Runs), n.diskAllows()) }

func (n *Node) diskAllows() float64 {
	if n.IsFull {
		return 0
	}
	return allowance(n.Saves)
}

func allowance(c wire.Capacity) float64 {
	if c.Rate == 0 {
		return Unlimited
	}
	return max(float64(c.Rate)*max(1-c.Debt.Seconds()/repayment.Seconds(), leastShare), leastRate)
}

// Follow returns the rate that the cluster can carry. majority is what a majority of replicas allow.
// A disk that saves healthyDisk or more is never sick, however much faster the others are.
//
// It is what most holders allow too. A holder that is a little slower is followed as well, so that it keeps its lease.
// One that is much slower holds back nobody. It falls behind, and its neighbours answer its reads.
func Follow(nodes []Node, majority, healthyDisk float64) float64 {
	allowed := make([]float64, 0, 64)
	for i := range nodes {
		if nodes[i].IsHolder {
			allowed = append(allowed, nodes[i].Allows())
		}
	}
	most := majority
	if slices.Sort(allowed); len(allowed) > 0 {
		most = min(most, allowed[len(allowed)/2])
	}
	rate, healthy := most, healthyShare*most
	for i := range nodes {
		n := &nodes[i]
		if n.IsHolder && float64(n.Runs.Rate) >= healthy {
			rate = min(rate, max(allowance(n.Runs), healthy))
		}
		if n.IsHolder && n.Saves.Rate > 0 && float64(n.Saves.Rate) >= min(healthy, healthyDisk) {
			rate = min(rate, n.diskAllows())
		}
	}
	return rate
}

// Share returns one origin's part of a rate. Other origins get what they want, or as much as this one if that is less.
// So all that are short get the same. It sorts wants.
func Share(rate float64, wants []float64) float64 {
	if rate == Unlimited {
		return rate
	}
	slices.Sort(wants)
	for i, want := range wants {
		if even := rate / float64(len(wants)-i+1); want >= even {
			return even
		}
		rate -= want
	}
	return rate
}
