package store

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestBootReturnsWhatWasSaved(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	first := d.Boot()
	if first.Secret == (wire.Secret{}) || !reflect.DeepEqual(first, machine.Boot{Secret: first.Secret}) {
		t.Fatalf("an empty disk boots as %+v", first)
	}
	want := machine.Boot{
		Secret:     first.Secret,
		Findings:   wire.Findings{Disputes: []wire.Dispute{{Voter: "b", Slot: 1, ByAudit: true}}, Stop: &wire.Stop{Slot: 1, Digest: 1<<64 - 1}},
		Vote:       wire.Vote{Promised: wire.Ballot{Round: 2, Owner: 9}, Whole: true},
		Checkpoint: &wire.Checkpoint{Cluster: 1, Slot: 1},
		Entries:    []wire.Entry{entryAt(2, []byte("new")), entryAt(3, randomValue(1<<20))},
	}
	record := func(key string) machine.Mutation {
		return machine.Mutation{Space: machine.Records, Key: []byte(key), Value: []byte{}}
	}
	must(t, d.Save([]*machine.Save{
		{Vote: &wire.Vote{}, Entries: []wire.Entry{entryAt(1, nil), entryAt(2, []byte("old")), want.Entries[1]}},
		{Vote: &want.Vote, Findings: &want.Findings, Entries: want.Entries[:1]},
		{Checkpoint: want.Checkpoint, Mutations: []machine.Mutation{
			record("a"), record("b"), record("c"),
			{Space: machine.Records, Ranged: true, Key: []byte("b"), End: []byte("c")},
			{Space: machine.Data, Ranged: true},
			{Space: machine.Data, Key: []byte("empty"), Value: []byte{}},
		}},
	}))
	d = d.restart()
	if boot := d.Boot(); !reflect.DeepEqual(boot, want) {
		t.Errorf("booted with vote %+v, checkpoint %+v and %d entries", boot.Vote, boot.Checkpoint, len(boot.Entries))
	}
	if got := d.contents(machine.Records); !maps.Equal(got, map[string]string{"a": "", "c": ""}) {
		t.Errorf("records: %v", got)
	}
	eventually(t, "warm-up", func() bool { return d.Stats().Complete })
	if _, found := d.read("empty"); !found {
		t.Error("an empty value became an absent one")
	}
	if got := d.Entries(2, 1); !reflect.DeepEqual(got, want.Entries[:1]) {
		t.Errorf("a limit of one byte gave %d entries", len(got))
	}
}

func TestOpenRefusesFoldersThatAreNotItsOwn(t *testing.T) {
	fs := vfs.NewMem()
	expect := func(advice string, options Options) {
		t.Helper()
		before := fs.String()
		if _, err := Open(testDir, options); err == nil || !strings.Contains(err.Error(), advice) || errors.Is(err, ErrDamaged) {
			t.Errorf("got %v, want an error that says %q", err, advice)
		}
		if fs.String() != before {
			t.Errorf("refusing with %q changed the folder", advice)
		}
	}
	d := start(t, testOptions(fs))
	expect("is in use", testOptions(fs))
	d.stop()
	expect(`belongs to node "use-1"`, Options{Cluster: "kestrel", Node: "euw-1", FS: fs})
	expect(`of cluster "kestrel"`, Options{Cluster: "wide", Node: "use-1", FS: fs})
	must(t, folder{fs, testDir}.claim(identity{Format + 1, "kestrel", "use-1"}))
	expect("run a newer perch", testOptions(fs))
}

// Every release so far refuses a format above 3, and would skip entries that this one logs.
func TestOpeningAnOlderFolderLocksOlderReleasesOut(t *testing.T) {
	fs := vfs.NewMem()
	d := start(t, testOptions(fs))
	d.stop()
	f := folder{fs, testDir}
	owner := identity{oldestFormat, "kestrel", "use-1"}
	must(t, f.claim(owner))
	start(t, testOptions(fs)).stop()
	format, err := f.check(owner)
	must(t, err)
	if format <= 3 {
		t.Errorf("the folder has format %d", format)
	}
}

func TestUnsavedChangesOutliveEviction(t *testing.T) {
	const keys = 3000
	d := start(t, testOptions(vfs.NewMem()))
	d.fill(keys, 8<<10)
	if stats := d.Stats(); stats.Complete || stats.TableBytes > minMemory {
		t.Fatalf("with more data than memory: %+v", stats)
	}
	d.expectUnsavedChanges(keys)
}

