package keeper

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/vault"
	"github.com/perchdb/perch/internal/vault/bucket"
)

// A world is three keepers with a real vault, a made-up log and a clock of its own.
type world struct {
	*testing.T
	mu       sync.Mutex // for the log, which a full backup uses beside its round
	dir      string
	now      time.Time
	slot     wire.Slot
	author   wire.Author
	authors  map[wire.Slot]wire.Author
	lineage  lineage.Lineage
	leader   wire.NodeID
	nodes    map[wire.NodeID]*fakeNode
	isFull   bool // The vault takes no writes.
	fullSize int
}

type fakeNode struct {
	*world
	keeper        *Keeper
	name          wire.NodeID
	trimmed, kept wire.Slot
	fullErr       error
	meanwhile     func() // runs once, in the middle of a round
	fullTries     int
	isShort       bool
	isReader      bool
}

var everyone = []wire.NodeID{"a", "b", "c"}

func (n *fakeNode) Role() Role {
	role := Role{Cluster: 7, Self: n.name, Leader: n.leader, Voters: everyone, IsReady: true}
	if n.isReader {
		role.Voters = slices.DeleteFunc(slices.Clone(everyone), func(v wire.NodeID) bool { return v == n.name })
	}
	for _, peer := range n.nodes {
		role.PeerHasLocation = role.PeerHasLocation || peer != n && peer.keeper.MayHaveLocation()
	}
	return role
}

func (n *fakeNode) Clock() Clock { return Clock{n.now, n.now, n.now} }

func (n *fakeNode) IsShortOfRoom() bool { return n.isShort }

func (n *fakeNode) Settle(context.Context) (wire.Slot, lineage.Lineage, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.grow(1)
	return n.slot, n.lineage, nil
}

// ReadLog also returns entries that are not released.
func (n *fakeNode) ReadLog(_ context.Context, from wire.Slot, _ int) (entries []wire.Entry, _ error) {
	if meanwhile := n.meanwhile; meanwhile != nil {
		n.meanwhile = nil
		meanwhile()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for slot := from; slot > n.trimmed && slot < from+20; slot++ {
		entries = append(entries, wire.Entry{Slot: slot, Author: n.authors[slot]})
	}
	return entries, nil
}

func (n *fakeNode) KeepLogAfter(slot wire.Slot) { n.kept = slot }

func (n *fakeNode) WriteBackup(_ context.Context, out io.Writer, _ time.Duration) error {
	n.fullTries++
	w, err := backup.NewWriter(out, backup.Header{ID: 1, Slot: n.slot})
	if err != nil || n.fullErr != nil {
		return errors.Join(err, n.fullErr)
	}
	if n.fullSize > 0 {
		noise := make([]byte, n.fullSize)
		_, _ = rand.Read(noise) // It never fails.
		err = w.Add(noise)
	}
	return errors.Join(err, w.Finish())
}

type fillableBucket struct {
	bucket.Bucket
	world *world
}

func (b fillableBucket) Put(ctx context.Context, name string, content io.Reader, estimate int64) error {
	if b.world.isFull {
		return syscall.ENOSPC
	}
	return b.Bucket.Put(ctx, name, content, estimate)
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	key, err := age.GenerateHybridIdentity()
	w := &world{T: t, dir: t.TempDir(), now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), leader: "a", nodes: map[wire.NodeID]*fakeNode{}}
	w.check(err)
	w.author = lineage.AuthorOf(wire.Ballot{Round: 1})
	w.authors = map[wire.Slot]wire.Author{}
	schedule := config.Backup{To: w.dir, PublicKeys: []string{key.Recipient().String()}, Every: time.Hour, LogEvery: time.Second, Keep: 2 * time.Hour}
	for _, name := range everyone {
		n := &fakeNode{world: w, name: name}
		plan, err := NewPlan(&schedule)
		w.check(err)
		n.keeper = New(n, *plan, t.TempDir(), slog.New(slog.DiscardHandler))
		n.keeper.vault.Bucket = fillableBucket{n.keeper.vault.Bucket, w}
		w.nodes[name] = n
	}
	w.rounds(3, everyone...)
	return w
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) grow(slots int) {
	for range slots {
		w.slot++
		w.authors[w.slot] = w.author
		w.lineage = w.lineage.Extend(w.slot, w.author)
	}
}

func (w *world) rounds(count int, running ...wire.NodeID) {
	for range count {
		w.now = w.now.Add(time.Second)
		w.grow(10)
		for _, name := range running {
			k := w.nodes[name].keeper
			k.publish(k.round(w.Context()))
			if k.shift != nil {
				w.await(&k.shift.full)
				w.await(&k.shift.pruning)
				w.await(&k.shift.listing)
				w.await(&k.shift.scrubbing)
			}
		}
	}
}

