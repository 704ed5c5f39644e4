// Package rebuild makes an ordinary backup file from a vault, as of any position or time.
//
// It loads a full backup into a scratch store, and runs the kept log on that as a node would. It changes no
// backup, and involves no cluster. So whatever is wrong shows before anything has changed.
package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"filippo.io/age"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/vault"
	"github.com/perchdb/perch/internal/vault/scratch"
)

const scratchMemory = 1 << 30

// A Request says what to rebuild.
type Request struct {
	Vault    vault.Vault
	Keys     []age.Identity
	Timeline string // may be empty if the vault has only one
	Limit    kv.Limit
	Scratch  string // an empty folder, which the caller removes

	// Share is all that WriteBackup writes, if it starts from a gathered backup. It then needs room only for that (R38).
	Share share.Share

	// Spreads has WriteBackup write all keys as Spread would, if it has all.
	Spreads bool

	prefix string   // all that an export needs
	listed *listing // see Pinned

	// Note tells the operator how the work goes.
	Note func(format string, args ...any)

	// Fatal is called, from any goroutine, if the scratch disk fails. It must end the process.
	Fatal func(error)
}

// A run is a Request in progress.
type run struct {
	Request
	store     *store.Store
	remove    func() error // the store
	machine   *kv.Limited
	source    backup.Header // of the full backup
	reached   *wire.Checkpoint
	dated     vault.Object   // the last segment with a Time that has been entered
	checked   vault.Object   // the last one that has proved to be of the log which is being run
	unchecked []vault.Object // those of the timeline that end beyond reached
}

// WriteBackup writes the backup to a file.
func (r Request) WriteBackup(ctx context.Context, file io.Writer) error {
	return r.rebuild(ctx, func(work *run, taken time.Time) error {
		if work.Spreads && work.Share.IsWhole() {
			return work.spread(ctx, file, taken)
		}
		return work.export(ctx, file, taken)
	})
}

// An ending uses the state at which a run has stopped. It is told the time of the last object used.
type ending func(work *run, taken time.Time) error

// A listing is what a request has found in the vault.
type listing struct {
	catalog vault.Catalog
	beat    vault.Heartbeat

	holds []func() // each releases one
}

// Pinned returns a request that goes by the vault as it is now. So each share is rebuilt as of the same slot.
// What it has once begun to read is kept from being pruned until Release.
func (r Request) Pinned(ctx context.Context) (Request, error) {
	if r.listed != nil {
		return r, nil
	}
	c, err := r.chooseCatalog(ctx)
	if err != nil {
		return r, err
	}
	// The heartbeat shows whether the last segments are lost, but only to a listing that is made after it.
	beat, err := r.Vault.ReadHeartbeat(ctx, c.Timeline.Cluster)
	if err != nil {
		return r, err
	}
	if c, err = r.chooseCatalog(ctx); err != nil {
		return r, err
	}
	if r.Vault.Verifier == nil {
		r.Note("With --unsigned, nothing checks who wrote these backups.")
	}
	r.readmitSuspects(ctx, &c)
	r.listed = &listing{catalog: c, beat: beat}
	return r, nil
}

// Release does nothing unless the request is Pinned.
func (r Request) Release() {
	for r.listed != nil && len(r.listed.holds) > 0 {
		r.listed.holds[0]()
		r.listed.holds = r.listed.holds[1:]
	}
}

func (r Request) rebuild(ctx context.Context, finish ending) (err error) {
	if r.listed == nil {
		if r, err = r.Pinned(ctx); err != nil {
			return err
		}
		defer r.Release()
	}
	c, beat := r.listed.catalog, r.listed.beat
	for _, full := range slices.Backward(c.Fulls) {
		if !r.Limit.Allows(full.Position, full.Time) {
			continue
		}
		if err := r.rebuildFrom(ctx, c, beat, full, finish); !errors.Is(err, errFullIsLate) {
			return err
		}
		r.Note("By their own dates, its last writes are later than the time that was given.")
	}
	if len(c.Fulls) == 0 {
		return fmt.Errorf("there is no full backup that can be used:\n%s", c)
	}
	return fmt.Errorf("no full backup is early enough:\n%s", c)
}

