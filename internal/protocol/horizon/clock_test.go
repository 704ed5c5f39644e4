package horizon

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	ms    = time.Millisecond
	epoch = 1000 * time.Hour
)

// machine has a Node whose wall clock a test sets. Its bound is 10 ms.
type machine struct {
	*Node
	now     wire.Time
	records map[wire.Peer]*Record
}

func newMachine() *machine {
	m := &machine{now: wire.Time{Mono: time.Second, Wall: epoch}, records: map[wire.Peer]*Record{}}
	m.Node = New(1, m.now.Mono, m.record)
	m.run(0)
	return m
}

func (m *machine) record(p wire.Peer) *Record {
	if m.records[p] == nil {
		m.records[p] = new(Record)
	}
	return m.records[p]
}

// run lets time pass, with a clock that is trusted at its end.
func (m *machine) run(d time.Duration) {
	m.now.Mono, m.now.Wall = m.now.Mono+d, m.now.Wall+d
	m.Clock.Tick(Reading{Now: m.now, Trusted: m.now.Wall, Bound: 10 * ms})
}

func (m *machine) distrust(d time.Duration, interrupted bool) {
	m.now.Mono, m.now.Wall = m.now.Mono+d, m.now.Wall+d
	m.Clock.Tick(Reading{Now: m.now, Interrupted: interrupted})
}

// Whatever the wall clock does, a peer that goes by a statement outwaits every deadline for that time.
func TestAStatementHoldsForEveryDeadline(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		span := func(name string, least, most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(int64(least/ms), int64(most/ms)).Draw(t, name)) * ms
		}
		m, target := newMachine(), epoch+span("target", 0, 3*time.Second)
		var deadlines []time.Duration
		var proofs []time.Duration
		for range rapid.IntRange(1, 30).Draw(t, "steps") {
			if rapid.Bool().Draw(t, "steps its clock") {
				m.now.Wall += span("step", -200*ms, 200*ms)
			}
			if elapsed := span("elapsed", 0, 300*ms); rapid.IntRange(0, 3).Draw(t, "trust") > 0 {
				m.run(elapsed)
			} else {
				m.distrust(elapsed, rapid.Bool().Draw(t, "interrupted"))
			}
			deadlines = append(deadlines, m.Clock.Reaches(target))
			proofs = append(proofs, m.now.Mono+slowest(max(target-m.Clock.Statement(), 0)))
		}
		for i, deadline := range deadlines {
			for j, proof := range proofs {
				if deadline > proof+time.Microsecond { // for rounding
					t.Fatalf("deadline %d is %v beyond what statement %d promises", i, deadline-proof, j)
				}
			}
		}
	})
}

func TestOnlyAnInterruptedClockCoasts(t *testing.T) {
	for _, interrupted := range []bool{false, true} {
		m := newMachine()
		m.distrust(ms, interrupted)
		m.distrust(ms, true)
		if m.Clock.IsUsable() != interrupted {
			t.Errorf("interrupted: %v, usable: %v", interrupted, m.Clock.IsUsable())
		}
	}
}

// Other clocks may follow a step that keeps the bound. A larger one is an error, or else all clocks step.
func TestACoastingClockFollowsASmallStep(t *testing.T) {
	for step, follows := range map[time.Duration]bool{15 * ms: true, time.Hour: false} {
		m := newMachine()
		m.now.Wall += step
		m.distrust(0, true)
		if got := m.Clock.Now() == m.now.Wall; got != follows {
			t.Errorf("after a step of %v the Clock is %v behind", step, m.now.Wall-m.Clock.Now())
		}
	}
}

