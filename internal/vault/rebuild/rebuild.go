// Package rebuild makes an ordinary backup file from a vault, as of any position or time.
//
// It loads a full backup into a scratch store, and runs the kept log on that as a node would. It only
// reads the vault, and involves no cluster. So whatever is wrong shows before anything has changed.
package rebuild

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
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

	// Note tells the operator how the work goes.
	Note func(format string, args ...any)

	// Fatal is called, from any goroutine, if the scratch disk fails. It must end the process.
	Fatal func(error)
}

// A run is a Request in progress.
type run struct {
	Request
	store     *store.Store
	machine   *kv.Limited
	source    backup.Header // of the full backup
	reached   *wire.Checkpoint
	checked   vault.Object   // the last one that has proved to be of the log which is being run
	unchecked []vault.Object // those of the timeline that end beyond reached
}

// WriteBackup writes the backup to a file.
func (r Request) WriteBackup(ctx context.Context, file io.Writer) (err error) {
	c, err := r.chooseCatalog(ctx)
	if err != nil {
		return err
	}
	// The heartbeat shows whether the last segments are lost, but only to a listing that is made after it.
	beat, err := r.Vault.ReadHeartbeat(ctx, c.Timeline.Cluster)
	if err != nil {
		return err
	}
	if c, err = r.chooseCatalog(ctx); err != nil {
		return err
	}
	full, err := r.chooseFull(c)
	if err != nil {
		return err
	}
	disk, err := scratch.NewFS()
	if err != nil {
		return err
	}
	state, err := store.Open(r.Scratch, store.Options{Cluster: "scratch", Node: "scratch", Memory: scratchMemory, Fatal: r.Fatal, FS: disk})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	work := &run{Request: r, store: state, unchecked: c.Objects()}
	end, err := work.follow(ctx, c.Chain(full))
	if err != nil {
		return err
	}
	for _, position := range work.machine.Flushes {
		r.Note("Position %d deletes all keys. To stop before it, give --position %d.", position, position-1)
	}
	if !work.machine.HasStopped() {
		if err := r.checkEnd(c, beat, end, work.machine.Position()); err != nil {
			return err
		}
		r.Note("That is all of the kept log. It has every write that was acknowledged before %s.", end.Time.Format(vault.TimeFormat))
	}
	if first := work.machine.Undated; first != 0 && first <= work.machine.Position() {
		return fmt.Errorf("the nodes' clocks were in doubt at that time, so some writes have no date: give a --position from %d to %d", first-1, work.machine.Position())
	}
	return work.export(ctx, file, end.Time)
}

// follow goes along a chain until the machine stops, and returns the last object that it used.
func (r *run) follow(ctx context.Context, chain []vault.Object) (end vault.Object, err error) {
	end = chain[0]
	r.Note("Loading the full backup of %s, at position %d.", end.Time.Format(vault.TimeFormat), end.Position)
	if err := r.Vault.Read(ctx, end, r.Keys, func(content io.Reader) error { return r.load(ctx, content) }); err != nil {
		return end, err
	}
	if r.reached.Cluster != end.Timeline.Cluster || r.reached.Slot != end.Last || end.Contradicts(r.reached.Lineage) {
		return end, vault.Misnamed(end)
	}
	r.checked = end
	if err := r.checkObjects(r.reached.Lineage, r.reached.Slot); err != nil {
		return end, err
	}
	r.Note("Running the log that follows it.")
	for _, segment := range chain[1:] {
		if r.machine.HasStopped() {
			break
		}
		if err := r.replay(ctx, segment); err != nil {
			return end, err
		}
		if segment.Time.After(end.Time) { // Of a round's segments, only the last has the round's time.
			r.machine.Pass(segment.Time)
		}
		end = segment
	}
	return end, r.checkOverlaps(ctx)
}

// load takes a backup as if it were a snapshot. That keeps its checkpoint, which says which entries are repeats.
func (r *run) load(ctx context.Context, content io.Reader) (err error) {
	if r.source, content, err = backup.Peek(content); err != nil {
		return err
	}
	staged, err := r.store.FetchSnapshot(ctx, struct {
		io.Reader
		io.Writer
	}{content, io.Discard})
	if err != nil {
		return err
	}
	r.reached = staged.Checkpoint
	if err := version.Build.CheckSaved("the backup", r.reached, nil); err != nil {
		return err
	}
	if err := staged.Install(); err != nil {
		return err
	}
	r.machine = kv.NewLimited(kv.NewMachine(r.store), r.Limit)
	return nil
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
	save := func(s *machine.Save) error {
		r.reached = s.Checkpoint
		return errors.Join(r.store.SaveState([]*machine.Save{s}), ctx.Err())
	}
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
	return nil
}

// changesHeader reports whether an entry would show in the backup even though the machine has stopped.
func changesHeader(e wire.Entry) bool { return e.Members != nil || e.Raise != 0 }

// export writes the scratch store's backup under the source's names, and the time of the last object used.
// An interrupted restore knows its backup by those, so they must be the same in a second run.
func (r *run) export(ctx context.Context, file io.Writer, taken time.Time) error {
	content, pipe := io.Pipe()
	var group errgroup.Group
	group.Go(func() error {
		return pipe.CloseWithError(r.store.WriteBackup(ctx, struct{ io.Writer }{pipe}, backup.Place{}, kv.Head))
	})
	err := backup.Relabel(file, content, func(h *backup.Header) {
		h.Cluster = r.source.Cluster
		h.Node = r.source.Node
		h.Taken = taken
	})
	return errors.Join(err, content.Close(), group.Wait())
}