func (w *world) await(c *chore) {
	if !c.isRunning() {
		return
	}
	select {
	case err := <-c.outcome:
		c.outcome <- err
	case <-time.After(time.Minute):
		w.Fatal("a chore does not end")
	}
}

func (w *world) hours(count int) {
	for range count {
		w.now = w.now.Add(time.Hour)
		w.rounds(3, everyone...)
	}
}

func (w *world) failFulls(err error) {
	for _, n := range w.nodes {
		n.fullErr = err
		n.fullTries = 0
	}
}

func (w *world) onDuty() wire.NodeID { return w.nodes["a"].keeper.beat.Node }

func (w *world) catalogs() []vault.Catalog {
	all, err := w.nodes["a"].keeper.vault.Catalogs(w.Context())
	w.check(err)
	return all
}

// expect checks that one node is on duty, and that the last of so many full backups leads to the end of the log.
func (w *world) expect(onDuty wire.NodeID, fulls int) {
	w.Helper()
	for name, n := range w.nodes {
		if s := n.keeper.Status(); (n.keeper.shift != nil) != (name == onDuty) || s.Node != string(onDuty) || s.Failure+s.Overdue != "" {
			w.Fatalf("%s alone should be on duty, but %s has %+v", onDuty, name, s)
		}
	}
	all := w.catalogs()
	if c := all[len(all)-1]; len(c.Fulls) != fulls || c.End(c.Fulls[fulls-1]).Last != w.slot {
		w.Fatalf("want %d full backups and the log through slot %d, got %s", fulls, w.slot, c)
	}
}

func TestAnotherTakesOverWithNoGap(t *testing.T) {
	w := newWorld(t)
	w.expect("b", 1)
	end := w.slot
	if w.rounds(2, "a", "c"); w.nodes["a"].kept != end || w.nodes["c"].kept != end {
		t.Fatal("the others do not keep the log that the vault lacks")
	}
	w.rounds(10, "a", "c")
	w.rounds(1, everyone...)
	w.expect("c", 1)
}

func TestANodeThatWasPausedInARoundLeavesTheDutyToItsSuccessor(t *testing.T) {
	w := newWorld(t)
	w.nodes["b"].meanwhile = func() { w.rounds(10, "a", "c") }
	w.rounds(2, "b", "c", "a")
	w.expect("c", 1)
}

func TestALeaderGivesUpTheDutyOnlyToASuccessor(t *testing.T) {
	w := newWorld(t)
	w.leader = "b"
	w.rounds(5, "b")
	w.expect("b", 1)
	w.rounds(5, everyone...)
	w.expect("a", 1)
}

func TestANodeThatLacksTheLogLeavesItToOneThatHasIt(t *testing.T) {
	w := newWorld(t)
	w.grow(50)
	w.nodes["b"].trimmed = w.slot
	w.nodes["c"].trimmed = w.slot
	w.rounds(20, everyone...)
	w.expect("b", 1)
}

func TestAGapIsReportedAndFollowedByAFullBackup(t *testing.T) {
	w := newWorld(t)
	w.grow(50)
	for _, n := range w.nodes {
		n.trimmed = w.slot
	}
	if w.rounds(1, everyone...); !strings.Contains(w.nodes["b"].keeper.Status().Failure, "gap") {
		t.Fatal("the status does not warn of the gap")
	}
	w.rounds(20, everyone...)
	w.expect("b", 2)
	if list := w.catalogs()[0].String(); !strings.Contains(list, "gap") {
		t.Fatalf("the list hides the gap: %s", list)
	}
}

func TestAForkBeginsANewTimeline(t *testing.T) {
	for name, fork := range map[string]struct {
		regrown  int
		restarts bool
	}{
		"shorter":                  {0, false},
		"longer":                   {100, false},
		"shorter, after a restart": {0, true},
		"longer, after a restart":  {100, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			before := w.catalogs()[0].Head()
			if fork.restarts {
				w.nodes["b"].keeper.endShift()
			}
			w.slot = 5
			w.author = lineage.AuthorOf(wire.Ballot{Round: 2})
			w.grow(fork.regrown)
			w.rounds(3, everyone...)
			w.expect("b", 1)
			if all := w.catalogs(); len(all) != 2 || all[0].Head() != before {
				t.Fatalf("the old timeline should be as it was: %v", all)
			}
		})
	}
}

func TestPruningLeavesAllThatTheRetentionNeeds(t *testing.T) {
	w := newWorld(t)
	w.hours(5)
	w.expect("b", 4) // One is for a restore that began within the retention, and may not write a hold.
	c := w.catalogs()[0]
	oldest := c.Fulls[0]
	if w.now.Sub(oldest.Time) < 2*time.Hour+2*time.Hour/7 || c.End(oldest).Last != w.slot || c.Segments[0].Last < oldest.Last {
		t.Fatalf("pruned too much or too little: %s", c)
	}
}

