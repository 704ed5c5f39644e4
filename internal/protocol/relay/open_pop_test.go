package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/once"
)

// The write stands for an attempt of a pop whose time-out is one second.
func TestAPopLosesNothingInAnOutageThatOutlastsIt(t *testing.T) {
	knownbug.Shows(t, "long-outage-loses-a-popped-element", `the attempt took effect, but its client got "-UNKNOWN`, func(t *testing.T) {
		w := pipelining(t)
		w.outage = true
		awaitedUntil := w.now.Add(time.Second + once.PopGrace)
		pop := w.sendSpecial(Command{Kind: Write, Wire: []byte("SET 9"), Taggable: true, AwaitedUntil: awaitedUntil})
		w.run(2*time.Second + once.PopGrace)
		w.outage = false
		w.run(time.Second)
		if slices.Contains(w.log, 9) && pop.reply != "+OK" {
			t.Errorf("the attempt took effect, but its client got %q", pop.reply)
		}
	})
}
