package recovery

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// agedLog has had so many leaders that it cannot be compared at its first slots.
func agedLog() wire.ChosenLog {
	var runs lineage.Lineage
	for slot := wire.Slot(1); slot <= 100; slot++ {
		runs = runs.Extend(slot, wire.Author(slot))
	}
	return wire.ChosenLog{Through: 100, Lineage: runs}
}

func TestAFounderOfTheSameEraThatCannotBeComparedKeepsItsData(t *testing.T) {
	behind := &Tail{Log: wire.ChosenLog{Through: 2, Lineage: lineage.Lineage{}.Extend(1, 7)}}
	if got := lackOf(behind, &Tail{Log: agedLog(), Saved: 100}); got != Snapshot {
		t.Errorf("it lacks %v, and would take the keeper's log on top of its own", got)
	}
}

func TestAFounderLeavesAnEraWhosePlanCannotBeCompared(t *testing.T) {
	ballot := firstBallot(wire.FirstNumberedEra + 1)
	committed := &Tail{Log: wire.ChosenLog{Era: ballot.Era}, Runs: []Run{{Last: 2, Ballot: ballot, Author: lineage.AuthorOf(ballot)}}}
	if !committed.hasCommittedAgainst(&Tail{Log: agedLog()}) {
		t.Error("it would learn another log in that era")
	}
}
