package server

import (
	"strings"
	"testing"
	"time"
)

func TestAClientMaySendALargePipelineBeforeItReads(t *testing.T) {
	const echoes = 2500
	text := strings.Repeat("x", 8<<10)
	// The poller's workers answer commands that come one by one, and the receiver a flood.
	for name, pause := range map[string]time.Duration{"at once": 0, "one by one": 200 * time.Microsecond} {
		t.Run(name, func(t *testing.T) {
			c := startNode(t, Options{}).dial()
			check(t, c.SetReadBuffer(256<<10))
			for i := range echoes {
				c.send("ECHO " + text)
				if i < echoes/4 {
					time.Sleep(pause)
				}
			}
			c.send("ONCE t INCR n")
			for range echoes {
				c.expect(text)
			}
			c.expect(":1")
		})
	}
}
