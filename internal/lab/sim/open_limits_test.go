package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestMostClocksGoingAheadEndNoKeyEarly(t *testing.T) {
	knownbug.Shows(t, "wrong-clocks-end-keys-early", "the ban should be there", func(t *testing.T) {
		banOutlastsWrongClocks(t, 500*ms, func(origin *Node, others []*Node) {
			origin.world.After(4*time.Second, func() {
				for _, n := range others {
					n.SetWallError(time.Hour)
				}
			})
		})
	})
}
