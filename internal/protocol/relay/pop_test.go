package relay

import (
	"testing"
	"time"
)

// The write stands for an attempt of a pop, whatever its time-out.
func TestAPopLosesNothingInAnOutageThatOutlastsIt(t *testing.T) {
	w := pipelining(t)
	w.outage = true
	pop := w.sendSpecial(Command{Kind: Write, Wire: []byte("SET 9"), Taggable: true, IsPop: true})
	w.run(2 * time.Hour)
	w.outage = false
	w.run(time.Second)
	w.expect(pop, "+OK")
}
