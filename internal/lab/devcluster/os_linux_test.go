package devcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/lab/trap"
	"github.com/perchdb/perch/internal/sys/config"
)

func TestSlowSync(t *testing.T) {
	c := start(t, testOptions(t.TempDir()))
	if err := c.SlowSync("use-1", time.Hour); err != nil {
		t.Skip(err)
	}
	must(t, c.Restart("use-1"))
	fallsSilent(t, c, "use-1", "/sync")
	answers(t, c, "use-1", "/healthz")
	answers(t, c, "usw-1", "/sync")

	must(t, c.SlowSync("use-1", glance))
	began := time.Now()
	answers(t, c, "use-1", "/sync")
	if took := time.Since(began); took < glance {
		t.Errorf("an fsync took %v", took)
	}

	must(t, c.SlowSync("use-1", time.Hour))
	must(t, c.Heal())
	answers(t, c, "use-1", "/sync")
	must(t, c.Kill("use-1")) // with its first fsync still held
	must(t, c.Stop())
}

func TestStarve(t *testing.T) {
	c := start(t, testOptions(t.TempDir()))
	pid, err := strconv.Atoi(answers(t, c, "use-1", "/pid"))
	must(t, err)
	cores := func() int {
		var set unix.CPUSet
		must(t, unix.SchedGetaffinity(pid, &set))
		return set.Count()
	}
	before := cores()
	must(t, c.Starve("use-1"))
	starved := cores()
	must(t, c.Heal())
	if healed := cores(); starved != 1 || healed != before {
		t.Errorf("use-1 had %d cores, then %d, then %d", before, starved, healed)
	}
}

func TestAPortIsFreeAfterItsCheckWhileProcessesStart(t *testing.T) {
	nodes := make([]config.Node, 1)
	var ports reservation
	must(t, ports.takeFree(nodes))
	defer ports.release()
	var starters errgroup.Group
	for range 4 {
		starters.Go(func() error {
			for range 25 {
				if err := exec.Command("/bin/sh", "-c", ":").Run(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	started := make(chan error, 1)
	go func() { started <- starters.Wait() }()
	for len(started) == 0 {
		must(t, CheckPort(nodes[0].Client))
	}
	must(t, <-started)
}

// BenchmarkSync shows what the fsync trap costs while it delays nothing.
func BenchmarkSync(b *testing.B) {
	for _, name := range []string{"direct", "trapped"} {
		b.Run(name, func(b *testing.B) {
			file, err := os.Create(filepath.Join(b.TempDir(), "log"))
			must(b, err)
			defer file.Close()
			runtime.LockOSThread() // and never unlocked, as the trap requires
			if name == "trapped" {
				must(b, trap.Install(b.Context(), syncTraps(new(atomic.Int64))))
			}
			for b.Loop() {
				_, err := file.WriteAt([]byte{1}, 0)
				must(b, err)
				must(b, file.Sync())
			}
		})
	}
}
