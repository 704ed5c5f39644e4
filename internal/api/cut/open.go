package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// terms say what a session is for.
type terms struct {
	bins share.Span

	// copies is how many keepers of each bin are to hold the cut, if there are so many.
	copies int

	// patience is how long a keeper may take to save the cut, or be silent if no other has its keys.
	patience time.Duration

	// logPatience is how long the log may take over the cut. With none, the cut is still.
	logPatience time.Duration

	// barrier, if set, is a slot that is late enough. One whole peer then needs no cut.
	barrier wire.Slot

	// isRough says that each keeper may answer as of any slot.
	isRough bool

	// isForAudit says that a keeper may be in a dispute, or have no lease.
	isForAudit bool
}

// A client waits for a scan, and another try is cheap. A copy may have run for hours.
const (
	scanPatience = 3 * time.Second
	copyPatience = 25 * time.Second

	// With the tries before it, this is less than a receiver waits for the start of a snapshot.
	maxLogPatience = 8 * time.Second
)

var errLogStands = fmt.Errorf("%w: the log does not move", machine.ErrTryAgain)

// A LackError says that some keys are out of reach.
type LackError struct {
	Bins     share.Span
	Failures map[wire.NodeID]error
}

func (e *LackError) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "no node that stores %v answers, so some keys are out of reach (see perch shares show)", e.Bins)
	for _, node := range slices.Sorted(maps.Keys(e.Failures)) {
		fmt.Fprintf(&text, "; %s: %v", node, e.Failures[node])
	}
	return text.String()
}

// Open returns a cut that has some bins, for a long read. It lasts until ctx ends.
// A second keeper of each bin holds it too, and takes over if the first fails.
//
// Nothing that a node knows of itself shows whether the log can move: a voter that needs a snapshot still grants leases.
// So it tries a logged cut and a still one in turn, and gives the log twice as long each time.
func (n *Node) Open(ctx context.Context, bins share.Span) (cut store.Cut, err error) {
	attempt := func(logPatience time.Duration) error {
		return n.try(ctx, terms{bins: bins, copies: 2, patience: copyPatience, logPatience: logPatience}, func(s *Session) error {
			cut = s
			return nil
		})
	}
	for wait := time.Second; isServing(n.Status()); wait *= 2 {
		if err = attempt(wait); !errors.Is(err, errLogStands) {
			return cut, err
		}
		if attempt(0) == nil {
			return cut, nil
		}
		if 2*wait > maxLogPatience {
			return nil, err
		}
	}
	err = attempt(0)
	return cut, err
}

// EstimateKeys returns about how many keys the clients have.
func (n *Node) EstimateKeys(ctx context.Context) (keys int64, err error) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	err = n.try(ctx, terms{bins: share.Whole.Span(), copies: 1, isRough: true}, func(s *Session) (err error) {
		keys, err = s.Sum(ctx, Estimate, share.Whole.Selection())
		return err
	})
	return keys, err
}

