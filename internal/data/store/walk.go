package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// maxLanes bounds the ranges of a walk. The records take one.
	maxLanes = 17

	// The lanes of an ordered walk have the records, the pages, and from this one on the clients' keys.
	firstClientLane = 2
)

// A filteredWalk sends the keys of one share as of one checkpoint (R35). It picks them out of this node's state,
// or gathers them from several nodes (R38).
//
// Bins are scattered over all files, so it must read every key. It cuts them into lanes, which a quarter of the
// processors read side by side. The first chunk is the share's record and then the checkpoint. Each other one is
//
//	lane:8 | the bytes that were left out | size | the key at which the lane goes on | (size | key | size | value)…
//
// After a break the receiver says where each lane goes on, so the lanes may take turns in any order.
//
// An ordered walk sends one lane after another, and so can be a backup. A break then needs only its backup.Place.
type filteredWalk struct {
	cut       Cut
	share     share.Share
	lanes     []Range
	isOrdered bool

	ctx context.Context // ends with the walk
	end context.CancelFunc

	mu    sync.Mutex
	marks []mark // of the last chunks of an ordered walk
}

// A mark says where an ordered walk goes on from a place.
type mark struct {
	place backup.Place
	lane  int
	start []byte
}

// startWalk returns an image with all that has been saved so far. With a head, it is a backup.
func (s *Store) startWalk(life context.Context, wanted share.Share, head Head) (im *image, err error) {
	w := &filteredWalk{share: wanted, isOrdered: head != nil || !s.share.Contains(wanted)}
	w.ctx, w.end = context.WithCancel(life)
	im = &image{walk: w}
	if w.cut, err = s.cutOf(w.ctx, wanted); err == nil {
		im.header, err = w.plan(head)
	}
	if err != nil {
		w.end()
	}
	return im, err
}

// WriteCut writes a backup of keys and values. It fails unless the cut has every bin.
func WriteCut(ctx context.Context, out io.Writer, cut Cut, head Head) error {
	w := &filteredWalk{cut: cut, isOrdered: true}
	w.ctx, w.end = context.WithCancel(ctx)
	defer w.end()
	header, err := w.plan(head)
	if err != nil {
		return err
	}
	return w.send(ctx, out, header, request{})
}

// plan chooses the lanes, and returns the header.
func (w *filteredWalk) plan(head Head) (backup.Header, error) {
	own := w.cut.Own()
	h := own.store.newHeader(w.share)
	h.Slot, h.Level = own.checkpoint.Slot, own.checkpoint.Levels.Active
	err := own.View(func(common machine.Scanner) (err error) {
		if head != nil {
			h.Removed = own.checkpoint.Removed
			h.Position, h.Hash = head(common)
		}
		w.lanes, err = w.chooseLanes()
		own.store.must(err)
		return nil
	})
	if err != nil {
		return h, err
	}
	h.Lanes = len(w.lanes)
	if h.Common, err = own.Size(share.None.Selection()); err != nil {
		return h, err
	}
	h.Estimate, err = w.cut.Size(w.ctx, w.share.Selection())
	return h, err
}

// chooseLanes returns ranges that have all the keys between them. Those that are read side by side have about as many files each.
func (w *filteredWalk) chooseLanes() ([]Range, error) {
	lanes := []Range{rangeOf(machine.Records, nil, nil)}
	switch {
	case w.isOrdered:
		return slices.Concat(lanes, []Range{rangeOf(machine.Data, pagesStart, pagesEnd)}, clientRanges()), nil
	case w.share == share.None:
		return append(lanes, commonRanges()...), nil
	}
	edges, _, err := w.cut.Own().state.dataEdges()
	ranges := len(edges) - 1
	count := min(ranges, maxLanes-1)
	for i := range count {
		lanes = append(lanes, Range{edges[i*ranges/count], edges[(i+1)*ranges/count]})
	}
	return lanes, err
}

// A laneChunk is any chunk of a walk but the first.
type laneChunk struct {
	lane    int
	leftOut uint64
	start   []byte
	pairs   []byte
}

func (c laneChunk) append(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, byte(c.lane)), c.leftOut)
	return append(appendField(dst, c.start), c.pairs...)
}

func parseLaneChunk(chunk []byte, lanes int) (c laneChunk, err error) {
	if len(chunk) == 0 || int(chunk[0]) >= lanes {
		return c, errBadChunk
	}
	leftOut, n := binary.Uvarint(chunk[1:])
	start, pairs, ok := cutField(chunk[1+max(n, 0):])
	if n <= 0 || !ok {
		return c, errBadChunk
	}
	return laneChunk{int(chunk[0]), leftOut, start, pairs}, nil
}

