package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A crash is a disk as a power loss left it, and the last slot saved before.
type crash struct {
	disk *vfs.MemFS
	done wire.Slot
}

// A crasher records a crash before every operation that changes a disk. Some
// keep none of what was not synced, some half and some all.
type crasher struct {
	*vfs.MemFS
	done    atomic.Uint64
	mu      sync.Mutex
	random  *rand.Rand
	crashes []crash
}

func (c *crasher) record(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		c.mu.Lock()
		defer c.mu.Unlock()
		done := wire.Slot(c.done.Load())
		disk := c.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(3), RNG: c.random})
		c.crashes = append(c.crashes, crash{disk, done})
	}
	return nil
}

// MemFS takes its lock twice in Link, Lock and ReuseForWrite, and deadlocks if it is
// cloned in between, so these three wait for any clone.

func (c *crasher) Link(from, to string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.MemFS.Link(from, to)
}

func (c *crasher) Lock(name string) (io.Closer, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.MemFS.Lock(name)
}

func (c *crasher) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.MemFS.ReuseForWrite(from, to, category)
}

func TestACrashAtAnyPointLosesNothingSaved(t *testing.T) {
	c := &crasher{MemFS: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 2))}
	options := testOptions(errorfs.Wrap(c, errorfs.InjectorFunc(c.record)))
	options.LogRetention = 4 << 10
	d, peer := start(t, options), start(t, testOptions(vfs.NewMem()))
	history := map[wire.Slot]map[string]string{0: {}}
	write := func(d *driver, saves int) {
		for range saves {
			for i := range 8 {
				d.put(keyOf(int(d.slot)%20), [][]byte{nil, randomValue(300)}[min(i, 1)])
			}
			history[d.slot] = maps.Clone(d.data)
			d.queued.Vote = &wire.Vote{Promised: wire.Ballot{Round: uint64(d.slot)}}
			if d.save(); d != peer {
				c.done.Store(uint64(d.slot))
			}
		}
	}
	write(d, 10)
	must(t, d.log.db.Flush())
	eventually(t, "a trim", func() bool { return len(d.Entries(1, 1)) == 0 })
	write(d, 3)
	peer.slot = 1000
	write(peer, 3)
	d.catchUp(peer)
	c.done.Store(uint64(d.slot))
	write(d, 3)
	d.restart().stop()

	for i, crash := range c.crashes {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			d := start(t, testOptions(crash.disk))
			boot := d.Boot()
			d.expectSaved(history[d.slot])
			if last := d.slot + wire.Slot(len(boot.Entries)); last < crash.done {
				t.Errorf("the log ends at slot %d, and %d was saved", last, crash.done)
			}
			// Each save's vote names its last slot, so this also shows that the
			// state is not ahead of the log.
			if reached := max(d.slot, crash.done); reached != 1024 && boot.Vote.Promised.Round < uint64(reached) {
				t.Errorf("the vote is from slot %d, behind slot %d", boot.Vote.Promised.Round, reached)
			}
		})
	}
}

// trap makes Fatal end only the goroutine that calls it, and collects the error.
func trap(options *Options) <-chan error {
	failures := make(chan error, 100)
	options.Fatal = func(err error) {
		failures <- err
		runtime.Goexit()
	}
	return failures
}

// apart runs work on a goroutine that trap may end.
func apart(work func()) {
	var running sync.WaitGroup
	running.Go(work)
	running.Wait()
}

// closedFolder returns a folder with sorted files and write-ahead logs in both
// databases, and entries beyond the checkpoint.
func closedFolder(t *testing.T) (folder, map[string]string) {
	d := start(t, testOptions(vfs.NewMem()))
	d.fill(100, 1<<10)
	for _, slot := range []wire.Slot{101, 102} {
		d.queued.Entries = []wire.Entry{entryAt(slot, nil)}
		d.save()
	}
	d = d.restart()
	f := d.folder
	d.stop()
	return f, d.data
}

