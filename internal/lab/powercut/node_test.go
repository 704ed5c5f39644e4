package powercut

import (
	"context"
	"errors"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perchdb/perch/internal/node"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	nodeCommand = "node" // then the cluster file, the node's name, and load.keptPercent
	cutSignal   = syscall.SIGUSR1

	// syncTime is long enough that a cut usually finds a sync under way.
	syncTime = 5 * time.Millisecond
)

func TestMain(m *testing.M) {
	if len(os.Args) == 5 && os.Args[1] == nodeCommand {
		keptPercent, _ := strconv.Atoi(os.Args[4])
		log.Fatal(runNode(os.Args[2], os.Args[3], keptPercent))
	}
	m.Run()
}

// runNode starts from what the last cut left, in a folder beside the cluster file.
func runNode(file, name string, keptPercent int) error {
	cluster, err := config.Load(file)
	if err != nil {
		return err
	}
	dir := filepath.Join(filepath.Dir(file), name)
	disk := &disk{MemFS: vfs.NewCrashableMem(), dir: dir}
	if err := disk.load(); err != nil {
		return err
	}
	cuts := make(chan os.Signal, 1)
	signal.Notify(cuts, cutSignal)
	go func() {
		<-cuts
		if err := disk.cut(keptPercent); err != nil {
			log.Fatal(err)
		}
		os.Exit(0)
	}()
	return node.Run(context.Background(), node.Options{
		Cluster: cluster, Name: name, Dir: dir, FS: errorfs.Wrap(disk.MemFS, errorfs.InjectorFunc(disk.delay)),
		Memory: 256 << 20, LogRetention: 1 << 20, // so that files are flushed and trimmed often
		Log: slog.Default(), DroppedLogLines: func() uint64 { return 0 }, Fatal: func(err error) { log.Fatal(err) },
	})
}

type disk struct {
	*vfs.MemFS
	dir   string
	power sync.RWMutex // locked for good by a cut
}

func (d *disk) load() error {
	if found, err := vfs.Clone(vfs.Default, d.MemFS, d.dir, d.dir, vfs.CloneSync); !found || err != nil {
		return err
	}
	for path := d.dir; path != filepath.Dir(path); path = filepath.Dir(path) {
		parent, err := d.OpenDir(filepath.Dir(path))
		if err != nil {
			return err
		}
		if err := errors.Join(parent.Sync(), parent.Close()); err != nil {
			return err
		}
	}
	return nil
}

// delay comes before each operation.
func (d *disk) delay(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
		time.Sleep(syncTime)
	}
	d.power.RLock()
	defer d.power.RUnlock()
	return nil
}

func (d *disk) cut(keptPercent int) error {
	d.power.Lock()
	left := d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(1, 2))})
	if err := os.RemoveAll(d.dir); err != nil {
		return err
	}
	_, err := vfs.Clone(left, vfs.Default, d.dir, d.dir)
	return err
}
