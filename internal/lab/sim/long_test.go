package sim

import (
	"cmp"
	"flag"
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/policy/health"
	"github.com/perchdb/perch/internal/protocol/wire"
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
	takesLong(t)
	t.Parallel()
	playAll(t, 30, 1, func(seed uint64, trace io.Writer) Result {
		return LongChaos(seed, longestTimer+time.Minute, trace, *messagesFlag)
	})
}

func TestTheGapsInALeakyCutAreNotCountedAsFreezes(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		n := w.Others(w.AwaitLeader())[0]
		var lost time.Duration
		w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
			if s, ok := m.Body.(*wire.Survey); ok && m.From.Node == n.Name {
				lost = s.Lost
			}
			return to == n && m.From.Node != from.Name, 0
		})
		n.Inbound().Cut(Drop)
		leak := Links{w.Leader().Link(n)}
		for range 20 {
			w.Run(400 * ms)
			leak.Mend()
			w.Run(50 * ms)
			leak.Cut(Drop)
		}
		if lost >= health.BadRecord {
			w.Failf("no progress: %s takes %v of a cut for its own freezes, and would sit out for that", n, lost)
		}
	})
}