// Saved keys stay in the table until the catalog has their files. Those are slow to open here.
func TestABurstOfWritesKeepsTheTableWithinItsMemory(t *testing.T) {
	d := start(t, testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, statePrefix) && strings.HasSuffix(op.Path, ".sst") {
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	}))))
	var most int64
	for i := range 4000 {
		if d.put(keyOf(i), randomValue(8<<10)); i%50 == 49 {
			d.save()
			most = max(most, d.view.Load().table.Bytes())
		}
	}
	if most > minMemory {
		t.Errorf("the table took %d KiB of %d", most>>10, minMemory>>10)
	}
}

func (d *driver) expectUnsavedChanges(keys int) {
	for i := range 200 {
		d.put(keyOf(i), []byte("first"))
	}
	first := d.queued
	d.queued = machine.Save{}
	for i := range 100 {
		d.put(keyOf(i), nil)
		d.put(keyOf(100+i), []byte("second"))
	}
	must(d.t, d.Save([]*machine.Save{&first}))
	for range 3 {
		d.expectReads(keys + 10)
	}
	d.clear()
	d.put(keyOf(5), []byte("after"))
	d.expectReads(keys)
	d.save()
	d.expectSaved(d.data)
}

func TestMemoryDoesNotTakeAnEvictedKeyForAbsent(t *testing.T) {
	const keys = 3000
	d := start(t, testOptions(vfs.NewMem()))
	get := func(key string) (found, known bool) {
		_, found, known = d.GetFromMemory(nil, []byte(key), xxh3.HashString(key), math.MaxInt)
		return found, known
	}
	d.clear() // which needs no loading
	if found, known := get(keyOf(0)); found || !known {
		t.Errorf("in an empty store: found: %v, known: %v", found, known)
	}
	d.fill(keys, 8<<10)
	inMemory := 0
	for i := range keys {
		if found, known := get(keyOf(i)); found != known {
			t.Fatalf("key %d: found: %v, known: %v", i, found, known)
		} else if found {
			inMemory++
		}
	}
	if inMemory == 0 || inMemory == keys {
		t.Errorf("%d of %d keys are in memory", inMemory, keys)
	}
}

func TestAWriteReleasedEarlyStaysPinnedUntilItsOwnSlot(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	d.put("ban", []byte("old"))
	d.Put(1_000_000, []byte("ban"), xxh3.HashString("ban"), nil)
	d.fill(3000, 8<<10)
	if value, found := d.read("ban"); found {
		t.Errorf("%q came back", value)
	}
}

func TestAMissInAReplacedViewIsNotAnsweredFromDisk(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem()))
	d.put("ban", []byte("old"))
	d.save()
	d.put("ban", []byte("new"))
	replaced := d.view.Load()
	d.clear()
	if value, answer := d.askPebble(replaced, nil, []byte("ban"), math.MaxInt); answer.IsFinal() {
		t.Errorf("answered %q", value)
	}
}

// A watch checks that reads only move forward. Each key goes through numbered
// versions, of which every third is its absence.
type watch struct {
	begun, done []atomic.Int64
	padding     int
}

func (w *watch) write(d *driver, i int, version int64) {
	w.begun[i].Store(version)
	if version%3 == 0 {
		d.put(keyOf(i), nil)
	} else {
		d.put(keyOf(i), append([]byte(strconv.FormatInt(version, 10)+" "), randomValue(w.padding)...))
	}
}

func (w *watch) check(t *testing.T, s *Store, i int) {
	lowest := w.done[i].Load()
	value, found := s.readAnyWay(keyOf(i))
	highest := w.begun[i].Load()
	version := highest / 3 * 3
	if found {
		number, _, _ := strings.Cut(value, " ")
		version, _ = strconv.ParseInt(number, 10, 64)
	}
	if version < lowest || version > highest {
		t.Errorf("key %d: read version %d (found: %v) outside %d to %d", i, version, found, lowest, highest)
	}
}

// during reads keys at random for as long as work runs.
func (w *watch) during(t *testing.T, s *Store, work func()) {
	var stop atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop.Store(true)
	for _, among := range []int{8, 8, len(w.done)} {
		readers.Go(func() {
			for !stop.Load() && !t.Failed() {
				w.check(t, s, rand.IntN(among))
			}
		})
	}
	work()
	for i := range w.done {
		w.check(t, s, i)
	}
}

func (w *watch) churn(d *driver, writes int) {
	for n := range writes {
		i := rand.IntN([]int{8, len(w.done)}[n%2])
		w.write(d, i, w.begun[i].Load()+1)
		w.done[i].Add(1)
		if n%4 == 0 {
			d.save()
		}
	}
}

