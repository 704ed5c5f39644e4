package peers

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

func TestOnlyADiskThatOthersHaveLatelyFilledIsExcused(t *testing.T) {
	const gib = 1 << 30
	table := threeVoters()
	expect := func(what string, bSpare, bOthers, cSpare, cOthers int64, span time.Duration, least, most int64) {
		t.Helper()
		table.Hear(from("b", 2), awake.Start, time.Second).From.SetSurvey(&wire.Survey{Disk: wire.Disk{Spare: bSpare * gib, Others: bOthers * gib}})
		table.Hear(from("c", 2), awake.Start, time.Second).From.SetSurvey(&wire.Survey{Disk: wire.Disk{Spare: cSpare * gib, Others: cOthers * gib}})
		var got SpareDisks
		for range span / time.Second {
			got = table.WeighDisks(wire.Disk{Spare: 100 * gib}, time.Second)
		}
		if got.Now != min(bSpare, cSpare)*gib || got.ForGroups < least*gib || got.ForGroups > most*gib {
			t.Errorf("%s: got %+v", what, got)
		}
	}
	expect("shared from the start", 40, 60, 100, 0, time.Second, 40, 40)
	expect("filled by its own data", 30, 60, 100, 0, time.Second, 30, 30)
	expect("filled by others", -1, 91, 100, 0, time.Hour, 28, 30)
	expect("two of three are filled", -1, 91, 5, 95, time.Second, 5, 5)
	expect("left so for days", -1, 91, 100, 0, 4*sharingMemory, -1, 0)
}