// files returns the paths of a database's files with a given part in their name.
func (f folder) files(t testing.TB, database, part string) (paths []string) {
	names, err := f.fs.List(f.path(database))
	must(t, err)
	for _, name := range names {
		if strings.Contains(name, part) {
			paths = append(paths, f.path(database, name))
		}
	}
	if len(paths) == 0 {
		t.Fatalf("%s has no file like %s", database, part)
	}
	return paths
}

func (f folder) largestFile(t *testing.T, database string) string {
	return slices.MaxFunc(f.files(t, database, ".sst"), func(a, b string) int {
		x, _ := f.fs.Stat(a)
		y, _ := f.fs.Stat(b)
		return int(x.Size() - y.Size())
	})
}

func flip(t *testing.T, f folder, path string, at int) {
	content, err := vfs.Root(f.fs).(*vfs.MemFS).UnsafeGetFileDataBuffer(path)
	must(t, err)
	content[at] ^= 1
}

func TestOpenReportsDamageAndQuarantineStartsAfresh(t *testing.T) {
	remove := func(database, part string) func(*testing.T, folder) {
		return func(t *testing.T, f folder) {
			for _, path := range f.files(t, database, part) {
				must(t, f.fs.RemoveAll(path))
			}
		}
	}
	for name, damage := range map[string]func(*testing.T, folder){
		"no identity":        remove("", identityName),
		"no log":             remove("", logName),
		"no state":           remove("", statePrefix),
		"no write-ahead log": remove(logName, ".log"),
		"no manifest":        remove(logName, "MANIFEST"),
		"no log file":        remove(logName, ".sst"),
		"no state file":      remove(stateName(0), ".sst"),
		"flipped identity":   func(t *testing.T, f folder) { flip(t, f, f.path(identityName), 25) },
		"flipped manifest": func(t *testing.T, f folder) {
			path := f.manifest(t, stateName(0))
			info, err := f.fs.Stat(path)
			must(t, err)
			flip(t, f, path, int(info.Size())-5)
		},
		"short state file": func(t *testing.T, f folder) {
			must(t, f.write(f.fs.PathJoin(stateName(0), f.fs.PathBase(f.files(t, stateName(0), ".sst")[0])), []byte("short")))
		},
		"gap in the log": func(t *testing.T, f folder) {
			d := start(t, testOptions(f.fs))
			must(t, d.log.db.Delete(entryKey(101), nil))
			d.stop()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := closedFolder(t)
			damage(t, f)
			if _, err := Open(testDir, testOptions(f.fs)); !errors.Is(err, ErrDamaged) {
				t.Fatalf("got %v", err)
			}
			must(t, f.quarantine())
			if boot := start(t, testOptions(f.fs)).Boot(); boot.Checkpoint != nil || len(boot.Entries) > 0 {
				t.Error("the node is not empty after a quarantine")
			}
		})
	}
}

func TestDamageFoundByAReadIsFatalAndRemembered(t *testing.T) {
	f, data := closedFolder(t)
	damaged := f.largestFile(t, stateName(0)) // the checkpoint has a small one of its own
	flip(t, f, damaged, 2000)
	options := testOptions(f.fs)
	failures := trap(&options)
	d := start(t, options)
	for key, want := range data {
		apart(func() {
			if got, _ := d.read(key); got != want {
				t.Errorf("%s: a wrong answer", key)
			}
		})
	}
	if err := <-failures; !errors.Is(err, ErrDamaged) || d.Stats().Complete {
		t.Errorf("got %v and %+v", err, d.Stats())
	}
	flip(t, f, damaged, 2000)
	if _, err := f.check(identity{Format, options.Cluster, options.Node}); !errors.Is(err, ErrDamaged) {
		t.Errorf("the next start: %v", err)
	}
}

