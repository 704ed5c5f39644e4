package server

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestAHungDiskHoldsNoLargeReadOfMemory(t *testing.T) {
	knownbug.Shows(t, "hung-disk-holds-gets-of-keys-in-memory", "read tcp .* i/o timeout", func(t *testing.T) {
		n := startNode(t, Options{MaxBuilders: 1})
		c, value := n.dial(), strings.Repeat("v", 2*ownRoom)
		c.send("SET big "+value+"; GET big").expect("+OK", value)
		n.stopDisk(func() { n.dial().send("MGET big cold") })
		check(t, c.SetReadDeadline(time.Now().Add(3*time.Second)))
		c.send("GET big").expect(value)
	})
}
