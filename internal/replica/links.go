package replica

import (
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/linking"
)

// This file joins packages linking and nearby to the replica.

func (r *Replica) linkView() linking.View {
	o := &r.origin
	v := linking.View{
		View:          r.monitorView(),
		Writes:        linking.Writes{Last: o.lastSeq, Chosen: o.lastSeq - uint64(len(o.unchosen)), Bytes: o.flight.Bytes, UsualTime: r.writeTime()},
		Voters:        len(r.chosen.view.Voters),
		Leads:         r.leader != nil,
		IsCurrent:     r.current(),
		IsSlow:        r.disk.bytes > mostUnsavedBytes || r.isBacklogged(),
		AwaitsRestart: r.self.IsVoter() && !r.hearsJoinedMajority(),
	}
	if len(o.unchosen) > 0 {
		v.Writes.OldestSize = o.unchosen[0].write.Size()
		v.Writes.OldestAge = r.now.Mono - o.unchosen[0].since
	}
	return v
}

func (r *Replica) publishView() {
	v := link.View{
		Cluster: r.cluster, Era: r.lead.Ballot.Era, Lineage: r.chosen.lineage, MayTell: r.answers(),
		Roster: r.chosen.view, ShutOut: r.door.ShutOut(),
	}
	hasLeft := r.life.leftAt != 0 && r.awake >= r.life.leftAt
	r.nearby.Publish(r.awake, v, r.lead.Leader.Node, !r.phase.IsStopped() && !hasLeft)
}

// TryLinksAndDisks finds out which links pass large packets: see PeerStatus.OnTrial. It also gives every disk a
// slot to sync. To offer this build's level again changes nothing, in any release.
func TryLinksAndDisks(r *Replica) {
	r.links.Router().TryLinks(r.awake)
	proposeOnce(r, wire.Write{Offer: r.cfg.Build.Newest})
}
