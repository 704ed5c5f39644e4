package replica

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// checkpointInterval batches settled changes. They are in the log already, so
	// only the stream's readers wait for it.
	checkpointInterval = 20 * time.Millisecond

	// A receipt waits this long at most for its save, if the last took no longer.
	quickSave = time.Millisecond

	// A disk is sick once its saves have taken slowSave, and none much less, for sickDisk.
	slowSave = 300 * time.Millisecond
	sickDisk = 1200 * time.Millisecond

	// The operator is told of a save that holds up a restart or a recovery for this long.
	hungSave = 3 * time.Second

	// A node stops receiving while its disk is this far behind.
	mostUnsavedBytes = 128 << 20

	// Saved entries stay in memory for peers that lag, up to these bounds.
	defaultKeepEntries = 32 << 10
	defaultKeepBytes   = 64 << 20
)

// disk is what a replica knows of its disk.
type disk struct {
	whole bool      // see wire.Vote.Whole
	vote  wire.Vote // as of the last save issued

	wholeSaved bool // a restart would find the disk whole

	// The last membership change settled, and the last that the disk knows to be.
	membersAt, membersSaved wire.Slot

	doneAt    awake.Time // of the last save
	quick     bool       // the last save of entries was
	slowSince awake.Time // when a save was first slow, if none has been quick since

	lags bool // Config.DiskLags, as of the last flush: see wire.Burdened

	lastID  uint64
	pending []pendingSave // issued and not done, oldest first
	bytes   int           // of entries in those

	mutations   []machine.Mutation // settled since the last checkpoint issued
	issued      wire.Slot          // of that checkpoint
	saved       wire.Slot          // of the last one done
	founded     bool               // the first checkpoint of a cluster, or of an era, is yet to be issued
	founding    bool               // that of a cluster is not yet on disk
	audit       bool               // one is due at the last slot settled, for an audit
	cut         uint64             // likewise, for this cut
	checkpoints awake.Timer
}

type pendingSave struct {
	id         uint64
	progress   paxos.Progress
	checkpoint wire.Slot
	vote       wire.Vote
	bytes      int
	issuedAt   awake.Time
}

func (r *Replica) save() {
	d := &r.disk
	var save machine.Save
	var progress paxos.Progress
	save.Entries, progress = r.log.Unsaved()
	save.Displaced = r.displacedWrites()
	vote := wire.Vote{Promised: r.lead.Ballot, Whole: d.whole, Released: d.membersAt}
	r.seal.Record(&vote)
	r.custody.Record(&vote, r.awake, r.log.Chosen(), r.phase.JoinSlot())
	if r.self.IsVoter() {
		r.restarts.Record(&vote, r.log.Chosen())
	} else {
		r.restarts.RecordAtReader(&vote, r.log.Chosen(), r.awake, save.Entries != nil)
	}
	if vote != d.vote {
		d.vote, save.Vote = vote, new(vote)
	}
	if d.founded || d.audit || d.cut != 0 || (r.settled.slot > d.issued && d.checkpoints.Due(r.awake, checkpointInterval)) {
		save.Checkpoint, save.Mutations = r.settled.checkpoint(r.cluster, r.lead.Ballot), d.mutations
		d.issued, d.founded = r.settled.slot, false
		save.Audit = d.audit
		d.audit = false
		save.Cut, d.cut = d.cut, 0
		d.mutations = machine.NewMutations(len(d.mutations) * 5 / 4) // the next will be about as large
	}
	save.Findings = r.unsavedFindings()
	if save.Vote == nil && save.Findings == nil && save.Entries == nil && save.Checkpoint == nil && !r.life.processes.IsUrgent() {
		return
	}
	save.History, save.Needed = r.life.processes.TakeUnsaved(), r.custody.Needed()
	d.lastID++
	pending := pendingSave{id: d.lastID, progress: progress, checkpoint: d.issued, vote: vote, issuedAt: r.awake}
	for i := range save.Entries {
		pending.bytes += save.Entries[i].Size()
	}
	d.pending, d.bytes = append(d.pending, pending), d.bytes+pending.bytes
	issued := save
	issued.ID = d.lastID
	r.out.Save = &issued
}

// Saved tells the replica that a save, and all before it, are done.
func (r *Replica) Saved(id uint64) {
	r.readClock()
	d := &r.disk
	for len(d.pending) > 0 && d.pending[0].id <= id {
		done := d.pending[0]
		r.log.Saved(done.progress)
		d.founding = false
		if d.doneAt = r.awake; r.awake < done.issuedAt.Add(slowSave/2) {
			d.slowSince = 0
		}
		if done.bytes > 0 {
			d.quick = r.awake <= done.issuedAt.Add(quickSave)
		}
		d.saved, d.membersSaved = max(d.saved, done.checkpoint), done.vote.Released
		d.wholeSaved = done.vote.Whole
		r.seal.Saved(done.vote)
		r.custody.Saved(done.vote)
		d.pending, d.bytes = d.pending[1:], d.bytes-done.bytes
	}
	r.log.Forget(d.saved, r.cfg.Tuning.KeepEntries, r.cfg.Tuning.KeepBytes)
}

// expected returns when the oldest entries being saved should be on disk, if that is soon.
func (d *disk) expected() awake.Time {
	if i := slices.IndexFunc(d.pending, func(s pendingSave) bool { return s.bytes > 0 }); d.quick && i >= 0 {
		return d.pending[i].issuedAt.Add(quickSave)
	}
	return 0
}

// hangs reports whether a save is overdue, and none has been done for as long.
func (d *disk) hangs(now awake.Time) bool {
	return len(d.pending) > 0 && now > max(d.pending[0].issuedAt, d.doneAt).Add(hungSave)
}

// sick reports whether the disk has been slow for too long to be merely busy.
func (d *disk) sick(now awake.Time) bool {
	switch idle := len(d.pending) == 0; {
	case idle && now > d.doneAt.Add(sickDisk):
		d.slowSince = 0 // nothing is known of it any more
	case !idle && d.slowSince == 0 && now > d.pending[0].issuedAt.Add(slowSave):
		d.slowSince = now
	}
	return d.slowSince != 0 && now > d.slowSince.Add(sickDisk)
}
