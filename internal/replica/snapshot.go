package replica

import (
	"cmp"
	"errors"

	"github.com/perchdb/perch/internal/data/migrate"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Found makes an empty node one of the founders of a new cluster. Every founder
// must get the same arguments.
func (r *Replica) Found(cluster uint64, members []wire.Member) error {
	switch {
	case cluster == 0 || len(roster.VotersOf(members)) == 0:
		return errors.New("a cluster needs an id and a voter")
	case cluster == r.cluster:
		return nil
	case !r.cfg.Share.IsWhole():
		return errors.New("a node with a share founds no cluster, and is added afterwards: give the command the cluster file that the node has")
	}
	if err := r.mayFound(); err != nil {
		return err
	}
	r.startFrom(&wire.Checkpoint{Cluster: cluster, Members: members, Roster: roster.Default()})
	r.disk.whole, r.disk.founded = true, true
	r.disk.founding = true
	return nil
}

// FoundFrom is Found for a cluster that starts with the data of a backup. Every
// founder must get the same checkpoint, of a cluster that has never existed. It
// calls install as Restore does.
func (r *Replica) FoundFrom(c *wire.Checkpoint, install func() error) error {
	if err := r.mayFound(); err != nil {
		return err
	}
	if installed, err := r.restore(c, install); !installed {
		return cmp.Or(err, errors.New("this node has been in touch with another cluster"))
	}
	r.disk.whole = true
	return nil
}

// PrepareRestore returns what must be saved before a snapshot is installed, or nil. The snapshot may
// cover the only slots that show this node's later ones to be of a lost log. Call it right after Flush.
func (r *Replica) PrepareRestore(c *wire.Checkpoint) (save *machine.Save) {
	if r.phase.IsEmpty() || !r.expects(c) || !r.mayInstall(migrate.Checkpoint(c)) {
		return nil
	}
	if r.phase.IsFrozen() {
		r.log.Doubt()
	}
	r.log.Compare(c.Lineage, c.Slot)
	r.save()
	save, r.out.Save = r.out.Save, nil
	return save
}

// Restore moves the replica on to a peer's snapshot, unless it has got that far
// by itself. It calls install to replace the data and the saved checkpoint. No
// save may be outstanding, that of PrepareRestore included.
func (r *Replica) Restore(c *wire.Checkpoint, install func() error) (bool, error) {
	if !r.expects(c) {
		return false, nil
	}
	return r.restore(migrate.Checkpoint(c), install)
}

func (r *Replica) restore(c *wire.Checkpoint, install func() error) (bool, error) {
	if c.Slot <= r.log.Chosen() {
		return false, nil
	}
	r.readClock()
	if r.phase.IsEmpty() && c.Ballot.Compare(r.lead.Ballot) > 0 {
		r.moveTo(wire.Lead{Ballot: c.Ballot}) // of any era
	}
	if !r.mayInstall(c) {
		return false, nil
	}
	if err := r.cfg.Build.CheckSaved("the snapshot", c, nil); err != nil {
		return false, err
	}
	if reason := (recoveryHost{r}).whyKeepData(c); reason != nil {
		if err := r.cfg.KeepData(reason); err != nil {
			return false, err
		}
	}
	if r.phase.IsFrozen() {
		source, _ := r.cfg.Fetched()
		r.seal.Installing(c, source)
	} else {
		r.follow(wire.Lead{Ballot: c.Ballot})
	}
	r.applier.Drain()
	r.cfg.Gate.Close()
	r.nearby.Withdraw(c.Slot)
	r.cfg.Lender.Permit(0, nil)
	if err := install(); err != nil {
		return false, err
	}
	r.cfg.Machine.Reload()
	r.cfg.Log.Info("installed a snapshot", "slot", c.Slot)
	r.log.Skip(c.Slot)
	r.monitor.NoteSnapshot()
	source, _ := r.cfg.Fetched()
	r.feeder.NoteSnapshot(source)

	overtaken := r.slots
	r.startFrom(c)
	r.settled.source = cmp.Or(c.Source, source, r.self.Node)
	v := r.intakeView()
	r.intake.BreakAll(&v)
	for _, s := range overtaken {
		r.permit.lift(s)
		if s.own != nil {
			r.origin.finish(s.own, nil, errOvertaken)
		}
	}
	r.origin.skipThrough(r.chosen.sessions[r.self.Incarnation])
	if r.leader != nil {
		r.startLeading() // its accounts were of the old log
	}
	return true, nil
}

// mayInstall reports whether a snapshot is a start of the log that this node goes on with.
func (r *Replica) mayInstall(c *wire.Checkpoint) bool {
	if r.phase.IsFrozen() {
		source, _ := r.cfg.Fetched()
		return r.seal.MayInstall(c, source)
	}
	return r.inEraOf(c.Ballot) && !needsItsLog(r, c)
}

// startFrom sets up everything that follows from a checkpoint and the log beyond
// it. All through a checkpoint is released, so the data needs no marks; the rest
// of the log gets them again.
func (r *Replica) startFrom(c *wire.Checkpoint) {
	r.cluster = c.Cluster
	r.phase.NoteData()
	for _, p := range r.peers.Others() {
		if p.Cluster() != c.Cluster || !r.inEraOf(p.Report().Lead.Ballot) { // an empty node listens to anyone
			p.Evidence.Forget()
		}
	}
	r.chosen, r.settled = newLedger(c), newLedger(c)
	r.settled.source = cmp.Or(c.Source, r.self.Node)
	r.updateDoor()
	r.tally.StartOver()
	r.tally.Note(c.Slot, c.Changes, r.applier.StartFrom(c))
	r.tracker = newTracker(r)
	r.released = c.Slot
	r.board.SkipTo(c.Slot)
	r.slots = nil
	r.disk.mutations, r.disk.issued, r.disk.saved = nil, c.Slot, c.Slot
	for number := c.Slot + 1; number <= r.log.Highest(); number++ {
		e := r.log.At(number)
		s := r.parse(e.Command)
		s.number = number
		r.mark(e, s, false)
		r.slots = append(r.slots, s)
	}
	for _, p := range r.peers.Others() {
		if r.shutsOut(p.Node) {
			p.Evidence.Forget()
		}
	}
	r.viewChanged()
}
