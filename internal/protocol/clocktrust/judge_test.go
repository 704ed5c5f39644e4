package clocktrust

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	ms    = time.Millisecond
	bound = 10 * ms
	beat  = 50 * ms
)

// rig is a node and the voters that answer its renewals. True time is its monotonic clock.
type rig struct {
	*Judge
	now    wire.Time
	voting bool
	others []*remote
}

type remote struct {
	Voter
	ahead     time.Duration
	out, back time.Duration
	relied    time.Duration
	undecided bool // it does not rely on its clock, but no majority is against that
}

// newRig has five voters in all, 100 ms apart, and all clocks right.
func newRig(voting bool) *rig {
	r := &rig{now: wire.Time{Mono: time.Hour, Wall: time.Hour}, voting: voting}
	r.Judge = New(bound, r.now)
	names := []wire.NodeID{"a", "b", "c", "d", "e"}
	if voting {
		names = names[1:]
	}
	for _, name := range names {
		r.others = append(r.others, &remote{Voter: Voter{Node: name}, out: 50 * ms, back: 50 * ms, relied: bound})
	}
	return r
}

func trustedRig(t *testing.T, voting bool) *rig {
	r := newRig(voting)
	r.run(2 * time.Second)
	r.expect(t, "with all clocks right", trusted)
	return r
}

func (r *rig) run(d time.Duration) {
	for range d / beat {
		r.now.Mono += beat
		r.now.Wall += beat
		r.Read(r.now)
		var voters []Voter
		if r.voting {
			voters = append(voters, Voter{Node: "a", Self: true})
		}
		for _, v := range r.others {
			voters = append(voters, v.Voter)
			if !v.Silent {
				r.Compare(v.Node, &wire.Grant{Sent: r.now.Mono - v.out - v.back, Wall: r.now.Mono - v.back + v.ahead, ClockBound: v.relied, Defends: v.relied > 0 || v.undecided})
			}
		}
		r.Review(voters)
	}
}

func (r *rig) step(by time.Duration) {
	r.now.Wall += by
	r.Read(r.now)
}

const (
	trusted   = "trusted"
	untrusted = "untrusted"
	bad       = "bad"
)

func (r *rig) expect(t *testing.T, when, want string) {
	t.Helper()
	got := untrusted
	if isBad, _ := r.Bad(); isBad {
		got = bad
	} else if r.Bound() == bound {
		got = trusted
	}
	if got != want {
		t.Errorf("%s, the clock is %s, want %s", when, got, want)
	}
}

func TestNoPromiseNoTrust(t *testing.T) {
	r := newRig(true)
	r.Judge = New(0, r.now)
	r.run(2 * time.Second)
	if r.Bound() != 0 || r.Heeds(bound) {
		t.Error("a node without max_clock_offset relies on its clock")
	}
}

func TestHeedsOnlyStampsThatCoverItsBound(t *testing.T) {
	r := trustedRig(t, true)
	for stamped, want := range map[time.Duration]bool{0: false, bound - 1: false, bound: true, 2 * bound: true} {
		if r.Heeds(stamped) != want {
			t.Errorf("Heeds(%v) is %v", stamped, !want)
		}
	}
}

func TestAStepEndsTrustUntilTheClockIsMeasuredRight(t *testing.T) {
	for _, by := range []time.Duration{20 * ms, -20 * ms, time.Hour, -time.Hour} {
		r := trustedRig(t, true)
		r.step(by)
		for range 100 {
			if r.Bound() != 0 {
				t.Fatalf("a clock that stepped by %v is trusted", by)
			}
			r.run(beat)
		}
		if isBad, ahead := r.Bad(); !isBad || ahead != by {
			t.Errorf("after a step of %v, bad is %v, by %v", by, isBad, ahead)
		}
		r.step(-by)
		r.run(quarantine)
		r.expect(t, "a second after it is set right", trusted)
	}
}

// The voters are still heard, but answer no renewal.
func TestNoExchangeFromBeforeAStepRestoresTrust(t *testing.T) {
	r := trustedRig(t, false)
	r.step(5 * bound)
	r.now.Mono += 2 * quarantine
	r.now.Wall += 2 * quarantine
	r.Read(r.now)
	var voters []Voter
	for _, v := range r.others {
		voters = append(voters, v.Voter)
	}
	r.Review(voters)
	r.expect(t, "after the quarantine", untrusted)
}