func TestAClockThatJumpsAheadNeitherEmptiesTheVaultNorStopsTheBackups(t *testing.T) {
	const year = 365 * 24 * time.Hour
	w := newWorld(t)
	w.hours(2)
	w.now = w.now.Add(year)
	w.rounds(3, everyone...)
	w.expect("b", 3)
	w.now = w.now.Add(-year)
	w.rounds(3, everyone...)
	if fulls := w.catalogs()[0].Fulls; fulls[len(fulls)-1].Time.After(w.now) {
		t.Fatalf("no full backup has followed: %v", fulls)
	}
	w.hours(4)
	w.expect("b", 4)
}

func TestAFullVaultIsPruned(t *testing.T) {
	w := newWorld(t)
	w.hours(3)
	w.isFull = true
	b := w.nodes["b"].keeper
	b.endShift() // as a restart does
	b.schedule.Keep = time.Hour
	if w.rounds(2, "b"); !strings.Contains(b.Status().Failure, "no space") || len(w.catalogs()[0].Fulls) != 2 {
		t.Fatalf("got %+v and %v", b.Status(), w.catalogs())
	}
}

func TestANodeThatLacksTheLogLeavesNoGapAfterTheVaultWasFull(t *testing.T) {
	w := newWorld(t)
	w.isFull = true
	w.grow(50)
	w.nodes["b"].trimmed = w.slot
	w.rounds(30, everyone...)
	w.isFull = false
	w.rounds(1, "b", "c")
	w.rounds(3, everyone...)
	w.expect("c", 1)
}

func TestAFailedFullBackupIsReportedUntilOneSucceeds(t *testing.T) {
	w := newWorld(t)
	w.failFulls(errors.New("no luck"))
	w.now = w.now.Add(2 * time.Hour)
	w.rounds(2, everyone...)
	for range 3 * retryRounds {
		w.rounds(1, everyone...)
		var all string
		for _, n := range w.nodes {
			all += fmt.Sprint(n.keeper.Status())
		}
		if !strings.Contains(all, "no luck") || !strings.Contains(all, "a full backup is overdue") {
			t.Fatalf("the statuses are %s", all)
		}
	}
	if tries := w.nodes["a"].fullTries + w.nodes["b"].fullTries + w.nodes["c"].fullTries; tries > 4 {
		t.Errorf("%d tries, with no pause between them", tries)
	}
	w.failFulls(nil)
	w.rounds(retryRounds+2, everyone...)
	w.expect(w.onDuty(), 2)
}

func TestANodeWhoseFullBackupsFailIsReplaced(t *testing.T) {
	w := newWorld(t)
	w.nodes["b"].fullErr = errors.New("no luck")
	w.hours(1)
	w.rounds(retryRounds+2, everyone...)
	w.expect("c", 2)
}

// A stuckBucket takes nothing, and never says so.
type stuckBucket struct{ bucket.Bucket }

func (stuckBucket) Put(ctx context.Context, _ string, _ io.Reader, _ int64) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestAnUploadThatStandsStillFails(t *testing.T) {
	k := newWorld(t).nodes["b"].keeper
	synctest.Test(t, func(t *testing.T) {
		k.vault.Bucket = bucket.Bounded(stuckBucket{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := k.storeFull(ctx, k.shift.timeline); !errors.Is(err, bucket.ErrStalled) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestAnOutageOfTheVaultIsReportedAndLeavesNoGap(t *testing.T) {
	w := newWorld(t)
	w.check(os.Rename(w.dir, w.dir+"-away"))
	w.rounds(overdueRounds+1, everyone...)
	for name, n := range w.nodes {
		if s := n.keeper.Status(); s.Failure == "" || s.Overdue == "" {
			t.Errorf("%s has %+v", name, s)
		}
	}
	w.check(os.Rename(w.dir+"-away", w.dir))
	w.rounds(5, everyone...)
	w.expect("b", 1)
}

func TestAReaderThatIsPromotedInAnOutageKeepsTheLog(t *testing.T) {
	w := newWorld(t)
	c := w.nodes["c"]
	c.isReader = true
	if w.rounds(2, everyone...); c.kept < w.slot {
		t.Fatalf("a reader keeps the log after slot %d", c.kept)
	}
	stored := c.keeper.beat.Slot
	c.keeper.vault.Bucket = unreadableBucket{c.keeper.vault.Bucket, func(string) bool { return true }}
	c.isReader = false
	if w.rounds(1, "c"); c.kept != stored {
		t.Errorf("the backups end at slot %d, and a new voter keeps the log after %d", stored, c.kept)
	}
}