// jump moves every key on to its next version with the given remainder.
func (w *watch) jump(remainder int64, each func(i int, version int64), finish func()) {
	for i := range w.done {
		version := w.begun[i].Load()/3*3 + 3 + remainder
		w.begun[i].Store(version)
		each(i, version)
	}
	finish()
	for i := range w.done {
		w.done[i].Store(w.begun[i].Load())
	}
}

func TestReadsOnlyMoveForward(t *testing.T) {
	rounds := 2000
	if testing.Short() { // Its readers spin, which under the race detector takes minutes of CPU.
		rounds = 400
	}
	for name, size := range map[string]struct{ keys, padding int }{"in memory": {10_000, 8}, "beyond memory": {600, 32 << 10}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := &watch{make([]atomic.Int64, size.keys), make([]atomic.Int64, size.keys), size.padding}
			d, peer := start(t, testOptions(vfs.NewMem())), start(t, testOptions(vfs.NewMem()))
			w.jump(1, func(i int, version int64) { w.write(d, i, version) }, d.save)
			d = d.restart()
			w.during(t, d.Store, func() { w.churn(d, rounds) })
			peer.slot = d.slot
			w.during(t, d.Store, func() {
				w.jump(1, func(i int, version int64) { w.write(peer, i, version) }, func() {
					peer.save()
					d.catchUp(peer)
				})
				w.churn(d, rounds)
			})
			w.during(t, d.Store, func() {
				w.jump(0, func(int, int64) {}, d.clear)
				w.churn(d, 200)
			})
		})
	}
}

// pastAnOffer has sent a snapshot as of slot 100, and since saved four times its log's retention.
func pastAnOffer(t *testing.T, disk vfs.FS) *driver {
	options := testOptions(disk)
	options.LogRetention = 512 << 10
	d := start(t, options)
	d.fill(100, 1<<10)
	_, err := start(t, testOptions(vfs.NewMem())).fetch(d.Store, &link{})
	must(t, err)
	d.fill(2000, 1<<10)
	must(t, d.log.db.Flush())
	return d
}

func TestLogIsTrimmedOnlyBehindTheCheckpointAndOffers(t *testing.T) {
	d := pastAnOffer(t, vfs.NewMem())
	trim := func(now time.Time) {
		must(t, d.log.db.Flush())
		must(t, d.chores(now))
	}
	if trim(time.Now()); len(d.Entries(101, 1)) == 0 {
		t.Fatal("the entry after an offered snapshot was trimmed")
	}
	if trim(time.Now().Add(resumeWindow)); len(d.Entries(1000, 1)) != 0 || len(d.Entries(1800, 1<<30)) != 301 {
		t.Fatal("the log does not keep about its retention")
	}
	for range 2000 {
		d.slot++
		d.queued.Entries = append(d.queued.Entries, entryAt(d.slot, randomValue(1<<10)))
	}
	d.save()
	trim(time.Now())
	if boot := d.restart().Boot(); len(boot.Entries) != 2000 {
		t.Errorf("%d entries beyond the checkpoint are left of 2000", len(boot.Entries))
	}
}

// The log that follows a large snapshot may take longer to send than an idle offer lasts.
func TestLogIsKeptWhileAPeerCatchesUpFromASnapshot(t *testing.T) {
	d := pastAnOffer(t, vfs.NewMem())
	sent := time.Now()
	d.Entries(101, 1)
	if must(t, d.chores(sent.Add(resumeWindow-time.Nanosecond))); len(d.Entries(102, 1)) == 0 {
		t.Fatal("the log was trimmed just ahead of the peer")
	}
}

func TestDamageMayBeFoundByManyAtOnce(t *testing.T) {
	s, err := Open(t.TempDir(), Options{Cluster: "kestrel", Node: "use-1", Memory: 64 << 20})
	must(t, err)
	var finders sync.WaitGroup
	for range 16 {
		finders.Go(func() {
			if err := s.Condemn(ErrDamaged); !errors.Is(err, ErrCondemned) {
				t.Errorf("the node would stop instead of repairing itself: %v", err)
			}
		})
	}
	finders.Wait()
	must(t, s.Close())
}

// Each Clear reserves address space for a whole table, and the last is freed in the
// background.
func TestManyClearsDoNotUseUpTheAddressSpace(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	options := testOptions(vfs.NewMem())
	options.Memory = 512 << 30
	options.Fatal = func(err error) { t.Fatal(err) }
	d := start(t, options)
	for range 2000 {
		d.clear()
	}
}

type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 20}, nil
}

func TestANearlyFullDiskKeepsNoLogForASnapshot(t *testing.T) {
	d := pastAnOffer(t, nearlyFull{vfs.NewMem()})
	if must(t, d.chores(time.Now())); len(d.Entries(101, 1)) != 0 {
		t.Fatal("the log is kept for the peer")
	}
}
