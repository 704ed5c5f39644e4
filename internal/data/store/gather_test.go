package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/kv/kvtest"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// gatherOptions are those of a store that always gathers, in sets of 256 KiB.
func gatherOptions(fs vfs.FS) Options {
	options := testOptions(fs)
	options.isBusy = func() bool { return true }
	return options
}

func (d *driver) state() *stateDB { return d.view.Load().state }

// found saves the first checkpoint, which is never gathered.
func (d *driver) found() *driver {
	d.put("first", []byte("1"))
	d.save()
	return d
}

func (d *driver) expectGathered() {
	d.t.Helper()
	if d.state().gatherer.isEmpty() {
		d.t.Fatal("no save is gathered")
	}
}

func (d *driver) ingestions() uint64 { return d.state().db.Metrics().Ingest.Count }

// A story is the mutations of each slot, from the first. It is also what the log holds.
type story [][]machine.Mutation

// randomStory has few keys, so that changes and ranges often meet, and some keys begin with others.
func randomStory(seed uint64, slots, valueSize int) (s story) {
	random := rand.New(rand.NewPCG(seed, 0))
	key := func() []byte { return fmt.Appendf(nil, "%c%d", "abc"[random.IntN(3)], random.IntN(120)) }
	for range slots {
		var slot []machine.Mutation
		for range 10 {
			m := machine.Mutation{Space: machine.Space(random.IntN(2)), Key: key()}
			switch kind := random.IntN(1000); {
			case kind < 1:
				m = machine.Mutation{Ranged: true}
			case kind < 40 && m.Space == machine.Records:
				m.Ranged, m.End = true, key()
			case kind < 100:
				m.Value = []byte{}
			case kind < 850:
				m.Value = noise[random.IntN(1<<20):][:random.IntN(2*valueSize)]
			}
			slot = append(slot, m)
		}
		s = append(s, slot)
	}
	return s
}

func (s story) asOf(slot wire.Slot) *kvtest.State {
	state := kvtest.NewState()
	state.Apply(slices.Concat(s[:slot]...))
	return state
}

func (s *Store) applyAll(slot wire.Slot, mutations []machine.Mutation) *machine.Save {
	for _, m := range mutations {
		if m.Space == machine.Data && m.Ranged {
			s.Clear(slot)
		} else if m.Space == machine.Data {
			s.Put(slot, m.Key, gate.Hash(m.Key), m.Value)
		}
	}
	return &machine.Save{Checkpoint: &wire.Checkpoint{Cluster: 1, Slot: slot}, Mutations: mutations}
}

// tell saves the story's next slot.
func (d *driver) tell(s story) {
	d.slot++
	d.queued = *d.applyAll(d.slot, s[d.slot-1])
	d.queued.Entries = []wire.Entry{entryAt(d.slot, nil)}
	d.save()
}

func (s story) redo(store *Store, from, to *wire.Checkpoint) error {
	for slot := from.Slot + 1; slot <= to.Slot; slot++ {
		if len(store.Entries(slot, 1)) == 0 {
			return fmt.Errorf("the log lacks slot %d", slot)
		}
		if err := store.SaveState([]*machine.Save{store.applyAll(slot, s[slot-1])}); err != nil {
			return err
		}
	}
	return nil
}

func listOf(state machine.Scanner, space machine.Space, from, to []byte, limit int) (list []string) {
	state.Scan(space, from, to, func(key, value []byte) bool {
		list = append(list, string(key)+"="+string(value))
		return len(list) < limit
	})
	return list
}

func (d *driver) expectScan(want machine.Scanner, space machine.Space, from, to []byte, limit int) {
	d.t.Helper()
	if got, want := listOf(d, space, from, to, limit), listOf(want, space, from, to, limit); !slices.Equal(got, want) {
		d.t.Fatalf("after slot %d, space %d from %q to %q has\n%.8q, not\n%.8q", d.slot, space, from, to, got, want)
	}
}

func (d *driver) expectState(want machine.Scanner) {
	d.t.Helper()
	d.expectScan(want, machine.Records, nil, nil, math.MaxInt)
	d.expectScan(want, machine.Data, nil, nil, math.MaxInt)
}

