package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/logid"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A node that must not be used is asked this often whether its log has changed.
const refusedAskInterval = 200 * time.Millisecond

var errLogChanged = errors.New("perch: the cluster was restored or recovered while the command was on its way")

// A Bond ties clients to one cluster, so that they use no other that turns up at a listed address. It follows a forced
// recovery, and a restore once no listed node serves the old cluster. The zero value is ready, and takes the
// cluster that most of the listed nodes are of. Clients that share a Bond must list the same addresses.
type Bond struct {
	// OnRefusal, if set, is told when a node is first refused, and why. It must not block.
	OnRefusal func(addr string, reason error)

	changes      atomic.Uint64 // the choice's
	clusterSince atomic.Uint64 // that count when the cluster last changed

	mu       sync.Mutex
	choice   logid.Choice
	chosen   chan struct{}    // closed at the first choice; nil unless somebody waits
	refusals map[string]error // by address
}

// LogChanges counts the restores and recoveries that the client has followed. A position
// in the log, or a write in doubt, means nothing once the count has changed.
func (c *Client) LogChanges() uint64 { return c.opts.Bond.changes.Load() }

// HasSameClusterAs reports whether only recoveries have changed the log since LogChanges gave a count.
func (c *Client) HasSameClusterAs(logChanges uint64) bool {
	return c.opts.Bond.clusterSince.Load() <= logChanges
}

// claimIn returns nil for a node of a release that does not name its log.
func claimIn(info map[string]string) *logid.Claim {
	cluster, err := strconv.ParseUint(info["perch_cluster_id"], 16, 64)
	if err != nil {
		return nil
	}
	era, _ := strconv.ParseUint(info["perch_era"], 16, 64) // It comes with the id.
	return &logid.Claim{
		ID:       logid.ID{Name: info["perch_cluster"], Cluster: cluster, Era: wire.Era(era)},
		IsLeased: info["perch_lease"] == "held",
	}
}

// judge returns why the node must not be used, or else the count of changes that its log belongs to.
func (cn *conn) judge(claim *logid.Claim) (changes uint64, _ error) {
	b := cn.client.opts.Bond
	b.mu.Lock()
	defer b.mu.Unlock()
	if claim == nil {
		b.choice.Lost(cn.addr) // It has no say.
		return b.changes.Load(), nil
	}
	before, _ := b.choice.Current()
	err := b.choice.Judge(cn.addr, *claim, len(cn.client.opts.Addrs), time.Now())
	current, changes := b.choice.Current()
	if current.Cluster != before.Cluster {
		b.clusterSince.Store(changes)
	}
	b.changes.Store(changes)
	if current.Cluster != 0 && b.chosen != nil {
		close(b.chosen)
		b.chosen = nil
	}
	b.noteVerdict(cn.addr, err)
	return changes, err
}

// noteAddresses takes those of the node's cluster, with commas between them.
func (cn *conn) noteAddresses(known string) {
	b := cn.client.opts.Bond
	b.mu.Lock()
	defer b.mu.Unlock()
	b.choice.NoteAddresses(cn.addr, strings.Split(known, ","), cn.client.opts.Addrs)
}

func (b *Bond) noteVerdict(addr string, err error) {
	if err == nil || err == logid.ErrUndecided {
		delete(b.refusals, addr)
		return
	}
	if b.refusals == nil {
		b.refusals = map[string]error{}
	}
	isNew := b.refusals[addr] == nil || b.refusals[addr].Error() != err.Error()
	b.refusals[addr] = err
	if isNew && b.OnRefusal != nil {
		b.OnRefusal(addr, err)
	}
}

func (b *Bond) noteLost(addr string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.choice.Lost(addr)
	delete(b.refusals, addr)
}

// unavailable is ErrUnavailable, with the reason if some node has been refused.
func (b *Bond) unavailable() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for addr, reason := range b.refusals {
		return fmt.Errorf("%w; node at %s: %w", ErrUnavailable, addr, reason)
	}
	return ErrUnavailable
}

func (b *Bond) current(now time.Time) (_ logid.ID, isContested bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	id, _ := b.choice.Current()
	return id, b.choice.IsContested(now)
}

// awaitChoice returns at the first choice, or when ctx ends.
func (b *Bond) awaitChoice(ctx context.Context) {
	b.mu.Lock()
	if id, _ := b.choice.Current(); id.Cluster == 0 && b.chosen == nil {
		b.chosen = make(chan struct{})
	}
	chosen := b.chosen
	b.mu.Unlock()
	if chosen != nil {
		select {
		case <-chosen:
		case <-ctx.Done():
		}
	}
}

// awaitAdmission asks a node about itself until it may be used. It calls refused each time that it may not.
func (cn *conn) awaitAdmission(ctx context.Context, g greeting, refused func(error)) (*nodeInfo, error) {
	for {
		node, err := g.describe()
		if err != nil {
			return nil, err
		}
		cn.noteAddresses(node.addresses)
		if _, err = cn.judge(node.claim); err == nil {
			cn.claim.Store(node.claim)
			return node, nil
		}
		rest, cancel := context.WithTimeout(ctx, refusedAskInterval)
		if err == logid.ErrUndecided {
			cn.client.opts.Bond.awaitChoice(rest)
		} else {
			refused(err)
			<-rest.Done()
		}
		cancel()
	}
}

// reconsider takes a later claim of a node that is in use. A recovery changes a node's log without breaking its connections.
func (cn *conn) reconsider(info map[string]string) error {
	claim := claimIn(info)
	if _, err := cn.judge(claim); err != nil {
		return err
	}
	if before := cn.claim.Swap(claim); claim != nil && before != nil && before.ID != claim.ID {
		cn.noteTick(info["perch_tick"])
	}
	return nil
}

// isOfCurrentLog goes by the node's last claim.
func (cn *conn) isOfCurrentLog() bool {
	current, _ := cn.client.opts.Bond.current(time.Time{})
	claim := cn.claim.Load()
	return claim == nil || claim.ID == current
}

// claimIsDue reports whether the node must say again which log it serves. It is for Client.watch.
func (cn *conn) claimIsDue(now time.Time) bool {
	claim := cn.claim.Load()
	if claim == nil {
		return false
	}
	current, isContested := cn.client.opts.Bond.current(now)
	return isContested || claim.ID != current || now.Sub(cn.askedAt) >= cn.client.opts.TickInterval
}

// checkLog is for a line, which may have reached another process than the client's own connection did.
// It takes the reply to LOGID. That is far cheaper than INFO, but a node without a lease gives none.
func (l *Line) checkLog(g greeting, logID Reply) error {
	b := l.conn.client.opts.Bond
	l.logChanges = b.changes.Load()
	if current, _ := b.current(time.Time{}); string(logID.Bytes) == current.Short() {
		return nil
	}
	node, err := g.describe()
	if err == nil {
		l.logChanges, err = l.conn.judge(node.claim)
	}
	return err
}

// LogChanges is the client's count for the log that the line's node serves. It is known once Dial has returned.
func (l *Line) LogChanges() uint64 { return l.logChanges }
