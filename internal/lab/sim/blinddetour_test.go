package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// The leader and a voter lose their link. Each has a near peer that hears the other, but that the other does not hear.
// Only the farthest voter has good links with both.
func TestR11BothEndsLeaveADetourThatLeadsNowhere(t *testing.T) {
	playSeeds(t, 4, Options{Voters: 5, RoundTrip: 20 * ms}, func(w *World) {
		leader, others := w.cast()
		voter, far := others[0], others[3]
		far.Inbound().Slow(20 * ms)
		w.Run(4 * time.Second)
		Between(leader, voter).Cut(Drop)
		From(others[1:2], []*Node{leader}).Cut(Drop)
		From(others[2:3], []*Node{voter}).Cut(Drop)
		w.Run(5 * time.Second)
		for range 5 {
			voter.set("k", "v")
		}
	})
}

// A reader and the voter of its region are in the same state, and the one detour between them carries no log.
// The reader must stay with the feed that it has found elsewhere.
func TestR11AReaderKeepsItsFeedBesideABlindDetour(t *testing.T) {
	playSeeds(t, 4, Options{Voters: 5, Readers: 1, RoundTrip: 20 * ms}, func(w *World) {
		w.cast()
		n := w.Nodes()
		voter, x, y, reader := n[0], n[1], n[2], n[5]
		for _, far := range n[3:5] {
			From([]*Node{far}, []*Node{voter, reader}).Slow(30 * ms)
		}
		w.AwaitLeader().MoveLeader(n[4]).Must()
		w.Run(4 * time.Second)
		load := w.StartLoad("k:", 100*ms, n[1:5])
		Between(voter, reader).Cut(Drop)
		From([]*Node{x}, []*Node{voter}).Cut(Drop)
		From([]*Node{y}, []*Node{reader}).Cut(Drop)
		w.dropLog(From([]*Node{voter}, []*Node{x}))
		w.Run(6 * time.Second)
		for range 5 {
			reader.set("k", "v")
		}
		load.Stop()
	})
}

// All of a voter's ways to the leader need two relays. Another leader would be within one relay of everyone.
func TestR11AVoterTwoRelaysFromTheLeaderTakesWrites(t *testing.T) {
	playSeeds(t, 4, Options{Voters: 5, RoundTrip: 20 * ms}, func(w *World) {
		leader, others := w.cast()
		voter := others[0]
		From(others[:2], []*Node{leader}).Cut(Drop)
		From([]*Node{voter}, others[2:]).Cut(Drop)
		w.Run(20 * time.Second)
		voter.set("k", "v")
	})
}

// The transport lets the second of two relays name any sender and any first relay.
func TestR15ARemovedNameIsNoSecondRelay(t *testing.T) {
	for name, forge := range map[string]func(leader *Node) wire.Body{
		"ballot": func(leader *Node) wire.Body {
			lead := leader.Status().Lead
			lead.Ballot.Round += 1000
			return &wire.Append{Lead: lead}
		},
		"stop": func(leader *Node) wire.Body {
			runs := leader.disk.checkpoint().Lineage
			return &wire.Stop{Slot: runs[len(runs)-1].First, Digest: runs[len(runs)-1].Digest}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				victim, thief := others[0], others[2]
				expel(leader, thief)
				before := victim.Status()
				thief.Link(victim).send(&wire.Message{
					Cluster: before.Cluster, From: before.Lead.Leader, To: victim.Name,
					Via: others[1].Name, Then: thief.Name, Body: forge(leader),
				})
				w.Run(time.Second)
				if victim.Status().Lead != before.Lead || !victim.Serving() {
					w.Failf("wrong answer: %s heeded a message that %s passed on", victim, thief)
				}
			})
		})
	}
}
