package cut

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

var errSilent = errors.New("it does not answer")

// A Session is a cut at its asker. Its methods may be called side by side.
type Session struct {
	terms
	ctx context.Context
	end context.CancelFunc

	own     *part     // nil if one whole peer answers alone
	keepers []*keeper // the best first
	slot    wire.Slot
	changes uint64
}

func newSession(ctx context.Context, t terms) *Session {
	s := &Session{terms: t}
	s.ctx, s.end = context.WithCancel(ctx)
	return s
}

// Own implements store.Cut.
func (s *Session) Own() *store.Held { return s.own.held }

// Read implements store.Cut.
func (s *Session) Read(ctx context.Context, keys share.Selection, r store.Range) (batches []store.Batch, err error) {
	answers, err := s.Ask(ctx, Request{Kind: read, Keys: keys, Range: r})
	for _, a := range answers {
		batches = append(batches, a.Batch)
	}
	return batches, err
}

// Size implements store.Cut.
func (s *Session) Size(ctx context.Context, keys share.Selection) (int64, error) {
	return s.Sum(ctx, size, keys)
}

// Sum adds up the keepers' numbers.
func (s *Session) Sum(ctx context.Context, kind Kind, keys share.Selection) (sum int64, err error) {
	answers, err := s.Ask(ctx, Request{Kind: kind, Keys: keys})
	for _, a := range answers {
		sum += a.Number
	}
	return sum, err
}

// Ask divides a request among the keepers. The answers' Keys add up to the request's, with none twice.
func (s *Session) Ask(ctx context.Context, r Request) ([]Answer, error) {
	pieces, err := s.divide(r.Keys, true)
	if err != nil {
		if pieces, err = s.divide(r.Keys, false); err != nil {
			return nil, err
		}
	}
	answers := make([][]Answer, len(pieces))
	group, ctx := errgroup.WithContext(ctx)
	for i, p := range pieces {
		group.Go(func() (err error) {
			r := r
			r.Keys, r.Slot, r.Changes, r.Patience, r.Size = p.keys, s.slot, s.changes, s.patience, p.keeper.batchSize()
			answers[i], err = s.askKeeper(ctx, p.keeper, r)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(answers...), nil
}

// askKeeper turns to other keepers if that one fails or is late.
func (s *Session) askKeeper(ctx context.Context, k *keeper, r Request) ([]Answer, error) {
	if k.isOwn() {
		answer, err := s.own.answer(ctx, &r)
		answer.Keys = r.Keys
		return []Answer{answer}, err
	}
	done := k.send(&r)
	for {
		select {
		case answer, isAnswered := <-done:
			if !isAnswered {
				return s.Ask(ctx, r)
			}
			answer.Keys = r.Keys
			return []Answer{answer}, nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(heartbeat):
		}
		if !k.isLate() {
			continue
		}
		if _, err := s.divide(r.Keys, true); err == nil {
			return s.Ask(ctx, r)
		}
		if s.copies == 1 || k.silence() > s.patience {
			k.fail(errSilent)
		}
	}
}

type piece struct {
	keeper *keeper
	keys   share.Selection
}

func (s *Session) divide(keys share.Selection, skipsLate bool) (pieces []piece, err error) {
	usable := slices.DeleteFunc(slices.Clone(s.keepers), func(k *keeper) bool { return k.failure.Load() != nil || skipsLate && k.isLate() })
	if len(usable) == 0 {
		return nil, &LackError{keys.Bins, s.failures()}
	}
	var shares []share.Share
	for _, k := range usable {
		shares = append(shares, k.share)
	}
	divided, lacking := keys.Divide(shares)
	if lacking != nil {
		return nil, &LackError{lacking[0], s.failures()}
	}
	for _, p := range divided {
		pieces = append(pieces, piece{usable[p.Supplier], p.Keys})
	}
	return pieces, nil
}

func (s *Session) failures() map[wire.NodeID]error {
	all := map[wire.NodeID]error{}
	for _, k := range s.keepers {
		if failure := k.failure.Load(); failure != nil {
			all[k.node] = *failure
		}
	}
	return all
}

// A keeper is a node that holds a cut. A peer has a connection, and answers one request at a time.
type keeper struct {
	node      wire.NodeID
	share     share.Share
	roundTrip time.Duration

	turn    chan struct{} // has a value during a request; nil for this node
	out     *gob.Encoder
	in      *gob.Decoder
	hangUp  context.CancelFunc
	awaited atomic.Pointer[time.Time] // when the request in flight was sent or last heard of; nil without one
	failure atomic.Pointer[error]
}

func newKeeper(p replica.PeerStatus) *keeper {
	return &keeper{node: p.Node, roundTrip: p.RoundTrip, turn: make(chan struct{}, 1)}
}

func (k *keeper) isOwn() bool { return k.turn == nil }

// batchSize is larger for a keeper in another region, since each batch takes a round trip.
func (k *keeper) batchSize() int {
	if k.roundTrip > 5*time.Millisecond {
		return maxBatchSize
	}
	return maxBatchSize / 4
}

func (k *keeper) silence() time.Duration {
	if since := k.awaited.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

func (k *keeper) maxSilence() time.Duration {
	const roundTrips = 4 // TCP, TLS and two greetings
	return maxSilence + roundTrips*k.roundTrip
}

func (k *keeper) isLate() bool { return k.silence() > k.maxSilence() }

func (k *keeper) fail(err error) {
	k.failure.CompareAndSwap(nil, &err)
	k.hangUp()
}

// connect returns once the keeper expects the cut, or has failed.
func (k *keeper) connect(ctx context.Context, n *Node, g greeting) {
	ctx, k.hangUp = context.WithCancel(ctx)
	defer time.AfterFunc(k.maxSilence(), func() { k.fail(errSilent) }).Stop()
	conn, err := n.Dial(ctx, k.node)
	var answer Answer
	if err == nil {
		k.out, k.in = gob.NewEncoder(conn), gob.NewDecoder(heardReader{conn, k})
		answer, err = k.exchange(g)
	}
	if err != nil {
		k.fail(err)
		return
	}
	k.share = answer.Share
	go func() {
		for {
			select {
			case <-time.After(keepAlive):
				<-k.send(&Request{Kind: ping})
			case <-ctx.Done():
				return
			}
		}
	}()
}

// send closes the channel if the keeper fails. The request runs to its end even if nobody waits for it.
func (k *keeper) send(r *Request) <-chan Answer {
	done := make(chan Answer, 1)
	go func() {
		defer close(done)
		k.turn <- struct{}{}
		defer func() { <-k.turn }()
		if answer, err := k.exchange(r); err != nil {
			k.fail(err)
		} else {
			done <- answer
		}
	}()
	return done
}

func (k *keeper) exchange(request any) (answer Answer, err error) {
	k.awaited.Store(new(time.Now()))
	defer k.awaited.Store(nil)
	for err = k.out.Encode(request); err == nil && !answer.IsDone; {
		err = k.in.Decode(&answer)
	}
	if err == nil && answer.Refusal != "" {
		err = errors.New(answer.Refusal)
	}
	return answer, err
}

type heardReader struct {
	io.Reader
	from *keeper
}

func (r heardReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	r.from.awaited.Store(new(time.Now()))
	return n, err
}