func TestDamageIsNotPassedOn(t *testing.T) {
	for database, send := range map[string]func(*driver){
		logName:      func(d *driver) { d.Entries(1, math.MaxInt) },
		stateName(0): func(d *driver) { _ = d.send(t.Context(), io.Discard, request{}, nil, unpaced) },
	} {
		d := start(t, testOptions(vfs.NewMem()))
		d.fill(1000, 1<<10)
		d = d.restart()
		f := d.folder
		d.stop()
		// Not the last block, which Open would read.
		flip(t, f, f.largestFile(t, database), 10)
		options := testOptions(f.fs)
		failures := trap(&options)
		d = start(t, options)
		apart(func() {
			send(d)
			t.Errorf("damage in %s was sent", database)
		})
		if err := <-failures; !errors.Is(err, ErrCondemned) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAFailedSyncIsFatalButNotDamage(t *testing.T) {
	var full atomic.Bool
	options := testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileSyncData {
			return syscall.ENOSPC
		}
		return nil
	})))
	failures := trap(&options)
	s, err := Open(testDir, options)
	must(t, err)
	full.Store(true)
	apart(func() {
		err := s.Save([]*machine.Save{{Entries: []wire.Entry{entryAt(1, nil)}}})
		t.Errorf("Save returned %v", err)
	})
	if err := <-failures; errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "free space") {
		t.Errorf("got %v", err)
	}
	if s.Close() == nil {
		t.Error("Close hid the failure")
	}
}

// The log is synced before the first checkpoint, so a crash can come between the two any
// number of times. The node is then still empty, and may next found another cluster.
func TestCrashesWhileFoundingLeaveANodeThatStarts(t *testing.T) {
	tool.SkipIfShort(t)
	found := func(disk *vfs.MemFS, seed uint64) []crash {
		c := &crasher{MemFS: disk, random: rand.New(rand.NewPCG(seed, 2))}
		d := start(t, testOptions(errorfs.Wrap(c, errorfs.InjectorFunc(c.record))))
		if d.boot.Checkpoint == nil {
			if len(d.boot.Entries) > 0 || len(d.Entries(1, 1)) > 0 {
				t.Error("an empty node has the log of a cluster that it never founded")
			}
			d.queued = machine.Save{Vote: &wire.Vote{Whole: true}, Entries: []wire.Entry{entryAt(1, nil)}, Checkpoint: &wire.Checkpoint{Cluster: seed}}
			d.save()
		}
		d.stop()
		return c.crashes
	}
	first := found(vfs.NewCrashableMem(), 1)
	for i, once := range first {
		if i%8 != 0 && i < len(first)-16 { // The first are all in opening Pebble.
			continue
		}
		for _, twice := range found(once.disk, uint64(i)+2) {
			start(t, testOptions(twice.disk)).stop()
		}
	}
}

// Pebble can panic if a compaction that it has been asked for is cancelled.
func TestAStoreThatStopsSeesOutItsCompaction(t *testing.T) {
	var holding atomic.Bool
	held := make(chan struct{})
	release := make(chan struct{})
	d := start(t, testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && holding.CompareAndSwap(true, false) {
			close(held)
			<-release
		}
		return nil
	}))))
	d.fill(10, 1<<10)
	holding.Store(true)
	done := make(chan error)
	go func() { done <- d.compact(d.view.Load().state.db, []byte{0}, checkpointKey) }()
	<-held
	d.Store.stop()
	close(release)
	must(t, <-done)
}

func TestACrashCanBeRecordedDuringAnyOperation(t *testing.T) {
	c := &crasher{MemFS: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 2))}
	disk := errorfs.Wrap(c, errorfs.InjectorFunc(c.record))
	const workers = 4
	var finished atomic.Int64
	for i := range workers {
		go func() {
			defer finished.Add(1)
			for range 1000 {
				if err := lockLinkAndReuse(disk, fmt.Sprint(i)); err != nil {
					t.Error(err)
					return
				}
			}
		}()
	}
	eventually(t, "the operations to end", func() bool { return finished.Load() == workers })
}

func lockLinkAndReuse(disk vfs.FS, name string) error {
	lock, err := disk.Lock(name)
	if err != nil {
		return err
	}
	if err := errors.Join(lock.Close(), disk.Link(name, name+".link")); err != nil {
		return err
	}
	file, err := disk.ReuseForWrite(name+".link", name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
