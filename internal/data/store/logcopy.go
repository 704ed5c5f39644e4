package store

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/queue"
)

// A LogCopy is the whole log of a stopped node whose state is damaged, or has only a share. It can bring another node's state up to date.
type LogCopy struct {
	Node   string
	Boot   machine.Boot // with the last checkpoint that can still be read
	Damage error        // what is wrong with the state

	Share share.Share // of the state, if Damage is ErrPartial

	store       *Store // with only its log open
	source      string
	generations []uint64
}

// OpenLogCopy reads all of a folder's state, on the terms of OpenCopy. It returns nil if that is sound, or if the log
// cannot be used either. OpenCopy then says what is wrong, if anything.
func OpenLogCopy(ctx context.Context, source, scratch string, options Options) (*LogCopy, error) {
	source, generations, unlock, err := claimSource(source)
	if err != nil {
		return nil, err
	}
	options.isCopy = true
	s := &Store{options: options.withDefaults(), folder: folder{vfs.Default, scratch}, flushed: queue.NewBell(), unlockSource: unlock}
	owner := ownerOf(source)
	c := &LogCopy{Node: owner.Node, store: s, source: source, generations: generations}
	isOfUse := !isTooNew(owner.Format) && s.folder.copyFrom(source, false, generations) == nil && c.load(ctx) == nil && c.Damage != nil
	if !isOfUse || ctx.Err() != nil {
		return nil, errors.Join(ctx.Err(), c.Close())
	}
	return c, nil
}

func (c *LogCopy) load(ctx context.Context) (err error) {
	s := c.store
	if s.log, err = s.openLog(true); err != nil {
		return err
	}
	generation, err := s.log.generation()
	if err != nil {
		return err
	}
	logBatches, err := c.examineState(ctx, generation)
	if err == nil || !errors.Is(err, ErrPartial) && !IsUnreadable(err) && !errors.Is(s.folder.diagnose(err), ErrDamaged) {
		return err
	}
	c.Damage = err
	if err := c.checkLog(logBatches); err != nil {
		return err
	}
	return c.readBoot()
}

// examineState takes the state's checkpoint if it can, and returns how many batches the log had by then.
func (c *LogCopy) examineState(ctx context.Context, generation uint64) (logBatches uint64, err error) {
	s, name := c.store, stateName(generation)
	options := s.stateOptions(true)
	options.DisableAutomaticCompactions = true
	db, err := s.openPebble(name, options)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	if logBatches, err = (&chain{db: db}).load(); err != nil {
		return 0, err
	}
	if c.Boot.Checkpoint, err = readRecord(db, checkpointKey, codec.ParseCheckpoint); err != nil {
		return logBatches, err
	}
	part, err := readPart(db)
	if err != nil {
		return logBatches, err
	}
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if err := s.verifyFile(ctx, s.folder.path(name, tableName(table)), unpaced); err != nil {
			return logBatches, err
		}
	}
	if c.Share = part.share; err == nil && !part.share.IsWhole() {
		return logBatches, errPartial(part.share)
	}
	return logBatches, err
}

// OpenShare opens the state, as OpenCopy would if that were whole. Damage must be ErrPartial. Close the store first.
func (c *LogCopy) OpenShare(scratch string, options Options) (*Store, error) {
	options.Share = c.Share
	return openCopy(c.source, scratch, false, c.generations, options)
}

// checkLog refuses a log that has lost its end, since entries that were replaced may be back in it.
func (c *LogCopy) checkLog(logBatches uint64) error {
	log := c.store.log
	_, chainErr := log.load()
	synced, _, countErr := c.store.folder.syncedBatches()
	wasCut, noteErr := log.has(lossKey)
	if wasCut || log.last.Load() < max(logBatches, synced) {
		return errLogIsCut
	}
	return errors.Join(chainErr, countErr, noteErr)
}

func (c *LogCopy) readBoot() error {
	s, boot := c.store, &c.Boot
	noted, err := readRecord(s.log.db, redoKey, codec.ParseCheckpoint)
	if err != nil {
		return err
	}
	if boot.Checkpoint == nil || slotOf(noted) > boot.Checkpoint.Slot {
		// A snapshot drops the entries that it covers, and leaves the note. Only the state says how far that went.
		if left, gap, err := s.log.read(slotOf(noted), 1); err != nil || len(left) == 0 && !gap {
			return errors.Join(errors.New("the state had gone beyond the log"), err)
		}
		boot.Checkpoint = noted
	}
	if boot.Checkpoint == nil {
		return errors.New("nothing says whose log this is")
	}
	if err := s.checkCount(boot.Checkpoint, c.Node); err != nil {
		return err
	}
	if boot.Vote, err = s.log.vote(); err != nil {
		return err
	}
	if boot.Findings, err = s.findings(); err != nil {
		return err
	}
	if boot.Entries, err = s.log.tail(boot.Checkpoint.Slot + 1); err != nil {
		return err
	}
	return version.Build.CheckSaved("the data folder", boot.Checkpoint, boot.Entries)
}

// Entries implements machine.Archive.
func (c *LogCopy) Entries(from wire.Slot, limit int) []wire.Entry {
	return c.store.Entries(from, limit)
}

// Close frees the source.
func (c *LogCopy) Close() (err error) {
	if c.store.log != nil {
		err = c.store.log.close()
	}
	return errors.Join(err, c.store.unlockSource())
}
