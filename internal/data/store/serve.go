package store

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// resumeWindow is how long both sides keep a broken transfer, and how long
	// a receiver has to ask for more of the log that follows a finished one.
	resumeWindow = time.Minute
	maxOffers    = 64
)

// An offer is a snapshot that a peer is taking or may come back for. It keeps
// its state open, and the log after its slot from being trimmed.
type offer struct {
	id       uint64
	state    *stateDB // acquired
	snapshot *pebble.Snapshot
	slot     wire.Slot // at or before the snapshot's checkpoint

	// These are guarded by offers.mu.
	senders  int
	lastUsed time.Time
}

type offers struct {
	mu  sync.Mutex
	all []*offer
}

// ServeSnapshot answers one FetchSnapshot at the other end of conn. Reads and
// saves go on meanwhile. If ctx ends first and conn can be closed, it is.
func (s *Store) ServeSnapshot(ctx context.Context, conn io.ReadWriter) error {
	return s.transfer(ctx, conn, func(ctx context.Context, stream *stream) error {
		from, err := stream.readPosition()
		if err != nil {
			return err
		}
		s.must(s.flush())
		o, err := s.takeOffer(from.id)
		if err != nil {
			return err
		}
		defer s.offers.putBack(o)
		if o.id != from.id {
			from = position{id: o.id}
		}
		if err := stream.writePosition(from); err != nil {
			return err
		}
		if err := s.eachChunk(ctx, o.snapshot, from.key, linkPrefix, stream.write); err != nil {
			return err
		}
		return stream.write(nil)
	})
}

// eachChunk holds no iterator while it waits for the network, because an
// iterator would keep write buffers and files from being freed.
func (s *Store) eachChunk(ctx context.Context, snapshot *pebble.Snapshot, from, to []byte, send func([]byte) error) error {
	var chunk []byte
	for ctx.Err() == nil {
		chunk = chunk[:0]
		var last []byte
		s.must(scan(snapshot, from, to, func(key, value []byte) bool {
			chunk = appendField(appendField(chunk, key), value)
			last = append(last[:0], key...)
			return len(chunk) < chunkSize
		}))
		if len(chunk) == 0 {
			return nil
		}
		if err := send(chunk); err != nil {
			return err
		}
		from = successor(last)
	}
	return ctx.Err()
}

// takeOffer returns the offer with the given id, or else a new one.
func (s *Store) takeOffer(id uint64) (*offer, error) {
	s.offers.mu.Lock()
	defer s.offers.mu.Unlock()
	for _, o := range s.offers.all {
		if o.id == id {
			o.senders++
			return o, nil
		}
	}
	if len(s.offers.all) == maxOffers {
		return nil, errors.New("this node is offering too many snapshots: ask another, or again in a minute")
	}
	state := s.acquireView().state
	checkpoint := state.saved.Load()
	if checkpoint == nil {
		state.release()
		return nil, errors.New("this node is empty: ask another")
	}
	o := &offer{id: rand.Uint64() | 1, state: state, snapshot: state.db.NewSnapshot(), slot: checkpoint.Slot, senders: 1}
	s.offers.all = append(s.offers.all, o)
	return o, nil
}

func (all *offers) putBack(o *offer) {
	all.mu.Lock()
	defer all.mu.Unlock()
	o.senders--
	o.lastUsed = time.Now()
}

// renew keeps the offers whose receivers may be the ones reading a slot.
func (all *offers) renew(read wire.Slot) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, o := range all.all {
		if o.slot < read {
			o.lastUsed = time.Now()
		}
	}
}

// oldest returns the lowest slot on offer.
func (all *offers) oldest() wire.Slot {
	all.mu.Lock()
	defer all.mu.Unlock()
	slot := wire.Slot(math.MaxUint64)
	for _, o := range all.all {
		slot = min(slot, o.slot)
	}
	return slot
}

// expire withdraws the offers that have been idle for the resume window.
func (all *offers) expire(now time.Time) (err error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.all = slices.DeleteFunc(all.all, func(o *offer) bool {
		if o.senders > 0 || now.Sub(o.lastUsed) < resumeWindow {
			return false
		}
		err = errors.Join(err, o.snapshot.Close())
		o.state.release()
		return true
	})
	return err
}