var errFullIsLate = errors.New("the full backup may have writes from after the limit")

func (r Request) rebuildFrom(ctx context.Context, c vault.Catalog, beat vault.Heartbeat, full vault.Object, finish ending) (err error) {
	if release, err := r.Vault.Hold(ctx, full); err == nil {
		r.listed.holds = append(r.listed.holds, release)
	} else if ctx.Err() == nil {
		r.Note("A running cluster may prune the oldest backups meanwhile, since this command cannot write there: %v.", err)
	}
	work := &run{Request: r, dated: c.LastDated(full.Last), remove: func() error { return nil }}
	defer func() { err = errors.Join(err, work.remove()) }()
	work.unchecked = slices.DeleteFunc(c.Objects(), func(o vault.Object) bool { return o.Last < full.Last })
	end, err := work.follow(ctx, c.Chain(full))
	if err != nil {
		return err
	}
	for _, position := range work.machine.Flushes {
		r.Note("Position %d deletes all keys. To stop before it, give --position %d.", position, position-1)
	}
	if !work.machine.HasStopped() {
		if err := work.checkEnd(c, beat); err != nil {
			return err
		}
	}
	if err := work.checkCut(); err != nil {
		return err
	}
	if !end.HasTime() {
		end = full
	}
	return finish(work, end.Time)
}

func (r Request) openScratch(part share.Share) (state *store.Store, remove func() error, err error) {
	disk, err := scratch.NewFS()
	if err != nil {
		return nil, nil, err
	}
	dir := filepath.Join(r.Scratch, "store")
	state, err = store.Open(dir, store.Options{Cluster: "scratch", Node: "scratch", Memory: scratchMemory, Fatal: r.Fatal, FS: disk, Share: part, Spreading: kv.SavedSpreading})
	return state, func() error { return errors.Join(state.Close(), os.RemoveAll(dir)) }, err
}

// follow goes along a chain until the machine stops, and returns the last object that it ran.
func (r *run) follow(ctx context.Context, chain []vault.Object) (end vault.Object, err error) {
	end, chain = chain[0], chain[1:]
	if err := r.start(ctx, end); err != nil {
		return end, err
	}
	r.Note("Running the log that follows it.")
	for len(chain) > 0 && !r.machine.HasStopped() {
		if r.enter(chain[0]); r.machine.HasStopped() {
			break
		}
		end, chain = chain[0], chain[1:]
		if err := r.replay(ctx, end); err != nil {
			return end, err
		}
	}
	if err := r.skim(ctx, chain, end.Last); err != nil {
		return end, fmt.Errorf("%w; it may have writes from before that time, and --position %d goes without them", err, r.machine.Position())
	}
	return end, r.checkOverlaps(ctx)
}

func (r *run) start(ctx context.Context, full vault.Object) error {
	r.Note("Loading the full backup of %s, at position %d.", full.Time.Format(vault.TimeFormat), full.Position)
	if err := r.Vault.Read(ctx, full, r.Keys, func(content io.Reader) error { return r.load(ctx, content) }); err != nil {
		return err
	}
	if r.reached.Cluster != full.Timeline.Cluster || r.reached.Slot != full.Last || full.Contradicts(r.reached.Lineage) {
		return vault.Misnamed(full)
	}
	isDateInDoubt := !r.Limit.Time.IsZero() && full.Receipt.SentBy.IsZero()
	if isDateInDoubt && !r.machine.CheckStart(r.store) {
		return errFullIsLate
	}
	r.checked = full
	return r.checkObjects(r.reached.Lineage, r.reached.Slot)
}

// enter tells the machine what is known of the times of the next segment's writes.
func (r *run) enter(segment vault.Object) {
	span := kv.Span{SentBy: segment.Receipt.SentBy, Skew: segment.Receipt.Skew, IsSkewKnown: segment.Receipt.IsSkewKnown}
	if r.dated.HasReceipt() {
		span.AcknowledgedFrom = r.dated.Time
	}
	r.machine.Enter(span)
	if segment.HasTime() {
		r.dated = segment
	}
}

