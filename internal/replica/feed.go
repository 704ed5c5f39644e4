package replica

import (
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/feeding"
	"github.com/perchdb/perch/internal/replica/peers"
)

// This file joins package feeding to the replica.

// A node stops receiving while this many commands wait only for its processor.
const mostBacklog = 128 << 10

func (r *Replica) feedView() feeding.View {
	plan := &r.horizons.Plan
	wantsHaste := plan.Timed || plan.Reach > 0 || r.cfg.Tuning.HastyFeeds
	return feeding.View{
		Now: r.awake, Lead: r.lead, IsLeader: r.leader != nil, IsSettled: r.adviser.IsSettled(r.awake), ByteRate: r.pressure.ByteRate(),
		IsHasty:     wantsHaste && r.hasRoomForLog() && !r.pressure.IsOverloaded(r.awake),
		KnownChosen: r.takeover.knownChosen, Clock: r.horizons.Clock.Now(),
	}
}

func (r *Replica) feed() {
	v := r.feedView()
	for _, d := range r.feeder.Feed(&v, !r.mayMissRemovals()) {
		r.send(d.To, d.Body)
	}
}

func (r *Replica) onAppend(from *peers.Peer, a *wire.Append) {
	if r.phase.IsEmpty() || from.Cluster() != r.cluster {
		return
	}
	r.follow(a.Lead)
	if from.Node == r.lead.Leader.Node {
		for i := range a.Entries {
			r.pressure.NoteFromLeader(&a.Entries[i].Write)
		}
	}
	if a.Lead.Ballot != r.lead.Ballot {
		return
	}
	r.takeover.knownChosen = max(r.takeover.knownChosen, a.Chosen)
	switch received := r.log.Received(); {
	case a.After > received:
		if rewind := r.feeder.OnGap(r.awake, from, a); rewind != nil {
			r.send(from, rewind)
		}
	case a.Trimmed:
		r.feeder.OnTrimmed(r.awake, from, a.After+1)
	case !r.hasRoomForLog():
		// Dropped: the next one will show the gap.
	default:
		fresh := a.Entries[min(int(received-a.After), len(a.Entries)):]
		for i := range fresh {
			if e := &fresh[i]; e.Slot == r.log.Received()+1 {
				r.receive(e, r.parse(e.Command))
			}
		}
		r.monitor.NoteReceived(r.awake, r.log.Received())
	}
}

func (r *Replica) hasRoomForLog() bool {
	return r.disk.bytes <= mostUnsavedBytes && r.applier.Backlog() <= mostBacklog
}

// findSnapshot names a peer that has what this node lacks, if the log cannot supply it.
func (r *Replica) findSnapshot() {
	source, fetched := r.cfg.Fetched()
	if r.phase.IsFrozen() {
		r.out.Snapshot = recoveryHost{r}.snapshotSource()
		r.out.HangUp = r.out.Snapshot != "" && !r.seal.MayCopy(source)
		return
	}
	r.out.HangUp = r.feeder.WatchSource(r.awake, feeding.Transfers{Source: source, Fetched: fetched, Failures: r.cfg.FailedFetches()})
	if r.feeder.LacksSnapshot() && (!r.phase.IsEmpty() || r.entrant.ChooseCluster()) {
		r.out.Snapshot = r.feeder.ChooseSource(r.entrant.MayCopy)
	}
}
