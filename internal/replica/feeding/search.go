package feeding

import (
	"cmp"
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// A voter with a share keeps the slots that are not yet safe, which its neighbours and the leader may have trimmed (R37).
// Without them a keeper's bins may be stuck, since no other node need have a later snapshot of those. So a node asks
// each such voter for the log before it turns to a snapshot.

// search is a node's state while it does so.
type search struct {
	slot    wire.Slot     // that it needs next
	lacking []wire.NodeID // those that have trimmed it
	holder  wire.NodeID   // the one that it is asking
}

// searchOn is told that a peer has trimmed a slot. It reports whether another may have it.
func (f *Feeder) searchOn(from *peers.Peer, slot wire.Slot) bool {
	s := &f.search
	if slot != s.slot {
		s.slot, s.lacking = slot, nil
	}
	if !slices.Contains(s.lacking, from.Node) {
		s.lacking = append(s.lacking, from.Node)
	}
	if f.holder() == nil {
		if p := f.peers.Nearest(f.mayHold); p != nil {
			s.holder = p.Node
		}
	}
	return s.holder != ""
}

func (f *Feeder) mayHold(p *peers.Peer) bool {
	isAhead := !p.IsSilent() && f.mayBeFed(p) && p.Report().Chosen > f.log.Received()
	return isAhead && p.Report().KeepsLog && !slices.Contains(f.search.lacking, p.Node)
}

// holder returns the voter from which the log must come until this node has caught up with it, or nil.
func (f *Feeder) holder() *peers.Peer {
	p := f.peers.Get(f.search.holder)
	if p == nil || !f.mayHold(p) {
		f.search.holder = ""
		return nil
	}
	return p
}

// orVoterAhead returns a reader's choice of upstream, unless that itself waits for a snapshot. A voter with a share may
// take one only once its keepers have caught up, and while there is no leader nothing else would lead them to the log.
func (f *Feeder) orVoterAhead(best *peers.Peer) *peers.Peer {
	if best == nil || !best.Report().KeepsLog || best.Is(wire.Current) || best.Is(wire.HasJoined) || best.Report().Chosen > f.log.Received() {
		return best
	}
	isAhead := func(p *peers.Peer) bool { return p.IsVoter() && f.mayBeFed(p) && p.Report().Chosen > f.log.Received() }
	return cmp.Or(f.peers.Nearest(isAhead), best)
}
