package clocktrust

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestAReadingWithAFaultIsNoUpdateAfterAStep(t *testing.T) {
	var d daemon
	d.stepped()
	owed := d.owed
	for i := range int64(updatesAfterStep) {
		d.take(Reading{At: wire.Time{Mono: time.Duration(1+i) * beat}, Update: 1 + i, Fault: "it is not synchronised"})
	}
	if d.owed != owed {
		t.Errorf("it waits for only %d more updates", d.owed)
	}
}
