package edge

import "testing"

// The fake nodes serve no feed, so the edge cannot have the key tracked.
func TestAFeedWithoutANodeInvalidatesKeysByName(t *testing.T) {
	t.Parallel()
	a := start(t, Options{}).dial()
	a.say("HELLO 3; CLIENT TRACKING ON").skipTo("+OK")
	a.say("GET cached").skipTo("invalidate")
	a.expect("*1", "$6", "cached")
}
