package feeding

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/fork"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Other guards hide each of these rules from the simulator's scenarios.

// besideVoters returns a reader's Feeder, and two voters that are as far from it. The first leads.
func besideVoters() (f *Feeder, a, b *peers.Peer) {
	table := peers.New(wire.Peer{Node: "self"}, 0)
	members := []wire.Member{{Node: "a", Region: "a", Voter: true}, {Node: "b", Region: "b", Voter: true}}
	table.SetView(0, roster.New(0, members, roster.Default()))
	f = New(Config{Peers: table})
	for _, p := range table.Others() {
		hear(f, p, awake.Start)
		p.SetSurvey(&wire.Survey{Links: []wire.Link{{To: "self", RoundTrip: 60 * time.Millisecond}}})
	}
	table.MeasureReach("a")
	return f, table.Get("a"), table.Get("b")
}

func hear(f *Feeder, p *peers.Peer, now awake.Time) {
	f.peers.Hear(&wire.Message{From: p.Peer, Body: &wire.Report{}}, now, 0)
}

func TestASilentVoterFeedsNoReader(t *testing.T) {
	f, a, b := besideVoters()
	now := awake.Start.Add(2 * peers.Silence)
	hear(f, b, now)
	if f.peers.FindSilent(now); f.mayFeedReader(a) || !f.mayFeedReader(b) {
		t.Errorf("the silent voter may feed: %v; the other: %v", f.mayFeedReader(a), f.mayFeedReader(b))
	}
}

func TestAReaderPrefersAFeedThatItHearsDirectly(t *testing.T) {
	f, leader, other := besideVoters()
	if f.compareFeeds(&View{Now: awake.Start}, 0, leader, leader, other) >= 0 {
		t.Fatal("the leader is not the better feed to begin with")
	}
	f.self.Evidence.Restate(wire.Report{Silent: []wire.NodeID{leader.Node}})
	if f.compareFeeds(&View{Now: awake.Start}, 0, leader, leader, other) <= 0 {
		t.Error("a feed behind a detour is as good")
	}
}

func TestAPeerThatHasForkedIsNotFed(t *testing.T) {
	f, p, _ := besideVoters()
	p.Evidence.Hear(&wire.Report{Seq: 1, Feed: f.self.Node})
	if !f.shouldFeed(&View{}, p) {
		t.Fatal("it is not fed to begin with")
	}
	if p.Fork = new(fork.Rival); f.shouldFeed(&View{}, p) {
		t.Error("it is still fed")
	}
}

// Only a far upstream leaves a gap that is worth a second copy.
func TestANeighbourIsFedOnOnlyIfItTurnsAfar(t *testing.T) {
	table := peers.New(wire.Peer{Node: "self"}, 0)
	members := []wire.Member{{Node: "child", Region: "a"}, {Node: "far", Region: "b", Voter: true}, {Node: "near", Region: "a"}, {Node: "self", Region: "a"}}
	table.SetView(0, roster.New(0, members, roster.Default()))
	f, child := New(Config{Peers: table}), table.Get("child")
	for _, p := range table.Others() {
		hear(f, p, awake.Start)
	}
	*f.subscribers.Of(child) = subscriber{subscription{active: true}, awake.Start}
	for i, upstream := range []wire.NodeID{"far", "near"} {
		child.Evidence.Hear(&wire.Report{Seq: uint64(i + 1), Feed: upstream})
		if isFed := f.shouldFeed(&View{Now: awake.Start}, child); isFed != (upstream == "far") {
			t.Errorf("when it turns to the %s node, it is fed: %v", upstream, isFed)
		}
	}
}
