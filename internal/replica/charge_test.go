package replica

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
)

func TestAWideWriteIsChargedByItsTime(t *testing.T) {
	wide := &slot{commands: 1, footprint: machine.Footprint{Keys: make([][]byte, admission.WideKeys)}}
	for took, isQuick := range map[time.Duration]bool{time.Millisecond: true, 40 * time.Millisecond: false} {
		in := intake{accounts: admission.NewAccounts(defaultFlightBytes)}
		in.charge(wide, &apply.Outcome{Bills: []admission.Bill{{Work: admission.LongWork}}, Took: took}, 0)
		if in.accounts.RunsWideQuickly(0) != isQuick {
			t.Errorf("after %v, its user's wide writes count as quick: %t", took, !isQuick)
		}
	}
}
