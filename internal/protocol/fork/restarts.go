package fork

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/lease"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A restart from disks waits for no reader. If most of those disks were old, a reader that was away may have chosen slots
// that the restart has written over:
//
//	voters   ... Base | restart, joins, later writes
//	reader   ... Base | acknowledged writes
//
// The voters are a majority, but here the reader is right. So they stop until an operator accepts the loss.
//
// One reader's word can do that only in just this case. It must have been a member at a restart that this voter saw, and
// not have been seen to follow it. Its log must be this one up to that restart, and differ there. And the voters must be
// those of that day, since otherwise the reader may have followed an old disk that had missed the change.
//
// A reader that was added in the lost slots is no member here. But the voters have signed that change, and their own
// signatures count in place of its membership.

// Restarts are those that a voter has seen, and that some reader has yet to confirm. In a whole cluster there are none.
type Restarts struct {
	open []wire.Restart // oldest first; never changed in place

	// The latest ballot of a restart under which this process has seen slots chosen.
	ballot  wire.Ballot
	base    wire.Slot
	isNoted bool

	// These are for a reader.
	noted          wire.Slot
	notes          awake.Timer
	slotsAt        awake.Time // when it last saved any
	isWitnessUntil awake.Time
}

// noteInterval bounds both the extra syncs of a reader, and what a crash makes it forget.
const noteInterval = time.Second

// NewRestarts takes what a disk has.
func NewRestarts(saved []wire.Restart) Restarts { return Restarts{open: saved} }

// Open returns what must be saved.
func (rs *Restarts) Open() []wire.Restart { return rs.open }

// Equal reports whether an earlier result of Open still holds. Only a restart's readers ever change, and they only leave.
func (rs *Restarts) Equal(earlier []wire.Restart) bool {
	return slices.EqualFunc(rs.open, earlier, func(a, b wire.Restart) bool { return a.Slot == b.Slot && len(a.Unheard) == len(b.Unheard) })
}

// Record has a vote say that the open restarts are chosen. If a crash took that back, the voter might follow the
// reader's log while other voters kept the restart's. chosen is how far the log that is saved with the vote is chosen.
func (rs *Restarts) Record(vote *wire.Vote, chosen wire.Slot) {
	for _, restart := range rs.open {
		vote.Chosen = max(vote.Chosen, min(restart.Slot, chosen))
	}
}

// RecordAtReader has a reader's vote say how far its log is chosen. Its checkpoint is synced only now and then, so after a
// power cut it would take the slots that it has for mere proposals, and let a restart's overwrite them.
// While slots keep coming, the note goes with their save, so that none of them waits behind a sync of its own.
func (rs *Restarts) RecordAtReader(vote *wire.Vote, chosen wire.Slot, now awake.Time, savesSlots bool) {
	if savesSlots {
		rs.slotsAt = now
	}
	isFree := savesSlots || now >= rs.slotsAt.Add(noteInterval/2)
	if chosen > rs.noted && isFree && rs.notes.Due(now, noteInterval) {
		rs.noted = chosen
	}
	vote.Chosen = max(vote.Chosen, min(rs.noted, chosen))
}

// NoteChosen takes each slot that a voter sees chosen while it follows the ballot of a restart, with the members before that slot.
func (rs *Restarts) NoteChosen(ballot wire.Ballot, e *wire.Entry, members []wire.Member) {
	if ballot != rs.ballot {
		rs.ballot, rs.base, rs.isNoted = ballot, e.Slot-1, false
	}
	if rs.isNoted || e.Author != lineage.AuthorOf(ballot) {
		return
	}
	rs.isNoted = true
	restart := wire.Restart{Era: ballot.Era, Base: rs.base, Slot: e.Slot, Voters: roster.VotersOf(members)}
	for _, m := range members {
		if !m.Voter {
			restart.Unheard = append(restart.Unheard, m.Node)
		}
	}
	if len(restart.Unheard) > 0 {
		rs.open = append(slices.Clip(rs.open), restart)
	}
}

// Review forgets the readers that follow a restart, and the restarts that nothing can contradict any more.
// logOf returns what a node last said of its log. kept is the operator's last choice, or nil.
func (rs *Restarts) Review(own Log, logOf func(wire.NodeID) wire.ChosenLog, kept *wire.Fork) {
	var open []wire.Restart
	for _, restart := range rs.open {
		restart.Unheard = slices.DeleteFunc(slices.Clone(restart.Unheard), func(reader wire.NodeID) bool {
			_, isMember := own.View.Member(reader)
			return !isMember || own.Shares(logOf(reader), restart.Slot)
		})
		if len(restart.Unheard) > 0 && own.mayHaveLost(&restart, kept) {
			open = append(open, restart)
		}
	}
	rs.open = open
}

