package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
)

// maxLanes bounds the ranges of a walk. The records take one.
const maxLanes = 17

// A filteredWalk picks one share out of a state that has more, as of one checkpoint (R35).
//
// Bins are scattered over all files, so it must read every key. It cuts them into lanes, which a quarter of the
// processors read side by side. The first chunk is the share's record and then the checkpoint. Each other one is
//
//	lane:8 | the bytes that were left out | size | the key at which the lane goes on | (size | key | size | value)…
//
// After a break the receiver says where each lane goes on, so the lanes may take turns in any order.
type filteredWalk struct {
	store    *Store
	state    *stateDB // acquired
	snapshot *pebble.Snapshot
	part     part
	opening  []byte // the first chunk
	lanes    []pebble.KeyRange

	ctx    context.Context // ends with the walk
	cancel context.CancelFunc
	inUse  sync.RWMutex // each reader of the snapshot has a share
	ending sync.Once
}

// startWalk returns an image with all that has been saved so far. The caller has acquired the state.
func (s *Store) startWalk(state *stateDB, wanted share.Share) (_ *image, err error) {
	if err := state.gatherer.flush(); err != nil {
		return nil, err
	}
	w := &filteredWalk{store: s, part: part{wanted, s.seedIn(state.db)}}
	w.ctx, w.cancel = context.WithCancel(s.ctx)
	im := &image{walk: w, header: backup.Header{
		DiskFormat: formatOf(wanted), Share: wanted, ID: rand.Uint64() | 1, Cluster: s.options.Cluster, Node: s.options.Node, Taken: time.Now().UTC(),
	}}
	if !state.acquire() { // A snapshot has replaced it. The receiver asks again.
		w.cancel()
		return im, nil
	}
	w.state, w.snapshot = state, state.db.NewSnapshot()
	checkpoint, err := readRecord(w.snapshot, checkpointKey, codec.ParseCheckpoint)
	if err == nil {
		w.lanes, err = state.lanesFor(wanted)
	}
	if err == nil {
		im.header.Estimate, err = state.estimateShare(wanted)
	}
	if err != nil {
		return nil, errors.Join(err, w.end())
	}
	w.opening = codec.AppendCheckpoint(w.part.append(nil), checkpoint)
	im.header.Slot, im.header.Level, im.header.Lanes = checkpoint.Slot, checkpoint.Levels.Active, len(w.lanes)
	return im, nil
}

// commonRanges returns where the keys of Data lie that every node stores.
func commonRanges() (ranges []pebble.KeyRange) {
	for _, prefix := range append([]string{share.PagePrefix}, roster.Groups...) {
		start, end := roster.Interval(prefix)
		ranges = append(ranges, rangeOf(machine.Data, []byte(start), []byte(end)))
	}
	return ranges
}

func rangeOf(space machine.Space, from, to []byte) (r pebble.KeyRange) {
	r.Start, r.End = bounds(space, from, to)
	return r
}

// lanesFor returns ranges that have all the keys of a share between them. Those of Data have about as many files each.
func (d *stateDB) lanesFor(wanted share.Share) ([]pebble.KeyRange, error) {
	lanes := []pebble.KeyRange{rangeOf(machine.Records, nil, nil)}
	if wanted == share.None {
		return append(lanes, commonRanges()...), nil
	}
	edges, err := d.dataEdges()
	ranges := len(edges) - 1
	count := min(ranges, maxLanes-1)
	for i := range count {
		lanes = append(lanes, pebble.KeyRange{Start: edges[i*ranges/count], End: edges[(i+1)*ranges/count]})
	}
	return lanes, err
}

// estimateShare returns about how much of the disk a share takes.
func (d *stateDB) estimateShare(wanted share.Share) (size int64, err error) {
	sizeOf := func(r pebble.KeyRange) int64 {
		size, failure := d.db.EstimateDiskUsage(r.Start, r.End)
		err = errors.Join(err, failure)
		return int64(size)
	}
	for _, r := range commonRanges() {
		size += sizeOf(r)
	}
	spread := max(sizeOf(rangeOf(machine.Data, nil, nil))-size, 0)
	size += sizeOf(rangeOf(machine.Records, nil, nil))
	first, end := wanted.Bounds()
	ownFirst, ownEnd := d.part.share.Bounds()
	return size + spread/int64(max(ownEnd-ownFirst, 1))*int64(end-first), err
}

// end may be called again, and during a transfer, which then fails.
func (w *filteredWalk) end() (err error) {
	w.cancel()
	w.ending.Do(func() {
		w.inUse.Lock()
		defer w.inUse.Unlock()
		if w.state != nil {
			err = w.snapshot.Close()
			w.state.release()
		}
	})
	return err
}

