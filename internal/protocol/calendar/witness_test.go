package calendar

import (
	"testing"
	"time"
)

const (
	beat       = 100 * time.Millisecond
	rightToday = Calendar(50 * 365 * 24 * time.Hour)
)

// A panel is some witnesses and their log. The first leads.
type panel struct {
	now       time.Duration
	log       Hold
	witnesses []Witness
	hidden    []time.Duration // what each one's monotonic clock has missed
}

func newPanel(size int) *panel {
	p := &panel{now: time.Hour, witnesses: make([]Witness, size), hidden: make([]time.Duration, size)}
	p.run(2*time.Hour, 0)
	return p
}

// run has each witness find the voters' clocks so far ahead of the right time.
func (p *panel) run(span time.Duration, ahead time.Duration) {
	for end := p.now + span; p.now < end; p.now += beat {
		for i := range p.witnesses {
			w, now := &p.witnesses[i], p.now-p.hidden[i]
			w.NoteLog(now, p.log)
			w.NoteSure(now, rightToday+Calendar(ahead+p.hidden[i]))
			if m, isDue := w.Motion(now, i == 0); isDue {
				p.log = p.log.After(m)
			}
		}
	}
}

func (p *panel) expect(t *testing.T, verdict Verdict, serial uint64) {
	t.Helper()
	if p.log.Verdict != verdict || p.log.Serial != serial {
		t.Fatalf("the log has %+v, want verdict %d as number %d", p.log, verdict, serial)
	}
	for i := range p.witnesses {
		if p.witnesses[i].IsHolding(p.now-p.hidden[i]) != (verdict == Held) {
			t.Fatalf("witness %d differs from the log's %+v", i, p.log)
		}
	}
}

func TestAStepIsHeldForAsLongAsItIsLarge(t *testing.T) {
	for step, hold := range map[time.Duration]time.Duration{3 * time.Second: shortestHold, -time.Minute: time.Minute, 24 * time.Hour: longestHold} {
		p := newPanel(3)
		p.run(hold-time.Second, step)
		p.expect(t, Held, 1)
		p.run(2*time.Second, step)
		p.expect(t, Believed, 2)
	}
}

func TestAFurtherStepMustLastAsLong(t *testing.T) {
	p := newPanel(3)
	p.run(longestHold-time.Second, time.Hour)
	p.run(longestHold-time.Second, 2*time.Hour)
	p.expect(t, Held, 1)
}

func TestSlewingIsNoStepButManySmallStepsAre(t *testing.T) {
	p := newPanel(3)
	var slewed time.Duration
	for ; slewed < time.Minute; slewed += beat / 12 {
		p.run(beat, slewed)
	}
	p.expect(t, Undone, 0)
	for steps := range time.Duration(5) {
		p.run(time.Second, slewed+steps*time.Second)
	}
	p.expect(t, Held, 1)
}

func TestOneNodesHiddenPauseHoldsTimeOnlyForAMoment(t *testing.T) {
	for paused := range 3 {
		p := newPanel(3)
		p.now += time.Hour
		p.hidden[paused] = time.Hour
		p.run(time.Second, 0)
		p.expect(t, Believed, 2)
	}
}

func TestAVerdictCoversNoLaterStep(t *testing.T) {
	for _, between := range []time.Duration{time.Second, time.Hour} {
		p := newPanel(3)
		p.run(time.Minute+between, time.Minute)
		p.run(time.Second, 2*time.Minute)
		p.expect(t, Held, 3)
	}
}

func TestANewcomerThatIsLastToSeeTheClocksGoBackDoesNotTakeTheirWrongTime(t *testing.T) {
	p := newPanel(2)
	p.run(time.Minute, time.Hour)
	newcomer := &p.witnesses[1]
	*newcomer = Witness{}
	p.run(time.Minute, time.Hour)
	p.log = p.log.After(Motion{Serial: p.log.Serial, Verdict: Undone})
	newcomer.NoteLog(p.now, p.log)
	if newcomer.NoteSure(p.now, rightToday+Calendar(time.Hour)); !newcomer.IsHolding(p.now) {
		t.Error("it goes by the time that was undone")
	}
	p.run(time.Second, 0)
	p.expect(t, Undone, 2)
}

func TestAMotionThatHasMissedAVerdictChangesNothing(t *testing.T) {
	p := newPanel(1)
	p.run(time.Second, time.Hour)
	late := Motion{Serial: p.log.Serial, Verdict: Believed}
	p.run(5*time.Second, 0)
	p.run(time.Second, time.Hour)
	p.log = p.log.After(late)
	p.expect(t, Held, 3)
}

func TestAVerdictBelievesNoLaterTimeThanItsMakerReads(t *testing.T) {
	held := Hold{}.After(Motion{Verdict: Held, Old: time.Hour, New: 9 * time.Hour})
	for read, want := range map[time.Duration]time.Duration{2 * time.Hour: 2 * time.Hour, 20 * time.Hour: 9 * time.Hour} {
		if got := held.After(Motion{Serial: held.Serial, Verdict: Believed, New: read}).New; got != want {
			t.Errorf("with clocks at %v it believes %v, want %v", read, got, want)
		}
	}
}

func TestOnlyANodeThatHasWatchedThroughoutRefutesAStep(t *testing.T) {
	const step, found = time.Hour, Calendar(rightToday)
	for watched, want := range map[time.Duration]bool{time.Second: false, step / 2: false, 2 * step: true} {
		var w Witness
		w.NoteLog(0, Hold{})
		w.NoteSure(0, found)
		old := time.Duration(found) + watched - step
		w.NoteLog(watched, Hold{Serial: 1, Verdict: Held, Old: old, New: old + step, Began: old, Since: old})
		w.NoteSure(watched, found)
		if m, isDue := w.Motion(watched, false); (isDue && m.Verdict == Believed) != want {
			t.Errorf("after %v, it moves %+v (%v)", watched, m, isDue)
		}
	}
}
