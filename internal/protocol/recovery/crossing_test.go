package recovery

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

func TestANewEraIsAboveAllThatAreKnownWhateverTheClockSays(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	highest := NewEra(0, now, 1<<wire.TagBits-1)
	for _, clock := range []time.Time{now, now.Add(-time.Hour), time.Unix(0, 0), {}} {
		if era := NewEra(highest, clock, 0); era <= highest || era.Tag() == 0 {
			t.Errorf("at %v, %x follows %x", clock, era, highest)
		}
		if era := NewEra(0, clock, 0); era < wire.FirstNumberedEra {
			t.Errorf("at %v, %x passes for an earlier release's", clock, era)
		}
	}
	if NewEra(0, now.Add(time.Second), 0) <= highest {
		t.Error("a later recovery that knows of no other is not above it")
	}
}

func TestMayCross(t *testing.T) {
	const era = wire.FirstNumberedEra + 7
	old := lineage.Lineage{}.Extend(1, 1)
	recovered := old.Extend(10, lineage.AuthorOf(firstBallot(era)))
	long := recovered
	for round := range uint64(70) {
		long = long.Extend(wire.Slot(11+round), lineage.AuthorOf(wire.Ballot{Era: era, Round: 2 + round}))
	}
	for name, c := range map[string]struct {
		own, other wire.ChosenLog
		want       bool
	}{
		"a prefix":           {wire.ChosenLog{Through: 9, Lineage: old}, wire.ChosenLog{Era: era, Through: 10, Lineage: recovered}, true},
		"nothing chosen":     {wire.ChosenLog{}, wire.ChosenLog{Era: era, Through: 90, Lineage: long}, true},
		"only committed":     {wire.ChosenLog{Through: 5, Lineage: old}, wire.ChosenLog{Era: era, Through: 9, Lineage: old}, false},
		"a lost write":       {wire.ChosenLog{Through: 10, Lineage: old}, wire.ChosenLog{Era: era, Through: 20, Lineage: recovered}, false},
		"too old to compare": {wire.ChosenLog{Through: 9, Lineage: old}, wire.ChosenLog{Era: era, Through: 90, Lineage: long}, false},
		"no authors":         {wire.ChosenLog{Through: 5}, wire.ChosenLog{Era: era, Through: 10, Lineage: recovered[1:]}, false},
		"a lower era":        {wire.ChosenLog{Era: era + 1, Through: 9, Lineage: old}, wire.ChosenLog{Era: era, Through: 10, Lineage: recovered}, false},
		"a longer log":       {wire.ChosenLog{Era: 1, Through: 11, Lineage: recovered}, wire.ChosenLog{Era: era, Through: 10, Lineage: recovered}, false},
	} {
		if MayCross(c.own, c.other) != c.want {
			t.Errorf("%s: MayCross is not %t", name, c.want)
		}
	}
}

func TestALateReportDoesNotShowThatAPeerHasServed(t *testing.T) {
	leased := &wire.Report{Flags: wire.HasJoined | wire.Leased}
	peer := NewApart(0)
	peer.Hear(leased, awake.Time(time.Second))
	peer.Hear(leased, awake.Time(time.Minute))
	if peer.Serves() {
		t.Error("two reports were enough")
	}
	for i := range 21 {
		peer.Hear(leased, awake.Time(time.Minute+time.Duration(i)*100*time.Millisecond))
	}
	if !peer.Serves() {
		t.Error("steady reports were not enough")
	}
}
