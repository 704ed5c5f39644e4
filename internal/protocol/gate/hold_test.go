package gate

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// read is a read that may wait. Its verdict is Held until it is done.
type read struct {
	verdict      Verdict
	looks, dones int
}

func (n *node) ticket(letters string) Ticket { return n.Ticket(n.now, split(letters)) }

func (n *node) hold(letters string) *read { return n.holdWith(n.ticket(letters), letters, func() {}) }

func (n *node) holdWith(t Ticket, letters string, look func()) *read {
	r := &read{verdict: Held}
	counted := func() {
		r.looks++
		look()
	}
	n.Hold(t, split(letters), blind(counted), func(answered bool) {
		r.dones++
		if r.verdict = Refused; answered {
			r.verdict = Answered
		}
	})
	return r
}

func (r *read) want(t rapid.TB, want Verdict) {
	t.Helper()
	if r.verdict != want || r.dones > 1 || r.looks == 0 && want == Answered {
		t.Fatalf("the read is %s (%d looks, done %d times), want %s", verdicts[r.verdict], r.looks, r.dones, verdicts[want])
	}
}

func TestHoldDecidesAtOnceIfItCan(t *testing.T) {
	n := newNode(1024)
	n.hold("a").want(t, Answered)
	n.mark(1, "a")
	n.Close()
	n.hold("a").want(t, Refused)
}

func TestLaterWritesDoNotStarveARead(t *testing.T) {
	for _, letters := range []string{"a", "ab"} {
		n := newNode(1024)
		n.mark(1, "ab")
		for slot := wire.Slot(2); slot < 10; slot++ { // the keys are never without a mark
			r := n.hold(letters)
			n.mark(slot, "ab")
			r.want(t, Held)
			n.apply(slot - 1)
			r.want(t, Answered)
		}
	}
}

func TestSlowReadsAreResumedOverSeveralRounds(t *testing.T) {
	n, answered := newNode(1024), 0
	n.mark(1, "a")
	for range 5 {
		n.Hold(n.ticket("a"), split("a"), blind(func() { n.now.Mono += longestResume / 2 }), func(bool) { answered++ })
	}
	n.apply(1)
	for _, want := range []int{2, 4, 5} {
		if more := n.Resume(); answered != want || more != (want < 5) {
			t.Fatalf("%d reads are answered, want %d; more is %t", answered, want, more)
		}
	}
}

// crowd returns the read that is one too many for a round, once slot 1 has freed them all.
func (n *node) crowd() (last *read) {
	n.mark(1, "a")
	for range maxResumed + 1 {
		last = n.hold("a")
	}
	n.apply(1)
	return last
}

func TestACrowdOfReadsIsResumedOverSeveralRounds(t *testing.T) {
	n := newNode(1024)
	last := n.crowd()
	more := n.Resume()
	last.want(t, Held)
	if !more || n.Resume() {
		t.Error("want work for one more round")
	}
	last.want(t, Answered)
}

func TestAReadResumedInTheMiddleOfASlotWaitsForItsEnd(t *testing.T) {
	n := newNode(1024)
	last := n.crowd()
	n.Resume()
	n.mark(2, "a")
	n.Start(2)
	n.Resume()
	last.want(t, Held)
	n.Finish(2)
	last.want(t, Answered)
}

func TestOverwrittenMark(t *testing.T) { // R7
	n := newNode(1024)
	n.mark(1, "a")
	n.mark(2, "a")
	before := n.hold("a")
	n.mark(1, "a") // A new ballot has come as far as slot 1. Slot 2 may be released already.
	after := n.hold("a")
	n.mark(2, "b")
	other := n.hold("b")
	for _, want := range []Verdict{Held, Answered} {
		n.apply(n.applied.load() + 1)
		before.want(t, want)
		after.want(t, want)
		other.want(t, want)
	}
}

func TestReadDoesNotWaitForAStampNotYetInEffect(t *testing.T) {
	n := newNode(1024)
	n.mark(1, "a")
	n.stamp(2, "a", n.later())
	r := n.hold("a")
	r.want(t, Held)
	n.apply(1)
	r.want(t, Answered)
}

func TestAReadWaitsForItsOwnSlotAlone(t *testing.T) {
	n := newNode(1024)
	n.mark(1, "a")
	n.mark(2, "b")
	second, first := n.hold("b"), n.hold("a")
	n.apply(1)
	first.want(t, Answered)
	second.want(t, Held)
}

// The applier goes idle between the read's verdict and its parking, which is when Hold reads the clock.
func TestAReadIsNotLeftToAnApplierThatHasJustFinished(t *testing.T) {
	n := newNode(1024)
	n.mark(1, "a")
	n.clock = func() wire.Time {
		n.apply(1)
		return n.now
	}
	n.hold("a").want(t, Answered)
}

func TestTheApplierAnswersAReadWhoseKeysKeepChanging(t *testing.T) {
	n, concurrent := newNode(1024), true
	r := n.holdWith(n.ticket("ab"), "ab", func() {
		if concurrent {
			n.write("a")
		}
	})
	r.want(t, Held)
	concurrent = false
	n.Resume()
	r.want(t, Answered)
}

func TestExpireRefusesOldReadsInOrder(t *testing.T) {
	const letters = "qwertyuiop"
	n := newNode(1024)
	n.mark(1, letters)
	var expired []byte
	for _, letter := range []byte(letters) {
		n.Hold(n.ticket(string(letter)), split(string(letter)), blind(func() { t.Error("an expired read looked") }), func(answered bool) {
			if !answered {
				expired = append(expired, letter)
			}
		})
	}
	n.now.Mono++
	young := n.hold("q")
	n.Expire(n.now.Mono - 1)
	young.want(t, Held)
	n.apply(1)
	young.want(t, Answered)
	if string(expired) != letters {
		t.Errorf("expired %q, want %q", expired, letters)
	}
}

func TestAReadThatExpireSparedExpiresLater(t *testing.T) {
	n := newNode(1024)
	n.mark(1, "a")
	old := n.hold("a")
	n.now.Mono++
	young := n.hold("a")
	n.Expire(n.now.Mono - 1)
	old.want(t, Refused)
	young.want(t, Held)
	n.Expire(n.now.Mono)
	young.want(t, Refused)
}
