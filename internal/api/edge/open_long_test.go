package edge

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestAPipelineThatIsSentAgainToAnotherEdgeDoesNotRun(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "long-pipeline-outlasts-its-client", `want "-UNKNOWN"`, func(t *testing.T) {
		p := startSlowPipeline(t)
		other := startAt(t, p.cluster, Options{})
		check(t, p.first.Close())
		other.dialAs("go-redis").say(slowScript).expect("-UNKNOWN")
	})
}
