package server

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestAPipelineOfScansTravelsTogether(t *testing.T) {
	knownbug.Shows(t, "pipelined-scans-run-one-after-another", "1 of 3 have started", func(t *testing.T) {
		n := startNode(t, Options{})
		n.manual.Store(true)
		c := n.dial().send("DBSIZE; SCAN 0; XLEN perch:log")
		first := n.nextCall()
		c.sync()
		if started := 1 + len(n.calls); started != 3 {
			t.Errorf("%d of 3 have started", started)
		}
		n.carryOut(first)
		n.carryOut(n.nextCall())
		n.carryOut(n.nextCall())
	})
}