func (w *filteredWalk) send(ctx context.Context, conn io.Writer, header backup.Header, r request) error {
	if w.ctx.Err() != nil {
		return errWithdrawn
	}
	out, err := backup.NewWriter(conn, header)
	if err != nil {
		return err
	}
	lanes := slices.Clone(w.lanes)
	if r.From.ID == header.ID && r.From.Chunks > 0 {
		out.SkipTo(r.From)
		for i, start := range r.Starts[:min(len(r.Starts), len(lanes))] {
			if bytes.Compare(start, lanes[i].Start) > 0 {
				lanes[i].Start = start
			}
		}
	} else if err := out.Add(w.opening); err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(w.ctx, cancel)()
	chunks := make(chan []byte, len(lanes))
	var failure error
	go func() {
		defer close(chunks)
		var readers errgroup.Group
		readers.SetLimit(max(1, runtime.GOMAXPROCS(0)/4))
		for i, lane := range lanes {
			readers.Go(func() error { return w.read(ctx, i, lane, chunks) })
		}
		failure = readers.Wait()
	}()
	for chunk := range chunks {
		if err == nil {
			if err = out.Add(chunk); err != nil {
				cancel()
			}
		}
	}
	if err := cmp.Or(err, failure); err != nil {
		return err
	}
	return out.Finish()
}

func (w *filteredWalk) read(ctx context.Context, number int, lane pebble.KeyRange, chunks chan<- []byte) error {
	w.inUse.RLock()
	defer w.inUse.RUnlock()
	if w.ctx.Err() != nil {
		return errWithdrawn
	}
	if bytes.Compare(lane.Start, lane.End) >= 0 {
		return nil
	}
	var kept []byte
	return w.store.eachChunk(ctx, w.snapshot, lane.Start, lane.End, func(all []byte) error {
		var last []byte
		kept = kept[:0]
		for key, value := range pairsOf(all) {
			if last = key; machine.Space(key[0]) != machine.Data || w.part.stores(key[1:]) {
				kept = appendField(appendField(kept, key), value)
			}
		}
		chunk := binary.AppendUvarint([]byte{byte(number)}, uint64(len(all)-len(kept)))
		select {
		case chunks <- append(appendField(chunk, successor(last)), kept...):
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

// A lane is one range of a walk, as it arrives.
type lane struct {
	files *fileWriter
	last  []byte // the last key written
	start []byte // where the source must go on
}

func (g *staging) laneStarts() (starts [][]byte) {
	if g.current != nil {
		for _, l := range g.current.lanes {
			starts = append(starts, l.start)
		}
	}
	return starts
}

// receiveWalk goes on until the input ends or breaks.
func (st *Staged) receiveWalk(ctx context.Context, r *backup.Reader) (err error) {
	if err := st.arrival.prepare(r.Header.Estimate); err != nil {
		return unusable(err)
	}
	err = st.store.readShowing(ctx, r, func(chunk []byte) (_ int64, err error) {
		if st.place = r.Place(); st.state == nil {
			return 0, unusable(st.beginWalk(r.Header, chunk))
		}
		err = st.addToLane(chunk)
		return st.arrival.bytes, unusable(err)
	})
	if err != nil {
		return err
	}
	if st.state == nil {
		return unusable(errBadChunk)
	}
	for _, l := range st.lanes {
		if len(l.files.paths) > 0 {
			err = cmp.Or(err, l.files.finish())
		}
	}
	st.lanes = nil
	return unusable(err)
}

func (st *Staged) beginWalk(h backup.Header, opening []byte) error {
	if len(opening) < partSize || h.Lanes > maxLanes {
		return errBadChunk
	}
	part, err := parsePart(opening[:partSize])
	if err != nil {
		return err
	}
	checkpoint, err := codec.ParseCheckpoint(opening[partSize:])
	if err != nil || checkpoint.Slot != h.Slot {
		return errors.Join(errBadChunk, err)
	}
	if st.state, err = st.store.openState(st.generation, false); err != nil {
		return err
	}
	st.state.part = part
	st.state.getsLoneFiles = true
	st.state.saved.Store(checkpoint) // finish writes it, once all keys are there.
	st.lanes = make([]lane, h.Lanes)
	for i := range st.lanes {
		const maxFiles = 1 << 24
		st.lanes[i].files = st.store.newFileWriter(st.state)
		st.lanes[i].files.first = i * maxFiles
	}
	return nil
}

func (st *Staged) addToLane(chunk []byte) (err error) {
	if len(chunk) == 0 || int(chunk[0]) >= len(st.lanes) {
		return errBadChunk
	}
	l := &st.lanes[chunk[0]]
	leftOut, n := binary.Uvarint(chunk[1:])
	start, pairs, ok := cutField(chunk[1+max(n, 0):])
	if n <= 0 || !ok {
		return errBadChunk
	}
	l.start = bytes.Clone(start)
	st.arrival.bytes += int64(len(pairs))
	st.store.staging.spared.Add(int64(leftOut)) // A source that picks out a small share is not a slow one.
	l.last, err = putPairs(l.files, pairs, l.last, partKey)
	return err
}
