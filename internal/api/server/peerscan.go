package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/api/cut"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/api/sliced"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	keyshare "github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file lists and counts the keys for a node that stores only a share of them (R35, R38).
//
// That node checks rights, passes the barrier and keeps the cursors. The keys come from one whole peer
// that has saved the barrier's slot or, without one, from the keepers of a cut.

// INFO shows the peers' estimate of the keys for estimateAge, and waits no longer than estimatePatience for the next.
const (
	estimateAge      = time.Second
	estimatePatience = 300 * time.Millisecond
)

func (s *Server) isPartial() bool { return !s.options.Backend.Status().Share.IsWhole() }

func (p *pending) scanAtPeers(ctx context.Context, barrier wire.Slot) ([]byte, error) {
	cuts, all := p.conn.server.options.Cuts, keyshare.Whole.Selection()
	if p.scan.Counts() {
		var keys int64
		err := cuts.Briefly(ctx, barrier, func(c *cut.Session) (err error) {
			keys, err = c.Sum(ctx, cut.Count, all)
			return err
		})
		return resp.AppendInt(nil, keys), err
	}
	return p.scan.RunElsewhere(p.args, &p.conn.share.cursors, func(order *kv.ScanOrder) (found kv.ScanFinding, err error) {
		err = cuts.Briefly(ctx, barrier, func(c *cut.Session) (err error) {
			found, err = p.scan.Gather(order, func(order *kv.ScanOrder, keys keyshare.Selection) (parts []kv.ScanFinding, err error) {
				answers, err := c.Ask(ctx, cut.Request{Kind: cut.List, Keys: keys, Order: order})
				for _, a := range answers {
					a.Found.Of = a.Keys
					parts = append(parts, a.Found)
				}
				return parts, err
			})
			return err
		})
		return found, err
	})
}

// AnswerScan is a cut.Node's Scan. A peer takes turns with this node's own users, under a name that none of them can have.
func (s *Server) AnswerScan(ctx context.Context, asker wire.NodeID, held *store.Held, r *cut.Request) (answer cut.Answer, err error) {
	o, user := &s.options, "node "+string(asker)
	var scan *kv.Scan
	turns := s.scans.long
	switch {
	case r.Kind == cut.Estimate:
		return cut.Answer{Number: o.Holdings().keysIn(r.Keys, o.Backend.Status().Share)}, nil
	case r.Kind == cut.List && r.Order != nil:
		if scan, err = r.Order.Parse(); err != nil {
			return answer, err
		} else if !scan.Unbounded() {
			turns = s.scans.steps
		}
	case r.Kind != cut.Count:
		return answer, errors.New("the request is malformed")
	}
	turn, err := turns.Take(ctx, user)
	if err != nil {
		return answer, err
	}
	defer turn.End()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	state := s.slices.Of(o.State, user, func() { cancel(errDiskHangs) })
	switch {
	case held == nil && scan == nil:
		answer.Number = state.Count(ctx, o.CountKeys)
	case held == nil:
		answer.Found = scan.Collect(ctx, state, r.Order, r.Keys, 0)
	case scan == nil:
		answer.Number = state.Count(ctx, func(visit sliced.Visitor) int64 {
			keys, err := held.Count(r.Keys, visit)
			if err != nil {
				cancel(err)
			}
			return keys
		})
	default:
		state.State = heldState{o.State, held, cancel}
		answer.Found = scan.Collect(ctx, state, r.Order, r.Keys, held.Seed())
	}
	return answer, context.Cause(ctx)
}

// A heldState has a scan read a cut.
type heldState struct {
	machine.State
	held *store.Held
	fail func(error)
}

// ScanAround implements machine.Skipper.
func (h heldState) ScanAround(from []byte, gap machine.Gap, visit sliced.Visitor) {
	err := h.held.View(func(state machine.Scanner) error {
		machine.ScanAround(state, from, gap, visit)
		return nil
	})
	if err != nil {
		h.fail(err)
	}
}

// keysIn returns about how many of the keys in a share are selected.
func (h Holdings) keysIn(keys keyshare.Selection, of keyshare.Share) int64 {
	spread := float64(max(h.Keys-h.CommonKeys, 0)) * float64(keys.Bins.Len()) / float64(max(of.Span().Len(), 1))
	if keys.Common {
		return int64(spread) + min(h.CommonKeys, h.Keys)
	}
	return int64(spread)
}

// A peerEstimate is the number of keys, as the peers last estimated it.
type peerEstimate struct {
	mu      sync.Mutex
	keys    int64
	askedAt time.Time
	asking  chan struct{} // closed when the last request has ended
}

// estimateAtPeer returns the last estimate if no peer gives a new one in time.
func (s *Server) estimateAtPeer() int64 {
	e := &s.peerEstimate
	e.mu.Lock()
	if time.Since(e.askedAt) >= estimateAge {
		done := make(chan struct{})
		e.askedAt, e.asking = time.Now(), done
		s.running.Go(func() { // It may read this node's own store.
			defer close(done)
			if keys, err := s.options.Cuts.EstimateKeys(context.Background()); err == nil {
				e.mu.Lock()
				defer e.mu.Unlock()
				e.keys = keys
			}
		})
	}
	asking, patience := e.asking, estimatePatience-time.Since(e.askedAt)
	e.mu.Unlock()
	select {
	case <-asking:
	case <-time.After(patience):
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.keys
}
