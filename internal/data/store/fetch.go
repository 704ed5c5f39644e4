package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/dustin/go-humanize"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// progressInterval is how often a long transfer is logged.
const progressInterval = 10 * time.Second

var (
	errGarbled = errors.New("the snapshot was garbled on its way")

	// errUnusable marks a failure after which a transfer cannot be resumed.
	errUnusable = errors.New("the data could not be staged")
)

// staging is the one snapshot that is being received or awaits installing.
type staging struct {
	mu         sync.Mutex // held for the whole of a fetch
	generation uint64     // the last one used
	current    *Staged
	progress   atomic.Pointer[Progress] // nil between transfers
	spared     atomic.Int64
	refusal    atomic.Pointer[tooLargeError] // of the last image that was offered
	declined   atomic.Pointer[declinedError] // by the last source that answered
}

// Progress says how many bytes of a snapshot or a backup have arrived.
type Progress struct{ Done, Total int64 }

func (p Progress) String() string {
	return humanize.IBytes(uint64(p.Done)) + " of " + humanize.IBytes(uint64(p.Total))
}

// Receiving returns nil unless a snapshot or a backup is arriving. Any goroutine may call it.
func (s *Store) Receiving() *Progress { return s.staging.progress.Load() }

// SparedBytes returns how much more has arrived, in all transfers, than was sent: the gain of their compression.
// Any goroutine may call it.
func (s *Store) SparedBytes() int64 { return s.staging.spared.Load() }

// A Staged is a snapshot on disk beside the state, as a database of the next
// generation. It arrives as the files of that database. Nothing refers to it until
// Install, and so a crash before then leaves only litter for the next Open to remove.
type Staged struct {
	// Checkpoint is what the snapshot is as of.
	Checkpoint *wire.Checkpoint

	store      *Store
	generation uint64
	arrival    *arrival
	place      backup.Place // all before it has arrived
	state      *stateDB     // nil until the files have, or a walk has begun
	lanes      []lane       // of a walk that is arriving
	lastUsed   time.Time
}

// FetchSnapshot receives a snapshot from a ServeSnapshot at the other end of
// conn. After a break, a call within a minute to the same peer goes on where
// this one stopped. It discards any earlier snapshot that was not installed. If
// ctx ends first and conn can be closed, it is.
func (s *Store) FetchSnapshot(ctx context.Context, conn io.ReadWriter) (staged *Staged, err error) {
	err = s.transfer(ctx, conn, func(ctx context.Context) error {
		s.staging.mu.Lock()
		defer s.staging.mu.Unlock()
		from := s.staging.place()
		if err := (request{s.options.Node, s.share, from, s.staging.laneStarts()}).write(conn); err != nil {
			return err
		}
		staged, err = s.stage(ctx, conn, from, nil)
		switch {
		case errors.Is(err, backup.ErrCutShort):
			return io.ErrUnexpectedEOF
		case errors.Is(err, backup.ErrDamaged):
			return errGarbled
		}
		return err
	})
	return staged, err
}

// StageBackup reads a backup from conn, which leaves out what comes before a place. It stages that, like
// a snapshot, as the first state of a new cluster. That has the given checkpoint, moved on to the
// backup's slot because the data refers to slots.
func (s *Store) StageBackup(ctx context.Context, conn io.Reader, from backup.Place, first wire.Checkpoint) (staged *Staged, err error) {
	err = s.transfer(ctx, conn, func(ctx context.Context) error {
		s.staging.mu.Lock()
		defer s.staging.mu.Unlock()
		staged, err = s.stage(ctx, conn, from, &first)
		return err
	})
	return staged, err
}

// StagedPlace returns where a transfer that broke could go on. It reports false during a transfer.
func (s *Store) StagedPlace() (_ backup.Place, isIdle bool) {
	if s.Receiving() != nil {
		return backup.Place{}, false
	}
	s.staging.mu.Lock()
	defer s.staging.mu.Unlock()
	return s.staging.place(), true
}

func (g *staging) place() backup.Place {
	if st := g.current; st != nil && (st.state == nil || st.lanes != nil) {
		return st.place
	}
	return backup.Place{}
}

