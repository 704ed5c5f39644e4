package recovery

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A stage is a founder's work of getting the plan's log.
//
// Slots through Base are chosen, so they go straight into its own log, as does a snapshot. The disk stays whole,
// and loses no vote that matters. The slots after Base wait in memory until the commit.
type stage struct {
	plan *Plan
	Founder
	log *paxos.Log

	fetched []wire.Entry // those after Holds
	bytes   int64
	fetcher fetcher

	supplier wire.NodeID // of the slots through Base
	trimmed  bool        // it no longer has the next one
}

func (s *Seal) beginStage(plan *Plan) error {
	if plan == nil || !s.fits(plan) {
		return errors.New("the plan was not made for this node's log")
	}
	s.part.stage = &stage{plan: plan, Founder: *plan.founder(s.self.Node), log: s.log, supplier: cmp.Or(plan.Archive, plan.Keeper)}
	return nil
}

// fits reports whether a plan can be carried out here. It cannot tell whether the plan is right.
func (s *Seal) fits(plan *Plan) bool {
	own := plan.founder(s.self.Node)
	if own == nil || own.Peer != s.self || plan.Ballot.Era >= s.attempt {
		return false
	}
	if !slices.IsSorted([]wire.Slot{s.log.Chosen(), plan.Base, own.Holds, plan.Last}) {
		return false
	}
	usesOwnLog := own.Lacks == Nothing || own.Holds > plan.Base
	return !usesOwnLog || own.Holds <= s.log.Highest()
}

func (st *stage) isBehind() bool { return st.Lacks != Nothing && st.log.Chosen() < st.plan.Base }

// next returns from whom the founder needs which slots now.
func (st *stage) next() (from wire.NodeID, after, through wire.Slot) {
	if st.isBehind() {
		return st.supplier, st.log.Chosen(), st.plan.Base
	}
	return st.plan.Source, st.Holds + wire.Slot(len(st.fetched)), st.plan.Last
}

func (st *stage) lacks() wire.Slot {
	_, after, through := st.next()
	if st.isBehind() {
		return through - after + st.plan.Last - st.Holds
	}
	return through - after
}

func (st *stage) isComplete() bool { return st.lacks() == 0 }

// entries returns the plan's log from the founder's first slot that is not chosen, through Last.
func (st *stage) entries() []wire.Entry {
	var entries []wire.Entry
	for slot := st.log.Chosen() + 1; slot <= st.Holds; slot++ {
		entries = append(entries, *st.log.At(slot))
	}
	return append(entries, st.fetched...)
}

// staging returns the stage, unless there is none or it is complete.
func (s *Seal) staging() *stage {
	if s.step() != Staging {
		return nil
	}
	return s.part.stage
}

// NeedsSnapshot reports whether the log alone cannot bring this founder to the plan's Base.
func (s *Seal) NeedsSnapshot() bool {
	st := s.staging()
	return st != nil && st.isBehind() && (st.trimmed || st.Lacks == Snapshot)
}

// SnapshotSource returns the peer from which this founder should fetch a snapshot, if it needs one. It keeps to the
// source that it has, if that offers one. Snapshots are not relayed, so the keeper's may be out of reach.
func (s *Seal) SnapshotSource(present wire.NodeID, offers func(wire.NodeID) bool) wire.NodeID {
	if !s.NeedsSnapshot() {
		return ""
	}
	plan := s.part.stage.plan
	candidates := []wire.NodeID{present, plan.Keeper}
	for _, f := range plan.Founders {
		candidates = append(candidates, f.Node)
	}
	for _, node := range candidates {
		if s.MayCopy(node) && offers(node) {
			return node
		}
	}
	return plan.Keeper
}

// MayCopy reports whether a frozen process could use a snapshot from a peer. It may have begun to fetch
// one before the seal. Only a founder's chosen log is known to be a start of the plan's.
func (s *Seal) MayCopy(from wire.NodeID) bool {
	st := s.staging()
	if st == nil || !st.isBehind() {
		return false
	}
	source := st.plan.founder(from)
	return source != nil && source.Lacks != Snapshot
}

// MayInstall reports whether a frozen process may take a snapshot that has come from a peer.
func (s *Seal) MayInstall(c *wire.Checkpoint, from wire.NodeID) bool {
	return s.MayCopy(from) && c.Slot <= s.part.stage.plan.Base && c.Ballot.Era < s.attempt
}

