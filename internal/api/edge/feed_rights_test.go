package edge

import (
	"testing"

	"github.com/perchdb/perch/internal/api/notify"
)

func TestAListenerEndsOnceItsUserMayReadLess(t *testing.T) {
	heard := pushCounts{}
	f := &feed{sink: heard, end: func() {}}
	for i, prefixes := range [][]string{{"game:"}, {"game:"}, {"g", "ban:"}, {"game:", "ban:"}} {
		if err := f.followRights(prefixes); heard[notify.Cut] != i/3 {
			t.Fatalf("at %q it has been cut %d times: %v", prefixes, heard[notify.Cut], err)
		}
	}
}