func TestGatheredSavesReadLikeAnyOthers(t *testing.T) {
	for seed := range uint64(2) {
		s, want := randomStory(seed, 600, 400), kvtest.NewState()
		var slack atomic.Bool
		options := testOptions(vfs.NewMem())
		options.isBusy = func() bool { return !slack.Load() }
		d := start(t, options)
		random := rand.New(rand.NewPCG(seed, 1))
		for i, slot := range s {
			slack.Store(i%200 < 10)
			d.tell(s)
			want.Apply(slot)
			d.expectScan(want, machine.Records, nil, nil, math.MaxInt)
			d.expectScan(want, machine.Records, slot[0].Key, slot[1].Key, 1+random.IntN(20))
			if random.IntN(60) == 0 {
				d.expectState(want)
			}
		}
		if d.ingestions() < 5 {
			t.Errorf("only %d sets went in as files", d.ingestions())
		}
		if d = d.restart(); int(d.slot) != len(s) {
			t.Errorf("a clean stop saved %d slots of %d", d.slot, len(s))
		}
		d.expectState(want)
	}
}

func TestACrashAtAnyPointOfGatheringLosesNothing(t *testing.T) {
	tool.SkipIfShort(t)
	s := randomStory(1, 60, 2000)
	run := func(disk *vfs.MemFS, work func(*driver, *crasher)) []crash {
		c := &crasher{MemFS: disk, random: rand.New(rand.NewPCG(1, 2))}
		options := gatherOptions(errorfs.Wrap(c, errorfs.InjectorFunc(c.record)))
		options.LogRetention, options.Redo = 1, s.redo
		d := start(t, options)
		work(d, c)
		d.stop()
		return c.crashes
	}
	var gathered *vfs.MemFS
	crashes := run(vfs.NewCrashableMem(), func(d *driver, c *crasher) {
		for range s {
			d.tell(s)
			c.done.Store(uint64(d.slot))
			if d.slot == 30 || d.slot == 32 { // The second set is too small for files.
				must(t, d.flush())
			}
		}
		d.expectGathered()
		must(t, d.log.db.Flush())
		eventually(t, "a trim", func() bool { return len(d.Entries(1, 1)) == 0 })
		c.mu.Lock()
		gathered = c.CrashClone(vfs.CrashCloneCfg{})
		c.mu.Unlock()
	})
	for _, whileRedoing := range run(gathered, func(*driver, *crasher) {}) {
		crashes = append(crashes, crash{whileRedoing.disk, wire.Slot(len(s))})
	}

	for i, crash := range crashes {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			options := gatherOptions(crash.disk)
			options.Redo = s.redo
			d := start(t, options)
			// Each sync of the log notes the save before it.
			if d.slot+1 < crash.done {
				t.Errorf("the state is as of slot %d, and %d was saved", d.slot, crash.done)
			}
			if last := d.slot + wire.Slot(len(d.Boot().Entries)); last < crash.done {
				t.Errorf("the log ends at slot %d, and %d was saved", last, crash.done)
			}
			d.expectState(s.asOf(d.slot))
			for _, path := range d.folder.files(t, stateName(0), "") {
				if strings.Contains(path, incomingPrefix) {
					t.Errorf("%s is left over", path)
				}
			}
		})
	}
}

func TestAGatheredSetThatIsLostFromTheMiddleIsDamage(t *testing.T) {
	tool.SkipIfShort(t)
	p := past{map[wire.Slot]map[string]string{}, map[wire.Slot]string{}}
	d := start(t, gatherOptions(vfs.NewMem()))
	for range 3 {
		p.write(d, 2)
		must(t, d.flush())
		d.put(keyOf(int(d.slot)), randomValue(100<<10))
		p.data[d.slot], p.entries[d.slot] = maps.Clone(d.data), string(d.queued.Entries[0].Command)
		d.save()
		must(t, d.flush())
	}
	p.write(d, 2)
	if d.ingestions() != 3 {
		t.Fatalf("%d sets went in as files", d.ingestions())
	}
	f := d.folder
	d.stop()
	if p.check(t, f.copyWith(t, "", nil)) {
		t.Fatal("the folder is damaged to begin with")
	}
	p.checkEachCut(t, f, f.manifest(t, stateName(0)))
}

// heldSets is a disk on which sets cannot be written while it is locked.
func heldSets(held *sync.Mutex) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, incomingPrefix) {
			held.Lock()
			defer held.Unlock()
		}
		return nil
	}))
}

func TestGatheredKeysOutlastEviction(t *testing.T) {
	const keys, changed = 6000, 120 // That is twice the table, and then more than one set.
	var held sync.Mutex
	d := start(t, gatherOptions(heldSets(&held)))
	d.fill(keys, 4<<10)
	must(t, d.flush())
	held.Lock()
	defer held.Unlock()
	for i := range changed {
		d.put(keyOf(i), [][]byte{nil, randomValue(4 << 10)}[min(i%4, 1)])
		d.save()
	}
	for range 2 {
		d.expectReads(keys)
	}
	if d.Stats().Complete || d.state().savedSlot() != keys {
		t.Errorf("slot %d is on the disk, with %+v", d.state().savedSlot(), d.Stats())
	}
}

