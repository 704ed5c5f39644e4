package replica

import (
	"cmp"
	"slices"

	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// publishView keeps the link's view up to date (R36). What names the log is published before any slot of it is applied.
// Whom to ask is only a guess, and is renewed once a tick.
func publishView(r *Replica) {
	last := r.cfg.Views.Load()
	isSameLog := last.Cluster == r.cluster && last.Era == r.lead.Ballot.Era && slices.Equal(last.Lineage, r.chosen.lineage)
	if !r.published.Due(r.awake, tick) && isSameLog && last.Roster == r.chosen.view && last.MayTell == r.answers() {
		return
	}
	near := neighbours(r)
	r.cfg.Views.Store(&link.View{
		Cluster: r.cluster, Era: r.lead.Ballot.Era, Lineage: r.chosen.lineage, MayTell: r.answers(),
		Roster: r.chosen.view, ShutOut: r.door.ShutOut(), Peers: near, Lost: lostBins(r, near),
	})
}

// withdrawView comes before a snapshot replaces the data. A fact that is read meanwhile is void, or names the snapshot's slot (R35).
func withdrawView(r *Replica, snapshot wire.Slot) {
	r.cfg.Views.Store(&link.View{})
	r.cfg.Gate.Start(snapshot)
}

func neighbours(r *Replica) []link.Peer {
	if r.phase.IsStopped() || r.life.leftAt != 0 && r.awake >= r.life.leftAt {
		return nil
	}
	best := r.peers.BestCovered()
	all := make([]link.Peer, 0, len(r.peers.Others()))
	for _, p := range r.peers.Others() {
		isDirect := !p.IsSilent() && p.Route.Way(wire.ControlLane).Via == ""
		if isDirect && p.IsMember() && !hasParted(p) {
			all = append(all, link.Peer{
				Member: p.Member(), RoundTrip: r.peers.RoundTripTo(p), IsLeader: p.Node == r.lead.Leader.Node,
				IsLeased: p.Is(wire.Leased) && (!r.peers.IsNeighbour(p) || !p.IsBehind(best)),
			})
		}
	}
	slices.SortStableFunc(all, func(a, b link.Peer) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	return all
}

// lostBins does not count a keeper that is being rebuilt. One in a dispute gives no facts either, but that usually ends in a moment.
func lostBins(r *Replica, near []link.Peer) share.Spans {
	if r.cfg.Share.IsWhole() {
		return nil
	}
	shares := []share.Share{r.cfg.Share}
	for _, member := range near {
		if p := r.peers.Get(member.Node); p.Is(wire.HasJoined) {
			shares = append(shares, member.Share)
		}
	}
	_, lost := share.Whole.Selection().Divide(shares)
	return lost
}
