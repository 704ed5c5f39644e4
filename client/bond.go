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

	"github.com/perchdb/perch/internal/policy/contacts"
	"github.com/perchdb/perch/internal/protocol/logid"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// A node that must not be used is asked this often whether its log has changed.
	refusedAskInterval = 200 * time.Millisecond

	// New waits so long for a node that lags. A follower needs a fraction of that, and one that is catching up far more.
	laggingPatience = 500 * time.Millisecond
)

var errLogChanged = errors.New("perch: the cluster was restored or recovered while the command was on its way")

// A Bond ties clients to one cluster, so that they use no other that turns up at a listed address, and no node that
// lacks writes which they know of. It follows a forced recovery that has kept those, and a restore only after
// FollowRestore. The zero value is ready. Clients that share a Bond must have the same Addrs and Cluster.
type Bond struct {
	// OnRefusal, if set, is told when a node is first refused, and why. It must not block.
	OnRefusal func(addr string, reason error)

	changes      atomic.Uint64 // the choice's
	clusterSince atomic.Uint64 // that count when the cluster last changed

	mu       sync.Mutex
	choice   logid.Choice
	hasWord  bool             // FollowRestore was called, and the choice has yet to hear of it
	chosen   chan struct{}    // closed at the first choice; nil unless somebody waits
	refusals map[string]error // by address

	members   contacts.List
	membersOf uint64 // the count of changes for the log that they belong to
}

// FollowRestore says that an operator has replaced the cluster by a restored one of the same name, or has accepted
// a loss of writes. Call it once the new cluster serves. The clients move after 2 s, unless the old one still serves them.
func (b *Bond) FollowRestore() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.hasWord = true
}

// lock starts the time for an operator's word only once a client is there to ask the nodes. An idle edge may have none.
func (b *Bond) lock() {
	b.mu.Lock()
	if b.hasWord {
		b.hasWord = false
		b.choice.FollowRestore(time.Now())
	}
}

// LogChanges counts the restores and recoveries that the client has followed. A position
// in the log, or a write in doubt, means nothing once the count has changed.
func (c *Client) LogChanges() uint64 { return c.opts.Bond.changes.Load() }

// HasSameClusterAs reports whether only recoveries have changed the log since LogChanges gave a count.
func (c *Client) HasSameClusterAs(logChanges uint64) bool {
	return c.opts.Bond.clusterSince.Load() <= logChanges
}

// claimIn returns nil for a node of a release that does not name its log.
func claimIn(info map[string]string, askedAt time.Time) *logid.Claim {
	cluster, err := strconv.ParseUint(info["perch_cluster_id"], 16, 64)
	if err != nil {
		return nil
	}
	era, _ := strconv.ParseUint(info["perch_era"], 16, 64) // These two come with the id.
	position, _ := strconv.ParseUint(info["perch_position"], 10, 64)
	return &logid.Claim{
		ID:        logid.ID{Name: info["perch_cluster"], Cluster: cluster, Era: wire.Era(era)},
		IsLeased:  info["perch_lease"] == "held",
		Position:  position,
		Trail:     logid.ParseTrail(info["perch_trail"]),
		Addresses: strings.Split(info["perch_addresses"], ","),
		AskedAt:   askedAt,
	}
}

// judge returns why the node must not be used, or else the count of changes that its log belongs to.
func (cn *conn) judge(claim *logid.Claim) (changes uint64, _ error) {
	opts := &cn.client.opts
	b := opts.Bond
	b.lock()
	defer b.mu.Unlock()
	if claim == nil {
		err := b.choice.JudgeNameless(cn.addr)
		b.noteVerdict(cn.addr, err)
		return b.changes.Load(), err
	}
	before, _ := b.choice.Current()
	err := b.choice.Judge(cn.addr, *claim, logid.Wanted{Name: opts.Cluster, Addresses: opts.Addrs, Members: b.members.Addresses()}, time.Now())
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

// hearMembers takes the list of a node that has just been judged fit for use. One without a lease, such as a drained one,
// may have old addresses, so it is heard only about a later membership.
func (cn *conn) hearMembers(claim *logid.Claim, changes uint64, text string) {
	if claim == nil || text == "" || cn.client.opts.DisableDiscovery {
		return
	}
	told := contacts.Parse(text)
	if cn.client.opts.trust() == nil {
		told = told.AsSeenFrom(cn.addr)
	}
	b := cn.client.opts.Bond
	b.mu.Lock()
	defer b.mu.Unlock()
	if changes > b.membersOf { // A restore or a recovery counts its versions anew.
		b.members, b.membersOf = contacts.List{}, changes
	}
	if changes == b.membersOf && (claim.IsLeased || told.Version > b.members.Version || b.members.Members == nil) {
		b.members = b.members.Update(told)
	}
}

func (b *Bond) knownMembers() contacts.List {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.members
}

func (b *Bond) noteVerdict(addr string, err error) {
	if err == nil || err == logid.ErrUndecided || err == logid.ErrLagging {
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

// noteRefusal is for a node that cannot be asked for its claim.
func (b *Bond) noteRefusal(addr string, reason error) {
	b.lock()
	defer b.mu.Unlock()
	b.choice.Lost(addr)
	b.noteVerdict(addr, reason)
}

func (b *Bond) noteLost(addr string) {
	b.lock()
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

func (b *Bond) current(now time.Time) (_ logid.ID, isInDoubt bool) {
	b.lock()
	defer b.mu.Unlock()
	id, _ := b.choice.Current()
	return id, b.choice.IsInDoubt(now)
}

// awaitChoice returns at the first choice, or when it is time to ask again.
func (b *Bond) awaitChoice(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, refusedAskInterval)
	defer cancel()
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
	began := time.Now()
	for tries := 2; ; tries++ {
		node, err := g.describe()
		if err != nil {
			return nil, err
		}
		changes, err := cn.judge(node.claim)
		if err == nil {
			cn.claim.Store(node.claim)
			cn.hearMembers(node.claim, changes, node.members)
			return node, nil
		}
		switch err {
		case logid.ErrUndecided:
			cn.client.opts.Bond.awaitChoice(ctx)
		case logid.ErrLagging:
			if time.Since(began) > laggingPatience {
				refused(err)
			}
			clock.Sleep(ctx, backoff(tries))
		default:
			refused(err)
			clock.Sleep(ctx, refusedAskInterval)
		}
	}
}

// reconsider takes a later claim of a node that is in use. A recovery changes a node's log without breaking its connections.
func (cn *conn) reconsider(info map[string]string, askedAt time.Time) error {
	claim := claimIn(info, askedAt)
	changes, err := cn.judge(claim)
	if err != nil && err != logid.ErrLagging {
		cn.cutLines()
		return err
	}
	cn.hearMembers(claim, changes, membersIn(info))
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
	current, isInDoubt := cn.client.opts.Bond.current(now)
	claim := cn.claim.Load()
	if claim == nil {
		return current != logid.ID{}
	}
	interval := cn.client.opts.TickInterval
	if cn.hasBeenUsed() { // The position after the client's last write is the one to know.
		interval = min(interval, askAfter)
	}
	return isInDoubt || claim.ID != current || now.Sub(cn.askedAt) >= interval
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
