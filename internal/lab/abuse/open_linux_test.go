package abuse

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// The bug shows on three cores, as under taskset. Like TestAbuse, this would starve other
// tests, so it runs only on request. The child process gets the variable, and not the flag.
func TestWritesOfManyKeysTakeNoLease(t *testing.T) {
	if *duration == 0 && os.Getenv("PERCH_KNOWN_BUGS") == "" {
		t.Skip("it runs only with a flag such as -abuse 10s")
	}
	knownbug.MayShow(t, "many-keys-take-leases", "lost its lease|too many of the victim's", func(t *testing.T) {
		if *duration == 0 {
			*duration = 10 * time.Second
		}
		row := slices.IndexFunc(offences, func(row offence) bool { return row.name == "many-keys" })
		offences[row].run(t, startCluster(t, perchBinary(), false))
	})
}
