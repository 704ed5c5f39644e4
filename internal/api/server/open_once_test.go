package server

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestANewTokenFarBehindALongPopRuns(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "token-behind-a-blocked-pop-is-too-old", "UNKNOWN too old", func(t *testing.T) {
		n, tick := startDated(t)
		tick(100)
		c, nextLookUp := n.blockBeforeTokens("ONCE near INCR n; SET filler " + strings.Repeat("x", 2*inputSize) + "; ONCE far INCR n")
		n.carryOut(nextLookUp())
		tick(5)
		n.endPop(c)
		c.expect(":1", "+OK", ":2")
	})
}
