package rebuild

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// Spread turns one node's backup into one of keys and values, out of which shares can be picked (R38).
// It uses no vault, keys or limit. If shares were off, it switches them on, in the same way each time.
func (r Request) Spread(ctx context.Context, out io.Writer, file io.Reader) (err error) {
	work := &run{Request: r, remove: func() error { return nil }}
	defer func() { err = errors.Join(err, work.remove()) }()
	r.Note("Unpacking the backup, to divide it into shares.")
	if err := work.load(ctx, file); err != nil {
		return err
	}
	return work.spread(ctx, out, work.source.Taken)
}

// spread writes the same from a backup file as from the vault out of which that was extracted.
func (r *run) spread(ctx context.Context, out io.Writer, taken time.Time) error {
	_, head := kv.Head(r.store)
	seed := share.Seed(xxh3.HashStringSeed(head, uint64(taken.UnixNano())) | 1)
	m := kv.NewMachine(r.store) // The run's own may have stopped within a slot.
	if err := SwitchSharesOn(m, *r.reached, seed, func(s *machine.Save) error { return r.save(ctx, s) }); err != nil {
		return err
	}
	ctx, release := context.WithCancel(ctx)
	defer release()
	held, err := r.store.Hold(ctx)
	if err != nil {
		return err
	}
	return r.relabel(out, taken, func(out io.Writer) error { return store.WriteCut(ctx, out, store.Helds{held}, kv.Head) })
}

// SwitchSharesOn does to a state what perch upgrade and perch shares enable would, and passes the results to save.
func SwitchSharesOn(m *kv.Machine, from wire.Checkpoint, seed share.Seed, save func(*machine.Save) error) error {
	if m.Spreading().IsOn() {
		return nil
	}
	from.Levels.Active = max(from.Levels.Active, version.Shares)
	runOne := func(command []byte) error {
		entry := wire.Entry{Slot: from.Slot + 1, Write: wire.Write{Command: command, Level: from.Levels.Active}} // As a closing, it needs no origin.
		return replica.Replay(machine.Boot{Checkpoint: new(from), Entries: []wire.Entry{entry}}, m, func(s *machine.Save) error {
			from = *s.Checkpoint
			return save(s)
		})
	}
	if raise := m.LevelCommand(version.Shares); raise != nil {
		if err := runOne(raise); err != nil {
			return err
		}
	}
	spread, err := m.SpreadCommand(seed, 0)
	if err != nil {
		return err
	}
	return runOne(spread)
}
