package replica

import (
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// Eras keep apart the logs that a forced recovery may have forked (R14).
//
// With good disks a forced recovery is plain Paxos: a majority promises, and the new
// leader finds every chosen write. With an old disk it may choose other values for
// slots that an absent node has already applied. No node can tell which case it is in.
// So every forced ballot starts an era, which is known to share its parent's log only
// through the slot Kept:
//
//	parent  ----------------+--------   nodes here may hold what the era lacks
//	                   Kept  \
//	era                       +-------
//
// Nodes in different eras are "apart". They exchange reports, but no votes, grants or
// log. They come together again in one of three ways:
//
//   - A node whose chosen slots are all in the other era's log follows it: see mayFollow.
//   - A recovery that proposed nothing is undone. The old era raises its ballot above the
//     attempt's, and the nodes of the attempt follow it back: see overtake.
//   - A node that can do neither keeps its data and waits. It sets the data aside only
//     when a running majority has replaced it under a higher ballot: see prevails.
//
// A node only ever moves to a higher ballot, so with good disks all of this is as safe
// as Paxos, however many recoveries start, fail or overlap.

// apart is what a node knows of a peer in another era.
type apart struct {
	report wire.Report
	since  time.Duration // when the peer was first heard at its present ballot, on the awake clock
}

func (a *apart) ballot() wire.Ballot { return a.report.Lead.Ballot }

func (r *Replica) inEraOf(b wire.Ballot) bool { return r.lead.Ballot.Era.SameLog(b.Era) }

// exists reports whether a ballot's era is more than an attempt, going by a node that
// has seen the given slot chosen under it.
func exists(b wire.Ballot, chosen wire.Slot) bool {
	return b.Quorum != wire.Forced || chosen > b.Kept
}

// ancestry has one ballot of each era that a node has heard of, by the era's tag. An era
// that is missing only makes two logs seem further apart than they are.
type ancestry map[wire.Tag]wire.Ballot

func (a ancestry) note(b wire.Ballot) {
	if b.Era.Tag() != 0 {
		a[b.Era.Tag()] = b
	}
}

// upgraded returns what is on a disk with the eras of the first release renamed. All that is
// read from a disk or a snapshot passes through here, or through upgradedCheckpoint.
func (b Boot) upgraded() Boot {
	b.Vote.Promised.Era = b.Vote.Promised.Era.Upgraded()
	if b.Checkpoint != nil {
		b.Checkpoint = upgradedCheckpoint(b.Checkpoint)
	}
	for i := range b.Entries {
		ballot := &b.Entries[i].Ballot
		ballot.Era = ballot.Era.Upgraded()
	}
	return b
}

func upgradedCheckpoint(c *wire.Checkpoint) *wire.Checkpoint {
	upgraded := *c
	upgraded.Ballot.Era = c.Ballot.Era.Upgraded()
	return &upgraded
}

// recall returns the ancestry that a disk shows.
func recall(boot Boot) ancestry {
	a := ancestry{}
	a.note(boot.Vote.Promised)
	if boot.Checkpoint != nil {
		a.note(boot.Checkpoint.Ballot)
	}
	for i := range boot.Entries {
		a.note(boot.Entries[i].Ballot)
	}
	return a
}

// source returns the oldest era known to have the same log as b's through a slot. Two logs
// with the same source are equal that far.
func (a ancestry) source(b wire.Ballot, through wire.Slot) wire.Tag {
	for range len(a) + 1 { // Tags are random, and could form a cycle.
		if through > b.Kept {
			break
		}
		parent, known := a[b.Era.Parent()]
		if !known {
			return b.Era.Parent()
		}
		b = parent
	}
	return b.Era.Tag()
}

// ancestors returns the eras that this node's comes from, newest first, if a peer of another era is
// there to need them. One that slept through two recoveries could not otherwise tell that it may follow.
func (r *Replica) ancestors() (line []wire.Ballot) {
	if r.highestApart(anyApart) == nil {
		return nil
	}
	b, known := r.ancestry[r.lead.Ballot.Era.Parent()]
	for known && len(line) < len(r.ancestry) {
		line = append(line, b)
		b, known = r.ancestry[b.Era.Parent()]
	}
	return line
}

// mayFollow reports whether a node can move to a higher ballot of another era and keep its data.
func (r *Replica) mayFollow(node *wire.Report, to wire.Ballot) bool {
	own := node.Lead.Ballot
	if node.Chosen == 0 {
		return true
	}
	if r.ancestry.source(own, node.Chosen) != r.ancestry.source(to, node.Chosen) {
		return false
	}
	// Its unchosen entries must not outrank what that era has chosen. They cannot if the
	// era begins with this ballot, or went on from theirs.
	return to.Quorum == wire.Forced || to.Era.Parent() == own.Era.Tag() || node.Flags.Has(wire.Unbound)
}

// unbound reports whether this node has promised to a recovery and accepted nothing from
// it. An entry that it accepted would outrank, in a later phase 1 of the old era, a chosen
// write that the recovery did not know of.
func (r *Replica) unbound() bool {
	if r.log.Chosen() > r.lead.Ballot.Kept {
		return false
	}
	old := r.ancestry.source(r.lead.Ballot, r.log.Chosen())
	for slot := r.log.Chosen() + 1; slot <= r.log.Highest(); slot++ {
		if b := r.log.At(slot).Ballot; b.Era.Tag() != old && slot > b.Kept {
			return false
		}
	}
	return true
}

// hasKept reports whether this node has seen chosen all that its era claims to share with the
// parent. Only then may it lead. After an old disk, a phase 1 might find other values for
// those slots, and nodes that have applied them would follow without noticing.
func (r *Replica) hasKept() bool { return r.log.Chosen() >= r.lead.Ballot.Kept }

// firstChosenInEra returns the first slot that a forced recovery's era has chosen, or zero.
func (r *Replica) firstChosenInEra() wire.Slot {
	own := r.lead.Ballot
	if own.Era.Tag() == 0 || r.log.Chosen() <= own.Kept {
		return 0
	}
	return own.Kept + 1
}

// eraIsSaved reports whether this node would still know, after a power cut, that its era is more
// than an attempt. Every write needs a majority of witnesses, and only such a node is one. So once
// an era has acknowledged a write, every majority has a node that keeps it from being passed over.
func (r *Replica) eraIsSaved() bool {
	return r.lead.Ballot.Era.Tag() == 0 || r.disk.eraSaved > r.lead.Ballot.Kept
}

// eraIsStuck reports whether no node that is heard could lead this era, because those that
// could have restarted. It then takes another recovery, which keeps less.
func (r *Replica) eraIsStuck() bool { return !r.hasKept() && !r.isBehind() }

// prevails reports whether this leader can vouch that its ballot has replaced all lower
// ones: a majority of joined voters has on disk, at this ballot, all that phase 1 found.
func (r *Replica) prevails() bool {
	if r.leader == nil || r.lead.Ballot.Quorum != wire.Joined || r.log.Chosen() < r.leader.after {
		return false
	}
	holds := func(p *peer) bool {
		return p.is(wire.HasJoined) && p.report.Lead.Ballot == r.lead.Ballot && p.report.Accepted >= r.leader.after
	}
	return r.countVoters(holds) >= r.chosen.view.Majority()
}

// eraFlags are worked out only while a peer of another era is there to read them.
func (r *Replica) eraFlags() (flags wire.Flags) {
	if r.highestApart(anyApart) == nil {
		return 0
	}
	if r.unbound() {
		flags |= wire.Unbound
	}
	if r.prevails() {
		flags |= wire.Prevails
	}
	return flags
}

// meet takes a report from another era, and reports whether this node has moved there.
func (r *Replica) meet(from *peer, report *wire.Report) bool {
	ballot := report.Lead.Ballot
	r.ancestry.note(ballot)
	for _, ancestor := range report.Ancestors {
		r.ancestry.note(ancestor)
	}
	if from.apart == nil || from.apart.ballot() != ballot {
		from.apart = &apart{since: r.awake}
	}
	from.apart.report = *report
	from.report = wire.Report{Seq: report.Seq}

	if ballot.Compare(r.lead.Ballot) < 0 || r.out.Halt != nil {
		return false
	}
	// An attempt concerns only the nodes that the operator named, so that one which
	// fails cannot draw a voter away from a healthy majority.
	invited := r.consents() || exists(ballot, report.Chosen)
	own := r.report()
	if invited && r.mayFollow(&own, ballot) {
		r.enterEra(report.Lead)
		return true
	}
	if report.Flags.Has(wire.Prevails) {
		r.out.Halt = ErrDiverged
	}
	return false
}

// enterEra moves to a higher ballot of another era.
func (r *Replica) enterEra(lead wire.Lead) {
	r.ancestry.note(r.lead.Ballot)
	r.ancestry.note(lead.Ballot)
	r.takeover.knownChosen = 0
	for _, p := range r.peers {
		p.report = wire.Report{}
		p.apart = nil
	}
	// A snapshot is of the checkpoint's era, and the next slot may not be chosen until
	// a peer has had one.
	r.disk.founded = true
	r.moveTo(lead)
}

// overtake raises this era's ballot above that of a peer in another, if this era has the
// voters to go on. The peer then follows it, or learns that it has been replaced. The new
// ballot has no owner, so the voters go on to nominate one.
func (r *Replica) overtake() {
	own := r.lead.Ballot
	if !exists(own, r.log.Chosen()) || r.isBehind() {
		return
	}
	raised := wire.Ballot{Era: own.Era, Kept: own.Kept, Round: own.Round + 1}
	willReturn := func(a *apart) bool { return r.stalled(a) && r.mayFollow(&a.report, raised) }
	available := func(p *peer) bool {
		if p.apart == nil {
			return p.is(wire.WholeDisk)
		}
		return p.apart.report.Flags.Has(wire.WholeDisk) && willReturn(p.apart)
	}
	var rival *peer
	if majority := r.chosen.view.Majority(); r.countVoters(saying(wire.HasJoined)) >= majority {
		rival = r.highestApart(r.stalled)
	} else if r.countVoters(available) >= majority {
		rival = r.highestApart(willReturn)
	}
	if rival == nil || rival.apart.ballot().Compare(own) < 0 {
		return
	}
	r.cfg.Log.Warn("overruling a forced recovery that no majority follows", "peer", rival.Node)
	raised.Era = own.Era.Above(rival.apart.ballot().Era)
	r.follow(wire.Lead{Ballot: raised})
}

// stalled reports whether a peer has been at its ballot for longer than a recovery takes.
// To interfere sooner could split the voters of one that is about to succeed.
func (r *Replica) stalled(a *apart) bool { return r.awake > a.since+r.recoveryTime() }

func (r *Replica) recoveryTime() time.Duration { return restartGrace + 2*r.farthest() }

func anyApart(*apart) bool { return true }

// highestApart returns the peer with the highest ballot among those of other eras that
// are heard and meet a condition, or nil.
func (r *Replica) highestApart(meets func(*apart) bool) (highest *peer) {
	for _, p := range r.peers {
		if p.apart == nil || p.silent || !meets(p.apart) {
			continue
		}
		if highest == nil || p.apart.ballot().Compare(highest.apart.ballot()) > 0 {
			highest = p
		}
	}
	return highest
}

// mayInstall reports whether a snapshot is a prefix of this era's log, and so holds
// nothing that a forced recovery went on without.
func (r *Replica) mayInstall(c *wire.Checkpoint) bool {
	own := r.lead.Ballot
	if r.inEraOf(c.Ballot) {
		return true
	}
	if c.Ballot.Compare(own) > 0 {
		return false
	}
	return r.ancestry.source(c.Ballot, c.Slot) == r.ancestry.source(own, c.Slot)
}

// leftBehind reports whether another era serves without a peer. Only an empty node, which
// listens to all eras, can see that. It must not start from such a peer's snapshot.
func (r *Replica) leftBehind(p *peer) bool {
	serves := func(q *peer) bool {
		return q.cluster == p.cluster && q.is(wire.Leased) && !q.report.Lead.Ballot.Era.SameLog(p.report.Lead.Ballot.Era)
	}
	return !p.is(wire.Leased) && r.nearest(serves) != nil
}