// stage takes a snapshot or, given the first checkpoint of a cluster, a backup. The caller holds staging.mu.
func (s *Store) stage(ctx context.Context, in io.Reader, from backup.Place, first *wire.Checkpoint) (*Staged, error) {
	r, err := backup.NewReader(in)
	if err != nil {
		return nil, err
	}
	if err := s.checkOffered(r.Header); err != nil {
		return nil, err
	}
	if isTooNew(r.Header.DiskFormat) {
		return nil, fmt.Errorf("the backup has disk format %d and this perch reads up to %d: run a newer perch", r.Header.DiskFormat, Format)
	}
	r.SkipTo(from)
	st, err := s.stagedFor(r)
	if err != nil {
		return nil, err
	}
	if first != nil {
		first.Slot = r.Header.Slot
	}
	switch {
	case r.Header.Lanes > 0:
		err = st.receiveWalk(ctx, r)
	case r.Header.HasFiles():
		err = st.receiveFiles(ctx, r)
	default:
		err = unusable(st.receivePairs(ctx, r))
	}
	if err == nil {
		st.keepRemovedNames(first)
		err = unusable(st.finish(first))
	}
	st.lastUsed = time.Now()
	if errors.Is(err, errUnusable) {
		err = errors.Join(err, s.staging.discard())
	}
	if err != nil {
		return nil, err
	}
	return st, nil
}

func unusable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errUnusable, err)
}

// stagedFor returns what has arrived of a reader's backup. Anything else that is staged gives way.
func (s *Store) stagedFor(r *backup.Reader) (*Staged, error) {
	g := &s.staging
	if have := g.place(); have.ID != 0 && have.ID == r.Header.ID && have.Chunks >= r.Place().Chunks {
		return g.current, nil
	}
	if err := g.discard(); err != nil {
		return nil, err
	}
	if r.Place().Chunks > 0 {
		return nil, errors.New("this node no longer has the start of the backup: run the command again")
	}
	st, err := s.beginStaging()
	if err == nil {
		st.place = r.Place()
	}
	return st, err
}

// beginStaging discards whatever is staged. The caller holds staging.mu.
func (s *Store) beginStaging() (*Staged, error) {
	g := &s.staging
	if err := g.discard(); err != nil {
		return nil, err
	}
	g.generation++
	g.current = &Staged{store: s, generation: g.generation, arrival: newArrival(s, stateName(g.generation))}
	return g.current, nil
}

// receiveFiles goes on until the input ends or breaks.
func (st *Staged) receiveFiles(ctx context.Context, r *backup.Reader) (err error) {
	if err := st.arrival.prepare(r.Header.Estimate); err != nil {
		return unusable(err)
	}
	err = st.store.readShowing(ctx, r, func(chunk []byte) (int64, error) {
		if r.Place().Chunks <= st.place.Chunks { // A restore goes on where the last of its nodes stopped.
			return st.arrival.bytes, nil
		}
		st.place = r.Place()
		err := st.arrival.add(chunk)
		return st.arrival.bytes, unusable(err)
	})
	if err != nil {
		return err
	}
	if err := st.arrival.finish(); err != nil {
		return unusable(err)
	}
	return unusable(st.open(r.Header.Slot))
}

// open opens the files, and checks that they are the state as of a slot.
func (st *Staged) open(slot wire.Slot) (err error) {
	if st.state, err = st.store.openState(st.generation, false); err != nil {
		return err
	}
	if _, err := st.state.load(); err != nil {
		return err
	}
	checkpoint, err := st.state.loadCheckpoint()
	if checkpoint == nil || checkpoint.Slot != slot {
		return errors.Join(fmt.Errorf("it has no checkpoint of slot %d", slot), err)
	}
	return err
}

