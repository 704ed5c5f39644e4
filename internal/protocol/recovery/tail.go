package recovery

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Tail describes a node's log well enough to plan a recovery. It holds no keys and no values,
// and is small however long the log is. It is never changed.
type Tail struct {
	Of     wire.Peer
	Ballot wire.Ballot    // at least as high as any that chose a slot of Log
	Log    wire.ChosenLog // what the node knows to be chosen
	Saved  wire.Slot      // a snapshot from the node would reach this far

	// These are set only if some member has a share. Trimmed is the last slot that its log no longer has.
	Share   share.Share `json:",omitzero"`
	Trimmed wire.Slot   `json:",omitempty"`

	// The membership as of the last chosen slot.
	Version uint64
	Members []wire.Member

	// Runs cover the slots that follow the chosen ones. Changes are the joins and changes of members among them.
	Runs    []Run
	Changes []Change

	// Hashes has eight bytes for each of those slots, as far as the last without an author. Only the earliest releases wrote such.
	Hashes []byte `json:",omitempty"`
}

// A Run is a stretch of slots that were accepted at one ballot, and have one author.
type Run struct {
	Last   wire.Slot
	Ballot wire.Ballot
	Author wire.Author
}

// A value tells what a slot holds from whatever else that slot might hold.
type value struct {
	author wire.Author
	hash   uint64 // only without an author
}

// A Change is an entry that may change who votes.
type Change struct {
	Slot    wire.Slot
	Join    *wire.Join         `json:",omitempty"`
	Members *wire.MemberChange `json:",omitempty"`
}

// Chosen is what a node's chosen slots have led to.
type Chosen struct {
	Log   wire.ChosenLog
	View  *roster.View
	Saved wire.Slot
	Share share.Share
}

// describe returns the tail of a log, as far as a slot. A commit that never started may give it other ballots: see opening.go.
func describe(self wire.Peer, log *paxos.Log, chosen Chosen, last wire.Slot, unstarted *wire.Commit) *Tail {
	t := &Tail{
		Of: self, Ballot: log.Ballot(), Log: chosen.Log, Saved: chosen.Saved, Share: chosen.Share,
		Version: chosen.View.Version, Members: chosen.View.Members,
	}
	for slot := log.Chosen() + 1; slot <= last; slot++ {
		e := log.At(slot)
		if paxos.IsVoid(e) {
			break
		}
		t.add(e, rankOf(e, unstarted))
	}
	return t
}

func (t *Tail) add(e *wire.Entry, ballot wire.Ballot) {
	if e.Join != nil || e.Members != nil {
		t.Changes = append(t.Changes, Change{Slot: e.Slot, Join: e.Join, Members: e.Members})
	}
	if e.Author == 0 {
		skipped := hashSize*int(e.Slot-t.Log.Through-1) - len(t.Hashes)
		t.Hashes = binary.BigEndian.AppendUint64(append(t.Hashes, make([]byte, skipped)...), hashOf(e))
	}
	if n := len(t.Runs); n > 0 {
		last := &t.Runs[n-1]
		if last.Ballot == ballot && last.Author == e.Author {
			last.Last = e.Slot
			return
		}
	}
	t.Runs = append(t.Runs, Run{Last: e.Slot, Ballot: ballot, Author: e.Author})
}

const hashSize = 8

func hashOf(e *wire.Entry) uint64 {
	words := []uint64{uint64(e.Origin), e.Seq, uint64(e.StopTime)}
	if j := e.Join; j != nil {
		words = append(words, uint64(j.Peer.Incarnation), uint64(j.Replaces), j.Before)
	}
	var text []byte
	for _, word := range words {
		text = binary.BigEndian.AppendUint64(text, word)
	}
	return xxh3.Hash(text)
}

// valueAt returns what a slot beyond the chosen ones holds, or false if the log is shorter.
func (t *Tail) valueAt(slot wire.Slot) (v value, ok bool) {
	run := t.at(slot)
	if run == nil {
		return v, false
	}
	v.author = run.Author
	if end := hashSize * int(slot-t.Log.Through); run.Author == 0 && end <= len(t.Hashes) {
		v.hash = binary.BigEndian.Uint64(t.Hashes[end-hashSize:])
	}
	return v, true
}

// at returns the run that has a slot beyond the chosen ones, or nil.
func (t *Tail) at(slot wire.Slot) *Run {
	i := sort.Search(len(t.Runs), func(i int) bool { return t.Runs[i].Last >= slot })
	if i == len(t.Runs) {
		return nil
	}
	return &t.Runs[i]
}

// changeAt returns what a slot does to the membership. For most slots that is a no-op.
func (t *Tail) changeAt(slot wire.Slot) *wire.Write {
	i := sort.Search(len(t.Changes), func(i int) bool { return t.Changes[i].Slot >= slot })
	if i == len(t.Changes) || t.Changes[i].Slot != slot {
		return &wire.Write{}
	}
	return &wire.Write{Join: t.Changes[i].Join, Members: t.Changes[i].Members}
}

// through returns the lineage of the log through a slot, chosen or not. It returns false if the log is shorter.
func (t *Tail) through(slot wire.Slot) (lineage.Lineage, bool) {
	log := lineage.Lineage(t.Log.Lineage)
	last := t.Log.Through
	for _, run := range t.Runs {
		if last >= slot {
			break
		}
		log = log.Extend(last+1, run.Author)
		last = run.Last
	}
	return log, last >= slot
}

// hasCommittedAgainst reports whether a node holds the plan of an era above a keeper's, which may contradict the keeper's chosen log.
func (t *Tail) hasCommittedAgainst(keeper *Tail) bool {
	author := lineage.AuthorOf(firstBallot(t.Log.Era))
	if t.Log.Era <= keeper.Log.Era || !slices.ContainsFunc(t.Runs, func(run Run) bool { return run.Author == author }) {
		return false
	}
	last := min(keeper.Log.Through, t.Runs[len(t.Runs)-1].Last)
	log, _ := t.through(last)
	return !log.Matches(keeper.Log.Lineage, last)
}

func (t *Tail) differs(other *Tail) bool { return Compare(t.Log, other.Log) == Differ }

// IsReplacedBy reports whether another log differs from this one, and is of a recovery that went on from it.
func (t *Tail) IsReplacedBy(other *Tail) bool {
	return t.differs(other) && WentOnFrom(other.Log, t.Log)
}

// A Sighting says that a process holds its name just after a slot, or asks for it in that slot.
type Sighting struct {
	wire.Peer
	Slot wire.Slot
}

// Sightings lists the members' processes as of the last chosen slot, and the joins beyond it.
func (t *Tail) Sightings() (all []Sighting) {
	for _, m := range t.Members {
		if m.Incarnation != 0 {
			all = append(all, Sighting{wire.Peer{Node: m.Node, Incarnation: m.Incarnation}, t.Log.Through})
		}
	}
	for _, c := range t.Changes {
		if c.Join != nil {
			all = append(all, Sighting{c.Join.Peer, c.Slot})
		}
	}
	return all
}
