package server

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestANewTokenBehindALongPopRuns(t *testing.T) {
	knownbug.Shows(t, "token-behind-a-blocked-pop-is-too-old", "UNKNOWN too old", func(t *testing.T) {
		n, tick := startDated(t)
		tick(100)
		c := n.dial()
		c.send("PING; BLPOP q 0; ONCE new INCR n").expect("+PONG")
		tick(5)
		n.dial().send("RPUSH q job").expect(":1")
		c.expect("[q job]", ":1")
	})
}
