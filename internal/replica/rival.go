package replica

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A full link excuses a late leader only if the next leader would do no better. Nothing on the
// leader's own link shows that, so a voter sends ballast to the next leader, and times its return.
// The result can only end an excuse, and it still takes a majority to replace the leader.

const (
	// For each voter that it would feed, the other link must carry this many times what the leader's does,
	// or what the log has needed if that is more. A takeover sends the backlog again, so it needs room to spare.
	clearlyWider = 1.5

	// TCP's window may hold back the first tries.
	rivalTries = 3

	// A comparison holds for this long, and no other is begun meanwhile.
	rivalMemory = 10 * time.Second

	// The size of its ballast tells a comparison from the test of a link that trickles.
	maxRivalBallast = leastCarried / 2
)

// rival is the latest comparison of the leader's link with the link to its successor.
type rival struct {
	peer  *peer
	lead  wire.Lead     // it says nothing of any other leader
	until time.Duration // on the awake clock
	tries int
	wider bool

	gap    wire.Slot // how far behind the leader this node was when the comparison began
	losing bool      // that was farther than at the comparison just before
}

// rivalIsKnown reports whether a comparison with the present leader has lately been begun.
func (r *Replica) rivalIsKnown() bool {
	return r.rival.lead == r.lead && r.awake < r.rival.until
}

// rivalIsWider reports whether another leader would have a clearly better link to this voter.
func (r *Replica) rivalIsWider() bool { return r.rivalIsKnown() && r.rival.wider }

// logOutrunsLink reports whether the leader's link has long carried less than the log, while a wider one
// is known. A voter that is catching up has a full link too, but it gains on the leader.
func (r *Replica) logOutrunsLink() bool { return r.rivalIsWider() && r.rival.losing }

// compareWithRival begins a comparison, if one is due. The first backup itself takes the second.
func (r *Replica) compareWithRival(leader *peer) {
	if r.rivalIsKnown() {
		return
	}
	last := r.rival
	follows := last.lead == r.lead && r.awake < last.until+tricklePatience
	gap := leader.report().Received - r.log.Received()
	for _, node := range r.candidates() {
		if p := r.directVoter(node); p != nil {
			r.rival = rival{peer: p, lead: r.lead, until: r.awake + rivalMemory, gap: gap, losing: follows && gap > last.gap}
			r.soundRival()
			return
		}
	}
}

// directVoter returns another voter if it is heard without a detour.
func (r *Replica) directVoter(node wire.NodeID) *peer {
	p := r.byName[node]
	if p == nil || p == r.self || !p.member.Voter {
		return nil
	}
	if p.silent || p.via != "" {
		return nil
	}
	return p
}

// soundRival sends as much as the leader's link carries in linkMemory, so that a link
// which is just as narrow is not taken up for long.
func (r *Replica) soundRival() {
	size := min(int(r.rateToBeat()*linkMemory.Seconds()), maxRivalBallast)
	r.rival.tries++
	r.sendVia(r.rival.peer, "", &wire.Sounding{Sent: r.awake, Ballast: ballast[:size]})
}

// rateToBeat is in bytes a second.
func (r *Replica) rateToBeat() float64 {
	p := &r.pressure
	return max(p.fromLeader.bytes/linkMemory.Seconds(), p.best*leastWindow.bytes)
}

func (r *Replica) onRivalSounding(from *peer, m *wire.Sounding) {
	if !r.rivalIsKnown() || from != r.rival.peer || m.Sent < r.rival.until-rivalMemory {
		return
	}
	// All of the delay may have come on the way back, if the narrow part is this node's own.
	took := r.awake - m.Sent - r.roundTrip(r.self, from)
	// The narrow part may be each node's own uplink. The ballast has that to itself, but a leader shares it among all voters.
	copies := float64(len(r.chosen.view.Voters) - 1)
	r.rival.wider = float64(len(m.Ballast)) > copies*clearlyWider*r.rateToBeat()*took.Seconds()
	if r.rival.wider {
		r.cfg.Log.Info("the leader's link is full, and another voter's is clearly wider", "peer", from.Node)
	} else if r.rival.tries < rivalTries && r.leaderLinkIsFull() {
		r.soundRival()
	}
}