// readShowing passes each chunk to add, which returns how many bytes have arrived in all.
func (s *Store) readShowing(ctx context.Context, r *backup.Reader, add func(chunk []byte) (int64, error)) error {
	defer s.staging.progress.Store(nil)
	logged := time.Now()
	for done := int64(0); ctx.Err() == nil; {
		progress := &Progress{done, max(done, r.Header.Estimate)}
		s.staging.progress.Store(progress)
		if time.Since(logged) >= progressInterval {
			s.options.Log.Info("receiving data", "from", r.Header.Node, "progress", progress.String())
			logged = time.Now()
		}
		offset := r.Place().Offset
		chunk, err := r.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		s.staging.spared.Add(max(int64(len(chunk))-(r.Place().Offset-offset), 0))
		if done, err = add(chunk); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// keepRemovedNames gives a restored cluster all the names that its backup had removed, and not only those which fit
// in the header. Every founder must start alike, so this needs a level that no earlier release restores (R29).
func (st *Staged) keepRemovedNames(first *wire.Checkpoint) {
	source := st.state.saved.Load()
	if first == nil || source == nil || first.Levels.Active < version.Revised {
		return
	}
	first.Removed = slices.DeleteFunc(slices.Clone(source.Removed), func(name wire.NodeID) bool {
		return slices.ContainsFunc(first.Members, func(founder wire.Member) bool { return founder.Node == name })
	})
}

// finish makes the database this node's own, under the given checkpoint or else the one that it came with.
// The last link of its chain has counted the batches of the sender's log, so it gets another that counts none.
func (st *Staged) finish(checkpoint *wire.Checkpoint) (err error) {
	if has := st.state.part.share; has != st.store.share {
		return errOtherShare(has, st.store.share)
	}
	checkpoint = cmp.Or(checkpoint, st.state.saved.Load())
	err = st.state.commit(pebble.Sync, 0, func(batch *pebble.Batch) error {
		return errors.Join(st.state.part.save(batch), batch.Set(checkpointKey, codec.AppendCheckpoint(nil, checkpoint), nil))
	})
	if err != nil {
		return err
	}
	st.Checkpoint, err = st.state.loadCheckpoint()
	return err
}

// Install makes the snapshot the state, at the cost of one sync. The vote and
// the entries beyond the snapshot stay. Call it on the protocol's loop, with no
// Save or FetchSnapshot in progress. A concurrent Get sees the old value or the
// new.
func (st *Staged) Install() error {
	s := st.store
	s.staging.mu.Lock()
	defer s.staging.mu.Unlock()
	old := s.view.Load()
	switch saved := old.state.saved.Load(); {
	case s.staging.current != st:
		return errors.New("install a snapshot: it was already installed or discarded")
	case saved != nil && saved.Cluster != st.Checkpoint.Cluster:
		return errors.New("install a snapshot: it comes from another cluster; check the peers' addresses in the cluster file")
	case old.highestSlot() > st.Checkpoint.Slot:
		return fmt.Errorf("install a snapshot: it ends at slot %d, and this node has applied slot %d", st.Checkpoint.Slot, old.highestSlot())
	}
	// From here on the disk may name either state, so a failure must stop the node.
	s.staging.current = nil
	s.must(s.log.adopt(st.state.generation, st.Checkpoint.Slot))
	s.must(s.show(st.state, 0))
	s.background.Go(func() { s.must(old.state.destroy()) })
	return nil
}

// Discard removes the snapshot, unless it has been installed or discarded.
func (st *Staged) Discard() error {
	st.store.staging.mu.Lock()
	defer st.store.staging.mu.Unlock()
	if st.store.staging.current != st {
		return nil
	}
	return st.store.staging.discard()
}

func (g *staging) discard() error {
	st := g.current
	if st == nil {
		return nil
	}
	g.current = nil
	for _, l := range st.lanes {
		_ = l.files.endFile() // It is about to be removed.
	}
	if st.state != nil {
		return st.state.destroy()
	}
	return st.arrival.remove()
}

// expire discards a broken transfer that was not resumed in time.
func (g *staging) expire(now time.Time) error {
	if !g.mu.TryLock() {
		return nil
	}
	defer g.mu.Unlock()
	if st := g.current; st == nil || st.Checkpoint != nil || now.Sub(st.lastUsed) < resumeWindow {
		return nil
	}
	return g.discard()
}
