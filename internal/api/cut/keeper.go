package cut

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

const (
	// maxRequestSize allows for a scan that names as many ended keys as the largest reply has.
	maxRequestSize = 2*kv.MaxReplySize + 1<<20
	maxBatchSize   = 4 << 20
)

var (
	errBehind   = errors.New("its disk is too far behind")
	errOtherLog = errors.New("it has another log")
)

// Serve answers a peer until that hangs up.
func (n *Node) Serve(ctx context.Context, asker wire.NodeID, conn net.Conn) {
	var answering sync.WaitGroup
	defer answering.Wait() // The store must stay open that long.
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	in := &io.LimitedReader{R: conn, N: maxRequestSize}
	requests, answers := gob.NewDecoder(in), gob.NewEncoder(conn)
	var g greeting
	if requests.Decode(&g) != nil {
		return
	}
	p, err := n.newPart(ctx, asker, g)
	if err != nil {
		_ = answers.Encode(Answer{IsDone: true, Refusal: err.Error()}) // The asker goes elsewhere either way.
		return
	}
	for answer := (Answer{IsDone: true, Share: n.Store.Share()}); answers.Encode(answer) == nil; {
		var r Request
		if in.N = maxRequestSize; requests.Decode(&r) != nil {
			return
		}
		done := make(chan Answer, 1)
		answering.Go(func() {
			answer, err := p.answer(ctx, &r)
			if err != nil {
				answer = Answer{Refusal: err.Error()}
			}
			answer.IsDone = true
			done <- answer
		})
		for answer = (Answer{}); !answer.IsDone; {
			select {
			case answer = <-done:
			case <-time.After(heartbeat):
				if n.Store.IsHung() || answers.Encode(answer) != nil {
					return
				}
			}
		}
	}
}

// checkFit refuses unless this node follows the asker's log, and answers its own clients if the greeting needs that.
func (n *Node) checkFit(g *greeting) error {
	switch status := n.Status(); {
	case status.Cluster != g.Cluster, g.Lineage.Differs(status.Lineage, min(g.Chosen, status.Chosen)):
		return errOtherLog
	case g.Still != 0: // A recovery may have taken only one of the two into its era.
		return nil
	case status.Lead.Ballot.Era != g.Era:
		return errOtherLog
	case !isServing(status) && !g.IsForAudit && !g.IsForSalvage: // Audits are what ends a dispute.
		return errors.New(status.Waiting)
	}
	return nil
}

func isServing(status *replica.Status) bool { return status.Ready || status.SittingOut }

// A part is what one node has of a session.
type part struct {
	*Node
	asker    wire.NodeID
	greeting greeting
	held     *store.Held // nil without a cut
	isUsed   atomic.Bool // it has been asked for more than a ping
}

func (n *Node) newPart(ctx context.Context, asker wire.NodeID, g greeting) (p *part, err error) {
	p = &part{Node: n, asker: asker, greeting: g}
	switch err = n.checkFit(&g); {
	case err != nil:
	case g.Cut != 0:
		p.held = n.Store.ExpectCut(ctx, g.Cut)
	case g.Still != 0:
		if p.held, err = n.Store.Hold(ctx); err == nil && p.held.Checkpoint().Slot != g.Still {
			err = fmt.Errorf("the log has no majority, and it has saved slot %d, not %d", p.held.Checkpoint().Slot, g.Still)
		}
	}
	return p, err
}

func (p *part) answer(ctx context.Context, r *Request) (a Answer, err error) {
	if has := p.Store.Share(); !has.Span().Contains(r.Keys.Bins) {
		return a, fmt.Errorf("it stores only share %v", has)
	}
	if err := p.reach(ctx, r); err != nil {
		return a, err
	}
	switch {
	case r.Kind == ping:
	case r.Kind == read && p.held != nil:
		a.Batch, err = p.held.Read(r.Keys, r.Range, min(r.Size, maxBatchSize))
	case r.Kind == size && p.held != nil:
		a.Number, err = p.held.Size(r.Keys)
	case r.Kind == sums:
		a.Sums = p.Store.AuditedSums(r.Keys.Bins)
		a.Sums.IsCopy = p.Status().IsCopy
	default:
		a, err = p.Scan(ctx, p.asker, p.held, r)
	}
	return a, cmp.Or(err, context.Cause(ctx), p.checkStillFit())
}

// reach waits for the state that a request is about.
func (p *part) reach(ctx context.Context, r *Request) error {
	ctx, cancel := context.WithTimeoutCause(ctx, r.Patience, errBehind)
	defer cancel()
	switch {
	case p.held != nil && r.Kind == ping && !p.isUsed.Load():
		return p.held.CheckSpare()
	case p.held != nil && r.Kind == ping:
		return p.held.Check()
	case p.held != nil:
		p.isUsed.Store(true)
		if err := p.held.Await(ctx); err != nil {
			return err
		}
		if at := p.held.Checkpoint(); at.Slot != r.Slot || at.Changes != r.Changes {
			return errOtherLog
		}
	case r.Slot != 0 && p.WaitSaved(ctx, r.Slot) != nil:
		return errBehind
	}
	return nil
}

// checkStillFit follows each read. A state that is held needs no lease, since it cannot change.
func (p *part) checkStillFit() error {
	if p.held == nil {
		return p.checkFit(&p.greeting)
	}
	if status := p.Status(); !p.greeting.IsForSalvage && (status.Stopped || status.Flags.Has(wire.Disputed)) {
		return errors.New(status.Waiting)
	}
	return nil
}
