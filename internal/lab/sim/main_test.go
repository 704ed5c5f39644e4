package sim

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
)

// seedsPlayed counts the seeds and trials of all tests, for the CI's summary.
var seedsPlayed atomic.Int64

func TestMain(m *testing.M) {
	flag.Parse()
	giveWay()

	// A run's live heap is a few megabytes, so the collector would never stop. The ballast is never
	// touched, and takes no memory itself. It gives each core so much garbage between collections.
	// A higher GOGC does less well: the heap then swings, and its pages go to the kernel and back.
	const garbagePerCore = 128 << 20
	ballast := make([]byte, garbagePerCore*runtime.GOMAXPROCS(0))
	defer runtime.KeepAlive(ballast)
	preferHugePages(3 * len(ballast))

	if testing.Short() { // A few runs keep over a gigabyte, and their garbage would double that.
		const memoryPerCore = 1 << 30
		debug.SetMemoryLimit(memoryPerCore * int64(runtime.GOMAXPROCS(0)+1))
	}

	if *digestsFlag != "" {
		defer listDigests(*digestsFlag)()
	}
	m.Run()
	if testing.Verbose() {
		fmt.Println("seeds played:", seedsPlayed.Load())
	}
}

// giveWay takes the lowest priority. `go test ./...` runs other packages beside this one, and
// their tests go by real time. Where it fails, those tests only have less room.
func giveWay() {
	const lowest = 19
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, lowest)
	threads, _ := os.ReadDir("/proc/self/task") // On Linux each thread has a priority of its own.
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, lowest)
		}
	}
}
