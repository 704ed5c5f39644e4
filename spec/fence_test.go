package spec

import (
	"fmt"
	"testing"
)

// fenceScope bounds a search of fence.pml.
type fenceScope struct {
	slots, guardians int
	otherBallots     int
	stamps           bool
}

func (s fenceScope) model() (file, defines string) {
	return "fence.pml", fmt.Sprintf("#define SLOTS %d\n#define GUARDIANS %d\n#define BALLOTS %d\n#define STAMPS %d\n",
		s.slots, s.guardians, s.otherBallots, bit(s.stamps))
}

var (
	oneFencedWrite    = fenceScope{slots: 1, guardians: 2, otherBallots: 1, stamps: true}
	changingGuardians = fenceScope{slots: 1, guardians: 3}
	threeBallots      = fenceScope{slots: 1, guardians: 2, otherBallots: 2}
	twoFencedWrites   = fenceScope{slots: 2, guardians: 2, stamps: true}
)

func TestNoReadIsStaleBehindAFence(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]fenceScope{
		"one write": oneFencedWrite, "changing guardians": changingGuardians, "three ballots": threeBallots, "two writes": twoFencedWrites,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			prove(t, s)
		})
	}
}

func TestNoReadIsStaleBehindAFenceInLargeScopes(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	prove(t, fenceScope{slots: 1, guardians: 3, otherBallots: 1, stamps: true})
	prove(t, fenceScope{slots: 2, guardians: 2, otherBallots: 1, stamps: true})
}

func TestEachClauseOfFencingIsNeeded(t *testing.T) {
	t.Parallel()
	for rule, flaws := range map[string][]string{
		"R18": {
			"OneDebt", "OneFloor", "Unbacked", "AnyGuardian", "ShortLocalDebt", "NoLocalFloor", "FloorIsChosen",
			"FloorAtAnyBallot", "StampsOutliveFloors", "AlwaysTimely",
		},
		"R19": {
			"OneGuardianFences", "WordWhileGuarding", "WordWithoutSlot", "WordAtAnyBallot", "WordOfSuccessor",
			"PlainIsFenced", "AnyDebtSettles",
		},
	} {
		for _, flaw := range flaws {
			t.Run(rule+" "+flaw, func(t *testing.T) {
				t.Parallel()
				s := oneFencedWrite
				if flaw == "AnyGuardian" || flaw == "WordOfSuccessor" { // These need a third.
					s = changingGuardians
				}
				refute(t, s, flaw, "released==0")
			})
		}
	}
}

// A model in which nobody was ever fenced, or came back, would be safe too.
func TestHoldersAreFencedAndReturn(t *testing.T) {
	t.Parallel()
	refute(t, oneFencedWrite, "NoFencing", "receipt<released")
	refute(t, oneFencedWrite, "NoEarlyReturn", "released>applied")
}