// Judge returns why this voter must stop, if a peer's log shows that a restart has lost chosen slots.
func (rs *Restarts) Judge(own Log, peer wire.NodeID, other wire.ChosenLog, kept *wire.Fork) *wire.Stop {
	for _, restart := range rs.open {
		if own.partsAt(&restart, other) && slices.Contains(restart.Unheard, peer) && own.mayHaveLost(&restart, kept) {
			return &wire.Stop{Undecided: own.forkAt(&restart)}
		}
	}
	return nil
}

// JudgeSigned is Judge for a peer that has shown this voter a signature of its own folder, which its log lacks. voters are the peer's.
func (rs *Restarts) JudgeSigned(own Log, peer wire.NodeID, other wire.ChosenLog, voters []wire.NodeID, kept *wire.Fork) *wire.Stop {
	ownRun, hasParted := firstRunOutside(own.Lineage, other.Lineage)
	if !hasParted || slices.Contains(voters, peer) {
		return nil
	}
	restart := wire.Restart{Era: own.Era, Base: ownRun.First - 1, Slot: ownRun.First, Voters: voters, Unheard: []wire.NodeID{peer}}
	if theirs, ok := firstRunOutside(other.Lineage, own.Lineage); ok {
		restart.Base = min(restart.Base, theirs.First-1)
	}
	shown := Restarts{open: []wire.Restart{restart}}
	stop := shown.Judge(own, peer, other, kept)
	if stop != nil {
		rs.open = append(slices.Clip(rs.open), restart) // for Record
	}
	return stop
}

func firstRunOutside(runs, others lineage.Lineage) (wire.Run, bool) {
	for _, run := range runs {
		if !others.HasDropped(run.First) && !runs.HasDropped(run.First-1) && !slices.Contains(others, run) {
			return run, true
		}
	}
	return wire.Run{}, false
}

// HasGivenUp reports whether an operator has kept this log, and accepted the loss of what another has in place of its restart.
func (l Log) HasGivenUp(other wire.ChosenLog, kept *wire.Fork) bool {
	isKept := isLossAtRestart(kept) && l.SideOf(kept) != 0
	return isKept && l.Era == other.Era && l.Differ(other, l.ChosenLog) && Log{ChosenLog: other}.SideOf(kept) == 0
}

// NoteStop takes a peer's Stop, and the peer's log.
func (rs *Restarts) NoteStop(stop *wire.Stop, own Log, other wire.ChosenLog, now awake.Time) {
	if isLossAtRestart(stop.Undecided) && own.IsRival(other) {
		rs.isWitnessUntil = now.Add(lease.Longest)
	}
}

// IsWitness reports whether the voters are stopped for slots that this reader has.
func (rs *Restarts) IsWitness(now awake.Time) bool { return now < rs.isWitnessUntil }

// partsAt reports whether another log is this one up to a restart, and has chosen something else in its place.
func (l Log) partsAt(restart *wire.Restart, other wire.ChosenLog) bool {
	if l.Era != other.Era || l.Through < restart.Slot || other.Through <= restart.Base {
		return false
	}
	isSameBefore := lineage.Lineage(l.Lineage).Matches(other.Lineage, restart.Base)
	return isSameBefore && lineage.Differ(l.ChosenLog, other, min(restart.Slot, other.Through))
}

// mayHaveLost reports whether a reader could still show a loss at a restart, which no operator has accepted.
func (l Log) mayHaveLost(restart *wire.Restart, kept *wire.Fork) bool {
	hasDropped := lineage.Lineage(l.Lineage).HasDropped(restart.Base)
	hasSameVoters := slices.Equal(restart.Voters, roster.VotersOf(l.View.Members))
	isAccepted := l.Era != restart.Era || l.Through >= restart.Slot && kept.Settles(l.forkAt(restart))
	return !hasDropped && hasSameVoters && !isAccepted
}

// forkAt names the voters' side by the run that a restart began. The other side has no name: it cannot go on,
// and is the same whichever reader shows it.
func (l Log) forkAt(restart *wire.Restart) *wire.Fork {
	return &wire.Fork{Sides: [2]uint64{0, l.Digest(restart.Slot)}}
}

func isLossAtRestart(f *wire.Fork) bool { return f != nil && f.Sides[0] == 0 }
