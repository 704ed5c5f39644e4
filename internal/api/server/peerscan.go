package server

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// This file lists and counts the keys for a node that stores only a share of them (R35).
//
// That node passes the barrier itself. It then asks the nearest peer that stores every key, and that
// peer waits until it has saved the barrier's slot. So the answer is one that the peer could give its own clients.

const (
	// A peer at work says so this often. One that has been silent for scanSilence, beyond the round trips of a call, is passed over.
	scanHeartbeat = 100 * time.Millisecond
	scanSilence   = 500 * time.Millisecond

	// maxScanMessage allows for the largest reply, and as many keys again that are overdue.
	maxScanMessage = 2*kv.MaxReplySize + 1<<20

	// INFO shows a peer's estimate of the keys for this long, and waits no longer than estimatePatience for the next.
	estimateAge      = time.Second
	estimatePatience = 300 * time.Millisecond
)

var errNoWholePeer = errors.New("this node stores only a share of the keys, and reaches no voter that can list them all")

// A scanRequest with neither Order nor Counts asks for an estimate of the number of keys.
type scanRequest struct {
	Order  *kv.ScanOrder
	Counts bool

	Barrier wire.Slot

	// These name the asker's log.
	Cluster uint64
	Era     wire.Era
	Chosen  wire.Slot
	Lineage lineage.Lineage
}

// A scanAnswer is a heartbeat until IsDone.
type scanAnswer struct {
	IsDone  bool
	Refusal string
	Found   kv.ScanFinding
	Keys    int64
}

func (s *Server) isPartial() bool { return !s.options.Backend.Status().Share.IsWhole() }

func (p *pending) scanAtPeer(ctx context.Context, barrier wire.Slot) ([]byte, error) {
	s := p.conn.server
	if p.scan.Counts() {
		answer, err := s.askWholePeers(ctx, scanRequest{Counts: true, Barrier: barrier})
		return resp.AppendInt(nil, answer.Keys), err
	}
	return p.scan.RunElsewhere(p.args, &p.conn.share.cursors, func(order *kv.ScanOrder) (kv.ScanFinding, error) {
		answer, err := s.askWholePeers(ctx, scanRequest{Order: order, Barrier: barrier})
		return answer.Found, err
	})
}

// askWholePeers tries each in turn, the nearest first.
func (s *Server) askWholePeers(ctx context.Context, request scanRequest) (scanAnswer, error) {
	status := s.options.Backend.Status()
	request.Cluster, request.Era, request.Chosen, request.Lineage = status.Cluster, status.Lead.Ballot.Era, status.Chosen, status.Lineage
	failure := errNoWholePeer
	for _, peer := range wholePeers(status) {
		answer, err := s.askPeer(ctx, peer, request)
		if err == nil || ctx.Err() != nil {
			return answer, context.Cause(ctx)
		}
		failure = fmt.Errorf("%w; %s: %v", errNoWholePeer, peer.Node, err)
	}
	return scanAnswer{}, failure
}

func wholePeers(status *replica.Status) []replica.PeerStatus {
	whole := slices.DeleteFunc(slices.Clone(status.Peers), func(p replica.PeerStatus) bool {
		isWhole := func(m wire.Member) bool { return m.Node == p.Node && m.Share.IsWhole() }
		return p.Silent || !slices.ContainsFunc(status.Members, isWhole)
	})
	slices.SortFunc(whole, func(a, b replica.PeerStatus) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	return whole
}

func (s *Server) askPeer(ctx context.Context, peer replica.PeerStatus, request scanRequest) (scanAnswer, error) {
	const roundTrips = 4 // TCP, TLS, the greeting and the request
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	patience := scanSilence + roundTrips*peer.RoundTrip
	silence := time.AfterFunc(patience, hangUp)
	defer silence.Stop()
	conn, err := s.options.DialScan(ctx, peer.Node)
	if err == nil {
		err = gob.NewEncoder(conn).Encode(request)
	}
	answers := gob.NewDecoder(watchedReader{conn, func() { silence.Reset(patience) }})
	var answer scanAnswer
	for err == nil && !answer.IsDone {
		err = answers.Decode(&answer)
	}
	if err == nil && answer.Refusal != "" {
		err = errors.New(answer.Refusal)
	}
	return answer, err
}

type watchedReader struct {
	io.Reader
	heard func()
}

func (r watchedReader) Read(b []byte) (int, error) {
	defer r.heard()
	return r.Reader.Read(b)
}

// ServeScan answers one request of a peer with a share.
func (s *Server) ServeScan(ctx context.Context, from wire.NodeID, conn net.Conn) {
	var request scanRequest
	if gob.NewDecoder(io.LimitReader(conn, maxScanMessage)).Decode(&request) != nil {
		return
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	done := make(chan scanAnswer, 1)
	go func() {
		answer, err := s.scanForPeer(ctx, cancel, "node "+string(from), &request)
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			answer = scanAnswer{Refusal: err.Error()}
		}
		answer.IsDone = true
		done <- answer
	}()
	answers, heartbeats := gob.NewEncoder(conn), time.NewTicker(scanHeartbeat)
	defer heartbeats.Stop()
	for answer := (scanAnswer{}); !answer.IsDone; {
		select {
		case answer = <-done:
		case <-heartbeats.C:
		}
		if err := answers.Encode(answer); err != nil {
			cancel(err)
		}
	}
}

// scanForPeer takes turns with this node's own users, under a name that none of them can have.
func (s *Server) scanForPeer(ctx context.Context, cancel context.CancelCauseFunc, asker string, request *scanRequest) (answer scanAnswer, err error) {
	o := &s.options
	if err := s.checkMayScanFor(request); err != nil {
		return answer, err
	}
	if request.Order == nil && !request.Counts {
		return scanAnswer{Keys: o.Holdings().Keys}, nil
	}
	saving, stop := context.WithTimeout(ctx, saveTimeout)
	defer stop()
	if o.Backend.WaitSaved(saving, request.Barrier) != nil {
		return answer, errors.New("its disk is too far behind")
	}
	var scan *kv.Scan
	turns := s.scans.long
	if !request.Counts {
		if scan, err = request.Order.Parse(); err != nil {
			return answer, err
		} else if !scan.Unbounded() {
			turns = s.scans.steps
		}
	}
	turn, err := turns.Take(ctx, asker)
	if err != nil {
		return answer, err
	}
	defer turn.End()
	state := slicedState{State: o.State, server: s, user: asker, onHang: func() { cancel(errDiskHangs) }}
	if request.Counts {
		answer.Keys = state.countKeys(ctx)
	} else {
		answer.Found = scan.Collect(ctx, state, request.Order)
	}
	return answer, s.checkMayScanFor(request) // It may have entered another era meanwhile.
}

// checkMayScanFor refuses unless this node has every key, answers its own clients, and follows the asker's log.
func (s *Server) checkMayScanFor(r *scanRequest) error {
	switch status := s.options.Backend.Status(); {
	case s.isPartial():
		return errors.New("it stores only a share")
	case !status.Ready && !status.SittingOut:
		return errors.New(status.Waiting)
	case status.Cluster != r.Cluster, status.Lead.Ballot.Era != r.Era, r.Lineage.Differs(status.Lineage, min(r.Chosen, status.Chosen)):
		return errors.New("it has another log")
	}
	return nil
}

// A peerEstimate is the number of keys, as a whole peer last estimated it.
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
		go func() {
			defer close(done)
			if answer, err := s.askWholePeers(context.Background(), scanRequest{}); err == nil {
				e.mu.Lock()
				defer e.mu.Unlock()
				e.keys = answer.Keys
			}
		}()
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
