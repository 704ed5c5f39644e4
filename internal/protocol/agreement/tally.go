// Package agreement decides whether a node's data is fit to answer clients (R21).
//
// Nodes that have chosen the same log should have the same data. If a folder was altered, or Perch has
// a bug, they do not. So each node notes a hash of what came of every slot. Each renewal of its lease
// names a recent slot, and the voter answers with its own hash there: an outcome.
//
// A voter that took its state from another by a snapshot adds nothing to that one's word. So the
// package counts sources, and not voters. When a voter's result differs from this node's, one of
// three things follows:
//
//	a majority of sources has this node's result   this node goes on
//	a majority of sources has another              this node sets its data aside, and copies theirs
//	neither                                        this node votes, but refuses clients
//
// The last case is a dispute. Nothing that the nodes know can settle it: with the other side's folder
// altered instead, every message would be the same. So it lasts, through silence and restarts,
// until an operator has emptied or removed one side.
package agreement

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// After a difference, a node asks all voters about that slot for this long.
const doubtSpan = 2 * time.Second

// Voter is what a Tally needs to know of one voter, which may be its own node.
type Voter struct {
	Node  wire.NodeID
	Heard bool       // of late
	Empty bool       // its present process has no data
	Flags wire.Flags // of its last report
	Share share.Share
}

// Config is what a Tally asks its node for.
type Config struct {
	Self wire.NodeID

	// Voters appends the present voters to a slice.
	Voters func([]Voter) []Voter

	// Digest names the settled log through a slot, or returns zero: see package lineage.
	Digest func(wire.Slot) uint64

	// Source names the node that worked this node's state out: see wire.Checkpoint.
	Source func() wire.NodeID

	// Share is what the node stores.
	Share share.Share

	// Audited returns the latest hash of the keys and values that go with a share, and the slot as of which it was taken.
	Audited func(share.Share) (wire.Slot, uint64)

	// RestsOnCopy, if set, reports whether that hash has sums that count as no source: see store.Store.AuditRestsOnCopy.
	RestsOnCopy func(share.Share) bool

	// Interval is the time from any audit to the next routine one.
	Interval time.Duration

	Log *slog.Logger
}

// A Tally keeps one node's results, and counts the voters that have the same.
type Tally struct {
	cfg Config

	results  *results // nil while the node is empty
	settled  wire.Slot
	audits   audits
	verdicts map[wire.NodeID]*verdict
	voters   []Voter // as of the present call

	doubted    wire.Slot // the slot that all voters are being asked about
	doubtUntil awake.Time

	// disputes has one element at most for each voter. It is replaced, and never changed.
	disputes []wire.Dispute

	compared       bool // since the node started
	answers        bool // see Answers
	differences    uint64
	contradictions uint64
}

// verdict is how the results of a voter's present process have compared with this node's.
type verdict struct {
	outcome wire.Outcome // the latest that could be compared
	source  wire.NodeID  // of the state that it came of
	agrees  bool

	audit         wire.Outcome // from the same grant, so that source is its source too
	auditIsCopied bool         // if so, it has no source that could be named

	hasDiffered bool // in any outcome or audit
	isOutvoted  bool // a majority of sources has sided with this node since then

	settledAtAsk wire.Slot // this node's last slot, when it last asked for an outcome
}

// New returns the Tally of a node that has just started, with the disputes that it had saved.
func New(cfg Config, disputes []wire.Dispute) *Tally {
	return &Tally{cfg: cfg, verdicts: map[wire.NodeID]*verdict{}, disputes: disputes}
}

// StartOver forgets what came of the state that a checkpoint has just replaced.
func (t *Tally) StartOver() {
	t.results = new(results)
	t.audits = audits{}
	t.doubted = 0
	t.doubtUntil = 0
	clear(t.verdicts)
}

// Note takes what has come of the log through the slot that was settled last.
func (t *Tally) Note(slot wire.Slot, changes, stream uint64) {
	t.settled = slot
	t.results.note(slot, mix(changes, stream))
}

// Forget drops all that a peer has said, since another process now speaks under its name.
func (t *Tally) Forget(node wire.NodeID) {
	delete(t.verdicts, node)
	if t.disputeWith(node) >= 0 {
		t.audits.hurry() // It may have other data now.
	}
}

func (t *Tally) verdict(node wire.NodeID) *verdict {
	v := t.verdicts[node]
	if v == nil {
		v = new(verdict)
		t.verdicts[node] = v
	}
	return v
}

// OutcomeAt returns what came of this node's log through a slot, or zero if it cannot tell.
func (t *Tally) OutcomeAt(slot wire.Slot) wire.Outcome {
	if t.results == nil {
		return wire.Outcome{}
	}
	result, known := t.results.at(slot)
	digest := t.cfg.Digest(slot)
	if !known || digest == 0 {
		return wire.Outcome{}
	}
	return wire.Outcome{Slot: slot, Log: digest, Result: result}
}

// SlotToCompare returns the slot whose outcome a voter is asked for. That is the last which both have
// settled. After a difference it is the same for all voters, so that their answers can be matched.
func (t *Tally) SlotToCompare(voter wire.NodeID, released wire.Slot, now awake.Time) wire.Slot {
	if t.results == nil {
		return 0
	}
	if now < t.doubtUntil {
		return t.doubted
	}
	v := t.verdict(voter)
	slot := min(t.settled, released)
	if t.settled > v.settledAtAsk+sparseStep {
		slot -= slot % sparseStep // The log is moving fast.
	}
	v.settledAtAsk = t.settled
	return slot
}

