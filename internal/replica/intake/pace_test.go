package intake

import (
	"testing"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/sys/awake"
)

func TestOnlyALightWriterMakesAVerySlowDiskCount(t *testing.T) {
	const heavy = 8 << 20
	for work, want := range map[int]bool{heavy: false, heavy / 100: true} {
		in, bills := New(Config{FlightBytes: 16 << 20}), []admission.Bill{{User: 1}, {User: 2}}
		bills[0].Add(heavy, 100, 1)
		bills[1].Add(work, 100, 1)
		in.Charge(awake.Start, &apply.Outcome{Bills: bills}, false, true)
		if in.hasLightWriter(awake.Start) != want {
			t.Errorf("beside a work of %d, a user with %d counts as light: %t", heavy, work, !want)
		}
	}
}
