package kv

import (
	"errors"
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/version"
)

const anHour = 3_600_000

func (n *node) move(verdict calendar.Verdict, old, stepped int64) {
	h, _ := n.Hold()
	n.apply(n.MoveHold(calendar.Motion{Serial: h.Serial, Verdict: verdict, Old: sinceEpoch(old), New: sinceEpoch(stepped)}))
}

func newNodeWithABanUntil9000(t *testing.T) *node {
	n := newNode(t)
	n.apply(n.LevelCommand(version.HeldTime))
	n.expectAt(1000, "SET bull:ban 5 PX 8000", "+OK")
	return n
}

func TestNothingThatGoesByTheNewTimeEndsAKeyDuringAHold(t *testing.T) {
	n := newNodeWithABanUntil9000(t)
	chores := n.ExpiryChores(wallAt(anHour))
	if len(chores) == 0 {
		t.Fatal("there is no chore to try")
	}
	n.expectAt(anHour, "SET quick 1", "+OK") // ahead of the witness
	n.move(calendar.Held, 2000, anHour)
	n.Reload()
	for _, chore := range append(chores, Close(anHour)) {
		n.applySlot(chore)
	}
	n.expectAt(anHour, "SET plain 1", "+OK")
	for line, want := range map[string]error{
		"INCR bull:ban": machine.ErrDeadlineInDoubt, "EVAL " + relay + " 1 bull:other INCR bull:ban": machine.ErrDeadlineInDoubt,
		"SET new 1 PX 500": machine.ErrClocksInDoubt, "PEXPIREAT plain 5000": machine.ErrClocksInDoubt,
	} {
		if got := n.refusal(n.dated(anHour, 0, line)); !errors.Is(got, want) {
			t.Errorf("%s gets %v, want %v", line, got, want)
		}
	}
	reply, _ := n.applySlot(n.PrepareRead(n.dated(anHour, 0, "GET bull:ban"), true))
	expectStart(t, reply, "-NOLEASE")

	n.move(calendar.Undone, 0, 0)
	n.expectAt(3000, "INCR bull:ban", ":6")
}

func TestAHoldEndsTheKeysThatAreDueByBothTimes(t *testing.T) {
	n := newNodeWithABanUntil9000(t)
	n.move(calendar.Held, 2000, anHour)
	n.move(calendar.Held, 9500, anHour+7500)
	n.expectAt(anHour+7500, "INCR bull:ban", ":1")
}

func TestNoLifetimeCountsFromTheOldTimeOnceTheNewIsBelieved(t *testing.T) {
	n := newNodeWithABanUntil9000(t)
	n.move(calendar.Held, 2000, anHour)
	n.move(calendar.Believed, 2000, anHour)
	if !errors.Is(n.refusal(n.dated(2500, 0, "SET session 1 EX 600")), machine.ErrTimeGoingBack) {
		t.Error("a key has got a deadline that has passed")
	}
	n.expectAt(anHour, "SET session 1 EX 600", "+OK")
}

func TestTheLogGivesNoLifetimeWhileItsTimeMustGoBack(t *testing.T) {
	n := newNodeWithABanUntil9000(t)
	n.apply(Close(anHour))
	for _, line := range []string{"SET lock 1 PX 500", "SET lock 1 PXAT 5000", execOf("SET other 1", "SETEX lock 1 1"), "EVAL " + relay + " 1 bull:lock SET bull:lock 1 PX 500"} {
		if !errors.Is(n.refusal(n.dated(2000, 0, line)), machine.ErrTimeGoingBack) {
			t.Errorf("%s has run", line)
		}
	}
	n.expectAt(2000, "EVAL "+relay+" 1 bull:lock SET bull:lock EX", "+OK")
	n.expectAt(2000, "MGET lock other", "*2 _ _")
}
