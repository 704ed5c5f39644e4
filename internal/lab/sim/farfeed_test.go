package sim

import (
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// The reader beside a paused leader turns to the near voter for the log, and then to the far one that has taken
// over. The near one must go on feeding it until the far one has had time to begin.
func TestAReaderTurnsToAFarFeedInATakeover(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, 1, effort(1, 12, 12), func(seed uint64, trace io.Writer) Result {
		options := Options{Geography: "testdata/pair.toml", Voters: 3, Readers: 3, Seed: seed, Trace: trace, Messages: *messagesFlag}
		return Play(options, func(w *World) {
			c := newTrial(w, int(seed))
			// The two near voters have soon both been replaced of late, so the far one gets its turn.
			for range 8 {
				c.atMost("resume", c.pauseLeader(), time.Second)
				c.Run(700 * ms)
				c.Await("the voters serve", recoverWithin, func() bool { return all(c.Voters(), (*Node).Serving) })
			}
			c.load.Stop()
		})
	})
}

// The same turn, forced: from one moment on, the near voter hears that the reader names the far one.
func TestANearFeedGoesOnUntilAFarOneCanBegin(t *testing.T) {
	scenario(t, Options{Geography: "testdata/pair.toml", Voters: 3, Readers: 3}, func(w *World) {
		paused, near, far, reader := w.Node("a-1"), w.Node("b-1"), w.Node("c-1"), w.Node("a-2")
		if leader, _ := w.cast(); leader != paused {
			leader.MoveLeader(paused).Must()
		}
		w.Run(time.Second)
		paused.Pause()
		w.awaitNewLeader(paused)
		var fedAt time.Duration
		withhold(reader, func(m *wire.Message) bool {
			if m.From.Node == near.Name && is[*wire.Append](m) {
				fedAt = w.Now()
			}
			return false
		})
		w.Await("the near voter feeds the reader", time.Second, func() bool { return fedAt != 0 })

		turnedAt := w.Now()
		stop := alter(near, func(r *wire.Report) {
			if r.Feed == near.Name {
				r.Feed = far.Name
			}
		})
		w.Run(500 * ms)
		stop()
		if lasted := fedAt - turnedAt; lasted < 200*ms {
			w.Failf("too slow: %s went on feeding %s for only %v, and %s is 300 ms away", near, reader, lasted, far)
		}
	})
}
