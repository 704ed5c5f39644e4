package recovery

import (
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file is for nodes that store only a share of the keys (R37). The plan's log is made as ever. But the
// longest log need not reach back the farthest, and a snapshot must come from a node that has the right keys.

// chooseSuppliers names the Archive, and the Lenders of the founders that its log does not reach.
func (p *Plan) chooseSuppliers(tails []*Tail, keeper *Tail) {
	archive := keeper
	for _, t := range tails {
		if p.founder(t.Of.Node).Lacks == Nothing && slices.Contains(p.Voters, t.Of.Node) && t.Trimmed < archive.Trimmed {
			archive, p.Archive = t, t.Of.Node
		}
	}
	p.Trimmed = archive.Trimmed
	for _, t := range tails {
		if !slices.Contains(p.Voters, t.Of.Node) || !p.needsSnapshot(t) {
			continue
		}
		var best *Tail
		for _, lender := range tails {
			if lender.Share.Contains(t.Share) && !p.needsSnapshot(lender) && (best == nil || compareKeepers(lender, best) > 0) {
				best = lender
			}
		}
		if best != nil {
			p.Lenders = append(p.Lenders, best.Of.Node)
		} else if !keeper.Share.IsWhole() {
			p.gatherFor(t, tails, keeper)
		}
	}
}

// gatherFor names the Lenders from which the Keeper can gather a founder's share. With no majority the
// cut must be still (R38), so they must have saved exactly as much as the Keeper.
func (p *Plan) gatherFor(t *Tail, tails []*Tail, keeper *Tail) {
	abreast := slices.DeleteFunc(slices.Clone(tails), func(other *Tail) bool { return other.Saved != keeper.Saved || p.needsSnapshot(other) })
	var shares []share.Share
	for _, lender := range abreast {
		shares = append(shares, lender.Share)
	}
	pieces, lacking := share.Selection{Bins: t.Share.Span()}.Divide(shares)
	if lacking != nil {
		p.Stranded = t
		return
	}
	for _, piece := range pieces {
		p.Lenders = append(p.Lenders, abreast[piece.Supplier].Of.Node)
	}
}

func (p *Plan) needsSnapshot(t *Tail) bool {
	lacks := p.founder(t.Of.Node).Lacks
	return lacks == Snapshot || lacks == Slots && t.Log.Through < p.Trimmed
}

// CheckShares returns an error unless every founder can be brought up to date, and each bin has a
// node that the plan's log goes on from. It is given the tails of all running nodes, and the Keeper's.
//
// Otherwise the new era would leave some bin's only keepers behind, and then take writes without them.
func (p *Plan) CheckShares(tails []*Tail, keeper *Tail) error {
	var shares []share.Share
	for _, t := range tails {
		isStart := Compare(t.Log, keeper.Log) == Agree && t.Log.Through <= p.Base
		if f := p.founder(t.Of.Node); f != nil && f.Lacks == Nothing || isStart && t.Log.Through >= p.Trimmed {
			shares = append(shares, t.Share)
		}
	}
	lacking := share.Lacking(shares, roster.SharesOf(keeper.Members), 1)
	if lacking != nil && roster.New(0, keeper.Members, nil).IsSplit() {
		return fmt.Errorf("no running node has the shares %q as of a slot that the voters' log goes on from: start %v with their data "+
			"or, if that is gone for good, restore a backup", lacking, keepersOf(keeper.Members, lacking))
	}
	if t := p.Stranded; t != nil {
		return fmt.Errorf("%s lags behind all the logs, and the running nodes that are up to date lack some of its share %q: start those that store it, or another voter", t.Of.Node, t.Share)
	}
	return nil
}

// keepersOf returns the members that store any bin of some shares.
func keepersOf(members []wire.Member, shares []share.Share) (nodes []wire.NodeID) {
	for _, m := range members {
		if _, most := share.Copies(shares, m.Share); most > 0 {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}
