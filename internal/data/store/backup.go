package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// frozen is the saved state as of one checkpoint.
type frozen struct {
	store    *Store
	snapshot *pebble.Snapshot
}

func (f frozen) Scan(space machine.Space, from, to []byte, visit func(key, value []byte) bool) {
	f.store.scanSpace(scannerOf(f.snapshot), space, from, to, visit)
}

// WriteBackup writes the saved state to conn as a backup, which head gives its
// position in the stream. Reads and saves go on meanwhile. If ctx ends first and
// conn can be closed, it is.
func (s *Store) WriteBackup(ctx context.Context, conn io.ReadWriter, head func(machine.Scanner) (uint64, string)) error {
	return s.transfer(ctx, conn, func(ctx context.Context, _ *stream) error {
		state := s.acquireView().state
		defer state.release()
		s.must(state.gatherer.flush())
		snapshot := state.db.NewSnapshot()
		defer func() { s.must(snapshot.Close()) }()
		checkpoint, err := readRecord(snapshot, checkpointKey, codec.ParseCheckpoint)
		s.must(err)
		if checkpoint == nil {
			return errors.New("this node is empty: ask another")
		}
		h := backup.Header{
			DiskFormat: Format, Cluster: s.options.Cluster, Node: s.options.Node,
			Taken: time.Now().UTC(), Slot: checkpoint.Slot, Estimate: state.estimateSize(),
			Removed: checkpoint.Removed, Level: checkpoint.Levels.Active,
		}
		h.Position, h.Hash = head(frozen{s, snapshot})
		w, err := backup.NewWriter(conn, h)
		if err != nil {
			return err
		}
		// The checkpoint stays behind: it names this cluster and its members.
		if err := s.eachChunk(ctx, snapshot, nil, checkpointKey, w.Add); err != nil {
			return err
		}
		return w.Finish()
	})
}

// estimateSize counts old versions too. It is for a progress bar.
func (d *stateDB) estimateSize() int64 {
	size := d.db.Metrics().WAL.Size
	levels, _ := d.db.SSTables(pebble.WithProperties()) // without them the bar is merely wrong
	for _, file := range slices.Concat(levels...) {
		if p := file.Properties; p != nil {
			const trailer = 8 // in each of Pebble's keys
			size += p.RawKeySize + p.RawValueSize - trailer*p.NumEntries
		}
	}
	return int64(size)
}

// StageBackup reads a backup from conn and stages it, like a snapshot, as the
// first state of a new cluster. That has the given checkpoint, moved on to the
// backup's slot because the data refers to slots. Nothing is left of a backup that
// is not whole.
func (s *Store) StageBackup(ctx context.Context, conn io.ReadWriter, first wire.Checkpoint) (staged *Staged, err error) {
	err = s.transfer(ctx, conn, func(context.Context, *stream) error {
		r, err := backup.NewReader(conn)
		if err != nil {
			return err
		} else if r.Header.DiskFormat > Format {
			return fmt.Errorf("the backup has disk format %d and this perch reads up to %d: run a newer perch", r.Header.DiskFormat, Format)
		}
		s.staging.mu.Lock()
		defer s.staging.mu.Unlock()
		st, err := s.startStaging(0)
		if err != nil {
			return err
		}
		first.Slot = r.Header.Slot
		if err := st.addBackup(r, &first); err != nil {
			return errors.Join(err, s.staging.discard())
		}
		staged = st
		return nil
	})
	return staged, err
}

func (st *Staged) addBackup(r *backup.Reader, first *wire.Checkpoint) error {
	for {
		chunk, err := r.Next()
		if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		err = st.add(chunk)
		if len(chunk) == 0 || errors.Is(err, errGarbled) {
			return fmt.Errorf("%w: a chunk is malformed", backup.ErrDamaged)
		} else if err != nil {
			return err
		}
	}
	if err := st.add(appendField(appendField(nil, checkpointKey), codec.AppendCheckpoint(nil, first))); err != nil {
		return err
	}
	return st.finish()
}
