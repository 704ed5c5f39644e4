package sim

import (
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func TestDrainSeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const usual = 20
	sweepSeeds(t, effort(4, usual, 40), usual, func(seed uint64, trace io.Writer, messages bool) Result {
		options := drawOptions(seed)
		if seed%4 == 0 {
			options = splitting(options)
		}
		options.Newest, options.Drains = true, true
		return chaos(options, trace, messages)
	}, "drain chosen")
}

// The log does not reach the node, so it goes on asking for grants. Nothing else would end them, since the voters are lenient.
func TestVotersStopGrantingToADrainedNodeThatHasYetToHearOfIt(t *testing.T) {
	scenario(t, newest(even(3, 1, replica.Tuning{Lenient: true})), func(w *World) {
		leader, late := w.AwaitLeader(), w.Nodes()[3]
		w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
			_, isLog := m.Body.(*wire.Append)
			return isLog && to == late, 0
		})
		leader.Drain(wire.Drain{Target: string(late.Name)}).Must()
		w.Run(2 * time.Second)
		if s := late.Status(); s.Drained || s.Flags.Has(wire.Leased) {
			w.Failf("it should neither know of its drain, nor hold a lease: %v", s.Flags)
		}
		w.Heal()
		leader.Drain(wire.Drain{Target: string(late.Name), Ends: true}).Must()
	})
}
