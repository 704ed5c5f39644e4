package guardians

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

const (
	ms      = time.Millisecond
	overlap = 300 * ms
)

var (
	a, b, c = wire.Peer{Node: "a", Incarnation: 1}, wire.Peer{Node: "b", Incarnation: 1}, wire.Peer{Node: "c", Incarnation: 1}
	plain   wire.Terms
)

// holder reviews its choice as a replica does.
type holder struct {
	Choice
	now        time.Duration
	neighbours []wire.Peer
}

// run lets time pass while some neighbours answer with the given round trip.
func (h *holder) run(d, roundTrip time.Duration, answering ...wire.Peer) {
	for end := h.now + d; h.now < end; h.now += Interval {
		for _, p := range answering {
			h.Answered(h.now, p, roundTrip, Length)
		}
		h.Review(h.now, h.neighbours, overlap)
	}
}

func (h *holder) want(t *testing.T, when string, terms ...wire.Terms) {
	t.Helper()
	if got := slices.Collect(h.Terms); !slices.Equal(got, terms) {
		t.Errorf("%s: it asks for %v, want %v", when, got, terms)
	}
}

func guardedBy(neighbours ...wire.Peer) *holder {
	h := &holder{now: time.Hour, neighbours: neighbours}
	h.run(time.Second, ms, neighbours...)
	return h
}

func TestItTakesTwoNearNeighbours(t *testing.T) {
	guardedBy(a).want(t, "with one neighbour", plain)
	guardedBy(a, b, c).want(t, "with three", wire.Terms{a, b})

	h := &holder{neighbours: []wire.Peer{a, b}}
	h.run(time.Second, 20*ms, a, b)
	h.want(t, "with two that are far", plain)
}

func TestOnlyAHolderThatStuttersTakesASoleGuardian(t *testing.T) {
	h := guardedBy(a)
	h.Warned(h.now)
	h.run(500*ms, ms, a)
	h.want(t, "once it is warned", wire.Terms{a, a})
	h.run(time.Second, ms, a)
	h.want(t, "when it is well", plain)
}

func TestAGuardianIsKeptThroughAShortFreeze(t *testing.T) {
	h := guardedBy(a, b, c)
	h.run(900*ms, ms, b, c)
	h.want(t, "after 900 ms", wire.Terms{a, b})
	h.run(200*ms, ms, b, c)
	h.want(t, "after 1100 ms", wire.Terms{a, b}, wire.Terms{b, c})
	h.run(time.Second, ms, a, b, c)
	h.want(t, "when it is back", wire.Terms{b, c})
}

func TestBothGuardiansAreGivenUpSoon(t *testing.T) {
	h := guardedBy(a, b)
	h.run(150*ms, ms)
	h.want(t, "after 150 ms", wire.Terms{a, b}, plain)
}

func TestLateAnswersChangeNoTermsAtOnce(t *testing.T) {
	h := guardedBy(a, b)
	h.run(500*ms, 300*ms, a, b)
	h.want(t, "while it catches up", wire.Terms{a, b})
	h.run(time.Second, 300*ms, a, b)
	h.want(t, "if they stay late", plain)
}

func TestAQuickRestartKeepsTheOldTermsForAWhile(t *testing.T) {
	h, reborn := guardedBy(a, b), wire.Peer{Node: "b", Incarnation: 2}
	h.neighbours = []wire.Peer{a, reborn}
	h.run(100*ms, ms, a)
	h.run(100*ms, ms, a, reborn)
	h.want(t, "at first", wire.Terms{a, b}, plain, wire.Terms{a, reborn})
	if h.Guarded() || !h.CountsOn(b) {
		t.Error("it has forgotten its former terms")
	}
	h.run(overlap, ms, a, reborn)
	h.want(t, "later", wire.Terms{a, reborn})
}
