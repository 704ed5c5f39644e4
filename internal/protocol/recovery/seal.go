package recovery

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A Step is how far a founder has got in an attempt, or how far an order tells it to go.
type Step uint8

// The steps, in order. A founder is at one of those that end in -ing while it waits for its disk or a peer.
const (
	None Step = iota
	Sealing
	Sealed
	Staging
	Staged
	Committing
	Committed
	Started
)

func (s Step) String() string {
	names := []string{"not sealed", "sealing", "sealed", "staging", "staged", "committing", "committed", "started"}
	return names[min(int(s), len(names)-1)]
}

// HasBegun reports whether a founder at step s needs no order to reach another.
func (s Step) HasBegun(goal Step) bool {
	if goal == Started {
		return s == Started
	}
	return s+1 >= goal
}

// An Order tells a founder to reach a step. It may be lost, repeated or late.
type Order struct {
	Step    Step
	Attempt wire.Era

	Founders []wire.Peer `json:",omitempty"` // to seal
	Plan     *Plan       `json:",omitempty"` // to stage
}

// Host is the rest of a node, as its Seal needs it.
type Host interface {
	// Chosen describes the chosen log.
	Chosen() Chosen

	// Freeze makes the process stop leading and give up its lease.
	Freeze()

	// Adopt moves to a higher ballot of any era, which has no leader.
	Adopt(wire.Ballot)

	// Accept takes the slot after the last one received.
	Accept(*wire.Entry)

	// Choose takes the slots through one for chosen.
	Choose(through wire.Slot)

	// Resume is Choose for a process that is no longer frozen, and the slots that hold some joins.
	Resume(joins []wire.Join, through wire.Slot)

	Send(to wire.NodeID, body wire.Body)

	// Archived returns about so many bytes of the entries that have left memory, from a slot on, or none if that is trimmed.
	Archived(from wire.Slot, bytes int) []wire.Entry
}

// A Seal is one node's part in recoveries.
//
// An order seals two things. The process is frozen: it takes no part in its era again, whatever becomes of
// the attempt. The folder is sealed: a later process on it counts in no restart from disks. The attempt may have been
// committed elsewhere, and this folder may be the only good one that knows.
//
// The folder's seal is lifted when the attempt or a later one is known to have started, or when a later process has
// joined. That Join was chosen by a majority which still votes, so some founder never staged.
// A frozen process's own Join shows nothing, as it may have been chosen before the seal.
type Seal struct {
	self wire.Peer
	log  *paxos.Log
	host Host

	attempt wire.Era  // the highest that has sealed this folder
	sealed  bool      // the folder still is
	chosen  wire.Slot // see wire.Vote.Chosen
	started wire.Era  // the era whose start that slot shows
	saved   wire.Vote // what a restart would find

	part      *part        // nil unless this process is frozen
	committed *wire.Commit // the last of this folder: see opening.go

	described *Tail // the latest, which Describe uses again
	logState  [3]wire.Slot
}

// part is a frozen process's share in the attempt that last sealed it. It is not saved: a process
// that ends takes its attempt with it.
type part struct {
	founders []wire.Peer
	tail     *Tail // as of the seal
	stage    *stage
	server   server

	committed bool
	starting  bool  // it starts once its disk says that the plan is chosen
	bypassed  spell // see IsBypassed
}

// NewSeal returns the Seal of a process that has just started.
func NewSeal(self wire.Peer, log *paxos.Log, vote wire.Vote, host Host) *Seal {
	return &Seal{self: self, log: log, host: host, attempt: vote.Attempt, sealed: vote.Sealed, chosen: vote.Chosen, saved: vote}
}

// IsFrozen reports whether this process may not vote, lead, grant or join.
func (s *Seal) IsFrozen() bool { return s.part != nil }

// IsVoting reports whether a message is one that a frozen process must drop.
func IsVoting(body wire.Body) bool {
	switch body.(type) {
	case *wire.Promise, *wire.Append, *wire.Submit:
		return true
	}
	return false
}

