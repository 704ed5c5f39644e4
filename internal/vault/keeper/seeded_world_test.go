package keeper

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/vault/bucket"
)

// A site is three keepers with a real log and store. Only the agreement on that log, the clocks and the bucket are made up.
type site struct {
	*testing.T
	random *rand.Rand
	key    *age.HybridIdentity
	hosts  []*host
	leader wire.NodeID

	// A full backup waits for its round to end, so that their barriers come in one order.
	inRound sync.RWMutex

	mu         sync.Mutex // for the rest, which chores use side by side
	now        time.Time
	author     wire.Author
	log        []wire.Entry
	writes     []write // by position, from zero
	store      *store.Store
	machine    *kv.Machine
	checkpoint *wire.Checkpoint
	volume     volume
	outage     error // the failure of every call to the bucket
}

// A write is the truth about one position.
type write struct {
	sent, acknowledged time.Time
	hash               string // of the stream
}

type host struct {
	*site
	name    wire.NodeID
	dir     string
	keeper  *Keeper
	isDown  bool
	doubts  bool          // the time of day
	skew    time.Duration // of the dates that it gives to writes
	trimmed wire.Slot
}

func newSite(t *testing.T, seed uint64) *site {
	s := &site{T: t, random: rand.New(rand.NewPCG(seed, 1)), leader: "a", now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), volume: volume{}}
	var err error
	s.key, err = age.GenerateHybridIdentity()
	s.check(err)
	s.store, err = store.Open("/data", store.Options{Cluster: "c", Node: "a", Memory: 16 << 20, FS: vfs.NewMem()})
	s.check(err)
	t.Cleanup(func() { s.check(s.store.Close()) })
	s.machine = kv.NewMachine(s.store)
	s.checkpoint = &wire.Checkpoint{Cluster: 7, Members: []wire.Member{{Node: "a", Voter: true, Incarnation: 1}}, Roster: []wire.Range{{}}}
	s.takeOver()
	_, hash := kv.Head(s.store)
	s.writes = []write{{hash: hash}}
	for _, name := range everyone {
		h := &host{site: s, name: name, dir: t.TempDir()}
		h.restart()
		s.hosts = append(s.hosts, h)
	}
	return s
}

func (s *site) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) takeOver() { s.author = lineage.AuthorOf(wire.Ballot{Round: s.random.Uint64()}) }

func (s *site) order(command []byte) error {
	slot := s.checkpoint.Slot + 1
	e := wire.Entry{Slot: slot, Author: s.author, Write: wire.Write{Origin: 1, Seq: uint64(slot), Command: command}}
	s.log = append(s.log, e)
	return replica.Replay(machine.Boot{Checkpoint: s.checkpoint, Entries: []wire.Entry{e}}, s.machine, func(save *machine.Save) error {
		s.checkpoint = save.Checkpoint
		return s.store.SaveState([]*machine.Save{save})
	})
}

// pass lets time go by, in which the running nodes measure each other's clocks.
func (s *site) pass(d time.Duration) {
	s.now = s.now.Add(d)
	var skew calendar.Skew
	for _, h := range s.hosts {
		skew = skew.Union(calendar.Skew{Ahead: h.skew, Behind: -h.skew})
	}
	for _, h := range s.hosts {
		if !h.isDown && !h.doubts {
			h.keeper.NoteSkew(time.Duration(s.now.UnixNano()), skew)
		}
	}
}

// write acknowledges one that may have been sent a while ago.
func (h *host) write() {
	h.pass(time.Duration(1+h.random.IntN(100)) * time.Millisecond)
	w := write{sent: h.now.Add(-time.Duration(h.random.IntN(300)) * time.Millisecond), acknowledged: h.now}
	var date wire.Time
	if !h.doubts {
		date.Wall = time.Duration(w.sent.UnixNano()) + h.skew
	}
	command, err := kv.Encode([][]byte{[]byte("INCR"), []byte("n")}, 0, date)
	h.check(err)
	h.check(h.order(kv.Owner(0).Meter(command)))
	_, w.hash = kv.Head(h.store)
	h.writes = append(h.writes, w)
}

func (h *host) restart() {
	schedule := config.Backup{To: "/backups", PublicKeys: []string{h.key.Recipient().String()}, Every: 40 * time.Second, LogEvery: time.Second, Keep: 80 * time.Second}
	plan, err := NewPlan(&schedule)
	h.check(err)
	k := New(h, *plan, h.dir, slog.New(slog.DiscardHandler))
	k.vault.Bucket = h.site
	h.keeper = k
}

// round runs one, and then its chores.
func (h *host) round() {
	k := h.keeper
	h.inRound.Lock()
	k.publish(k.round(h.Context()))
	h.inRound.Unlock()
	if s := k.shift; s != nil {
		for _, c := range []*chore{&s.full, &s.listing, &s.scrubbing, &s.pruning} {
			if c.isRunning() {
				c.outcome <- <-c.outcome
			}
		}
	}
}

func (h *host) Role() Role {
	hasLocation := func(peer *host) bool { return peer != h && !peer.isDown && peer.keeper.MayHaveLocation() }
	return Role{Cluster: 7, Self: h.name, Leader: h.leader, Voters: everyone, IsReady: true, PeerHasLocation: slices.ContainsFunc(h.hosts, hasLocation)}
}

func (h *host) Clock() Clock {
	if h.doubts {
		return Clock{Guess: h.now.Add(100 * h.skew)}
	}
	return Clock{h.now.Add(h.skew), h.now.Add(min(h.skew, 0)), h.now.Add(max(h.skew, 0))}
}

func (h *host) Settle(context.Context) (wire.Slot, lineage.Lineage, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	err := h.order(kv.Barrier())
	return h.checkpoint.Slot, h.checkpoint.Lineage, err
}

func (h *host) ReadLog(_ context.Context, from wire.Slot, _ int) ([]wire.Entry, error) {
	const fullSegment = 16
	h.mu.Lock()
	defer h.mu.Unlock()
	if from <= h.trimmed {
		return nil, nil
	}
	rest := h.log[from-1:]
	return rest[:min(len(rest), fullSegment)], nil
}

func (*host) KeepLogAfter(wire.Slot) {}

func (*host) IsShortOfRoom() bool { return false }

func (h *host) WriteBackup(ctx context.Context, out io.Writer, _ time.Duration) error {
	h.inRound.RLock()
	defer h.inRound.RUnlock()
	return h.store.WriteBackup(ctx, struct{ io.Writer }{out}, backup.Place{}, kv.Head)
}

// A volume is what the site's bucket holds at present.
type volume map[string]file

type file struct {
	content  []byte
	modified time.Time
}

// Put stores the object even if its answer stalls.
func (s *site) Put(_ context.Context, name string, content io.Reader, _ int64) error {
	whole, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.outage == nil || s.outage == bucket.ErrStalled {
		s.volume[name] = file{whole, s.now}
	}
	return s.outage
}

func (s *site) Get(_ context.Context, name string) (io.ReadCloser, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f, exists := s.volume[name]
	switch {
	case s.outage == errUnreachable:
		return nil, s.outage
	case !exists:
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(bytes.NewReader(f.content)), nil
}

func (s *site) List(context.Context) (entries []bucket.Entry, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, f := range s.volume {
		entries = append(entries, bucket.Entry{Name: name, Size: int64(len(f.content)), Modified: f.modified})
	}
	return entries, s.outage
}

func (s *site) Delete(_ context.Context, names []string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		delete(s.volume, name)
	}
	return nil
}
