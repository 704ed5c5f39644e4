package sim

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/data/table"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// Disk is what outlives a process. The zero Disk is empty.
//
// It keeps the state machine's data as the list of saves that built it. So a
// checkpoint that trails is a shorter list, and a snapshot is a copy of a peer's.
type Disk struct {
	vote    wire.Vote
	history machine.History
	noted   bool         // that a save has had a history
	trimmed wire.Slot    // the slot before the first entry
	needed  wire.Slot    // of the last save
	entries []wire.Entry // without gaps

	steps []*machine.Save // those with a checkpoint, in order
	firm  int             // how many steps would survive a crash; they cover trimmed

	displaced []machine.Displaced
	secret    wire.Secret
	findings  wire.Findings

	share share.Share // see shares.go
	seed  share.Seed

	copiedAt time.Duration // if it came from CopyDisk
}

func (d *Disk) clone() *Disk {
	c := *d
	c.entries, c.steps = slices.Clone(d.entries), slices.Clone(d.steps)
	return &c
}

func (d *Disk) last() wire.Slot { return d.trimmed + wire.Slot(len(d.entries)) }

func (d *Disk) checkpoint() *wire.Checkpoint {
	if len(d.steps) == 0 {
		return nil
	}
	return d.steps[len(d.steps)-1].Checkpoint
}

func (d *Disk) checkpointSlot() wire.Slot {
	if c := d.checkpoint(); c != nil {
		return c.Slot
	}
	return 0
}

// wasAlone reports whether a start from the disk could find n to be the only voter.
func (d *Disk) wasAlone(n *Node) bool {
	alone := func(members []wire.Member) bool { return slices.Equal(roster.VotersOf(members), []wire.NodeID{n.Name}) }
	if c := d.checkpoint(); c != nil && alone(c.Members) {
		return true
	}
	return slices.ContainsFunc(d.entries, func(e wire.Entry) bool {
		return e.Slot > d.checkpointSlot() && e.Members != nil && alone(e.Members.Members)
	})
}

func (d *Disk) boot() machine.Boot {
	beyond := d.entries[d.checkpointSlot()-d.trimmed:]
	return machine.Boot{Secret: d.secret, Findings: d.findings, Vote: d.vote, History: d.history, SavedHistory: d.noted, Checkpoint: d.checkpoint(), Entries: slices.Clone(beyond)}
}

// Entries implements [machine.Archive].
func (d *Disk) Entries(from wire.Slot, limit int) []wire.Entry {
	if from <= d.trimmed || from > d.last() {
		return nil
	}
	entries, count := d.entries[from-d.trimmed-1:], 1
	for limit -= entries[0].Size(); count < len(entries) && limit > 0; count++ {
		limit -= entries[count].Size()
	}
	return slices.Clone(entries[:count])
}

// trim syncs the checkpoint and drops the log behind it, unless that is needed (R37).
func (d *Disk) trim() {
	if d.needed == 0 {
		d.trimThrough(d.checkpointSlot())
	} else {
		d.trimThrough(max(d.trimmed, min(d.checkpointSlot(), d.needed-1)))
	}
}

func (d *Disk) trimThrough(through wire.Slot) {
	d.entries = d.entries[min(through, d.last())-d.trimmed:]
	d.trimmed, d.firm = through, len(d.steps)
}

// state returns the data as of the checkpoint.
func (d *Disk) state() *kvtest.State {
	state := kvtest.NewState()
	for _, step := range d.steps {
		state.Apply(step.Mutations)
	}
	state.Forget()
	return state
}

// TrimLog drops the node's saved log behind its checkpoint, so that a peer that
// is further behind needs a snapshot.
func (n *Node) TrimLog() {
	n.disk.trim()
	n.logf("log trimmed through %d", n.disk.trimmed)
}

// store is a process's use of its disk. It stands in for package store.
type store struct {
	*kvtest.State
	process *process
	disk    *Disk

	queue   []*machine.Save // not yet synced
	taken   int64           // the bytes of all saves
	syncing bool

	fetching *Disk // a snapshot on its way, or staged
	staged   *Disk // one that has arrived
	backup   *Disk // staged by perch restore
	source   *Node // of the last one
	failures int   // those that were refused
	fetched  int64 // bytes of all slow ones

	audit audit // the latest

	foreign *foreignTable
	recent  table.Recent
}

