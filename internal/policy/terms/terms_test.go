package terms

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/sys/awake"
)

const ms = time.Millisecond

var (
	healthy     = View{CanBeTimed: true, IsLeased: true, HasLead: true, Lead: 60 * ms}
	shortOfVote = View{CanBeTimed: true, IsLeased: true, HasLead: true, Lead: -time.Second}
	hiccuping   = View{CanBeTimed: true, IsLeased: true, HasLead: true, Lead: -20 * ms, LogIsLate: true}
	farBehind   = View{CanBeTimed: true, IsLeased: true, HasLead: true, Lead: -2 * time.Second, LogIsLate: true}
	lapsed      = View{CanBeTimed: true, HasLead: true, Lead: -time.Second, LogIsLate: true}
)

type holder struct {
	Chooser
	t          *testing.T
	now        awake.Time
	meetsEvery time.Duration
	waiting    int // so many reads wait at once while it holds them
	waited     time.Duration
}

// see returns for how much of a time the holder asks for plain grants.
func (h *holder) see(v View, length time.Duration) (plainFor time.Duration) {
	for range length / ms {
		h.now = h.now.Add(ms)
		v.Now = h.now
		if h.meetsEvery != 0 {
			v.Meetings = uint64(h.now.Sub(0) / h.meetsEvery)
		}
		v.Waited = h.waited
		timed, plain := h.Choose(v)
		if !plain && v.IsLeased && v.Lead < 0 {
			h.waited += time.Duration(h.waiting) * ms
		}
		if timed != v.CanBeTimed || (!timed && !plain) {
			h.t.Fatalf("with %+v, it asks for timed grants: %v, and for plain ones: %v", v, timed, plain)
		}
		if plain {
			plainFor += ms
		}
	}
	return plainFor
}

func (h *holder) expect(what string, v View, length, plainFor time.Duration) {
	h.t.Helper()
	if got := h.see(v, length); (got - plainFor).Abs() > 2*ms {
		h.t.Errorf("%s: it asked for plain grants for %v of %v, want %v", what, got, length, plainFor)
	}
}

func timedHolder(t *testing.T) *holder {
	h := &holder{t: t, waiting: 1000}
	h.expect("without an offer", View{IsLeased: true}, time.Second, time.Second)
	h.expect("at first", healthy, time.Second, firstSpell)
	return h
}

func TestItsOwnAbsencesCountForNothing(t *testing.T) {
	h := timedHolder(t)
	for range 100 {
		h.expect("without a lease", lapsed, 3*time.Second, 0)
		h.expect("catching up", farBehind, time.Second, 0)
		h.expect("back", healthy, 100*ms, 0)
	}
}

func TestALateLogBringsPlainGrantsIfAStallWouldHoldFewReads(t *testing.T) {
	h := timedHolder(t)
	h.meetsEvery = 20 * ms
	h.see(healthy, 2*meetingSpan)
	h.expect("late", hiccuping, time.Second, time.Second-maxExcess)
	for range 100 {
		h.expect("on time", healthy, time.Second, time.Second)
		h.expect("late again", hiccuping, 100*ms, 100*ms)
	}
}

func TestALateLogBringsNoPlainGrantsAmongNeighbours(t *testing.T) {
	h, v := timedHolder(t), hiccuping
	v.HasNeighbours = true
	h.expect("its log is late", v, time.Second, 0)
}

func TestAHolderThatIsOutrunGivesUpItsPlainGrants(t *testing.T) {
	h, v := timedHolder(t), hiccuping
	h.see(shortOfVote, time.Second)
	h.expect("after a fallback", healthy, time.Second, time.Second)
	v.IsOutrun = true
	h.expect("while it is outrun", v, 3*time.Second, 0)
	h.expect("once it has caught up", healthy, time.Second, 0)
}

// Its reads would otherwise go to a neighbour for good.
func TestAHolderThatIsOutrunThoughItsLogIsInTimeGoesPlain(t *testing.T) {
	h, v := timedHolder(t), shortOfVote
	v.IsOutrun = true
	h.expect("at first", v, steadyLag+maxExcess, 0)
	h.expect("and then", v, time.Minute, time.Minute)
}

func TestALateLogBringsNoPlainGrantsToAFewSharedConnections(t *testing.T) {
	h := timedHolder(t)
	h.meetsEvery, h.waiting = 100*ms, 8
	h.see(healthy, 2*meetingSpan)
	for range 100 {
		h.expect("late", hiccuping, 500*ms, 0)
		h.expect("on time", healthy, 100*ms, 0)
	}
	h.expect("a little late for good", hiccuping, 3*time.Second, 3*time.Second-steadyLag-maxExcess)
}

func TestPlainGrantsEndOnlyAfterAWholeSpell(t *testing.T) {
	h := timedHolder(t)
	h.expect("without a majority's horizons", shortOfVote, time.Minute, time.Minute-maxExcess)
	for range 50 {
		h.expect("while they come", healthy, 500*ms, 500*ms)
		h.expect("and go", shortOfVote, 20*ms, 20*ms)
	}
	h.expect("far behind", farBehind, time.Second, 0)
	h.expect("once they stay", healthy, time.Minute, minSpell)
	h.see(shortOfVote, time.Second)
	h.expect("the second time", healthy, maxSpell+time.Minute, 2*minSpell)
	h.see(shortOfVote, time.Second)
	h.expect("after a long calm", healthy, time.Minute, minSpell)
}

func TestOnlyHiccupsThatShowInTheP99BringPlainGrants(t *testing.T) {
	for hiccup, wantsPlain := range map[time.Duration]bool{20 * ms: false, 100 * ms: true} {
		h := timedHolder(t)
		var plainFor time.Duration
		const rounds, round = 200, 5 * time.Second
		for range rounds {
			plainFor += h.see(hiccuping, hiccup) + h.see(healthy, round-hiccup)
		}
		if share := float64(plainFor) / float64(rounds*round); (wantsPlain && share < 0.9) || (!wantsPlain && share > 0) {
			t.Errorf("behind for %v in %v, it asked for plain grants for %.0f%% of the time", hiccup, round, 100*share)
		}
	}
}
