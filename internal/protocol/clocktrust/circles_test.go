package clocktrust

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A mesh is voters that all measure each other. True time is their monotonic clock.
type mesh struct {
	now    time.Duration
	judges []*Judge
	ahead  []time.Duration
	silent []bool
	way    [][]time.Duration

	alter func(*wire.Grant) // if set, it sees each grant on its way
}

// newMesh has right clocks, 100 ms apart each way. So a link's margin is 12 ms, and a lean excuses up to 10 more.
func newMesh(voters int) *mesh {
	m := &mesh{now: time.Hour, ahead: make([]time.Duration, voters), silent: make([]bool, voters)}
	for range voters {
		m.judges = append(m.judges, New(ms, wire.Time{Mono: m.now, Wall: m.now}))
		var ways []time.Duration
		for range voters {
			ways = append(ways, 100*ms)
		}
		m.way = append(m.way, ways)
	}
	return m
}

// lean makes b's clock seem ahead of a's.
func (m *mesh) lean(a, b int, by time.Duration) {
	m.way[a][b] = 100*ms + by
	m.way[b][a] = 100*ms - by
}

func (m *mesh) run(d time.Duration) {
	for range d / beat {
		m.now += beat
		for i, j := range m.judges {
			j.Read(wire.Time{Mono: m.now, Wall: m.now + m.ahead[i]})
		}
		for i := range m.judges {
			m.renew(i)
		}
	}
}

func (m *mesh) renew(holder int) {
	var voters []Voter
	for i, j := range m.judges {
		v := Voter{Node: wire.NodeID(rune('a' + i)), Self: i == holder, Silent: m.silent[i] || m.silent[holder]}
		voters = append(voters, v)
		if v.Self || v.Silent {
			continue
		}
		answered := m.now - m.way[i][holder]
		g := &wire.Grant{Sent: answered - m.way[holder][i], Wall: answered + m.ahead[i], ClockBound: j.Bound(), Defends: j.Defends(), Sightings: j.Sightings()}
		g.SawMove = j.SawMove(wire.NodeID(rune('a' + holder)))
		if m.alter != nil {
			m.alter(g)
		}
		m.judges[holder].Compare(v.Node, g)
	}
	m.judges[holder].Review(voters)
}

// bothRely reports whether the first two voters trust their clocks.
func (m *mesh) bothRely() bool { return m.judges[0].Relies() && m.judges[1].Relies() }

func TestAWitnessClearsGoodClocksOnALopsidedLink(t *testing.T) {
	m := newMesh(3)
	m.lean(0, 1, 20*ms)
	for range 40 {
		m.run(beat)
		if isBad, _ := m.judges[0].Bad(); isBad {
			t.Fatalf("after %v, a right clock is said to be bad", m.now-time.Hour)
		}
	}
	if !m.bothRely() {
		t.Fatal("right clocks are not trusted")
	}
	m.silent[2] = true
	m.run(5 * time.Second)
	if !m.bothRely() {
		t.Error("they lose that trust with their witness")
	}
}

func TestOnEvenLinksWitnessesChangeNoVerdict(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		with, without := newMesh(5), newMesh(5)
		without.alter = func(g *wire.Grant) { g.Sightings = nil }
		without.ahead = with.ahead
		for i := range with.ahead {
			with.ahead[i] = time.Duration(rapid.IntRange(-25, 25).Draw(t, "ahead")) * ms
		}
		for range 40 {
			with.run(beat)
			without.run(beat)
			for i, j := range with.judges {
				if j.Relies() != without.judges[i].Relies() {
					t.Fatalf("with witnesses, voter %d relies on its clock: %v", i, j.Relies())
				}
			}
		}
	})
}