// IsSealed reports whether the folder counts in no restart.
func (s *Seal) IsSealed() bool { return s.sealed }

// Record adds to a vote what the disk must remember of recoveries.
func (s *Seal) Record(v *wire.Vote) {
	if era := s.log.Ballot().Era; era != s.started && HasStarted(s.host.Chosen().Log) {
		s.started = era
		s.chosen = s.log.Chosen()
	}
	v.Attempt = s.attempt
	v.Sealed = s.sealed
	v.Chosen = s.chosen
}

// Saved notes that a vote is on disk, with the entries that were received before it.
func (s *Seal) Saved(v wire.Vote) {
	s.saved = v
	if s.IsFrozen() && s.part.starting && v.Chosen >= s.chosen {
		s.start()
	}
}

// MayWitness reports whether this process's reports may count toward a release. After a recovery they do only once
// the node would know, after a power cut, that its era has started. Every later majority then has such a node.
// Otherwise the next recovery could prefer a longer log that this one has lost.
func (s *Seal) MayWitness() bool {
	return !s.IsFrozen() && s.started == s.log.Ballot().Era && s.saved.Chosen >= s.chosen
}

func (s *Seal) step() Step {
	p := s.part
	switch {
	case p == nil:
		return None
	case p.committed && s.saved.Promised.Compare(firstBallot(s.attempt)) >= 0:
		return Committed
	case p.committed:
		return Committing
	case p.stage != nil && p.stage.isComplete():
		return Staged
	case p.stage != nil:
		return Staging
	case s.saved.Attempt == s.attempt:
		return Sealed
	}
	return Sealing
}

// Obey carries out an order for this process, unless it has done so already.
func (s *Seal) Obey(o Order) error {
	ours := s.IsFrozen() && o.Attempt == s.attempt
	switch {
	case ours && s.step().HasBegun(o.Step):
		return nil
	case o.Step == Sealed:
		return s.seal(o)
	case !ours:
		return errors.New("this process is not sealed for that attempt")
	case o.Step == Staged && s.step() == Sealed:
		return s.beginStage(o.Plan)
	case o.Step == Committed && s.step() == Staged:
		return s.commit()
	case o.Step == Started && s.step() == Committed:
		s.beginStart()
		return nil
	}
	return fmt.Errorf("this node is only %v", s.step())
}

func (s *Seal) seal(o Order) error {
	if o.Attempt <= max(s.attempt, s.log.Ballot().Era) {
		return errors.New("this node knows of a later attempt")
	}
	if !slices.Contains(o.Founders, s.self) {
		return errors.New("the attempt does not name this process")
	}
	s.attempt = o.Attempt
	s.sealed = true
	s.chosen = s.log.Chosen()
	chosen := s.host.Chosen()
	last, unstarted := s.lastVote(o.Founders, chosen)
	s.part = &part{founders: o.Founders, tail: s.describe(chosen, last, unstarted)}
	s.host.Freeze()
	return nil
}

// firstBallot is the ballot at which all founders accept the plan. It has no owner, so they go on to name a leader.
// The round below it is for Founder.LeavesEra.
func firstBallot(era wire.Era) wire.Ballot { return wire.Ballot{Era: era, Round: 2} }

// commit changes the log within one call, so one save holds the new era and all of its entries.
func (s *Seal) commit() error {
	ballot := firstBallot(s.attempt)
	if ballot.Compare(s.log.Ballot()) <= 0 {
		return errors.New("this node has entered a later era")
	}
	stage := s.part.stage
	entries := append(stage.entries(), stage.plan.ownEntries(ballot)...)
	s.host.Adopt(ballot)
	for i := range entries {
		s.host.Accept(&entries[i])
	}
	s.part.committed = true
	starters, _ := stage.plan.Attendance()
	s.committed = &wire.Commit{Attempt: s.attempt, Last: stage.plan.Last, End: stage.plan.end(), Starters: starters, Ranks: stage.plan.Ranks}
	stage.fetched = nil
	return nil
}

