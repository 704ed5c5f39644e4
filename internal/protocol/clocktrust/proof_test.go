package clocktrust

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// The clock is 400 ms behind, and drifts to 150 ms behind. Then the links turn lopsided, which makes it seem right.
func TestAClockThatDriftsCloserIsNotClearedByANewRoute(t *testing.T) {
	r := trustedRig(t, true)
	r.Judge = New(50*ms, r.now)
	for _, v := range r.others {
		v.out, v.back, v.ahead, v.relied = 130*ms, 130*ms, 400*ms, 50*ms
	}
	for range 250 {
		for _, v := range r.others {
			v.ahead -= ms
		}
		r.run(beat)
	}
	for _, v := range r.others {
		v.out, v.back = ms, 301*ms
	}
	r.run(3 * time.Second)
	if r.Bound() != 0 {
		t.Error("the clock is trusted")
	}
}

// Once it has been proved bad, a clock that stays bad is never trusted, whatever its links do.
func TestNoLinksClearAProvedClock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(rapid.Bool().Draw(t, "voting"))
		delay := rapid.IntRange(1, 400)
		for _, v := range r.others {
			v.ahead = 200 * ms
		}
		r.run(2 * time.Second)
		for range 6 {
			ahead := time.Duration(rapid.IntRange(11, 400).Draw(t, "ahead")) * ms
			out, back := time.Duration(delay.Draw(t, "out"))*ms, time.Duration(delay.Draw(t, "back"))*ms
			if rapid.Bool().Draw(t, "hidden") {
				back = out + 2*ahead
			}
			for _, v := range r.others {
				v.ahead, v.out, v.back = ahead, out, back
			}
			for range 30 {
				if r.run(beat); r.Bound() != 0 {
					t.Fatal("the clock is trusted")
				}
			}
		}
	})
}

// hide makes a voter's link just lopsided enough for its clock to seem right.
func (v *remote) hide() { v.back = v.out + 2*v.ahead }

// convictedByOne has a clock that is 60 ms behind. Only the nearest voter's link can prove that.
func convictedByOne(t *testing.T) (r *rig, near *remote) {
	r = trustedRig(t, true)
	near = r.others[0]
	near.out, near.back = ms, ms
	for _, v := range r.others {
		v.ahead = 60 * ms
		if v != near {
			v.out, v.back = 100*ms, 100*ms
		}
	}
	r.run(2 * time.Second)
	r.expect(t, "on even links", bad)
	for _, v := range r.others {
		v.hide()
	}
	return r, near
}

func TestAProofOutlastsTheVoterThatGaveIt(t *testing.T) {
	for name, leave := range map[string]func(*remote){
		"falls silent":        func(v *remote) { v.Silent = true },
		"distrusts its clock": func(v *remote) { v.relied = 0 },
	} {
		r, near := convictedByOne(t)
		leave(near)
		r.run(3 * time.Second)
		r.expect(t, "once the nearest voter "+name, bad)
	}
}

func TestOnlyTheRightStepEndsAProof(t *testing.T) {
	r, _ := convictedByOne(t)
	r.step(2 * ms)
	r.run(3 * time.Second)
	r.expect(t, "after a small step", bad)

	r.step(58 * ms)
	for _, v := range r.others {
		v.out, v.back = 100*ms, 100*ms
	}
	r.run(3 * time.Second)
	r.expect(t, "after the rest of the way", trusted)
}

func TestAShortLinkAcquitsAClockThatWasSlewedBack(t *testing.T) {
	r, _ := convictedByOne(t)
	for _, v := range r.others {
		v.ahead = 0
		v.back = v.out
	}
	r.run(3 * time.Second)
	r.expect(t, "once it is right", trusted)
}

// Without a majority on its side, a good clock gives way to a bad one. The bad one is mended just then.
func TestAVoterMendedWhileOthersAreSilentBlamesNobodyElse(t *testing.T) {
	r := trustedRig(t, true)
	far := r.others[0]
	far.ahead = 200 * ms
	far.relied = 0
	r.run(3 * time.Second)
	for _, v := range r.others[1:] {
		v.Silent = true
	}
	r.run(3 * time.Second)
	far.ahead = 0
	far.relied = bound
	for _, v := range r.others[1:] {
		v.Silent = false
	}
	r.run(3 * time.Second)
	r.expect(t, "with all clocks right again", trusted)
}

// A voter's clock was the wrong one. It is mended, and at the same time this node's goes wrong.
func TestBlameThatHasMovedIsNotAnExcuse(t *testing.T) {
	r := trustedRig(t, true)
	near := r.others[0]
	near.out, near.back = ms, ms
	near.ahead = 60 * ms
	near.relied = 0
	r.run(3 * time.Second)
	near.relied = bound
	for _, v := range r.others[1:] {
		v.ahead = 60 * ms
		v.out, v.back = 100*ms, 100*ms
	}
	r.run(3 * time.Second)
	for _, v := range r.others {
		v.hide()
	}
	r.run(3 * time.Second)
	r.expect(t, "on lopsided links", bad)
}

func TestAStepEndsTheProofOfAVoterThatIsGone(t *testing.T) {
	r, near := convictedByOne(t)
	near.Silent = true
	r.step(60 * ms)
	for _, v := range r.others {
		v.back = v.out
	}
	r.run(3 * time.Second)
	r.expect(t, "once it is set right", trusted)
}

