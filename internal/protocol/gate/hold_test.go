package gate

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// read is a read that may wait. Its verdict is Held until it is done.
type read struct {
	verdict      Verdict
	looks, dones int
}

func (n *node) hold(letters string) *read {
	r := &read{verdict: Held}
	keys, hashes := split(letters)
	n.Hold(keys, hashes, func() { r.looks++ }, func(answered bool) {
		r.dones++
		if r.verdict = Refused; answered {
			r.verdict = Answered
		}
	})
	return r
}

func (r *read) want(t rapid.TB, want Verdict) {
	t.Helper()
	if r.verdict != want || r.dones > 1 || (r.looks > 0) != (want == Answered) {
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
	n := newNode(1024)
	m := n.mark(1, "a")
	for slot := wire.Slot(2); slot < 10; slot++ { // the key is never without a mark
		r, next := n.hold("a"), n.mark(slot, "a")
		r.want(t, Held)
		n.Unmark(m)
		r.want(t, Answered)
		m = next
	}
}

func TestSlowReadsAreResumedOverSeveralRounds(t *testing.T) {
	n := newNode(1024)
	m, answered := n.mark(1, "a"), 0
	keys, hashes := split("a")
	for range 5 {
		n.Hold(keys, hashes, func() { n.now.Mono += longestResume / 2 }, func(bool) { answered++ })
	}
	n.Unmark(m)
	for _, want := range []int{2, 4, 5} {
		if more := n.Resume(); answered != want || more != (want < 5) {
			t.Fatalf("%d reads are answered, want %d; more is %t", answered, want, more)
		}
	}
}

func TestOverwrittenMark(t *testing.T) { // R7
	n := newNode(1024)
	earlier, old := n.mark(1, "a"), n.mark(2, "a")
	r := n.hold("a")

	again := n.mark(2, "a") // a new ballot proposes the same write
	n.Unmark(old)
	r.want(t, Held)

	n.mark(2, "b") // the next proposes another, so the read takes the write before
	n.Unmark(again)
	r.want(t, Held)
	n.Unmark(earlier)
	r.want(t, Answered)
}

func TestReadDoesNotWaitForAStampNotYetInEffect(t *testing.T) {
	n := newNode(1024)
	m := n.mark(1, "a")
	n.stamp(2, "a", n.later())
	r := n.hold("a")
	r.want(t, Held)
	n.Unmark(m)
	r.want(t, Answered)
}

func TestOnlyAMultiKeyReadNeedsTheLeaseAfterItsWait(t *testing.T) {
	n := newNode(1024)
	m := n.mark(1, "a")
	one, many := n.hold("a"), n.hold("ab")
	n.now.Mono = leaseEnd
	n.Unmark(m)
	one.want(t, Answered)
	many.want(t, Refused)
}

func TestMultiKeyReadWaitsForEachKey(t *testing.T) {
	n := newNode(1024)
	first := n.mark(1, "a")
	r := n.hold("ab")
	second := n.mark(2, "b")
	n.carryOut(first)
	r.want(t, Held)
	n.carryOut(second)
	r.want(t, Answered)
}

func TestMultiKeyReadGoesElsewhereRatherThanStarve(t *testing.T) {
	n := newNode(1024)
	m := n.mark(1, "ab")
	r := n.hold("ab")
	for i := range wire.Slot(mostWaits) {
		r.want(t, Held)
		next := n.mark(2+i, "ab")
		n.carryOut(m)
		m = next
	}
	r.want(t, Refused)
}

func TestExpireRefusesOldReadsInOrder(t *testing.T) {
	const letters = "qwertyuiop"
	n := newNode(1024)
	m := n.mark(1, letters)
	var expired []byte
	for _, letter := range []byte(letters) {
		keys, hashes := split(string(letter))
		n.Hold(keys, hashes, func() { t.Error("an expired read looked") }, func(answered bool) {
			if !answered {
				expired = append(expired, letter)
			}
		})
	}
	n.now.Mono++
	young := n.hold("q")
	n.Expire(n.now.Mono - 1)
	young.want(t, Held)
	n.Unmark(m)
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

// In whatever order marks come and go, a read of one key waits while a mark is left
// at or before the newest that it met. It waits for nothing else.
func TestHeldReadsMatchANaiveGate(t *testing.T) {
	type waiting struct {
		*read
		slot wire.Slot
	}
	rapid.Check(t, func(t *rapid.T) {
		n := newNode(1)
		var marks []*Mark
		var queue []waiting
		t.Repeat(map[string]func(*rapid.T){
			"mark": func(t *rapid.T) {
				marks = append(marks, n.mark(wire.Slot(rapid.IntRange(1, 6).Draw(t, "slot")), "a"))
			},
			"unmark": func(t *rapid.T) {
				if len(marks) > 0 {
					i := rapid.IntRange(0, len(marks)-1).Draw(t, "mark")
					n.Unmark(marks[i])
					marks = slices.Delete(marks, i, i+1)
				}
			},
			"read": func(*rapid.T) {
				w := waiting{read: n.hold("a")}
				for _, m := range marks {
					w.slot = max(w.slot, m.slot)
				}
				queue = append(queue, w)
			},
			"": func(t *rapid.T) {
				queue = slices.DeleteFunc(queue, func(w waiting) bool {
					if slices.ContainsFunc(marks, func(m *Mark) bool { return m.slot <= w.slot }) {
						w.want(t, Held)
						return false
					}
					w.want(t, Answered)
					return true
				})
			},
		})
	})
}