// Every save gives all records one new value, while sets are sealed, written and reused.
func TestAScanOfGatheredRecordsSeesOneSave(t *testing.T) {
	const records = 20
	d := start(t, gatherOptions(vfs.NewMem()))
	var saved atomic.Uint64
	var ended atomic.Bool
	var scans sync.WaitGroup
	scan := func() {
		var seen []uint64
		least := saved.Load()
		d.Scan(machine.Records, nil, nil, func(_, value []byte) bool {
			seen = append(seen, binary.BigEndian.Uint64(value))
			time.Sleep(time.Microsecond)
			return true
		})
		if least > 0 && (len(seen) != records || slices.Min(seen) != slices.Max(seen) || seen[0] < least) {
			t.Errorf("after save %d, a scan saw %v", least, seen)
		}
	}
	for range 3 {
		scans.Go(func() {
			for !ended.Load() && !t.Failed() {
				scan()
			}
		})
	}
	for slot := uint64(1); slot <= 400; slot++ {
		d.queued.Checkpoint = &wire.Checkpoint{Cluster: 1, Slot: wire.Slot(slot)}
		value := append(binary.BigEndian.AppendUint64(nil, slot), noise[:2000]...)
		for i := range byte(records) {
			d.queued.Mutations = append(d.queued.Mutations, machine.Mutation{Space: machine.Records, Key: []byte{'r', i}, Value: value})
		}
		d.save()
		saved.Store(slot)
	}
	ended.Store(true)
	scans.Wait()
}

func TestAScanKeepsTheMemoryOfASetThatIsWrittenMeanwhile(t *testing.T) {
	d := start(t, gatherOptions(vfs.NewMem())).found()
	save := func(value string) {
		d.slot++
		d.settle(machine.Mutation{Space: machine.Records, Key: []byte("r"), Value: []byte(value)})
		d.save()
	}
	save("old")
	var seen string
	d.Scan(machine.Records, nil, nil, func(_, value []byte) bool {
		must(t, d.flush())
		save("new")
		seen = string(value)
		return true
	})
	if seen != "old" {
		t.Errorf("the scan saw %q", seen)
	}
}

func TestCopiesOfTheStateHaveGatheredSaves(t *testing.T) {
	write := func(options Options) *driver {
		d := start(t, options).found()
		d.fill(50, 0)
		return d
	}
	t.Run("snapshot", func(t *testing.T) {
		from, to := write(gatherOptions(vfs.NewMem())), start(t, gatherOptions(vfs.NewMem())).found()
		to.put("only here", []byte("1"))
		to.save()
		from.expectGathered()
		to.expectGathered()
		to.catchUp(from)
		to.restart().expectSaved(from.data)
	})
	t.Run("backup", func(t *testing.T) {
		d := write(gatherOptions(vfs.NewMem()))
		var file bytes.Buffer
		must(t, d.WriteBackup(t.Context(), &file, backup.Place{}, noHead))
		r, err := backup.NewReader(&file)
		if must(t, err); r.Header.Slot != d.slot {
			t.Errorf("the backup has %d slots of %d", r.Header.Slot, d.slot)
		}
	})
	t.Run("audit", func(t *testing.T) {
		var results []audit
		for _, options := range []Options{testOptions(vfs.NewMem()), gatherOptions(vfs.NewMem())} {
			d := write(options)
			d.put("last", []byte("1"))
			d.queued.Audit = true
			d.save()
			d.fill(10, 10)
			eventually(t, "the audit", func() bool { return d.audited.Load() != nil })
			results = append(results, *d.audited.Load())
		}
		if results[0].slot != results[1].slot || results[0].hash != results[1].hash {
			t.Errorf("the audits differ: %v", results)
		}
	})
}

func TestASetThatCannotBeWrittenStopsAllSaves(t *testing.T) {
	options := gatherOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, incomingPrefix) {
			return syscall.ENOSPC
		}
		return nil
	})))
	failures := trap(&options)
	d := start(t, options).found()
	d.fill(100, 1<<10)
	if err := d.flush(); err == nil {
		t.Error("the set was written")
	}
	if err := <-failures; errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "free space") {
		t.Errorf("got %v", err)
	}
	d.clear() // This would go straight to Pebble.
	if d.SaveState([]*machine.Save{&d.queued}) == nil || d.Close() == nil {
		t.Error("the failure was hidden")
	}
	d.Store = nil
	if boot := start(t, options).Boot(); boot.Checkpoint.Slot != 1 || len(boot.Entries) != 100 {
		t.Errorf("the next start has slot %d, and %d entries", boot.Checkpoint.Slot, len(boot.Entries))
	}
}