func (w *filteredWalk) note(m mark) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.marks = append(w.marks[max(len(w.marks)-resumeReach, 0):], m)
}

// lanesFrom returns what is left of each lane, if the walk can go on where a receiver has stopped.
func (w *filteredWalk) lanesFrom(r request) (lanes []Range, canGoOn bool) {
	lanes = slices.Clone(w.lanes)
	switch {
	case w.ctx.Err() != nil:
		return nil, false
	case r.From.Chunks == 0:
		return lanes, true
	case !w.isOrdered:
		for i, start := range r.Starts[:min(len(r.Starts), len(lanes))] {
			lanes[i] = lanes[i].overlap(Range{start, lanes[i].To})
		}
		return lanes, true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	at := slices.IndexFunc(w.marks, func(m mark) bool { return m.place == r.From })
	if at < 0 {
		return nil, false
	}
	m := w.marks[at]
	clear(lanes[:m.lane])
	lanes[m.lane].From = m.start
	return lanes, true
}

func (w *filteredWalk) send(ctx context.Context, conn io.Writer, header backup.Header, r request) error {
	if r.From.ID != header.ID {
		r = request{}
	}
	lanes, canGoOn := w.lanesFrom(r)
	if !canGoOn {
		return errWithdrawn
	}
	out, err := backup.NewWriter(conn, header)
	if err != nil {
		return err
	}
	if own := w.cut.Own(); r.From.Chunks > 0 {
		out.SkipTo(r.From)
	} else if err := out.Add(codec.AppendCheckpoint(part{w.share, own.seed}.append(nil), own.checkpoint)); err != nil {
		return err
	} else {
		w.note(mark{out.Place(), 0, lanes[0].From})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(w.ctx, cancel)()
	chunks := make(chan []byte, len(lanes))
	var failure error
	go func() {
		defer close(chunks)
		if failure = w.read(ctx, lanes, chunks); failure != nil && ctx.Err() == nil {
			w.end() // The next request gets a new walk, from the keepers that are left.
		}
	}()
	for chunk := range chunks {
		if err != nil {
			continue
		}
		if err = out.Add(chunk); err != nil {
			cancel()
		} else if c, _ := parseLaneChunk(chunk, len(lanes)); w.isOrdered {
			w.note(mark{out.Place(), c.lane, bytes.Clone(c.start)})
		}
	}
	if err := cmp.Or(err, failure); err != nil {
		return err
	}
	return out.Finish()
}

func (w *filteredWalk) read(ctx context.Context, lanes []Range, chunks chan<- []byte) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(max(1, runtime.GOMAXPROCS(0)/4))
	if w.isOrdered {
		readers.SetLimit(1)
	}
	for i, lane := range lanes {
		if lane.isEmpty() {
			continue
		}
		readers.Go(func() error {
			return merge(ctx, w.cut, w.share.Selection(), lane, func(b Batch) error {
				if err := ctx.Err(); err != nil { // An earlier lane may have failed, and no mark must follow its last.
					return err
				}
				if b.Next == nil {
					b.Next = lane.To
				}
				chunks <- laneChunk{i, uint64(b.LeftOut), b.Next, b.Pairs}.append(nil)
				return nil
			})
		})
	}
	return readers.Wait()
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
		if r.Place().Chunks <= st.place.Chunks { // A restore goes on where the last of its nodes stopped.
			return st.arrival.bytes, nil
		}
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

// parseOpening reads the first chunk of a walk.
func parseOpening(h backup.Header, opening []byte) (part, *wire.Checkpoint, error) {
	if len(opening) < partSize || h.Lanes > maxLanes {
		return part{}, nil, errBadChunk
	}
	p, err := decodePart(opening[:partSize])
	if err != nil {
		return p, nil, err
	}
	checkpoint, err := codec.ParseCheckpoint(opening[partSize:])
	if err != nil || checkpoint.Slot != h.Slot || p.share != h.Share {
		return p, nil, errors.Join(errBadChunk, err)
	}
	return p, checkpoint, nil
}

func (st *Staged) beginWalk(h backup.Header, opening []byte) error {
	part, checkpoint, err := parseOpening(h, opening)
	if err != nil {
		return err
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

func (st *Staged) addToLane(chunk []byte) error {
	c, err := parseLaneChunk(chunk, len(st.lanes))
	if err != nil {
		return err
	}
	l := &st.lanes[c.lane]
	l.start = bytes.Clone(c.start)
	st.arrival.bytes += int64(len(c.pairs))
	st.store.staging.spared.Add(int64(c.leftOut)) // A source that picks out a small share is not a slow one.
	l.last, err = putPairs(l.files, c.pairs, l.last, partKey)
	return err
}
