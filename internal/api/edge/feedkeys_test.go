package edge

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
)

// The fake nodes serve no feed, so the edge cannot have the key tracked.
func TestAFeedWithoutANodeInvalidatesKeysByName(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := start(t, Options{}).dial()
		a.say("HELLO 3; CLIENT TRACKING ON").skipTo("+OK")
		a.say("GET cached").skipTo("invalidate")
		a.expect("*1", "$6", "cached")
	})
}
