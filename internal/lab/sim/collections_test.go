package sim

import (
	"cmp"
	"io"
	"testing"
)

// These are for R31. The audit at the end of each run finds wrong answers and forks.

func TestCollectionSeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const usual = 24
	results := playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(4, usual, 80)), func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Collections = true
		return chaos(options, trace, *messagesFlag)
	})
	for _, path := range []Path{Local, Held, Forwarded} {
		seeds := len(where(results, func(r Result) bool { return r.Probes["large collection read: "+path.String()] > 0 }))
		t.Logf("%5d of %d seeds had a %v read of a large collection", seeds, len(results), path)
		if len(results) >= usual && seeds < len(results)/4 {
			t.Errorf("too few seeds had a %v read", path)
		}
	}
}
