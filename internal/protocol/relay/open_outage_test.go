package relay

import (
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
