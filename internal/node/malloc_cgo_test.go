//go:build linux && cgo

package node

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// glibc reserves 64 MiB for an arena, on such a boundary, and opens the start of it as needed.
func countSmallArenas(t *testing.T) (arenas int) {
	maps, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(maps)) {
		var start, end uint64
		var rights string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &rights); err != nil {
			t.Fatal(err)
		}
		if rights == "---p" && end%(64<<20) == 0 && end-start > 63<<20 && end-start < 64<<20 {
			arenas++
		}
	}
	return arenas
}

func TestThreadsShareMallocsArenas(t *testing.T) {
	var started, ended sync.WaitGroup
	done := make(chan struct{})
	for range 64 {
		started.Add(1)
		ended.Go(func() {
			runtime.LockOSThread() // The thread ends with the goroutine.
			started.Done()
			<-done
		})
	}
	started.Wait()
	arenas := countSmallArenas(t)
	close(done)
	ended.Wait()
	if arenas > 6 { // Go has a reservation or two that look alike.
		t.Errorf("64 threads have %d arenas", arenas)
	}
}
