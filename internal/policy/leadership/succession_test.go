package leadership

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Other guards hide each of these rules from the simulator's scenarios.

func viewOf(self, leader wire.NodeID, voters ...wire.NodeID) *View {
	v := &View{Self: wire.Peer{Node: self}, Lead: wire.Lead{Leader: wire.Peer{Node: leader}}}
	v.Distances = func(_, _ wire.NodeID) time.Duration { return time.Millisecond }
	for _, name := range voters {
		v.Voters = append(v.Voters, Node{Peer: wire.Peer{Node: name}, Report: &wire.Report{}})
	}
	v.Leader = *v.voter(leader)
	return v
}

func TestTheTurnGoesOnDownTheRanking(t *testing.T) {
	s := succession{backups: []wire.NodeID{"b", "c", "d", "e"}}
	got := s.Candidates(viewOf("e", "c", "a", "b", "c", "d", "e"))
	if want := []wire.NodeID{"d", "e", "b", "a"}; !slices.Equal(got, want) {
		t.Errorf("after c come %v, and not %v", got, want)
	}
}

// A ballot can last long behind a queue, and choose nothing.
func TestABallotIsSettledByItsProgressAndNotItsAge(t *testing.T) {
	v := viewOf("a", "b", "a", "b", "c")
	v.Now = awake.Time(time.Hour)
	for progress, isHasty := range map[time.Duration]bool{0: true, settledBallot: false} {
		var a Adviser
		a.ballotAt = v.Now.Add(-5 * settledBallot)
		a.progressAt = a.ballotAt.Add(progress)
		if a.wasHasty(v) != isHasty {
			t.Errorf("with progress for %v, hasty is %v", progress, !isHasty)
		}
	}
}
