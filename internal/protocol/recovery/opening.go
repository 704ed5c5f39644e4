package recovery

import (
	"slices"
	"sort"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// An era's opening is the no-op and the Joins that end its plan. If the attempt ran on an old disk, the
// opening may lie in slots where an absent voter has acknowledged writes, and its ballot outranks theirs:
//
//	slot                 7  8      9
//	founders             a  no-op  Join      committed, and never started
//	the absent voter     a  write
//
// An opening is chosen only by a start, and the first founder to start is a voter that has saved that. So a
// later attempt that includes every such voter needs no vote for an opening. If it was chosen, a founder
// says so. The tails of that attempt leave it out, and the write is found.
//
// The attempt may also have taken over a proposal for the write's slot, which was never chosen. Its commit gave that a
// ballot above the write's. So a founder saves the ballots at which the plan found its slots, and where a tail leaves
// the opening out, it gives those. Each is the highest that the plan counted there, so a chosen value keeps its rank.

// openings finds the openings with which a log ends.
type openings struct {
	author wire.Author // of the last entry
	count  wire.Slot   // of the entries at the end that belong to one
}

// add takes the log's next entry. An era's first author writes its opening, and nothing else.
func (o *openings) add(e *wire.Entry) {
	isNoOp := e.Origin == 0 && e.Join == nil && e.Members == nil
	begins := isNoOp && e.Author.Era() != o.author.Era()
	goesOn := o.count > 0 && e.Author == o.author && e.Join != nil
	o.author = e.Author
	if e.Ballot == firstBallot(e.Ballot.Era) && (begins || goesOn) {
		o.count++
	} else {
		o.count = 0
	}
}

// WithoutOpenings returns a stopped node's entries without the openings at their end, unless those are known to be chosen.
// The lineage is that of the slots before the entries.
func WithoutOpenings(entries []wire.Entry, before lineage.Lineage, chosen wire.Slot) []wire.Entry {
	if len(entries) == 0 {
		return entries
	}
	found := openings{author: before.Author(entries[0].Slot - 1)}
	end := 0
	for ; end < len(entries) && !paxos.IsVoid(&entries[end]); end++ {
		found.add(&entries[end])
	}
	end -= int(found.count)
	if found.count == 0 || entries[end].Slot <= chosen {
		return entries
	}
	return entries[:end]
}

// lastVote returns the last slot that this node's tail must describe to an attempt with the given founders.
// If that leaves out an opening, it also returns the commit whose ranks the tail gives, if the folder has one.
func (s *Seal) lastVote(founders []wire.Peer, chosen Chosen) (wire.Slot, *wire.Commit) {
	isAbsent := func(node wire.NodeID) bool {
		return !slices.ContainsFunc(founders, func(f wire.Peer) bool { return f.Node == node })
	}
	view := chosen.View
	voters := roster.VotersOf(view.Members)
	last := s.log.Chosen()
	found := openings{author: lineage.Lineage(chosen.Log.Lineage).Author(last)}
	for ; last < s.log.Highest() && !paxos.IsVoid(s.log.At(last+1)); last++ {
		e := s.log.At(last + 1)
		found.add(e)
		if next := view.WithMembership(&e.Write); next != view {
			view = next
			voters = append(voters, roster.VotersOf(view.Members)...)
		}
	}
	if found.count == 0 {
		return last, nil
	}
	if !slices.ContainsFunc(voters, isAbsent) {
		return last - found.count, s.committed
	}
	// A folder that committed the last opening itself knows which voters could have started it.
	if c := s.committed; c != nil && last == c.End && s.log.At(last).Ballot == firstBallot(c.Attempt) {
		if !slices.ContainsFunc(c.Starters, isAbsent) {
			return c.Last, c
		}
	}
	return last, nil
}

// rankOf returns the ballot that an entry had before a commit took it over. The commit may be nil.
func rankOf(e *wire.Entry, c *wire.Commit) wire.Ballot {
	if c == nil || e.Ballot != firstBallot(c.Attempt) {
		return e.Ballot
	}
	if i := sort.Search(len(c.Ranks), func(i int) bool { return c.Ranks[i].Last >= e.Slot }); i < len(c.Ranks) {
		return c.Ranks[i].Ballot
	}
	return e.Ballot
}

// LastCommit returns this folder's, or nil. It must be saved no later than that commit's entries.
func (s *Seal) LastCommit() *wire.Commit { return s.committed }

// Recall takes the commit that the disk has.
func (s *Seal) Recall(c *wire.Commit) { s.committed = c }
