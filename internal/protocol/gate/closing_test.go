package gate

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// timedNode has one key, k, which falls due at 1000 ms.
type timedNode struct {
	*node
	date, closed int64 // by its clock, and in its state
}

const deadline = 1000

func newTimedNode(date int64) *timedNode { return &timedNode{node: newNode(1024), date: date} }

func (n *timedNode) look(wire.Time) Sight {
	if n.closed >= deadline {
		return Sight{}
	}
	return Sight{Deadline: deadline, Now: max(n.date, n.closed), MayClose: true}
}

func (n *timedNode) close(slot wire.Slot, time int64) {
	n.Start(slot)
	n.closed = max(n.closed, time)
	n.Finish(slot)
}

func (n *timedNode) holdK(t Ticket) *read {
	r := &read{verdict: Held}
	look := func(arrival wire.Time) Sight {
		r.looks++
		return n.look(arrival)
	}
	n.Hold(t, split("k"), look, func(answered bool) {
		r.dones++
		if r.verdict = Refused; answered {
			r.verdict = Answered
		}
	})
	return r
}

func (n *timedNode) readK() *read { return n.holdK(n.ticket("k")) }

func TestAClosingInEffectHoldsTheKeysThatAreDueByItsTime(t *testing.T) {
	n := newTimedNode(deadline - 500) // Its clock is slow.
	n.MarkClosing(1, deadline-1, Stamp{})
	n.readK().want(t, Answered)

	stamp := Stamp{From: n.later()}
	mark := n.MarkClosing(2, deadline, stamp)
	n.MarkClosing(3, deadline+10, stamp)
	early := n.ticket("k")
	n.readK().want(t, Answered)

	n.Expose(mark)
	n.holdK(early).want(t, Answered) // A read goes by its arrival, or one of many keys would never be answered.
	r := n.readK()
	n.close(1, deadline-1)
	r.want(t, Held)
	n.close(2, deadline)
	r.want(t, Answered)
}

func TestAClosingTakesEffectAtItsStopTime(t *testing.T) {
	n := newTimedNode(deadline - 500)
	stop := n.later()
	n.MarkClosing(1, deadline, Stamp{From: stop})
	n.now = stop
	n.readK().want(t, Held)
}

func TestAReadOfADueKeyWaitsForAClosingThatIsYetToCome(t *testing.T) {
	n := newTimedNode(deadline)
	r := n.readK()
	n.MarkClosing(1, deadline-1, Stamp{})
	n.close(1, deadline-1)
	n.MarkClosing(2, deadline, Stamp{From: n.later()})
	r.want(t, Held)
	n.apply(2) // A new ballot has overwritten it.
	r.want(t, Held)
	looks := r.looks
	n.write("x")
	n.Resume()
	if r.looks != looks {
		t.Error("the read looks again although no closing has come")
	}
	n.MarkClosing(4, deadline+300, Stamp{})
	n.close(4, deadline+300)
	r.want(t, Answered)
}

func TestAnOverwrittenClosingHoldsNoReadOnceItsSlotIsApplied(t *testing.T) {
	n := newTimedNode(deadline - 1)
	n.MarkClosing(1, deadline, Stamp{})
	r := n.readK()
	n.apply(1)
	r.want(t, Answered)
}

// The look shows one key. A closing and the clearing of a second key with the same deadline come before it reads that.
func TestALookThatAClosingOvertakesIsRepeated(t *testing.T) {
	n, looks := newTimedNode(deadline-500), 0
	verdict := n.Try(n.now, split("k"), func(arrival wire.Time) Sight {
		if looks++; looks > 1 {
			return n.look(arrival)
		}
		n.MarkClosing(1, deadline, Stamp{})
		n.close(1, deadline)
		n.MarkClosing(2, deadline+10, Stamp{})
		return Sight{Deadline: deadline, Now: n.closed, MayClose: true}
	})
	if verdict != Answered || looks != 2 {
		t.Errorf("the verdict is %v after %d looks", verdict, looks)
	}
}

func TestAReadWaitsForNoClosingThatIsNotToBeExpected(t *testing.T) {
	n := newTimedNode(deadline + ClosingPatience.Milliseconds() + 1)
	withoutClosings := func(wire.Time) Sight { return Sight{Deadline: deadline, Now: deadline} }
	for _, look := range []Look{n.look, withoutClosings} {
		if verdict := n.Try(n.now, split("k"), look); verdict != Lapsed {
			t.Errorf("the verdict is %v", verdict)
		}
	}
	n.MarkClosing(1, n.date, Stamp{})
	n.readK().want(t, Held)
}

func TestAppliedClosingsAreForgotten(t *testing.T) {
	n := newTimedNode(0)
	n.MarkClosing(1, 1<<40, Stamp{}) // The clocks are then set back.
	for slot := wire.Slot(2); slot < 1000; slot++ {
		n.MarkClosing(slot, int64(slot), Stamp{})
		n.apply(slot - 1)
	}
	if list := n.closings.list.Load(); len(list.marks) > 4 || list.latest != 999 {
		t.Errorf("%d marks are kept, up to the time %d", len(list.marks), list.latest)
	}
}

func TestSightsJoin(t *testing.T) {
	first, second := Sight{10, 5, true}, Sight{20, 7, true}
	if got := (Sight{}).Join(first).Join(Sight{}).Join(second); got != (Sight{10, 7, true}) {
		t.Errorf("got %v", got)
	}
}
