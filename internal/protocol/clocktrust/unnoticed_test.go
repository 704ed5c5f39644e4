package clocktrust

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/horizon"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// allowance returns by how much a judge makes up for its clock being ahead. It is negative for a slow clock.
func allowance(j *Judge) time.Duration {
	now := j.steps.last
	stamp := &wire.Entry{StopTime: now.Wall, ClockBound: j.promised}
	return (now.Wall - j.ForRelease(now).Wall) - (stamp.StopTime - j.IgnoreUntil(stamp))
}

func TestAClockThatIsNamedHasBeenAllowedFor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newMesh(rapid.SampledFrom([]int{2, 3, 5}).Draw(t, "voters"))
		ahead := time.Duration(rapid.IntRange(-12_000, 12_000).Draw(t, "microseconds")) * time.Microsecond
		m.ahead[0] = ahead
		for range 3 * time.Second / beat {
			m.run(beat)
			if j := m.judges[0]; j.Status().Ahead != 0 && (allowance(j).Abs() < ahead.Abs() || allowance(j) < 0 != (ahead < 0)) {
				t.Fatalf("a clock that is %v ahead is named, but allowed only %v", ahead, allowance(j))
			}
		}
		if isNamed := m.judges[0].Status().Ahead != 0; isNamed != (ahead.Abs() > 3*ms) {
			t.Fatalf("a clock that is %v ahead, on even links, is named: %v", ahead, isNamed)
		}
	})
}

func TestAClockIsNamedOnlyOnceItsEarlierMarksAreOver(t *testing.T) {
	r := trustedRig(t, true)
	for _, v := range r.others {
		v.ahead = bound + 6500*time.Microsecond
	}
	var allowedFor time.Duration
	for range 3 * time.Second / beat {
		if r.run(beat); r.Status().Ahead != 0 {
			break
		} else if allowance(r.Judge) != 0 {
			allowedFor += beat
		}
	}
	if r.Status().Ahead == 0 || allowedFor < horizon.Longest {
		t.Errorf("after it has been allowed for during %v, the clock has the status %+v", allowedFor, r.Status())
	}
}

func TestAQueueDoesNotAcquitAClock(t *testing.T) {
	m := newMesh(3)
	m.ahead[0] = -3500 * time.Microsecond
	m.run(3 * time.Second)
	m.way[1][0] += 6 * ms
	m.way[2][0] += 6 * ms
	for range 8 * time.Second / beat {
		if m.run(beat); allowance(m.judges[0]) > m.ahead[0] || m.judges[0].Status().Ahead == 0 {
			t.Fatalf("while a queue hides its error, a slow clock is allowed %v, and has the status %+v", allowance(m.judges[0]), m.judges[0].Status())
		}
	}
	// The queue stays, so the error might as well have been mended.
	if m.run(2 * outMemory); allowance(m.judges[0]) != 0 || m.judges[0].Status().Ahead != 0 {
		t.Errorf("a clock that has long seemed right is still allowed %v", allowance(m.judges[0]))
	}
}

// lopsidedMesh has links that make the first voter's clock seem 5 ms out to most others.
func lopsidedMesh() *mesh {
	m := newMesh(5)
	for voter, by := range []time.Duration{1: 5 * ms, 2: 5 * ms, 3: 5 * ms, 4: -10 * ms} {
		if voter > 0 {
			m.lean(0, voter, by)
		}
	}
	for voter := 1; voter < 4; voter++ {
		m.lean(voter, 4, -5*ms)
	}
	return m
}

// The second mesh has a wrong clock, and links that lean by that much less. So every exchange is as in the first.
func TestAClockThatIsJustOutIsNamedOnLopsidedLinks(t *testing.T) {
	right, wrong := lopsidedMesh(), lopsidedMesh()
	wrong.ahead[0] = -5 * ms
	for voter := 1; voter < 5; voter++ {
		wrong.way[0][voter] -= 5 * ms
		wrong.way[voter][0] += 5 * ms
	}
	right.run(5 * time.Second)
	wrong.run(5 * time.Second)
	for voter, c := range right.judges[0].comparisons {
		if other := wrong.judges[0].comparisons[voter].best; other.offset != c.best.offset || other.roundTrip != c.best.roundTrip {
			t.Fatalf("the two meshes can be told apart: %+v and %+v", c.best, other)
		}
	}
	knownbug.Shows(t, "lopsided-links-hide-a-small-clock-error", "is not named", func(t *testing.T) {
		if wrong.judges[0].Status().Ahead == 0 {
			t.Error("a clock that is 5 ms behind is not named")
		}
	})
}

func TestLopsidedLinksAloneNameNoClock(t *testing.T) {
	m := lopsidedMesh()
	for range 3 * time.Second / beat {
		if m.run(beat); m.judges[0].Relies() && allowance(m.judges[0]) != 0 {
			t.Fatalf("a right clock is allowed %v", allowance(m.judges[0]))
		}
	}
}

func TestFormerVotersHaveNoSayInWhetherAClockIsOut(t *testing.T) {
	r := trustedRig(t, true)
	for _, v := range r.others {
		v.Node += "2"
		v.ahead = bound + 6500*time.Microsecond
		r.run(2 * time.Second)
	}
	r.expect(t, "within the margin", trusted)
	if allowance(r.Judge) >= -bound || r.Status().Ahead == 0 {
		t.Errorf("after its peers were replaced, a slow clock is allowed %v, and has the status %+v", allowance(r.Judge), r.Status())
	}
}