func TestAStepWithinTheBoundRaisesNoAlarm(t *testing.T) {
	r := trustedRig(t, true)
	r.step(2 * ms)
	r.run(quarantine - beat)
	r.expect(t, "in quarantine", untrusted)
	r.run(beat)
	r.expect(t, "after it", trusted)
}

func TestSmallStepsAddUpAndDriftDoesNot(t *testing.T) {
	r := trustedRig(t, true)
	for range 1000 {
		r.step(wire.Drift(beat))
		r.run(beat)
		for _, v := range r.others {
			v.ahead += wire.Drift(beat)
		}
	}
	r.expect(t, "after 50 s of drift", trusted)
	for range 4 {
		r.step(-ms / 3)
	}
	r.expect(t, "after four steps of a third of a millisecond", untrusted)
}

func TestWhoGivesWayToOneStrayVoter(t *testing.T) {
	for name, c := range map[string]struct {
		voting, stepped bool
		relied          time.Duration // by the stray
		want            string
	}{
		"a trusted voter stands":             {voting: true, relied: bound, want: trusted},
		"a newcomer gives way":               {voting: true, stepped: true, relied: bound, want: bad},
		"unless the stray has":               {voting: true, stepped: true, want: trusted},
		"a reader gives way":                 {relied: bound, want: bad},
		"but not to a stray that has":        {want: trusted},
		"nor to one that has promised less":  {relied: 80 * ms, want: trusted},
		"and nor does a newcomer that votes": {voting: true, stepped: true, relied: 80 * ms, want: trusted},
	} {
		r := trustedRig(t, c.voting)
		r.others[0].ahead = 60 * ms
		r.others[0].relied = c.relied
		if c.stepped {
			r.step(2 * ms)
		}
		r.run(2 * time.Second)
		r.expect(t, name, c.want)
	}
}

func TestAClockThatDriftsFromTheRestGivesWay(t *testing.T) {
	r := trustedRig(t, true)
	for _, v := range r.others {
		v.ahead = 20 * ms
	}
	r.run(time.Second)
	r.expect(t, "20 ms behind every voter", bad)
}

func TestTrustNeedsAMajority(t *testing.T) {
	r := newRig(true)
	for _, v := range r.others[:3] {
		v.Silent = true
	}
	r.run(5 * time.Second)
	r.expect(t, "with two voters of five", untrusted)
	r.others[0].Silent = false
	r.run(time.Second)
	r.expect(t, "with three", trusted)
}

// Each exchange is held up on one way, by a different time.
func TestQueuesNeitherEndTrustNorGiveIt(t *testing.T) {
	r := trustedRig(t, true)
	queue := func() {
		for i := range time.Duration(60) {
			for _, v := range r.others {
				v.back = 150*ms + i%window*10*ms
			}
			r.run(beat)
		}
	}
	queue()
	r.expect(t, "behind queues", trusted)
	r.step(2 * ms)
	queue()
	r.expect(t, "after a step behind queues", untrusted)
}

func TestOneExchangeNeverBlamesAGoodClockAndFindsABadOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func(name string, low, high int) time.Duration {
			return time.Duration(rapid.IntRange(low, high).Draw(t, name)) * ms
		}
		out, back, ahead, bound := draw("out", 0, 200), draw("back", 0, 200), draw("ahead", -600, 600), draw("bound", 0, 100)
		var c comparison
		c.observe(measure(wire.Time{Mono: out + back, Wall: time.Hour + out + back}, 0, time.Hour+out+ahead), bound)
		if (c.apart && ahead.Abs() <= bound) || (!c.apart && ahead.Abs() > bound+out+back) {
			t.Fatalf("apart is %v", c.apart)
		}
	})
}

// The clock is 200 ms behind. Then every answer takes 400 ms longer, which makes it seem right.
func TestSlowerLinksDoNotClearAClockThatWasFoundOut(t *testing.T) {
	for _, voting := range []bool{true, false} {
		r := trustedRig(t, voting)
		r.step(-200 * ms)
		r.run(3 * time.Second)
		r.expect(t, "after its step", bad)
		for _, v := range r.others {
			v.back += 400 * ms
		}
		r.run(3 * time.Second)
		r.expect(t, "behind slow answers", bad)

		for _, v := range r.others {
			v.back = 100 * ms
			v.out = 100 * ms
		}
		r.step(200 * ms)
		r.run(3 * time.Second)
		r.expect(t, "once it is set right, on links that stay slower", trusted)
	}
}

