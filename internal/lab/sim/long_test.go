package sim

import (
	"cmp"
	"flag"
	"io"
	"testing"
	"time"
)

var longestFlag = flag.Duration("longest", longestTimer+time.Minute, "how long a fault of TestLongFaults may last")

// go test ./internal/lab/sim -run TestLongFaults -seeds 500 -longest 70m -timeout 0
func TestLongFaults(t *testing.T) {
	t.Parallel()
	playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(2, 8, 32)), func(seed uint64, trace io.Writer) Result {
		return LongChaos(seed, *longestFlag, trace, *messagesFlag)
	})
}

// In this seed a few messages get through a cut. One pause, minutes later, must not make that node sit out.
func TestACutThatLeaksIsNoRecordOfFreezes(t *testing.T) {
	t.Parallel()
	playAll(t, 30, 1, func(seed uint64, trace io.Writer) Result {
		return LongChaos(seed, longestTimer+time.Minute, trace, *messagesFlag)
	})
}
