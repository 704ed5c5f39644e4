package node

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/queue"
)

const (
	// logBatch is how many bytes share one sync.
	logBatch = 16 << 20

	// stateBatch is small, so that a full backlog lets writes in at a steady pace.
	stateBatch = 1 << 20
)

// A saver is a store.Store.
type saver interface {
	SaveLog([]*machine.Save) error
	SaveState([]*machine.Save) error
}

// disk carries out the replica's saves, in two stages with a goroutine each.
//
// The first syncs the log, and is all that a vote waits for. Saves that queue up
// during one sync share the next, so a slower disk makes larger batches and not a
// longer queue. The second brings the state up to date. It may stall behind a
// flush or a compaction, which delays nobody until the backlog is full.
type disk struct {
	store  saver
	fatal  func(error)
	notify queue.Bell // the loop's; rung when done has moved or the backlog has room

	log, state stage
	volume     atomic.Int64 // the bytes of log ever queued
	taken      int64        // all bytes that have entered the backlog; belongs to the loop
	maxBacklog int64
	backlog    atomic.Int64  // the bytes in both
	done       atomic.Uint64 // the ID of the last save whose log is synced
	spacing    atomic.Int64  // the least time from one sync to the next
	hasState   bool          // a checkpoint has been saved; belongs to the first stage

	batches, busy atomic.Int64 // how many syncs, and the nanoseconds that they took

	mu         sync.Mutex
	checkpoint wire.Slot     // the last that can be read back
	advanced   chan struct{} // if anyone waits: closed when checkpoint moves
}

type stage struct {
	saves   *queue.Queue[*machine.Save] // bounded by the loop: see behind
	queued  queue.Bell
	pending sync.WaitGroup // counts saves
}

func startDisk(store saver, checkpoint wire.Slot, maxBacklog int64, notify queue.Bell, fatal func(error)) *disk {
	d := &disk{store: store, maxBacklog: maxBacklog, fatal: fatal, notify: notify, checkpoint: checkpoint}
	d.start(&d.state, stateBatch, d.saveState)
	d.start(&d.log, logBatch, d.saveLog)
	return d
}

func (d *disk) start(s *stage, batchSize int, save func([]*machine.Save) error) {
	s.queued = queue.NewBell()
	s.saves = queue.New[*machine.Save](math.MaxInt, s.queued)
	go func() {
		for range s.queued {
			batch := s.saves.Take(nil, batchSize)
			if len(batch) == 0 {
				continue
			}
			if err := save(batch); err != nil {
				// After a failed sync nobody knows what the disk holds, so there is no trying again.
				d.fatal(fmt.Errorf("%w; check the disk and its free space, then start the node again", err))
				return
			}
			s.pending.Add(-len(batch))
		}
	}()
}

func (s *stage) add(save *machine.Save, size int) {
	s.pending.Add(1)
	s.saves.Put(save, size)
}

// enqueue, behind, lagging, filling, drain and close are for the loop.

func (d *disk) enqueue(s *machine.Save) {
	size := weighLog(s)
	d.volume.Add(int64(size - perSave))
	whole := int64(size + weighState(s))
	d.taken += whole
	d.backlog.Add(whole)
	d.log.add(s, size)
}

// behind says that the loop must take in no more of the log.
func (d *disk) behind() bool { return d.backlog.Load() >= d.maxBacklog }

// lagging says that clients' writes should be refused. All nodes save the same writes,
// so if each refuses its own in good time, none falls behind.
func (d *disk) lagging() bool { return d.room() <= 0 }

// room returns the bytes that are left until then.
func (d *disk) room() int64 { return d.maxBacklog/2 - d.backlog.Load() }

// filling says that bulk loads should wait, while there is still room for what they
// have in flight.
func (d *disk) filling() bool { return d.backlog.Load() >= d.maxBacklog/8 }

func (d *disk) drain() {
	d.log.pending.Wait()
	d.state.pending.Wait()
}

func (d *disk) close() {
	d.drain()
	close(d.log.queued)
	close(d.state.queued)
}

func (d *disk) saveLog(batch []*machine.Save) error {
	start := time.Now()
	if err := d.store.SaveLog(batch); err != nil {
		return err
	}
	d.batches.Add(1)
	d.busy.Add(int64(time.Since(start)))
	for _, s := range batch {
		d.backlog.Add(-int64(weighLog(s)))
		if s.Checkpoint == nil {
			continue
		}
		d.state.add(&machine.Save{Checkpoint: s.Checkpoint, Mutations: s.Mutations, Audit: s.Audit, Cut: s.Cut}, weighState(s))
		if !d.hasState { // it may be the one that founds the cluster
			d.state.pending.Wait()
			d.hasState = true
		}
	}
	d.done.Store(batch[len(batch)-1].ID)
	d.notify.Ring()
	time.Sleep(time.Duration(d.spacing.Load()) - time.Since(start))
	return nil
}

func (d *disk) saveState(batch []*machine.Save) error {
	if err := d.store.SaveState(batch); err != nil {
		return err
	}
	wasBehind := d.behind()
	for _, s := range batch {
		d.backlog.Add(-int64(weighState(s)))
		machine.RecycleMutations(s.Mutations)
	}
	d.noteCheckpoint(batch[len(batch)-1].Checkpoint.Slot)
	if wasBehind {
		d.notify.Ring()
	}
	return nil
}

func (d *disk) noteCheckpoint(slot wire.Slot) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.checkpoint = slot
	if d.advanced != nil {
		close(d.advanced)
		d.advanced = nil
	}
}

// copied returns the slot through which no mutation's memory is needed any more.
func (d *disk) copied() wire.Slot {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.checkpoint
}

// awaitCheckpoint returns once a checkpoint at or past slot can be read back.
func (d *disk) awaitCheckpoint(ctx context.Context, slot wire.Slot) error {
	for {
		advanced := d.nextCheckpoint(slot)
		if advanced == nil {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// nextCheckpoint returns nil if slot has been reached.
func (d *disk) nextCheckpoint(slot wire.Slot) <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.checkpoint >= slot {
		return nil
	}
	if d.advanced == nil {
		d.advanced = make(chan struct{})
	}
	return d.advanced
}

// weighLog and weighState are roughly the memory that the two halves of a save keep
// alive.

const perSave = 512

func weighLog(s *machine.Save) int {
	size := perSave
	for i := range s.Entries {
		size += s.Entries[i].Size()
	}
	return size
}

func weighState(s *machine.Save) int {
	if s.Checkpoint == nil {
		return 0
	}
	const perMutation = 96
	size := perSave
	for i := range s.Mutations {
		size += perMutation + len(s.Mutations[i].Key) + len(s.Mutations[i].Value)
	}
	return size
}
