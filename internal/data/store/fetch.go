package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// stagedFileSize is the size of the files that a snapshot is written in.
const stagedFileSize = 64 << 20

// staging is the one snapshot that is being received or awaits installing.
type staging struct {
	mu         sync.Mutex // held for the whole of a fetch
	generation uint64     // the last one used
	current    *Staged
}

// A Staged is a snapshot on disk beside the state, as a database of the next
// generation. It arrives in key order, so it is written straight into the files
// of Pebble's last level. Nothing refers to it until Install, and so a crash
// before then leaves only litter for the next Open to remove.
type Staged struct {
	// Checkpoint is what the snapshot is as of.
	Checkpoint *wire.Checkpoint

	store    *Store
	state    *stateDB
	next     position        // the first key that is still to come
	file     *sstable.Writer // nil between files
	lastUsed time.Time
}

// FetchSnapshot receives a snapshot from a ServeSnapshot at the other end of
// conn. After a break, a call within a minute to the same peer goes on where
// this one stopped. It discards any earlier snapshot that was not installed. If
// ctx ends first and conn can be closed, it is.
func (s *Store) FetchSnapshot(ctx context.Context, conn io.ReadWriter) (staged *Staged, err error) {
	err = s.transfer(ctx, conn, func(ctx context.Context, stream *stream) error {
		s.staging.mu.Lock()
		defer s.staging.mu.Unlock()
		st, err := s.negotiate(stream)
		if err != nil {
			return err
		}
		err = st.receive(ctx, stream)
		st.lastUsed = time.Now()
		if errors.Is(err, errUnusable) {
			return errors.Join(err, s.staging.discard())
		} else if err == nil {
			staged = st
		}
		return err
	})
	return staged, err
}

// errUnusable marks a failure after which a transfer cannot be resumed.
var errUnusable = errors.New("the snapshot could not be staged")

// negotiate agrees with the sender on going on with a snapshot, or starts anew.
func (s *Store) negotiate(stream *stream) (*Staged, error) {
	var have position
	if st := s.staging.current; st != nil && st.Checkpoint == nil {
		have = st.next
	}
	if err := stream.writePosition(have); err != nil {
		return nil, err
	}
	offered, err := stream.readPosition()
	if err != nil {
		return nil, err
	}
	if have.id != 0 && offered.id == have.id {
		return s.staging.current, nil
	}
	return s.startStaging(offered.id)
}

// startStaging replaces whatever is staged. The caller holds staging.mu.
func (s *Store) startStaging(id uint64) (*Staged, error) {
	if err := s.staging.discard(); err != nil {
		return nil, err
	}
	s.staging.generation++
	state, err := s.openState(s.staging.generation, false)
	if err != nil {
		return nil, err
	}
	s.staging.current = &Staged{store: s, state: state, next: position{id: id}}
	return s.staging.current, nil
}

// receive stages chunks until the stream ends or breaks.
func (st *Staged) receive(ctx context.Context, stream *stream) error {
	for ctx.Err() == nil {
		chunk, err := stream.read()
		if err != nil {
			return err
		}
		if len(chunk) > 0 {
			err = st.add(chunk)
		} else {
			err = st.finish()
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errUnusable, err)
		}
		if len(chunk) == 0 {
			return nil
		}
	}
	return ctx.Err()
}

func (st *Staged) add(chunk []byte) error {
	for len(chunk) > 0 {
		key, rest, _ := cutField(chunk)
		value, rest, ok := cutField(rest)
		if !ok || len(key) == 0 || bytes.Compare(key, st.next.key) < 0 {
			return errGarbled
		}
		if st.file == nil {
			if err := st.startFile(); err != nil {
				return err
			}
		}
		if err := st.file.Set(key, value); err != nil {
			return err
		}
		st.next.key = append(append(st.next.key[:0], key...), 0)
		chunk = rest
	}
	if st.file.Raw().EstimatedSize() < stagedFileSize {
		return nil
	}
	return st.finishFile()
}

func (st *Staged) finish() (err error) {
	if err := st.add(firstLink()); err != nil {
		return err
	}
	if st.file != nil {
		if err := st.finishFile(); err != nil {
			return err
		}
	}
	if _, err := st.state.load(); err != nil {
		return err
	}
	if st.Checkpoint, err = st.state.loadCheckpoint(); err == nil && st.Checkpoint == nil {
		return errors.New("it has no checkpoint")
	}
	return err
}

func (st *Staged) startFile() (err error) {
	const lastLevel = 6
	st.file, err = st.state.createTable(st.store.options.FS, st.state.incomingPath(0), lastLevel)
	return err
}

// finishFile syncs the file and moves it into the database.
func (st *Staged) finishFile() error {
	file := st.file
	st.file = nil
	if err := file.Close(); err != nil {
		return err
	}
	return st.state.db.Ingest(context.Background(), []string{st.state.incomingPath(0)})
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
	s.must(s.show(st.state, false))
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
	if st.file != nil {
		_ = st.file.Close() // the file is about to be removed
	}
	return st.state.destroy()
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
