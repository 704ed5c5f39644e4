package abuse

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// The nodes and both users share one core. A lease is lost as a flood begins, so new clusters are flooded until one loses any.
// Like TestAbuse, this would starve other tests, so it runs only on request. The child process gets the variable, and not the flag.
func TestWritesOfManyKeysTakeNoLease(t *testing.T) {
	if *duration == 0 && os.Getenv("PERCH_KNOWN_BUGS") == "" {
		t.Skip("it runs only with a flag such as -abuse 10s")
	}
	knownbug.Shows(t, "many-keys-take-leases", "lost its lease", func(t *testing.T) {
		if *duration == 0 {
			*duration = 10 * time.Second
		}
		row := offences[slices.IndexFunc(offences, func(row offence) bool { return row.name == "many-keys" })]
		binary := perchBinary()
		keepToOneCore(t)
		for flood := 0; flood < 20 && !t.Failed(); flood++ {
			t.Run(fmt.Sprint(flood), func(t *testing.T) {
				c := startCluster(t, binary, false)
				c.markBaseline()
				v := startVictim(c)
				awaitOffender := row.start(c)
				awaitOffender()
				time.Sleep(aftermath)
				v.stop()
				c.checkNodes()
			})
		}
	})
}

// keepToOneCore confines this process for good, with all that it starts.
func keepToOneCore(t *testing.T) {
	var allowed, one unix.CPUSet
	check(t, unix.SchedGetaffinity(0, &allowed))
	core := 0
	for !allowed.IsSet(core) {
		core++
	}
	one.Set(core)
	threads, err := os.ReadDir("/proc/self/task")
	check(t, err)
	for _, thread := range threads {
		id, err := strconv.Atoi(thread.Name())
		check(t, err)
		_ = unix.SchedSetaffinity(id, &one) // it may have ended
	}
}