// beginStart has a voter save that the plan is chosen, before any node can hear so: see opening.go.
// Any other founder starts when it hears of one that has.
func (s *Seal) beginStart() {
	plan := s.part.stage.plan
	if slices.Contains(plan.Voters, s.self.Node) {
		s.part.starting = true
		s.chosen = plan.end()
	}
}

func (s *Seal) start() {
	plan := s.part.stage.plan
	s.sealed = false
	s.part = nil
	s.host.Resume(plan.Joins, plan.end())
}

// HearOf takes the chosen log of a peer in this node's era. It lifts the seal if that era has started, and
// is the attempt's or a later one. The era's plan then has all that the attempt's could have had.
func (s *Seal) HearOf(log wire.ChosenLog) {
	era := s.log.Ballot().Era
	if !s.sealed || log.Era != era || era < s.attempt || !HasStarted(log) {
		return
	}
	if s.IsFrozen() && s.part.committed && era == s.attempt {
		s.start()
		return
	}
	s.sealed = false
	s.part = nil
}

// Joined lifts the seal of a folder whose process has caught up past its Join. A frozen process never calls it.
func (s *Seal) Joined() { s.sealed = false }

// IsBypassed reports whether a frozen process's era has gone on without it, given whether that
// seems so now. The attempt has then failed, and only a new process can take this one's place.
func (s *Seal) IsBypassed(eraGoesOn bool, now awake.Time) bool {
	s.part.bypassed.note(eraGoesOn, now)
	return s.part.bypassed.outlastsALease()
}

// Status is what a node tells the command.
type Status struct {
	Attempt wire.Era `json:"attempt,string"` // the highest that has sealed the folder
	Sealed  bool     `json:"sealed"`

	// These are set while the process is frozen.
	Step     Step        `json:"step,omitempty"`
	Founders []wire.Peer `json:"founders,omitempty"`
	Lacks    wire.Slot   `json:"lacks,omitempty"`   // slots that it has yet to fetch
	Fetched  int64       `json:"fetched,omitempty"` // bytes, of the log and of snapshots

	// Tail is as of the seal. Before that it is the present one, or nil while a majority runs.
	Tail *Tail `json:"tail,omitempty"`
}

// Status describes the node. Unless it is frozen, the tail is only worked out if asked for.
func (s *Seal) Status(withTail bool) Status {
	status := Status{Attempt: s.attempt, Sealed: s.sealed, Step: s.step()}
	p := s.part
	if p == nil {
		if withTail {
			status.Tail = s.presentTail()
		}
		return status
	}
	status.Founders = p.founders
	status.Tail = p.tail
	if p.stage != nil && !p.committed {
		status.Lacks = p.stage.lacks()
		status.Fetched = p.stage.bytes
	}
	return status
}

// describe also finds where the log begins, if the plan may need that.
func (s *Seal) describe(chosen Chosen, last wire.Slot, unstarted *wire.Commit) *Tail {
	t := describe(s.self, s.log, chosen, last, unstarted)
	if chosen.View.UsesShares() {
		t.Trimmed = wire.Slot(sort.Search(int(s.log.Base()), func(slot int) bool { return len(s.host.Archived(wire.Slot(slot)+1, 1)) > 0 }))
	}
	return t
}

// presentTail goes through the log only when that has changed.
func (s *Seal) presentTail() *Tail {
	chosen := s.host.Chosen()
	state := [...]wire.Slot{s.log.Chosen(), s.log.Received(), chosen.Saved}
	if s.described == nil || s.described.Ballot != s.log.Ballot() || state != s.logState {
		s.described = s.describe(chosen, s.log.Highest(), nil)
		s.logState = state
	}
	return s.described
}
