package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/leadership"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/monitor"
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

func TestOnlyAWriteThatNamesItsKeysIsAnnounced(t *testing.T) {
	keys := [][]byte{[]byte("k")}
	if !canAnnounce(&machine.Footprint{Writes: true, Keys: keys}) {
		t.Error("a plain write is not announced")
	}
	for _, f := range []machine.Footprint{{Writes: true, Total: true, Keys: keys}, {Writes: true}, {Keys: keys}} {
		if canAnnounce(&f) {
			t.Errorf("%+v is announced", f)
		}
	}
}

func TestAnOrderForAnotherProcessIsStale(t *testing.T) {
	if seen := (Moment{Incarnation: 1}); seen.isStale(1, 0) || !seen.isStale(2, 0) {
		t.Errorf("it is stale for its own process: %t; for another: %t", seen.isStale(1, 0), seen.isStale(2, 0))
	}
}

// besideALaterEra returns a reader that last heard a majority at its start, and a node that serves in an era which it cannot enter.
func besideALaterEra() (r *Replica, stranger *peers.Peer) {
	r, _, _ = beside(60 * time.Millisecond)
	r.adviser = &leadership.Adviser{}
	report := &wire.Report{Lead: wire.Lead{Ballot: wire.Ballot{Era: 1}}, Flags: wire.HasJoined | wire.Leased}
	stranger = r.peers.GetOrAdd("stranger")
	stranger.Log.Era = report.Lead.Ballot.Era
	stranger.Apart = recovery.NewApart(0)
	for now := awake.Start; !stranger.Apart.Serves(); now = now.Add(time.Millisecond) {
		stranger.Apart.Hear(report, now)
	}
	return r, stranger
}

func TestOnePeerOfALaterEraReplacesOnlyANodeThatLacksVoters(t *testing.T) {
	for now, want := range map[awake.Time]bool{awake.Time(monitor.Isolation): false, awake.Time(time.Hour): true} {
		r, stranger := besideALaterEra()
		if r.awake = now; r.isReplacedBy(stranger) != want {
			t.Errorf("at %v it is replaced: %t", now, !want)
		}
	}
}

func TestANodeThatHearsAJoinedMajorityIgnoresALaterEra(t *testing.T) {
	for flags, want := range map[wire.Flags]error{wire.HasJoined: nil, 0: ErrDiverged} {
		r, stranger := besideALaterEra()
		r.awake = r.awake.Add(time.Hour)
		for _, voter := range []wire.NodeID{"a", "b"} {
			r.peers.Get(voter).Evidence.Hear(&wire.Report{Seq: 1, Flags: flags})
		}
		report := stranger.Apart.Report
		if r.meet(stranger, &report); !errors.Is(r.out.Halt, want) {
			t.Errorf("beside voters with flags %v, it halts with %v", flags, r.out.Halt)
		}
	}
}
