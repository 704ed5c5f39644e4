package sim

import (
	"io"
	"testing"
	"time"
)

// The reader beside a paused leader turns to the near voter for the log, and then to the far one that has taken
// over. The near one must go on feeding it until the far one has had time to begin.
func TestAReaderTurnsToAFarFeedInATakeover(t *testing.T) {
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
