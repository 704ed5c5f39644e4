package compat

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestANodeTakesALargePipelineBeforeItsClientReads(t *testing.T) {
	skipIfShort(t)
	knownbug.Shows(t, "large-pipeline-deadlocks-and-repeats-its-writes", "write tcp .* i/o timeout", func(t *testing.T) {
		_, nodes := startCluster(t, 0, "use")
		echo := []string{"ECHO", strings.Repeat("v", 20<<10)}
		_, err := connect(t, "tcp", nodes[0]).pipeline(5*time.Second, slices.Repeat([][]string{echo}, 5000)...) // well over what a node spools
		check(t, err)
	})
}
