package edge

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestAStopCutsNoPipelineOfAClientWithoutAName(t *testing.T) {
	knownbug.Shows(t, "cut-pipeline-applies-twice", "the connection ends inside the pipeline", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) { sendThroughStop(t, "CLIENT ID", time.Minute) })
	})
}