// A Finding is what a node must do after a comparison.
type Finding uint8

const (
	// Nothing is the usual finding.
	Nothing Finding = iota

	// Outvoted means that a majority of sources has another result, so the node must set its data aside.
	Outvoted

	// Confirmed means that the node's copy counts as a source of its own from now on.
	Confirmed
)

// Compare takes a voter's answer to SlotToCompare.
func (t *Tally) Compare(from wire.NodeID, g *wire.Grant, now awake.Time) Finding {
	own := t.OutcomeAt(g.Outcome.Slot)
	if own.Slot == 0 || own.Log != g.Outcome.Log {
		return Nothing
	}
	t.voters = t.cfg.Voters(t.voters[:0])
	v := t.verdict(from)
	v.outcome = g.Outcome
	v.source = cmp.Or(g.Source, from)
	v.agrees = g.Outcome == own
	v.audit, v.auditIsCopied = g.Audit, g.AuditIsCopied

	finding := t.compareAudits(from)
	if !v.agrees && t.doubt(from, now) {
		finding = Outvoted
	}
	t.decide()
	return finding
}

// doubt follows up a voter's outcome that differs from this node's, and reports whether this node is outvoted.
func (t *Tally) doubt(from wire.NodeID, now awake.Time) bool {
	theirs := t.verdict(from).outcome
	t.open(wire.Dispute{Voter: from, Slot: theirs.Slot}, "the data has forked: a peer has another result from the same log")

	// Late answers must not prolong a doubt, since voters that have restarted may know only later slots.
	if now >= t.doubtUntil && theirs.Slot != t.doubted {
		t.doubted = theirs.Slot
		t.doubtUntil = now.Add(doubtSpan)
	}
	return t.isOutvotedBy(func(v *verdict) bool { return v.outcome == theirs })
}

// isOutvotedBy reports whether a majority of sources is against this node. They must be running and have joined,
// since this node will come back empty, and a restart from disks would then lack it (R14).
func (t *Tally) isOutvotedBy(against func(*verdict) bool) bool {
	return t.hasMajority(func(voter Voter) bool {
		if !voter.Heard || !voter.Flags.Has(wire.HasJoined) {
			return false
		}
		return against(t.verdict(voter.Node))
	})
}

// hasMajority reports whether the voters that meet a condition are a majority, if a voter and the copies
// of its state count as one. A copy agrees with its source even if that is wrong.
func (t *Tally) hasMajority(meets func(Voter) bool) bool {
	var sources []wire.NodeID
	for _, voter := range t.voters {
		source := t.verdict(voter.Node).source
		if meets(voter) && !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	return len(sources) > len(t.voters)/2
}

func (t *Tally) count(meets func(Voter) bool) (n int) {
	for _, voter := range t.voters {
		if meets(voter) {
			n++
		}
	}
	return n
}

func (t *Tally) agrees(voter Voter) bool { return t.verdict(voter.Node).agrees }

// Review takes account of voters that have been emptied or removed, or have fallen silent.
func (t *Tally) Review() {
	t.voters = t.cfg.Voters(t.voters[:0])
	t.decide()
}

func (t *Tally) decide() {
	t.endDisputes()
	if !t.compared {
		t.compared = t.hasCompared()
	}
	t.answers = t.compared && !t.IsDisputed() && !t.copiesDisputed()
}

// hasCompared reports whether a node that has just started has heard enough to answer. Copies may make up its
// majority, but then the one voter that knows better may be among those which have yet to speak.
func (t *Tally) hasCompared() bool {
	if t.hasMajority(t.agrees) {
		return true
	}
	awaited := t.count(func(voter Voter) bool {
		hasAnswered := t.verdict(voter.Node).outcome.Slot != 0
		return voter.Heard && voter.Flags.Has(wire.WholeDisk) && !hasAnswered
	})
	agreeing := t.count(func(voter Voter) bool {
		return voter.Flags.Has(wire.HasJoined) && t.agrees(voter) // Until then a restart may be waiting for more voters.
	})
	return awaited == 0 && agreeing > len(t.voters)/2
}

// copiesDisputed reports whether this node's state came from a voter that is in a dispute. A reader that has missed
// the audit would not see the difference for itself.
func (t *Tally) copiesDisputed() bool {
	return t.isCopy() && slices.ContainsFunc(t.voters, func(voter Voter) bool {
		return voter.Node == t.cfg.Source() && voter.Heard && voter.Flags.Has(wire.Disputed)
	})
}

// Answers reports whether the node may answer clients from its own data.
func (t *Tally) Answers() bool { return t.answers }

// Differs reports whether a peer's results have differed from this node's.
func (t *Tally) Differs(node wire.NodeID) bool {
	if v := t.verdicts[node]; v != nil && v.hasDiffered {
		return true
	}
	return t.disputeWith(node) >= 0
}

// Differences counts the processes whose results were found to differ from this node's.
func (t *Tally) Differences() uint64 { return t.differences }