// MustKeepData reports whether the node's data may have writes that a snapshot would destroy.
func (s *Seal) MustKeepData() bool {
	st := s.staging()
	return st != nil && st.Lacks == Snapshot
}

// Installing takes a snapshot for which MayInstall holds. The rest of the log follows it.
func (s *Seal) Installing(c *wire.Checkpoint, from wire.NodeID) {
	st := s.part.stage
	st.supplier = cmp.Or(st.plan.Archive, st.plan.Keeper)
	if st.plan.founder(from).Lacks == Nothing {
		st.supplier = from // It has kept the log after its snapshot, which the keeper may have trimmed.
	}
	st.Lacks = Slots
	st.trimmed = false
	s.raiseBallot(c.Ballot)
}

// raiseBallot keeps a node's ballot as high as any that chose its slots: see paxos.Log.
func (s *Seal) raiseBallot(ballot wire.Ballot) {
	if s.part.stage.LeavesEra {
		ballot = wire.Ballot{Era: s.attempt, Round: 1}
	}
	if ballot.Compare(s.log.Ballot()) > 0 {
		s.host.Adopt(ballot)
	}
}

// Fetch asks for the next part of the plan, if that is due. The host calls it whenever it has room for more.
// It returns the peer that this founder waits for, if any, and for how long that has sent nothing.
func (s *Seal) Fetch(now awake.Time) (source wire.NodeID, waited time.Duration) {
	st := s.staging()
	if st == nil || s.NeedsSnapshot() {
		return "", 0
	}
	from, after, through := st.next()
	if request := st.fetcher.request(now, after, through); request != nil {
		request.Attempt = s.attempt
		s.host.Send(from, request)
	}
	return from, now.Sub(st.fetcher.heardAt)
}

// OnPage takes an answer to Fetch.
func (s *Seal) OnPage(from wire.Peer, page *wire.Page, now awake.Time) {
	st := s.staging()
	if st == nil || page.Attempt != s.attempt || !slices.Contains(s.part.founders, from) {
		return
	}
	for i := range page.Entries {
		e := &page.Entries[i]
		source, after, through := st.next()
		if source != from.Node || e.Slot != after+1 || e.Slot > through || st.Lacks == Snapshot {
			continue
		}
		st.bytes += int64(e.Size())
		if st.isBehind() {
			s.learn(e)
		} else {
			st.fetched = append(st.fetched, *e)
		}
	}
	st.hearEnd(page, now)
}

// hearEnd notes whether a burst has ended for want of a slot. A snapshot may have brought that slot meanwhile.
func (st *stage) hearEnd(page *wire.Page, now awake.Time) {
	_, after, _ := st.next()
	if st.fetcher.hear(page, now) && page.Trimmed && st.fetcher.after == after {
		st.trimmed = true
	}
}

// learn takes the slot after the chosen ones, which is known to be chosen.
func (s *Seal) learn(e *wire.Entry) {
	s.raiseBallot(s.part.stage.plan.Ballot)
	s.log.Overrule(e)
	s.host.Accept(e)
	s.host.Choose(e.Slot)
	s.chosen = e.Slot // The entry has this node's ballot, and must not pass for a proposal after a restart.
}

// OnFetch answers another founder. A frozen process's log keeps the values that its Tail described.
func (s *Seal) OnFetch(from wire.Peer, request *wire.Fetch) {
	p := s.part
	if p == nil || p.committed || request.Attempt != s.attempt || !slices.Contains(p.founders, from) {
		return
	}
	for _, page := range p.server.answer(from.Node, request, s.read) {
		s.host.Send(from.Node, page)
	}
}

// read returns about so many bytes of the entries in (after, through], or none if the first is not here.
func (s *Seal) read(after, through wire.Slot, bytes int) []wire.Entry {
	through = min(through, s.log.Highest())
	if after >= through {
		return nil
	}
	if after >= s.log.Base() {
		return s.log.Slice(after, through, bytes)
	}
	entries := s.host.Archived(after+1, bytes)
	return entries[:min(wire.Slot(len(entries)), min(through, s.log.Base())-after)]
}
