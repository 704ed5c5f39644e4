package agreement

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// hoursOfAudits returns when a node asks for one in 20 days, if each takes so long.
func hoursOfAudits(isVoter bool, takes time.Duration) (hours []int) {
	var now, endsAt awake.Time
	var slot wire.Slot
	t := New(Config{Self: "a", Source: func() wire.NodeID { return "a" }, Interval: RoutineInterval, Audited: func(share.Share) (wire.Slot, uint64) {
		if now < endsAt {
			return 0, 0
		}
		return slot, 0
	}}, nil)
	t.StartOver()
	for hour := range 20 * 24 {
		if now = awake.Time(0).Add(time.Duration(hour) * time.Hour); t.WantsAudit(isVoter, now) {
			t.AskedForAudit(now)
			hours, slot, endsAt = append(hours, hour), slot+1, now.Add(takes)
			t.Note(slot, 0, 0)
			t.BeginAudit(slot, now)
		}
	}
	if t.audits.asked > 0 {
		return nil // A dispute would wait longer for its audit.
	}
	return hours
}

func TestRoutineAuditsComeDailyAndLetASlowOneEnd(t *testing.T) {
	for takes, want := range map[time.Duration][]int{time.Hour: {1, 25, 49}, 30 * time.Hour: {1, 31, 61}, 1000 * time.Hour: {1, 169, 337}} {
		if got := hoursOfAudits(true, takes); len(got) < 3 || !slices.Equal(got[:3], want) {
			t.Errorf("audits that take %v begin in the hours %v", takes, got)
		}
	}
	if got := hoursOfAudits(false, time.Hour); got != nil {
		t.Errorf("a reader asks in the hours %v", got)
	}
}

func startTally(part share.Share, audited func(share.Share) (wire.Slot, uint64)) *Tally {
	voters := func([]Voter) []Voter { return []Voter{{Node: "voter", Heard: true, Flags: wire.HasJoined}} }
	t := New(Config{
		Self: "a", Share: part, Voters: voters, Source: func() wire.NodeID { return "a" }, Digest: func(wire.Slot) uint64 { return 7 },
		Interval: RoutineInterval, Audited: audited, Log: slog.New(slog.DiscardHandler),
	}, nil)
	t.StartOver()
	t.Note(1, 0, 0)
	t.BeginAudit(1, 1)
	return t
}

func TestAShareIsComparedOnlyWithTheSameShare(t *testing.T) {
	half := share.Share{Part: 1, Of: 2}
	hashes := func(altered uint64) func(share.Share) (wire.Slot, uint64) {
		return func(part share.Share) (wire.Slot, uint64) { return 1, uint64(part.Of) + altered }
	}
	voter := startTally(share.Whole, hashes(0))
	finding := func(told share.Share, altered uint64) Finding {
		return startTally(half, hashes(altered)).Compare("voter", &wire.Grant{Outcome: voter.OutcomeAt(1), Audit: voter.AuditedFor(told)}, 1)
	}
	if finding(half, 0) != Nothing || finding(half, 100) != Outvoted {
		t.Error("a reader's share is not judged by the voter's hash of it")
	}
	if finding(share.Whole, 0) != Nothing || finding(share.Share{Part: 1, Of: 4}, 0) != Nothing {
		t.Error("a reader is outvoted by the hash of the share that it had before")
	}
}

// A keeper that is itself a copy hears from three voters. The sums of y's replica may have been copied from x's.
func TestAnAuditThatRestsOnACopyIsNoSource(t *testing.T) {
	hear := func(isCopied bool, hashes map[wire.NodeID]uint64) (*Tally, Finding) {
		keeper := startTally(share.Whole, func(share.Share) (wire.Slot, uint64) { return 1, 0 })
		keeper.cfg.Source = func() wire.NodeID { return "another" }
		keeper.cfg.Voters = func([]Voter) (voters []Voter) {
			for _, name := range []wire.NodeID{"x", "y", "z"} {
				voters = append(voters, Voter{Node: name, Heard: true, Flags: wire.HasJoined})
			}
			return voters
		}
		var last Finding
		for _, name := range []wire.NodeID{"z", "x", "y"} {
			voter := startTally(share.Whole, func(share.Share) (wire.Slot, uint64) { return 1, hashes[name] })
			last = keeper.Compare(name, &wire.Grant{Outcome: voter.OutcomeAt(1), Audit: voter.Audited(), AuditIsCopied: isCopied && name == "y"}, 1)
		}
		return keeper, last
	}
	for _, isCopied := range []bool{false, true} {
		if _, finding := hear(isCopied, map[wire.NodeID]uint64{"x": 9, "y": 9}); (finding == Outvoted) == isCopied {
			t.Errorf("y is a copy: %v, and against x and y the finding is %v", isCopied, finding)
		}
		if keeper, finding := hear(isCopied, map[wire.NodeID]uint64{"z": 9}); (finding == Confirmed) == isCopied || keeper.IsDisputed() != isCopied {
			t.Errorf("y is a copy: %v, and against z the finding is %v, with the disputes %v", isCopied, finding, keeper.Disputes())
		}
	}
	if _, finding := hear(true, nil); finding != Confirmed {
		t.Errorf("all agree, and the finding is %v", finding)
	}
}

func TestAContradictedInputBringsOneAudit(t *testing.T) {
	reader := startTally(share.Whole, func(share.Share) (wire.Slot, uint64) { return 1, 0 })
	reader.NoteContradictions(1, 2)
	if !reader.WantsAudit(false, 2) {
		t.Fatal("no audit is wanted")
	}
	reader.BeginAudit(1, 3)
	reader.NoteContradictions(1, 4)
	if reader.WantsAudit(false, 4) {
		t.Error("a second audit is wanted")
	}
}