// A daemon's time is 200 ms behind. Its links then hide that, it is silent for a while, and at last it corrects itself.
func TestAProofAgainstADaemonEndsWhenItCorrectsItself(t *testing.T) {
	now := wire.Time{Mono: time.Hour, Wall: time.Hour}
	j := NewForDaemon(now)
	voters := []Voter{{Node: "a", Self: true}, {Node: "b"}, {Node: "c"}}
	run := func(answers bool, behind, back time.Duration) {
		for range 60 {
			now.Mono += beat
			now.Wall += beat
			if answers {
				j.Take(Reading{At: now, Correction: -behind, Error: ms})
			}
			j.Read(now)
			for _, v := range voters[1:] {
				j.Compare(v.Node, &wire.Grant{Sent: now.Mono - 50*ms - back, Relies: true, Defends: true, Claim: wire.Interval{Middle: now.Wall - back, Error: ms}})
			}
			j.Review(voters)
		}
	}
	run(true, 200*ms, 50*ms)
	run(false, 200*ms, 450*ms)
	if run(true, 200*ms, 450*ms); j.Relies() {
		t.Error("the daemon is trusted, though it is still wrong")
	}
	if run(true, 0, 50*ms); !j.Relies() {
		t.Error("the daemon is not trusted once it is right")
	}
}

// threeVoters has a neighbour whose clock is 45 ms behind, and a far voter whose lopsided link takes this node's side.
func threeVoters(t *testing.T) (r *rig, near, far *remote) {
	r = newRig(true)
	r.others = r.others[:2]
	near, far = r.others[0], r.others[1]
	near.out, near.back = 4*ms, 4*ms
	r.run(2 * time.Second)
	r.expect(t, "with all clocks right", trusted)
	near.ahead = -45 * ms
	return r, near, far
}

func TestAProofBarsTrustUntilTheOtherClockConcedes(t *testing.T) {
	r, near, far := threeVoters(t)
	far.Silent = true
	near.relied = 0
	near.undecided = true
	r.run(time.Second)
	r.expect(t, "one against one", bad)

	far.Silent = false
	r.run(3 * time.Second)
	r.expect(t, "while the other is undecided", bad)
	near.Silent = true
	r.run(3 * time.Second)
	r.expect(t, "while the other is silent", bad)

	near.Silent = false
	near.undecided = false
	r.run(time.Second)
	r.expect(t, "once it has conceded", trusted)
}

func TestTwoClocksThatEachHaveAMajorityDoNotBothGoOn(t *testing.T) {
	r, _, _ := threeVoters(t)
	r.run(maxDispute * beat)
	r.expect(t, "while the other may yet concede", trusted)
	r.run(beat)
	r.expect(t, "after that", bad)
	if !r.Defends() {
		t.Error("it concedes, though no majority is against it")
	}
}

// The other clock is wrong for too short a time to be found out, and is right again by less than its link can show.
func TestAPassingFaultOfAnotherClockCostsNothing(t *testing.T) {
	r := trustedRig(t, true)
	stray := r.others[0]
	stray.ahead = 70 * ms
	r.run(4 * beat)
	stray.ahead = 0
	r.run(3 * time.Second)
	r.step(2 * ms)
	r.run(3 * time.Second)
	r.expect(t, "afterwards, and after a small step of its own", trusted)
}

func TestAStepOfTheOtherClockEndsAnUndecidedProof(t *testing.T) {
	r, near, far := threeVoters(t)
	near.out, near.back = 60*ms, 60*ms
	near.ahead = time.Second
	far.Silent = true
	r.run(2 * time.Second)
	r.expect(t, "one against one", bad)
	near.ahead = 0
	far.Silent = false
	r.run(2 * time.Second)
	r.expect(t, "once the other is mended", trusted)
}

// This node's clock is slewed as fast as can be while the other is silent, and is still wrong.
func TestASlewOfTheOwnClockIsNoStepOfTheOther(t *testing.T) {
	r, near, far := threeVoters(t)
	near.ahead = 200 * ms
	far.Silent = true
	r.run(time.Second)
	near.Silent = true
	r.run(2 * time.Second)
	near.ahead = 40 * ms
	near.hide()
	near.Silent, far.Silent = false, false
	r.run(3 * time.Second)
	r.expect(t, "afterwards", bad)
}

func TestAConvictedClockConcedes(t *testing.T) {
	r, _ := convictedByOne(t)
	r.run(3 * time.Second)
	if r.Defends() {
		t.Error("it defends its clock")
	}
}

// A voter wakes and answers the renewals that waited for it, which makes its clock seem far ahead.
func TestLateAnswersConvictNobody(t *testing.T) {
	r, near, far := threeVoters(t)
	near.ahead = 45 * ms
	far.Silent = true
	r.run(time.Second)
	far.Silent = false
	for far.out = 2 * time.Second; far.out > 50*ms; far.out -= beat {
		r.run(beat)
	}
	r.run(time.Second)
	if !r.Defends() {
		t.Error("a right clock is convicted")
	}
}

// Two voters of five are heard, and both have proved this clock 200 ms behind. Their links hide that before the others return.
func TestAProofDecidesWhoGivesWay(t *testing.T) {
	r := trustedRig(t, true)
	for i, v := range r.others {
		v.ahead = 200 * ms
		v.relied = 0
		v.Silent = i >= 2
	}
	r.run(3 * time.Second)
	for _, v := range r.others[:2] {
		v.hide()
	}
	r.run(3 * time.Second)
	r.others[2].Silent = false
	r.run(3 * time.Second)
	if _, ahead := r.Bad(); ahead != -200*ms {
		t.Errorf("the clock is said to be %v ahead, want -200ms", ahead)
	}
}
