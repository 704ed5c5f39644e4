package replica

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/replica/phase"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Other guards hide each of these rules from the simulator's scenarios.

// beside returns a reader that has the given round trip to each of two voters, a and b. The first leads.
func beside(roundTrip time.Duration) (r *Replica, a, b *peers.Peer) {
	r = among(wire.Member{Node: "a", Region: "a", Voter: true}, wire.Member{Node: "b", Region: "b", Voter: true})
	for _, p := range r.peers.Others() {
		hearFrom(r, p)
		p.SetSurvey(&wire.Survey{Links: []wire.Link{{To: "self", RoundTrip: roundTrip}}})
	}
	a, b = r.peers.Get("a"), r.peers.Get("b")
	r.lead.Leader = a.Peer
	r.peers.MeasureReach(a.Node)
	return r, a, b
}

// among returns a replica that has joined, knows of some members, and has yet to hear them.
func among(members ...wire.Member) *Replica {
	r := &Replica{awake: awake.Start, peers: peers.New(wire.Peer{Node: "self"}, 0)}
	r.self = r.peers.Self()
	r.phase = phase.New(func() bool { return false })
	r.phase.NoteData()
	r.phase.NoteJoinChosen(1)
	r.phase.NoteSaved(1)
	r.peers.SetView(0, roster.New(0, members, roster.Default()))
	return r
}

func hearFrom(r *Replica, p *peers.Peer) {
	r.peers.Hear(&wire.Message{From: p.Peer, Body: &wire.Report{}}, r.awake, r.now.Mono)
}

func TestASilentVoterFeedsNoReader(t *testing.T) {
	r, a, b := beside(60 * time.Millisecond)
	r.awake = r.awake.Add(2 * silence)
	hearFrom(r, b)
	if r.peers.FindSilent(r.awake); r.mayFeedReader(a) || !r.mayFeedReader(b) {
		t.Errorf("the silent voter may feed: %v; the other: %v", r.mayFeedReader(a), r.mayFeedReader(b))
	}
}

func TestAReaderPrefersAFeedThatItHearsDirectly(t *testing.T) {
	r, leader, other := beside(60 * time.Millisecond)
	if r.compareFeeds(leader, leader, other) >= 0 {
		t.Fatal("the leader is not the better feed to begin with")
	}
	r.self.Evidence.Restate(wire.Report{Silent: []wire.NodeID{leader.Node}})
	if r.compareFeeds(leader, leader, other) <= 0 {
		t.Error("a feed behind a detour is as good")
	}
}

func TestOnlyAProbeThatFollowedAPromiseHasItRepeated(t *testing.T) {
	for probeAt, isRepeated := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		k := takeover{promisedAt: awake.Time(2 * time.Second), repeatAt: awake.Time(time.Hour)}
		if k.unpromised(awake.Time(probeAt)); (k.repeatAt == 0) != isRepeated {
			t.Errorf("after a probe at %v, the promise is repeated at %v", probeAt, k.repeatAt)
		}
	}
}

func TestAWideWriteLengthensLeasesOnlyByWhatDistanceLeaves(t *testing.T) {
	const ms = time.Millisecond
	for roundTrip, want := range map[time.Duration]time.Duration{20 * ms: 280 * ms, 260 * ms: 40 * ms, 400 * ms: 0} {
		r, _, _ := beside(roundTrip)
		r.pressure.ExpectWide(r.awake.Add(time.Second))
		if got := r.leaseMargin(); got != want {
			t.Errorf("at a round trip of %v they are %v longer, and not %v", roundTrip, got, want)
		}
	}
}

func TestOnlyAPeerThatHasPartedIsAnsweredThroughItsRelay(t *testing.T) {
	for apart, want := range map[*recovery.Apart]int{nil: 0, {}: 1} {
		r, from, relay := beside(60 * time.Millisecond)
		from.Apart = apart
		r.answerDetour(from, &wire.Message{From: from.Peer, Via: relay.Node, Body: &wire.Report{}})
		if got := r.out.Messages; len(got) != want || want > 0 && (got[0].To != from.Node || got[0].Via != relay.Node) {
			t.Errorf("with apart %v, it sent %+v", apart, got)
		}
	}
}