// The second voter's clock is wrong, and its link to the witness is lopsided.
func TestALeanExcusesOnlySoMuch(t *testing.T) {
	for name, c := range map[string]struct{ ahead, lean time.Duration }{
		"ahead by more than a link may lean":  {25 * ms, 25 * ms},
		"behind by more than a link may lean": {-25 * ms, -25 * ms},
		"more than the circle shows":          {20 * ms, 5 * ms},
		"the circle leans the other way":      {15 * ms, -10 * ms},
		"jitter explains the circle":          {14 * ms, 2 * ms},
	} {
		m := newMesh(3)
		m.ahead[1] = c.ahead
		m.lean(1, 2, c.lean)
		m.run(3 * time.Second)
		if c := m.judges[0].comparisons["b"]; !c.apart {
			t.Errorf("%s: the clocks do not seem apart", name)
		}
	}
}

// The first voter's clock stays within the margin of the witness's, and moves beyond that of the second's.
func TestALeanExcusesNoClockThatHasMoved(t *testing.T) {
	for _, sign := range []time.Duration{1, -1} {
		m := newMesh(3)
		m.alter = func(g *wire.Grant) { g.SawMove = false } // Nobody measures a reader.
		m.lean(0, 1, sign*10*ms)
		m.run(2 * time.Second)
		m.ahead[0] = -sign * 8 * ms
		m.run(3 * time.Second)
		if m.judges[0].Relies() {
			t.Errorf("the clock is trusted after it has stepped by %v", m.ahead[0])
		}
		m.ahead[0] = 0
		m.run(3 * time.Second)
		if !m.bothRely() {
			t.Error("the clocks are not trusted once it has stepped back")
		}
	}
}

func TestAVoterRemembersTheClockOfOneThatRestarts(t *testing.T) {
	for ahead, want := range map[time.Duration]bool{0: true, -8 * ms: false} {
		m := newMesh(3)
		m.lean(0, 1, 14*ms)
		m.run(2 * time.Second)
		m.ahead[0] = ahead
		m.judges[0] = New(ms, wire.Time{Mono: m.now, Wall: m.now + ahead})
		m.run(3 * time.Second)
		if m.judges[0].Relies() != want {
			t.Errorf("after a restart with its clock %v ahead, a voter relies on it: %v", ahead, !want)
		}
	}
}

func TestALeanFollowsANewRoute(t *testing.T) {
	m := newMesh(3)
	m.lean(0, 1, 5*ms)
	m.run(2 * time.Second)
	m.lean(0, 1, 20*ms)
	m.run(2 * time.Second)
	if !m.judges[0].comparisons["b"].close {
		t.Error("right clocks seem apart")
	}
}

func TestAWitnessWithADaemonMeasuresOtherClocks(t *testing.T) {
	m := newMesh(3)
	m.lean(0, 1, 20*ms)
	m.alter = func(g *wire.Grant) { g.Claim = wire.Interval{Middle: g.Wall, Error: ms} }
	m.run(3 * time.Second)
	if !m.judges[0].comparisons["b"].apart {
		t.Error("its sightings are taken for those of wall clocks")
	}
}

func TestOnlyRecentSteadyLinksAreTold(t *testing.T) {
	m := newMesh(4)
	m.run(2 * time.Second)
	m.silent[1] = true
	for i := range time.Duration(20) {
		m.way[0][2] = 100*ms + i%window*10*ms
		m.run(beat)
	}
	if told := m.judges[0].Sightings(); len(told) != 1 || told[0].To != "d" {
		t.Errorf("with b silent and a queue toward c, the sightings are %v", told)
	}
}

// The link leans by just the bound and the margin, and its quickest exchanges by a little more.
func TestJitterAtTheMarginEndsNoTrust(t *testing.T) {
	m := newMesh(2)
	m.lean(0, 1, 13*ms)
	m.run(2 * time.Second)
	for i := range time.Duration(40) {
		m.way[1][0] = 87*ms - i%2*ms
		if m.run(beat); !m.bothRely() {
			t.Fatal("trust has ended")
		}
	}
	if m.run(window * beat); m.bothRely() {
		t.Error("trust outlasts a whole window beyond the margin")
	}
}
