package edge

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

// The first pop really waits, and the client has go-redis's time-out.
func TestAPipelineWhosePopStartsLateIsAnsweredWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "BLPOP") && slices.Contains(args, "jobs") {
				return fakeserver.Withhold
			}
			if args[0] == "AWAITKEYS" && slices.Contains(args, "jobs") {
				return ":1\r\n" // It has an element.
			}
			return agreeToAll(args, run)
		})
		a := h.dialAs("go-redis")
		timeOut := time.Now().Add(5 * time.Second)
		a.say("SET a 1; BLPOP none 4.1; BLPOP jobs 0.1").expect("+OK", "")
		check(t, a.SetReadDeadline(timeOut))
		a.expect("-")
	})
}