type audit struct {
	slot   wire.Slot
	hash   uint64
	doneAt time.Duration
}

const (
	slowSnapshot = 64 << 20
	auditTime    = 200 * time.Millisecond
)

func newStore(p *process) *store {
	s := &store{State: p.node.disk.state(), process: p, disk: p.node.disk}
	s.beginTable(s.disk.checkpointSlot())
	return s
}

func (s *store) save(save *machine.Save) {
	s.process.node.world.mixSave(s.process.node, save)
	s.queue = append(s.queue, save)
	s.taken += int64(weigh(save))
	s.startSync()
}

func (s *store) startSync() {
	if s.syncing || len(s.queue) == 0 {
		return
	}
	p, through := s.process, s.queue[len(s.queue)-1].ID
	s.syncing = true
	s.afterWriting(p.node.SyncTime, s.backlog(), func() {
		p.run(task{fromDisk, func(*process) {
			s.syncing = false
			s.finish(through)
			s.startSync()
		}})
	})
}

// finish carries out the queued saves through the given one, and says so.
func (s *store) finish(through uint64) {
	if len(s.queue) == 0 || s.queue[0].ID > through {
		return
	}
	for ; len(s.queue) > 0 && s.queue[0].ID <= through; s.queue = s.queue[1:] {
		s.write(s.queue[0])
		s.Apply(s.queue[0].Mutations)
		if s.queue[0].Audit {
			s.startAudit()
		}
	}
	s.unpinLater()
	s.process.replica.Saved(through)
}

func (s *store) startAudit() {
	hasher := fnv.New64a()
	s.Scan(machine.Data, nil, nil, func(key, value []byte) bool {
		_, _ = fmt.Fprintf(hasher, "%d %d %s%s", len(key), len(value), key, value)
		return true
	})
	s.audit = audit{s.disk.checkpointSlot(), hasher.Sum64(), s.process.world.now + auditTime}
}

// audited is a replica.Config's Audited. A disk here has every key whatever its share, so shares' hashes differ only by their names.
func (s *store) audited(part share.Share) (wire.Slot, uint64) {
	if s.process.world.now < s.audit.doneAt {
		return 0, 0
	}
	return s.audit.slot, s.audit.hash + uint64(part.Part)<<16 + uint64(part.Of)
}

// write puts a save on the disk, and holds the replica to its side of the contract.
func (s *store) write(save *machine.Save) {
	w, n, d := s.process.world, s.process.node, s.disk
	if save.Vote != nil {
		if save.Vote.Promised.Compare(d.vote.Promised) < 0 {
			w.Failf("%s took back its promise of %v for %v", n, d.vote.Promised, save.Vote.Promised)
		}
		d.vote = *save.Vote
	}
	if save.History != nil {
		d.history, d.noted = *save.History, true
	}
	if save.Findings != nil {
		n.checkStop(save.Findings)
		d.findings = *save.Findings
	}
	d.needed = save.Needed
	d.displaced = append(slices.Clip(d.displaced), save.Displaced...)
	for _, e := range save.Entries {
		if e.Slot <= d.checkpointSlot() {
			w.checkChosen(n, e)
		}
		switch {
		case e.Slot > d.last()+1:
			w.Failf("%s saved slot %d after slot %d, leaving a gap", n, e.Slot, d.last())
		case e.Slot > d.last():
			d.entries = append(d.entries, e)
		case e.Slot > d.trimmed:
			d.entries[e.Slot-d.trimmed-1] = e
		}
	}
	if c := save.Checkpoint; c != nil {
		if c.Slot < d.checkpointSlot() || c.Slot > d.last() {
			w.Failf("%s saved checkpoint %d after checkpoint %d, with a log through %d", n, c.Slot, d.checkpointSlot(), d.last())
		}
		for _, e := range d.entries[d.checkpointSlot()-d.trimmed : c.Slot-d.trimmed] {
			w.checkChosen(n, e)
			w.checkFate(n, e.Slot, n.ordered[e.Slot])
			delete(n.ordered, e.Slot)
			if c.Ballot.Compare(e.Ballot) < 0 {
				w.Failf("%s saved checkpoint %d with ballot %v, below that of %s", n, c.Slot, c.Ballot, describeEntry(e))
			}
		}
		w.checkCheckpoint(n, c)
		d.steps = append(d.steps, save)
	}
}

