package agreement

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// hoursOfAudits returns when a node asks for one in 20 days, if each takes so long.
func hoursOfAudits(isVoter bool, takes time.Duration) (hours []int) {
	var now, endsAt awake.Time
	var slot wire.Slot
	t := New(Config{Self: "a", Source: func() wire.NodeID { return "a" }, Interval: RoutineInterval, Audited: func(share.Share) (wire.Slot, uint64) {
		if now < endsAt {
			return 0, 0
		}
		return slot, 0
	}}, nil)
	t.StartOver()
	for hour := range 20 * 24 {
		if now = awake.Time(0).Add(time.Duration(hour) * time.Hour); t.WantsAudit(isVoter, now) {
			t.AskedForAudit(now)
			hours, slot, endsAt = append(hours, hour), slot+1, now.Add(takes)
			t.Note(slot, 0, 0)
			t.BeginAudit(slot, now)
		}
	}
	if t.audits.asked > 0 {
		return nil // A dispute would wait longer for its audit.
	}
	return hours
}

func TestRoutineAuditsComeDailyAndLetASlowOneEnd(t *testing.T) {
	for takes, want := range map[time.Duration][]int{time.Hour: {1, 25, 49}, 30 * time.Hour: {1, 31, 61}, 1000 * time.Hour: {1, 169, 337}} {
		if got := hoursOfAudits(true, takes); len(got) < 3 || !slices.Equal(got[:3], want) {
			t.Errorf("audits that take %v begin in the hours %v", takes, got)
		}
	}
	if got := hoursOfAudits(false, time.Hour); got != nil {
		t.Errorf("a reader asks in the hours %v", got)
	}
}
