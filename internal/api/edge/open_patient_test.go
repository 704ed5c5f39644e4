package edge

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// The client may have a time-out of a minute, but the edge goes by its library's default.
func TestAPatientClientsScriptBehindAWaitRuns(t *testing.T) {
	knownbug.Shows(t, "edge-refuses-a-patient-clients-pipeline", "TRYAGAIN", func(t *testing.T) {
		h := start(t, Options{})
		var isAwaited atomic.Bool
		isLate := make(chan struct{})
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "BLPOP") {
				isAwaited.Store(true)
				<-isLate
				return "+news\r\n"
			}
			return agreeToAll(args, run)
		})
		a := h.dialAs("go-redis").say("BLPOP slow 0; EVAL return 0")
		h.eventually("the pop runs", isAwaited.Load)
		h.age()
		close(isLate)
		a.expect("+news", "+OK")
	})
}