func TestAHorizonOfTheOtherKindIsNotHeeded(t *testing.T) {
	var daemon Clock
	now := wire.Time{Mono: time.Second, Wall: epoch}
	daemon.Tick(Reading{Now: now, Trusted: epoch, Ceiling: wire.Ceiling{At: now.Mono, Latest: epoch + ms}})
	inTrueTime, byWalls := wire.Horizon{Until: epoch}, wire.Horizon{Until: epoch, Bound: 10 * ms}
	if offset := &newMachine().Clock; offset.Heeds(inTrueTime) || !offset.Heeds(byWalls) {
		t.Error("a node with max_clock_offset heeds the wrong kind")
	}
	if daemon.Heeds(byWalls) || !daemon.Heeds(inTrueTime) {
		t.Error("a node with a daemon heeds the wrong kind")
	}
}

var a, b, c = wire.Peer{Node: "a", Incarnation: 2}, wire.Peer{Node: "b", Incarnation: 2}, wire.Peer{Node: "c", Incarnation: 2}

// grant gives a machine a voter's timed grant, and a horizon that is so far ahead.
func (m *machine) grant(voter wire.Peer, ahead time.Duration) {
	m.Holder.Granted(voter, &wire.Grant{Holder: 1, Sent: m.now.Mono, Length: 2 * time.Second})
	m.record(voter).Hear(&wire.Report{Horizon: wire.Horizon{Until: m.now.Wall + ahead, Bound: 10 * ms}}, m.now.Mono, 0)
}

// R15: a change of members has been received, and the new voters' horizons are behind.
func TestHorizonsAreNeededInEverySetOfVoters(t *testing.T) {
	m := newMachine()
	m.grant(a, 100*ms)
	m.grant(b, 20*ms)
	m.grant(c, 20*ms)
	for _, sets := range [][][]wire.Peer{{{a}, {a, b, c}}, {{a, b, c}, {a}}} {
		if _, horizon := m.Lease(sets, Log{}); horizon <= m.now.Mono || horizon > m.now.Mono+20*ms {
			t.Errorf("%v: the horizon is %v ahead", sets, horizon-m.now.Mono)
		}
	}
}

// The wall clock has been set back, and is trusted again. It would put a stamp off beyond what the statements promise.
func TestStampsKeepTheStatements(t *testing.T) {
	for _, isTimed := range []bool{true, false} {
		m := newMachine()
		m.Plan.Timed = isTimed
		m.now.Wall -= 50 * ms
		m.run(ms)
		stop := m.now.Wall + 100*ms
		stamp := m.Limit(gate.Stamp{From: gate.From(m.now, stop, Longest)}, stop)
		m.grant(a, 300*ms)
		until, _ := m.Lease([][]wire.Peer{{a}}, Log{})
		if isLimited := stamp.From.Mono <= m.Clock.Reaches(stop); isLimited != isTimed || (until > 0) != isTimed {
			t.Errorf("timed: %v, limited: %v, lease until %v", isTimed, isLimited, until)
		}
		m.run(100 * ms)
		if until, _ := m.Lease([][]wire.Peer{{a}}, Log{}); until == 0 {
			t.Errorf("timed: %v, and no lease after the stamp", isTimed)
		}
	}
}

func TestASecondClockMustBeTrustedAndRecent(t *testing.T) {
	m := newMachine()
	for _, bound := range []time.Duration{0, 11 * ms} {
		if m.Compare(&wire.Grant{Sent: m.now.Mono, Wall: m.now.Wall, ClockBound: bound}); m.SecondClock() != 0 {
			t.Errorf("a clock with a bound of %v counts", bound)
		}
	}
	m.Compare(&wire.Grant{Sent: m.now.Mono, Wall: m.now.Wall + 60*ms, ClockBound: 10 * ms})
	m.Compare(&wire.Grant{Sent: m.now.Mono, Wall: m.now.Wall + ms, ClockBound: 10 * ms})
	m.Compare(&wire.Grant{Sent: m.now.Mono, Wall: m.now.Wall + 30*ms, ClockBound: 10 * ms})
	if m.run(100 * ms); m.SecondClock() != m.now.Wall+11*ms {
		t.Errorf("the second clock is %v ahead", m.SecondClock()-m.now.Wall)
	}
	if m.run(time.Second); m.SecondClock() != 0 {
		t.Error("an old comparison counts")
	}
}
