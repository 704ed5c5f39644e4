package route

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Other guards hide each of these rules from the simulator's scenarios.

// newDetour has a degraded link to one voter, and two others that could relay. The near one would be chosen.
func newDetour() (r *Router, to, near, far *Node) {
	voter := func(name wire.NodeID) *Node {
		return &Node{Name: name, Region: string(name), Voter: true, Report: &wire.Report{Flags: wire.Leased}}
	}
	to, near, far = voter("to"), voter("near"), voter("far")
	to.degraded = true
	r = &Router{Self: voter("self"), Peers: []*Node{far, near, to}}
	r.RoundTrip = func(a, b wire.NodeID) time.Duration {
		if a == far.Name || b == far.Name {
			return 200 * time.Millisecond
		}
		return 20 * time.Millisecond
	}
	return r, to, near, far
}

func mustGoBy(t *testing.T, r *Router, leads bool, to, via *Node) {
	t.Helper()
	if way := r.pickWay(to, r.Peers, leads); way != (Detour{Via: via.Name}) {
		t.Errorf("the way is %+v, and not by %s", way, via.Name)
	}
}

// A way that is known to be degraded is worse than one that may be.
func TestNoDetourUsesALinkThatItsRelayGoesRound(t *testing.T) {
	r, to, near, far := newDetour()
	far.comesOnlyRound = true
	near.Report.Silent = []wire.NodeID{to.Name}
	mustGoBy(t, r, false, to, near)
	near.Report.Flags |= wire.GoingRound
	mustGoBy(t, r, false, to, far)
}

func TestADegradedLinkIsLeftForAVoterThatDoesNotComplain(t *testing.T) {
	r, to, near, far := newDetour()
	mustGoBy(t, r, false, to, near)
	near.Report.Flags |= wire.Suspects
	mustGoBy(t, r, false, to, far)
}

func TestALeaderAnswersAComplaintByTheWayThatItCame(t *testing.T) {
	r, to, near, far := newDetour()
	to.Report.Flags |= wire.Suspects
	to.submitsBy = Detour{Via: far.Name}
	mustGoBy(t, r, false, to, near)
	mustGoBy(t, r, true, to, far)
}

func TestOverDatagramsTheLogIsNoSignOfLife(t *testing.T) {
	for hasDatagrams, want := range map[bool]time.Duration{true: time.Second, false: 2 * time.Second} {
		var l life
		l.hear(awake.Time(time.Second), &wire.Report{}, hasDatagrams)
		l.hear(awake.Time(2*time.Second), &wire.Append{}, hasDatagrams)
		if l.seenAt != awake.Time(want) {
			t.Errorf("with datagrams %v, the peer was last seen at %v", hasDatagrams, l.seenAt)
		}
	}
}

func TestALeaderIsExcusedABacklogOnlyOnAFullLink(t *testing.T) {
	r, leader, _, _ := newDetour()
	now := awake.Time(time.Hour)
	for _, c := range []struct {
		fullFor, ballotAge, want time.Duration
	}{{0, 0, 0}, {time.Second, 0, BallotDrain}, {time.Second, BallotDrain, maxQueue}} {
		r.gauge.fullUntil = now.Add(c.fullFor)
		if got := r.Path(now, leader, Load{BallotAge: c.ballotAge}).Queue; got != c.want {
			t.Errorf("%+v: the log may be %v late", c, got)
		}
	}
}

func TestALeaderIsExcusedALargeWrite(t *testing.T) {
	r, leader, _, _ := newDetour()
	load := Load{Farthest: time.Second}
	for _, c := range []struct {
		flags wire.Flags
		want  time.Duration
	}{{0, 0}, {wire.LargeWrite, largeWriteRoundTrips * load.Farthest}} {
		leader.Report.Flags = c.flags
		if got := r.Path(awake.Time(time.Hour), leader, load).Queue; got != c.want {
			t.Errorf("with flags %v, the log may be %v late, and not %v", c.flags, got, c.want)
		}
	}
}
