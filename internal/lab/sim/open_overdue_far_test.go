package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestAFarNodeShowsNoKeyAfterItsTime(t *testing.T) {
	knownbug.Shows(t, "far-node-shows-a-key-just-past-its-deadline", "wrong answer: the key ends at", func(t *testing.T) {
		scenario(t, newest(Options{Geography: "far"}), func(w *World) {
			leader, others := w.castWithExactClocks()
			w.Run(10 * time.Second)
			due := w.Now() + 2*time.Second
			leader.mustRun([]string{"SET", "k", "v", "PX", "2000"})
			w.Run(due + 10*ms - w.Now())
			mustEndAt(due)(others[0].get("k"))
		})
	})
}
