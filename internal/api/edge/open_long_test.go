package edge

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/relay"
)

func TestALongPipelineIsAnsweredBeforeItsClientRepeatsIt(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "long-pipeline-outlasts-its-client", "i/o timeout", func(t *testing.T) {
		h := start(t, Options{})
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "DBSIZE") {
				time.Sleep(100 * time.Millisecond)
				return "+" + strings.Repeat("x", 8<<10) + "\r\n" // The fake node would hold short replies back.
			}
			return agreeToAll(args, run)
		})
		const scans = 2 * relay.LongPipeline
		a := h.dialAs("go-redis")
		check(t, a.SetReadDeadline(time.Now().Add(5*time.Second)))
		a.say("SET a 1" + strings.Repeat("; DBSIZE", scans))
		for range 1 + scans {
			if _, err := a.in.ReadString('\n'); err != nil {
				t.Fatal(err)
			}
		}
	})
}