// try goes on without each keeper that has failed, until use has succeeded or some bin has no keeper left.
// The session in which it has succeeded lasts until ctx ends.
func (n *Node) try(ctx context.Context, t terms, use func(*Session) error) error {
	failures := map[wire.NodeID]error{}
	for {
		status := n.Status()
		chosen, usesOwn, lacking := t.choose(status, failures)
		if lacking != nil {
			return &LackError{lacking[0], failures}
		}
		s := newSession(ctx, t)
		err := n.open(s, status, chosen, usesOwn)
		if err == nil {
			if err = use(s); err == nil {
				return nil
			}
		}
		before := len(failures)
		maps.Copy(failures, s.failures())
		s.end()
		if _, isLack := errors.AsType[*LackError](err); !isLack || len(failures) == before || ctx.Err() != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
}

// choose returns the nearest peers that have the bins between them. This node comes before them, unless it takes no part.
func (t terms) choose(status *replica.Status, failed map[wire.NodeID]error) (chosen []replica.PeerStatus, usesOwn bool, lacking []share.Span) {
	peers := slices.DeleteFunc(slices.Clone(status.Peers), func(p replica.PeerStatus) bool {
		isMember := slices.ContainsFunc(status.Members, func(m wire.Member) bool { return m.Node == p.Node })
		return !isMember || p.Silent || failed[p.Node] != nil
	})
	slices.SortStableFunc(peers, func(a, b replica.PeerStatus) int { return cmp.Compare(delayOf(a), delayOf(b)) })
	if i := slices.IndexFunc(peers, func(p replica.PeerStatus) bool { return p.Report.Share.IsWhole() }); i >= 0 && (t.barrier != 0 || t.isRough) {
		return peers[i : i+1], false, nil
	}
	for round := range t.copies {
		shares := []share.Share{status.Share}
		for _, p := range peers {
			shares = append(shares, p.Report.Share)
		}
		pieces, gaps := share.Selection{Bins: t.bins}.Divide(shares)
		if round == 0 && gaps != nil {
			return nil, false, gaps
		}
		var rest []replica.PeerStatus
		for i, p := range peers {
			if slices.ContainsFunc(pieces, func(piece share.Piece) bool { return piece.Supplier == i+1 }) {
				chosen = append(chosen, p)
			} else {
				rest = append(rest, p)
			}
		}
		peers = rest
	}
	return chosen, true, nil
}

// delayOf leaves out the lag that every node has under load.
func delayOf(p replica.PeerStatus) time.Duration { return p.RoundTrip + max(p.Lag-maxSilence, 0) }

func (n *Node) open(s *Session, status *replica.Status, peers []replica.PeerStatus, usesOwn bool) error {
	g := greeting{Cluster: status.Cluster, Era: status.Lead.Ballot.Era, Chosen: status.Chosen, Lineage: status.Lineage, IsForAudit: s.isForAudit}
	g.IsForSalvage = store.IsForSalvage(s.ctx)
	if usesOwn {
		if err := n.takePart(s, status, &g); err != nil {
			return err
		}
	}
	var greetings sync.WaitGroup
	for _, p := range peers {
		k := newKeeper(p)
		s.keepers = append(s.keepers, k)
		greetings.Go(func() { k.connect(s.ctx, n, g) })
	}
	greetings.Wait()
	if _, err := s.divide(share.Selection{Bins: s.bins, Common: true}, false); err != nil {
		return err
	}
	if g.Cut != 0 {
		logging, cancel := context.WithTimeoutCause(s.ctx, s.logPatience, errLogStands)
		defer cancel()
		if err := n.Log(logging, kv.CutCommand(g.Cut)); err != nil {
			return cmp.Or(context.Cause(logging), err)
		}
		saving, cancel := context.WithTimeoutCause(s.ctx, s.patience, errors.New("this node's disk is too far behind"))
		defer cancel()
		if err := s.own.held.Await(saving); err != nil {
			return err
		}
	}
	if s.slot = s.barrier; usesOwn && s.own.held != nil {
		s.slot, s.changes = s.own.held.Checkpoint().Slot, s.own.held.Checkpoint().Changes
	}
	return nil
}

// takePart makes this node the session's first keeper, and says in the greeting what kind of cut it is.
func (n *Node) takePart(s *Session, status *replica.Status, g *greeting) (err error) {
	s.own, s.keepers = &part{Node: n, asker: status.Node}, []*keeper{{node: status.Node, share: status.Share}}
	switch {
	case s.isRough:
	case s.logPatience > 0:
		g.Cut = rand.Uint64() | 1
		s.own.held = n.Store.ExpectCut(s.ctx, g.Cut)
	default:
		if s.own.held, err = n.Store.Hold(s.ctx); err == nil {
			g.Still = s.own.held.Checkpoint().Slot
		}
	}
	s.own.greeting = *g
	return err
}
