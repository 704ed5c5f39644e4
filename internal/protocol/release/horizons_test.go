package release

import (
	"math"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/horizon"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const epoch = 1000 * time.Hour

// absence is a cluster in which two voters hold slot 1, and owe h timed debts. Their horizons are at 100 ms.
// h last spoke at 0 ms, when its clock and a second one read that too. The bound is 1 ms.
type absence struct {
	*Tracker
	reports
	records map[wire.Peer]*horizon.Record
	proved  wire.Slot
	slowest time.Duration // how far behind the slowest measured clock is
}

func newAbsence(stop time.Duration) *absence {
	held := wire.Holding{Ballot: wire.Ballot{Round: round}, Through: 1}
	voter := &wire.Report{Flags: wire.Witness, Highest: 1, OwesTimed: []wire.Peer{h}, Horizon: wire.Horizon{Until: epoch + 100*ms, Bound: ms, Held: held}}
	needs := Needs{Audiences: []*roster.Audience{narrow}, ByHorizons: true, Ballot: held.Ballot, StopTime: stop, ClockBound: ms}
	x := &absence{Tracker: trackerOf(needs), records: map[wire.Peer]*horizon.Record{}}
	x.reports = reports{a: voter, b: voter, h: {Clock: epoch, SecondClock: epoch}}
	for from, report := range x.reports {
		x.records[from] = new(horizon.Record)
		x.records[from].Hear(report, time.Second, 0)
	}
	return x
}

func (x *absence) at(d time.Duration) {
	e := x.evidence()
	e.Proved = x.proved
	e.Records = func(p wire.Peer) *horizon.Record { return x.records[p] }
	e.Others = func() (slowest, second time.Duration) { return epoch + d - x.slowest, math.MaxInt64 }
	x.Advance(e, 0, wire.Time{Mono: time.Second + d, Wall: epoch + d}, ms)
}

// when returns the first millisecond at which something holds.
func (x *absence) when(holds func() bool) time.Duration {
	for d := time.Duration(0); d < 5*time.Second; d += ms {
		if x.at(d); holds() {
			return d
		}
	}
	return never
}

func (x *absence) isReleased() bool { return x.Released() == 1 }
func (x *absence) isProved() bool   { return x.Proved() == 1 }

func TestWhenAnAbsentHolderIsProvedToHaveStopped(t *testing.T) {
	for _, c := range []struct {
		name                string
		stop, slowest, want time.Duration
	}{
		{name: "by no wall clock", want: 121 * ms},
		{name: "by two clocks", stop: epoch + 100*ms, want: 112 * ms},
		{name: "by two, while a third seems slow", stop: epoch + 100*ms, slowest: 6 * ms, want: 117 * ms},
	} {
		x := newAbsence(c.stop)
		x.slowest = c.slowest
		if got := x.when(x.isProved); got != c.want {
			t.Errorf("%s: proved at %v, want %v", c.name, got, c.want)
		}
		if x := newAbsence(c.stop); x.when(x.isReleased) != 101*ms {
			t.Errorf("%s: the release does not go by the horizons", c.name)
		}
	}
}

func TestAHolderThatHasStatedNoClockProvesNothing(t *testing.T) {
	x := newAbsence(0)
	x.records[h] = new(horizon.Record)
	if got := x.when(x.isProved); got != 101*ms+longestProof {
		t.Errorf("proved at %v", got)
	}
}

// A leader's clock is an hour ahead. R9's limit counts from the receipt, which comes after the horizons.
func TestALateReceiptStartsTheLimitOfAStopTime(t *testing.T) {
	x := newAbsence(epoch + time.Hour)
	x.at(200 * ms)
	x.at(900 * ms)
	x.reports[h] = got(1, round)
	x.at(time.Second)
	if x.at(time.Second + longestWait - ms); x.isReleased() {
		t.Fatal("released before the limit")
	}
	if x.at(time.Second + longestWait); !x.isReleased() {
		t.Fatal("not released at the limit")
	}
}

func TestSlotsFromADiskAreNotProvedAtOnce(t *testing.T) {
	for proved, want := range map[wire.Slot]time.Duration{0: longestProof, 1: 0} {
		x := newAbsence(0)
		x.Tracker, x.proved = NewTracker(1), proved
		if got := x.when(func() bool { return x.isProved() || x.IsProved(1) }); got != want {
			t.Errorf("with a peer's word for %d: proved at %v, want %v", proved, got, want)
		}
	}
}

// The reply to a write vouches for all writes before it.
func TestNoSlotIsProvedBeforeThoseFromADisk(t *testing.T) {
	for proved, want := range map[wire.Slot]time.Duration{0: longestProof, 1: 0} {
		x := newAbsence(0)
		x.Tracker, x.proved = NewTracker(1), proved
		x.Add(2, Needs{})
		if got := x.when(func() bool { return x.IsProved(2) }); got != want {
			t.Errorf("with a peer's word for %d: proved at %v, want %v", proved, got, want)
		}
	}
}
