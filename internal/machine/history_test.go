package machine

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestOnlyADiskOfAnEarlierReleaseHasAnUnknownPast(t *testing.T) {
	for name, c := range map[string]struct {
		boot    Boot
		isKnown bool
	}{
		"empty":              {Boot{}, true},
		"lost its history":   {Boot{Checkpoint: &wire.Checkpoint{}, SavedHistory: true}, true},
		"an earlier release": {Boot{Checkpoint: &wire.Checkpoint{}}, false},
	} {
		if since := c.boot.NextHistory(1).Since; (since != 0) != c.isKnown {
			t.Errorf("%s: its history is complete since slot %d", name, since)
		}
	}
}
