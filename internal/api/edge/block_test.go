package edge

import (
	"strconv"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
)

// A client that waits for much longer than it asked for times out, and may send the writes of its pipeline again.
func TestABlockingReadThatMovesWaitsOnlyForTheRestOfItsTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		const waited = 200 * time.Millisecond
		h.hook(func(args []string, run func() string) string {
			if args[0] != "XREAD" {
				return run()
			}
			if block, _ := strconv.Atoi(args[4]); block > 1 && block <= 600_000-int(waited.Milliseconds()) {
				return "+shortened\r\n"
			}
			time.Sleep(waited)
			return "-NOLEASE\r\n"
		})
		h.dial().say("XREAD COUNT 5 BLOCK 600000 STREAMS perch:log 7-0").expect("+shortened")
	})
}

func TestABlockingReadThatMovesKeepsItsStart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.cluster.Position.Store(7)
		h.cluster.LoseABlockedRead()
		h.dial().say("XREAD BLOCK 0 STREAMS perch:log $").expect("$1", "7")
	})
}
