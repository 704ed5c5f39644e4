package paxos

import "testing"

// rollOf returns a roll on which all of the voters were there at one instant.
func rollOf(votes ...diskVote) (roll Roll) {
	for _, v := range votes {
		disk := Empty
		if v.Whole {
			disk = Whole
		}
		roll.Enrol(v.From, disk, 1)
		roll.Answered(v.From, !v.Whole, 2)
	}
	return roll
}

func TestRollNeedsAllAtOneInstant(t *testing.T) {
	view := viewOf(5)
	var roll Roll
	expect := func(complete bool, after string) {
		t.Helper()
		if roll.Complete(view) != complete {
			t.Fatalf("after %s, complete is %v", after, !complete)
		}
	}
	for n := range 4 {
		roll.Enrol(reborn(n), Whole, 1)
		roll.Answered(reborn(n), false, 2)
	}
	expect(false, "four voters of five")

	roll.Enrol(reborn(4), Empty, 3)
	roll.Answered(reborn(4), true, 4)
	expect(false, "answers from before the last was enrolled")

	for n := range 3 {
		roll.Answered(reborn(n), false, 4)
	}
	roll.Enrol(first(3), Whole, 5)
	roll.Answered(first(3), false, 6)
	expect(false, "an answer from another incarnation")

	roll.Answered(reborn(3), false, 4)
	expect(true, "all have answered")

	roll.Enrol(reborn(5), Whole, 7)
	for n := range 5 {
		roll.Answered(reborn(n), false, 8)
	}
	expect(false, "an answer from one that is no longer empty, and has not promised")
}

func TestRollWaitsForADiskThatIsCatchingUp(t *testing.T) {
	var roll Roll
	var votes []Vote
	for n := range 4 {
		roll.Enrol(reborn(n), Whole, 1)
		votes = append(votes, Vote{From: reborn(n), Slot: 9})
	}
	roll.Enrol(reborn(4), Partial, 1)
	for n := range 5 {
		roll.Answered(reborn(n), false, 2)
	}
	if got := roll.Decided(viewOf(5), append(votes, Vote{From: reborn(4), Slot: 3})); got != 3 {
		t.Errorf("decided %d, want 3", got)
	}
}
