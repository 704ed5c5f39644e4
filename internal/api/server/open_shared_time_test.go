package server

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// An edge sends its clients' commands tagged, on a connection that they share.
func TestATaggedTimeHoldsUpNoOtherRead(t *testing.T) {
	knownbug.Shows(t, "one-clients-time-slows-an-edges-other-reads", `got "\[ping \+PONG\]"`, func(t *testing.T) {
		_, c := startLagging(t)
		c.send("TAGGED time TIME").expect("[time [1 110000]]")
		c.send("TAGGED read GET other; TAGGED ping PING").expect("[read $-1]")
	})
}
