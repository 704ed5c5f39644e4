package node

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/peer/transport"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/queue"
)

// refetchDelay follows a failed fetch.
const refetchDelay = 250 * time.Millisecond

// snapshots sends one snapshot at a time, since a node that is serving clients
// can spare no more, and fetches one at a time.
//
// It does not retry: the replica asks for as long as it is in need, and chooses
// the peer. If that is the same one, the store resumes where the transfer broke.
type snapshots struct {
	store  *store.Store
	notify queue.Bell // the loop's
	log    *slog.Logger

	sending chan struct{} // holds a token during a transfer

	// fetching is set from the start of a fetch until it has failed, or its
	// result has been taken from staged.
	fetching atomic.Bool
	staged   atomic.Pointer[store.Staged]

	// These belong to the loop, and are of the latest fetch.
	source wire.NodeID
	hangUp context.CancelFunc

	fetched  atomic.Int64 // bytes, of all fetches
	failures atomic.Int64

	// backup is staged in place of a snapshot, and keeps fetching set.
	backup atomic.Pointer[store.Staged]

	vouched atomic.Pointer[voucher] // the operator's latest
}

// A voucher stands in for a majority's word that a peer is still a member.
type voucher struct {
	peer  wire.NodeID
	until time.Time
}

func (v *voucher) covers(peer wire.NodeID) bool {
	return v != nil && v.peer == peer && time.Now().Before(v.until)
}

// Vouch implements admin.Node.
func (l *loop) Vouch(peer wire.NodeID) {
	l.snapshots.vouched.Store(&voucher{peer, time.Now().Add(time.Minute)})
}

func newSnapshots(s *store.Store, notify queue.Bell, log *slog.Logger) *snapshots {
	return &snapshots{store: s, notify: notify, log: log, sending: make(chan struct{}, 1), hangUp: func() {}}
}

func (l *loop) serveSnapshot(ctx context.Context, to wire.NodeID, conn net.Conn) {
	l.whileWelcome(ctx, to, conn, func(ctx context.Context) { l.snapshots.serve(ctx, to, conn) })
}

// whileWelcome sends nothing to a name that is shut out, and breaks off if the name is shut out meanwhile.
// It begins no transfer while some name may have been removed without its knowledge, unless an operator has vouched for this one.
func (l *loop) whileWelcome(ctx context.Context, to wire.NodeID, conn net.Conn, transfer func(context.Context)) {
	isWelcome := func() bool { return l.Status() != nil && !l.shutsOut(to) }
	if !isWelcome() || l.Status().MayMissRemovals && !l.snapshots.vouched.Load().covers(to) {
		return
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	go func() {
		for clock.Sleep(ctx, statusInterval) {
			if !isWelcome() {
				hangUp()
				_ = conn.Close() // the transfer then fails, and says so
			}
		}
	}()
	transfer(ctx)
}

func (s *snapshots) serve(ctx context.Context, to wire.NodeID, conn net.Conn) {
	select {
	case s.sending <- struct{}{}:
		defer func() { <-s.sending }()
	case <-ctx.Done():
		return
	}
	start := time.Now()
	if err := s.store.ServeSnapshot(ctx, conn); err != nil {
		s.log.Warn("could not send a snapshot", "peer", to, "error", err)
		return
	}
	s.log.Info("sent a snapshot", "peer", to, "took", time.Since(start))
}

// fetch starts a transfer in the background, unless one is under way.
//
// A staged backup gives way. A node asks for a snapshot only if it is in a cluster or a running
// one calls it, and then it would refuse to start from the backup.
func (s *snapshots) fetch(ctx context.Context, peers *transport.Transport, from wire.NodeID) {
	s.dropBackup(s.backup.Load())
	if !s.fetching.CompareAndSwap(false, true) {
		return
	}
	s.log.Info("fetching a snapshot", "peer", from)
	transfer, hangUp := context.WithCancel(ctx)
	s.source, s.hangUp = from, hangUp
	go func() {
		staged, err := s.download(transfer, peers, from)
		hangUp()
		if err != nil {
			s.log.Warn("could not fetch a snapshot", "peer", from, "error", err)
			s.failures.Add(1)
			s.restAfter(ctx, err)
			s.fetching.Store(false)
			return
		}
		s.staged.Store(staged)
		s.notify.Ring()
	}()
}

func (s *snapshots) restAfter(ctx context.Context, failure error) {
	start := time.Now()
	for clock.Sleep(ctx, refetchDelay) {
		if !s.store.StillRefuses(failure, time.Since(start)) {
			return
		}
	}
}

func (s *snapshots) download(ctx context.Context, peers *transport.Transport, from wire.NodeID) (*store.Staged, error) {
	conn, err := peers.DialSnapshot(ctx, from)
	if err != nil {
		return nil, err
	}
	return s.store.FetchSnapshot(ctx, counted{conn, &s.fetched})
}

// progress is a replica.Config's Fetched. It counts data as it is on the disk, or a source would seem slow if that compresses well.
func (s *snapshots) progress() (wire.NodeID, int64) {
	return s.source, s.fetched.Load() + s.store.SparedBytes()
}

type counted struct {
	net.Conn
	bytes *atomic.Int64
}

func (c counted) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.bytes.Add(int64(n))
	return n, err
}

// take returns a snapshot that has arrived, if any. The loop must install or
// discard it before it next calls fetch.
func (s *snapshots) take() *store.Staged {
	staged := s.staged.Swap(nil)
	if staged != nil {
		s.fetching.Store(false)
	}
	return staged
}