// skim reads on from a slot at which the machine has stopped, for as long as that wants to see later dates.
func (r *run) skim(ctx context.Context, chain []vault.Object, after wire.Slot) error {
	var first time.Time
	for _, segment := range chain {
		if r.enter(segment); !r.machine.WantsMore() {
			return nil
		}
		entries, err := r.Vault.ReadSegment(ctx, segment, r.Keys)
		if err != nil {
			return err
		}
		r.skimEntries(entries[after-segment.After:])
		after = segment.Last
		if !segment.HasTime() {
			continue
		}
		if first = cmp.Or(first, segment.Time); segment.Time.Sub(first) > calendar.MaxDateError {
			return nil // Even a wrong clock tells how much time has passed.
		}
	}
	return nil
}

func (r *run) skimEntries(entries []wire.Entry) {
	for i := range entries {
		if entries[i].Command != nil {
			r.machine.Skim(entries[i].Command)
		}
	}
}

// load takes a backup as if it were a snapshot. That keeps its checkpoint, which says which entries are repeats.
func (r *run) load(ctx context.Context, content io.Reader) (err error) {
	if r.source, content, err = peekKnown(content); err != nil {
		return err
	}
	if r.source.Lanes == 0 { // Its writes may read any key.
		r.Share, r.prefix = share.Whole, ""
	}
	state, remove, err := r.openScratch(r.Share)
	if err != nil {
		return err
	}
	r.store, r.remove = state, remove
	if r.reached, err = r.store.Load(ctx, content, r.prefix); err != nil {
		return err
	}
	if err := version.Build.CheckSaved("the backup", r.reached, nil); err != nil {
		return err
	}
	r.machine = kv.NewLimited(kv.NewMachine(r.store), r.Limit)
	return nil
}

// peekKnown is backup.Peek for a backup of a feature level that this build has.
func peekKnown(content io.Reader) (backup.Header, io.Reader, error) {
	h, content, err := backup.Peek(content)
	return h, content, cmp.Or(err, version.Build.Check("the backup", h.Level))
}

func (r *run) save(ctx context.Context, s *machine.Save) error {
	r.reached = s.Checkpoint
	if r.prefix != "" {
		s.Mutations = slices.DeleteFunc(s.Mutations, func(m machine.Mutation) bool {
			return m.Space == machine.Data && !m.Ranged && !store.IsNeededFor(r.prefix, m.Key)
		})
	}
	return errors.Join(r.store.SaveState([]*machine.Save{s}), ctx.Err())
}

func (r *run) replay(ctx context.Context, segment vault.Object) error {
	entries, err := r.Vault.ReadSegment(ctx, segment, r.Keys)
	if err != nil {
		return err
	}
	entries = entries[r.reached.Slot-segment.After:]
	if err := errors.Join(r.checkFork(entries), version.Build.CheckSaved("the kept log", r.reached, entries)); err != nil {
		return err
	}
	save := func(s *machine.Save) error { return r.save(ctx, s) }
	for len(entries) > 0 && !r.machine.HasStopped() {
		n := len(entries)
		if i := slices.IndexFunc(entries[1:], changesHeader); i >= 0 {
			n = i + 1
		}
		if err := replica.Replay(machine.Boot{Checkpoint: r.reached, Entries: entries[:n]}, r.machine, save); err != nil {
			return err
		}
		entries = entries[n:]
	}
	r.skimEntries(entries)
	return nil
}

// changesHeader reports whether an entry would show in the backup even though the machine has stopped.
func changesHeader(e wire.Entry) bool { return e.Members != nil || e.Raise != 0 }

// export writes the scratch store's backup under the source's names, and the time of the last object used.
// An interrupted restore knows its backup by those, so they must be the same in a second run.
func (r *run) export(ctx context.Context, file io.Writer, taken time.Time) error {
	return r.relabel(file, taken, func(out io.Writer) error { return r.store.WriteShare(ctx, out, kv.Head) })
}

func (r *run) relabel(file io.Writer, taken time.Time, write func(io.Writer) error) error {
	return backup.Pipe(write, func(content io.Reader) error {
		return backup.Relabel(file, content, func(h *backup.Header) {
			h.Cluster = r.source.Cluster
			h.Node = r.source.Node
			h.Taken = taken
		})
	})
}
