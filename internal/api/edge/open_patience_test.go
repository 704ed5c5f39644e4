package edge

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestAPipelineWhosePopStartsLateIsAnsweredInTime(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "late-pop-outlasts-its-pipeline", "i/o timeout", func(t *testing.T) {
		h := start(t, Options{})
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "BLPOP") && slices.Contains(args, "jobs") {
				return fakeserver.Withhold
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
