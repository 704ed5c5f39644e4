package leadership

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/health"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A View is all that an Adviser may know, at one instant. Times are on a clock that stands still while this node is paused.
type View struct {
	Now  awake.Time
	Self wire.Peer
	Lead wire.Lead

	Leader Node   // silent and blank if Lead names none
	Voters []Node // this node among them, if it votes

	Distances health.Distances
	Farthest  time.Duration // the longest round trip to a voter that counts as distance

	Chosen     wire.Slot     // the most that any node is known to have seen chosen
	ChoiceWait time.Duration // for how long the oldest slot has been waiting to be chosen here

	MajorityAt awake.Time // when a majority of voters was last heard
	DeafAt     awake.Time // when one had last been unheard for a while
}

// A Node is what this node knows of one voter.
type Node struct {
	wire.Peer
	Report *wire.Report

	Heard    awake.Time // when it last was, by any way
	Silent   bool
	Admitted bool // this node would renew its lease (R10)

	RoundTrip time.Duration

	// AnswerAge is how long ago this node sent the latest request that the voter has answered. It shows
	// late links at once, while a measured round trip waits for word from both ends.
	// AnswerDelay is how overdue its answers are, by the round trip that was last measured.
	AnswerAge, AnswerDelay time.Duration
}

func (n *Node) is(flags wire.Flags) bool { return n.Report.Flags.Has(flags) }

func (v *View) isSelf(n *Node) bool { return n.Node == v.Self.Node }

func (v *View) hasLeader() bool { return v.Lead.Leader.Node != "" }

// isRestart reports whether the ballot goes by the voters' disks (R14).
func (v *View) isRestart() bool { return v.Lead.Ballot.Quorum != wire.Joined }

// voter returns nil for any other node.
func (v *View) voter(name wire.NodeID) *Node {
	for i := range v.Voters {
		if v.Voters[i].Node == name {
			return &v.Voters[i]
		}
	}
	return nil
}

func (v *View) votes() bool { return v.voter(v.Self.Node) != nil }

func (v *View) majority() int { return len(v.Voters)/2 + 1 }

// count returns how many voters that are not silent meet a condition.
func (v *View) count(meets func(*Node) bool) (count int) {
	for i := range v.Voters {
		if n := &v.Voters[i]; !n.Silent && meets(n) {
			count++
		}
	}
	return count
}

func (v *View) hearsJoinedMajority() bool {
	return v.count(func(n *Node) bool { return n.is(wire.HasJoined) }) >= v.majority()
}

// nearestMajority returns the delay that a majority of voters keep within.
func (v *View) nearestMajority(delay func(*Node) time.Duration) time.Duration {
	if len(v.Voters) == 0 {
		return 0
	}
	delays := make([]time.Duration, 0, 16)
	for i := range v.Voters {
		delays = append(delays, delay(&v.Voters[i]))
	}
	slices.Sort(delays)
	return delays[v.majority()-1]
}

// GeneralDelay returns how overdue the answers of a majority of voters are. That much
// is the fault of this node or of the whole network, and no other leader would mend it.
func (v *View) GeneralDelay() time.Duration {
	return v.nearestMajority(func(n *Node) time.Duration { return n.AnswerDelay })
}

func (v *View) generalAge() time.Duration {
	return v.nearestMajority(func(n *Node) time.Duration { return n.AnswerAge })
}

func (v *View) majorityRoundTrip() time.Duration {
	return v.nearestMajority(func(n *Node) time.Duration { return n.RoundTrip })
}

// HearsMajority reports whether a node is a voter that is in touch with a majority of voters.
func (v *View) HearsMajority(name wire.NodeID) bool {
	n := v.voter(name)
	return n != nil && (v.hearsMajorityDirectly(n) || v.isSelf(n) || n.is(wire.Leased))
}

func (v *View) hearsMajorityDirectly(n *Node) bool {
	heard := 0
	for i := range v.Voters {
		if n.Report.Hears(v.Voters[i].Node) {
			heard++
		}
	}
	return heard >= v.majority()
}

// hearsRelay reports whether a voter hears another that hears a majority, and so can reach one by a detour (R11).
func (v *View) hearsRelay(n *Node) bool {
	return v.count(func(via *Node) bool { return via != n && n.Report.Hears(via.Node) && v.HearsMajority(via.Node) }) > 0
}
