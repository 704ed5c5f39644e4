package replica

import "github.com/perchdb/perch/internal/replica/linking"

// This file joins package linking to the replica.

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