// losePower leaves the disk in one of the states that [machine.Save] allows.
// The checkpoint that a cluster is founded with is taken to be synced.
func (s *store) losePower() {
	w, d := s.process.world, s.disk
	upTo := func(most int) int { return pick(w, 0, most, w.rand.IntN(most+1)) }
	for _, save := range s.queue[:upTo(len(s.queue))] {
		s.write(save)
	}
	d.firm = max(d.firm, min(1, len(d.steps)))
	d.firm += upTo(len(d.steps) - d.firm)
	s.checkRedo()
	d.steps = d.steps[:d.firm]
}

// fetchSnapshot copies a peer's saved data, which takes a while and may fail.
func (s *store) fetchSnapshot(from *Node) {
	p, w := s.process, s.process.world
	reachable := func() bool {
		if from.Up() && slices.Contains(from.Status().ShutOut, p.node.Name) {
			return false
		}
		return from.Up() && from.process.state != paused && from.Link(p.node).cut == 0 && p.node.Link(from).cut == 0
	}
	if s.fetching != nil || !reachable() || from.disk.checkpoint() == nil {
		return
	}
	if from.Status().MayMissRemovals || !from.supplies(s.disk.share) {
		s.source = from
		s.failures++
		return
	}
	snapshot, end := from.disk.clone(), s.fetched+cmp.Or(from.SnapshotSize, slowSnapshot)
	s.fetching, s.source = snapshot, from
	p.node.logf("fetching snapshot %d from %s", snapshot.checkpointSlot(), from)
	var proceed func()
	proceed = func() {
		switch {
		case s.fetching != snapshot:
		case !reachable():
			s.fetching = nil
		case from.SnapshotRate > 0 && s.fetched < end:
			s.fetched += int64(from.SnapshotRate)
			p.after(time.Second, proceed)
		default:
			p.run(task{fromOperator, func(*process) { s.staged = snapshot }})
		}
	}
	p.after(w.RoundTrip(p.node, from)+w.scale(time.Millisecond, 500*time.Millisecond), proceed)
}

// keepCopy is a replica.Config's KeepData.
func (s *store) keepCopy(reason error) error {
	s.process.node.logf("keeps a copy: %v", reason)
	s.process.world.probes["kept a copy of its data"]++
	return nil
}

// progress is a replica.Config's Fetched.
func (s *store) progress() (wire.NodeID, int64) {
	if s.source == nil {
		return "", 0
	}
	return s.source.Name, s.fetched
}

// restoreIfStaged runs right after a flush. It drains the disk's queue first, as
// Restore demands.
func (s *store) restoreIfStaged() {
	p, snapshot := s.process, s.staged
	if snapshot == nil || p.applier.fiber != nil { // A real loop would wait for that step.
		return
	}
	if replica.PutsOff(p.replica, snapshot.checkpoint()) {
		p.world.probes["a snapshot waited to be safe"]++
		return
	}
	s.staged, s.fetching = nil, nil
	if save := p.replica.PrepareRestore(snapshot.checkpoint()); save != nil {
		s.save(save)
	}
	if len(s.queue) > 0 {
		s.finish(s.queue[len(s.queue)-1].ID)
	}
	installed, err := p.replica.Restore(snapshot.checkpoint(), func() error {
		if s.disk.checkpointSlot() > snapshot.checkpointSlot() {
			p.world.Failf("%s went back from checkpoint %d to snapshot %d", p.node, s.disk.checkpointSlot(), snapshot.checkpointSlot())
		}
		s.disk.steps = snapshot.steps
		s.disk.trimThrough(s.disk.checkpointSlot())
		state := s.disk.state()
		if !s.disk.share.IsWhole() {
			s.disk.seed = kv.SavedSpreading(state).Seed
		}
		s.Install(state)
		s.beginTable(s.disk.checkpointSlot())
		p.world.probes["snapshot installed"]++
		if p.node.DuringInstall != nil {
			p.node.DuringInstall()
		}
		return nil
	})
	if p.stopsIfTooOld(err) {
		return
	}
	if err != nil {
		p.world.Failf("%s could not restore a snapshot: %v", p.node, err)
	}
	p.node.logf("snapshot %d installed: %t", snapshot.checkpointSlot(), installed)
	p.flushSoon()
}