// As above, but a queue fills over seven seconds.
func TestLinksThatSlowByDegreesDoNotClearAClock(t *testing.T) {
	r := trustedRig(t, true)
	r.step(-200 * ms)
	r.run(3 * time.Second)
	for range 140 {
		for _, v := range r.others {
			v.back += 3 * ms
		}
		r.run(beat)
		if r.Bound() != 0 {
			t.Fatalf("the clock is trusted once answers take %v", r.others[0].back)
		}
	}
}

// All clocks are right. Links turn slow one way, and then the other way too.
func TestALopsidedLinkLeavesNoLastingBlame(t *testing.T) {
	r := trustedRig(t, true)
	for _, v := range r.others {
		v.back += 150 * ms
	}
	r.run(3 * time.Second)
	for _, v := range r.others {
		v.out += 150 * ms
	}
	r.run(3 * time.Second)
	r.expect(t, "once both ways are alike", trusted)
}

// A stray voter's link turns slow, which makes it seem right. This node is still with the majority.
func TestAStrayVoterBehindASlowLinkBlamesNobodyElse(t *testing.T) {
	r := trustedRig(t, true)
	stray := r.others[0]
	stray.ahead = 200 * ms
	stray.relied = 0
	r.run(3 * time.Second)
	stray.back += 400 * ms
	r.run(3 * time.Second)
	r.expect(t, "beside it", trusted)
}

// A route changes: answers take 400 ms longer, and questions 30 ms less.
func TestANewRouteDoesNotClearAClock(t *testing.T) {
	r := trustedRig(t, true)
	r.step(-200 * ms)
	r.run(3 * time.Second)
	for _, v := range r.others {
		v.back += 400 * ms
		v.out -= 30 * ms
	}
	r.run(3 * time.Second)
	r.expect(t, "on the new route", bad)
}

// A queue fills slowly one way, which only adds to the proofs. Then it is the other way that is slow, but a little less so.
func TestSlowerProofsDoNotReplaceAQuickOne(t *testing.T) {
	r := trustedRig(t, true)
	r.step(-200 * ms)
	r.run(3 * time.Second)
	for range 150 {
		for _, v := range r.others {
			v.out += 3 * ms
		}
		r.run(beat)
	}
	for _, v := range r.others {
		v.out = 50 * ms
		v.back = 450 * ms
	}
	r.run(3 * time.Second)
	r.expect(t, "once the queue has changed ways", bad)
}

// A far voter's clock is proved bad, its link turns a little slower, and the clock is set right. Then most voters fall silent for a moment.
func TestAProofAgainstAMendedVoterBlamesNobodyElse(t *testing.T) {
	r := trustedRig(t, true)
	far := r.others[0]
	far.out, far.back = 110*ms, 110*ms
	far.ahead = 200 * ms
	far.relied = 0
	r.run(3 * time.Second)
	far.out, far.back = 116*ms, 116*ms
	r.run(time.Second)
	far.ahead = 0
	far.relied = bound
	for _, silent := range []bool{true, false} {
		for _, v := range r.others[1:] {
			v.Silent = silent
		}
		r.run(3 * time.Second)
	}
	r.expect(t, "with all clocks right again", trusted)
}

// The clock is 186 ms behind, which links of 130 ms each way prove. Then nearly all of that round trip is spent on the way back.
func TestALinkThatTurnsLopsidedDoesNotClearAClock(t *testing.T) {
	r := trustedRig(t, true)
	r.Judge = New(50*ms, r.now)
	for _, v := range r.others {
		v.out, v.back = 130*ms, 130*ms
		v.relied = 50 * ms
	}
	r.step(-186 * ms)
	r.run(3 * time.Second)
	r.expect(t, "on even links", bad)
	for _, v := range r.others {
		v.out, v.back = ms, 261*ms
	}
	r.run(3 * time.Second)
	if r.Bound() != 0 {
		t.Error("on lopsided links, the clock is trusted, want bad")
	}
}
