package intake

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/policy/admission"
)

func TestAWideWriteIsChargedByItsTime(t *testing.T) {
	for took, isQuick := range map[time.Duration]bool{time.Millisecond: true, 40 * time.Millisecond: false} {
		in := New(Config{FlightBytes: 16 << 20})
		in.Charge(0, &apply.Outcome{Bills: []admission.Bill{{Work: admission.LongWork}}, Took: took}, true, false)
		if in.accounts.RunsWideQuickly(0) != isQuick {
			t.Errorf("after %v, its user's wide writes count as quick: %t", took, !isQuick)
		}
	}
}
