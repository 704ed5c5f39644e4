package relay

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestAConnectionOutlastsALongOutage(t *testing.T) {
	knownbug.Shows(t, "long-outage-closes-an-edge-connection", "the connection was closed", func(t *testing.T) {
		w := newWorld(t, 1)
		w.outage = true
		for began := w.now; w.now.Sub(began) < time.Minute; w.run(100 * ms) {
			if w.hungUp {
				t.Fatalf("the connection was closed after %v", w.now.Sub(began))
			}
			w.send(Write, "SET")
		}
	})
}

// unsent is for a read that no node ever gets.
type unsent struct{ Stages }

func TestAStopGivesNoNullThatNoNodeHasVouchedFor(t *testing.T) {
	knownbug.Shows(t, "stopping-edge-gives-a-stale-null", "no node has seen the read", func(t *testing.T) {
		w := newWorld(t, 1)
		read := &sent{world: w}
		read.Command = Command{Kind: Read, Slow: true, Blocks: true, Stages: unsent{}, Caller: read}
		w.relay.Add(&read.Command)
		w.relay.EndBlockedReads([]byte("*-1\r\n"))
		if strings.HasPrefix(read.reply, "*-1") {
			t.Errorf("no node has seen the read, and yet it got %q", read.reply)
		}
	})
}
