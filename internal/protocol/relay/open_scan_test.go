package relay

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestAScanBetweenTwoWritesOutlivesItsNode(t *testing.T) {
	knownbug.Shows(t, "scan-between-writes-fails-with-its-node", "NOLEASE", func(t *testing.T) {
		w := pipelining(t)
		w.set()
		scan := w.sendSpecial(Command{Kind: Read, Wire: []byte("GET"), Slow: true})
		w.set()
		w.relay.Lost()
		w.run(time.Second)
		w.expect(scan, ":")
	})
}
