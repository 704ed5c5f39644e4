// Package nearby tells package link which log this node has, and whom it may ask (R36).
package nearby

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Whom to ask is only a guess, and is renewed this often.
const guessInterval = 10 * time.Millisecond

// A Publisher keeps the link's view up to date.
type Publisher struct {
	Views *link.Views
	Gate  *gate.Gate
	Peers *peers.Table
	Share share.Share // this node's

	guesses awake.Timer
}

// Publish takes a view without its Peers and Lost, and fills those in. A node that has stopped or left asks nobody.
// What names the log must be published before any slot of it is applied.
func (p *Publisher) Publish(now awake.Time, v link.View, leader wire.NodeID, mayAsk bool) {
	last := p.Views.Load()
	isSameLog := last.Cluster == v.Cluster && last.Era == v.Era && slices.Equal(last.Lineage, v.Lineage)
	if !p.guesses.Due(now, guessInterval) && isSameLog && last.Roster == v.Roster && last.MayTell == v.MayTell {
		return
	}
	if mayAsk {
		v.Peers = p.nearestFirst(leader)
	}
	v.Lost = p.lostBins(v.Peers)
	p.Views.Store(new(v))
}

// Withdraw comes before a snapshot replaces the data. A fact that is read meanwhile is void, or names the snapshot's slot (R35).
func (p *Publisher) Withdraw(snapshot wire.Slot) {
	p.Views.Store(&link.View{})
	p.Gate.Start(snapshot)
}

func (p *Publisher) nearestFirst(leader wire.NodeID) []link.Peer {
	table := p.Peers
	best := table.BestCovered()
	all := make([]link.Peer, 0, len(table.Others()))
	for _, other := range table.Others() {
		isDirect := !other.IsSilent() && other.Route.Way(wire.ControlLane).Via == ""
		if isDirect && other.IsMember() && !other.HasParted() {
			all = append(all, link.Peer{
				Member: other.Member(), RoundTrip: table.RoundTripTo(other), IsLeader: other.Node == leader,
				IsLeased: other.Is(wire.Leased) && (!table.IsNeighbour(other) || !other.IsBehind(best)),
			})
		}
	}
	slices.SortStableFunc(all, func(a, b link.Peer) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	return all
}

// lostBins does not count a keeper that is being rebuilt. One in a dispute gives no facts either, but that usually ends in a moment.
func (p *Publisher) lostBins(near []link.Peer) share.Spans {
	if p.Share.IsWhole() {
		return nil
	}
	shares := []share.Share{p.Share}
	for _, member := range near {
		if p.Peers.Get(member.Node).Is(wire.HasJoined) {
			shares = append(shares, member.Share)
		}
	}
	_, lost := share.Whole.Selection().Divide(shares)
	return lost
}