func TestSavesAreGatheredOnlyWhileTheyComeQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gatherer{store: &Store{options: Options{Memory: 4 << 30}}}
		for _, phase := range []struct {
			rate    int
			lasts   time.Duration
			gathers bool
		}{
			{40_000, time.Minute, false},
			{1_000_000, 20 * time.Millisecond, true},
			{60_000, time.Minute, true},
			{0, time.Second, true},
			{25_000, 3 * time.Second, false},
		} {
			const interval = 20 * time.Millisecond
			for range phase.lasts / interval {
				time.Sleep(interval)
				g.noteChanges(phase.rate / int(time.Second/interval))
			}
			if g.isBusy != phase.gathers {
				t.Errorf("after %+v it is the other way", phase)
			}
		}
	})
}

func TestAStoreThatFallsIdleWritesItsSetAndFreesTheMemory(t *testing.T) {
	options := testOptions(vfs.NewMem())
	options.Memory = 256 << 20
	d := start(t, options).found()
	for i := range 2 * gatherBurst {
		d.put(keyOf(i), randomValue(10))
	}
	d.save()
	blocks := &d.state().gatherer.blocks
	eventually(t, "the set to be written and freed", func() bool {
		blocks.mu.Lock()
		defer blocks.mu.Unlock()
		return d.ingestions() == 1 && d.state().gatherer.isEmpty() && len(blocks.uncharge) == 0
	})
}

func TestAStoreTooSmallToGatherTakesAnEmptySaveAfterABurst(t *testing.T) {
	d := start(t, testOptions(vfs.NewMem())).found()
	g := &d.state().gatherer
	g.mu.Lock()
	g.noteChanges(maxExcess)
	g.mu.Unlock()
	must(t, d.SaveState([]*machine.Save{{Checkpoint: &wire.Checkpoint{Cluster: 1, Slot: 2}}}))
}

func TestNothingIsGatheredOnADiskThatIsNearlyFull(t *testing.T) {
	d := start(t, gatherOptions(&smallDisk{FS: vfs.NewMem()})).found()
	if d.fill(10, 10); !d.state().gatherer.isEmpty() {
		t.Error("the free space does not show all that is saved")
	}
}

func TestTheStreamsFilesAreWrittenOnlyOnce(t *testing.T) {
	d := start(t, gatherOptions(vfs.NewMem())).found()
	record := func(n int) []byte { return binary.BigEndian.AppendUint64([]byte{'s'}, uint64(max(n, 0))) }
	for i := range 30 {
		d.put(keyOf(i%3), randomValue(10))
		d.queued.Mutations = append(d.queued.Mutations,
			machine.Mutation{Space: machine.Records, Key: record(i), Value: randomValue(30 << 10)},
			machine.Mutation{Space: machine.Records, Ranged: true, Key: record(i - 11), End: record(i - 10)})
		d.save()
	}
	must(t, d.flush())
	if first := d.state().db.Metrics().Levels[0].TableBytesIngested; first > 30<<10 || d.ingestions() < 3 {
		t.Errorf("%d sets put %d bytes in the first level", d.ingestions(), first)
	}
}

type changeList []change

func (l *changeList) put(c change) error {
	*l = append(*l, c)
	return nil
}

func (*changeList) drop(pebble.KeyRange) error { return io.ErrUnexpectedEOF }

func TestASetKeepsEachKeysLastChangeInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	parts := []string{"", "\x00", "\x00\x00", "\x07", "\x08", "\xff", "a", "player:", strings.Repeat("long", 20)}
	for _, count := range []int{1, 2, 40, 300, 50_000} {
		var save machine.Save
		want := map[string]string{}
		for i := range count {
			key := ""
			for range random.IntN(7) {
				key += parts[random.IntN(len(parts))]
			}
			want[key] = fmt.Sprint(i)
			save.Mutations = append(save.Mutations, machine.Mutation{Key: []byte(key), Value: []byte(want[key])})
		}
		l := loadOf(&save)
		set := newChangeSet(make([]byte, (l.size+refSize-1)/refSize*refSize))
		set.add(&save, l, 0)
		var got changeList
		must(t, set.writeTo(&got))
		isRight := func(c change, key string) bool { return string(c.key[1:]) == key && string(c.value) == want[key] }
		if !slices.EqualFunc(got, slices.Sorted(maps.Keys(want)), isRight) {
			t.Errorf("%d changes of %d keys come out wrong", count, len(want))
		}
	}
}
