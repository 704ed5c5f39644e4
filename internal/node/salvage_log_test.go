package node

import (
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

type trimmedLog []wire.Entry

func (l trimmedLog) Entries(from wire.Slot, _ int) []wire.Entry {
	if from < l[0].Slot {
		return nil
	}
	return l[from-l[0].Slot:]
}

func TestOtherFoldersGiveTheChosenLogThatALaterOneHasTrimmed(t *testing.T) {
	entries := func(first wire.Slot, authors ...wire.Author) (log []wire.Entry) {
		for i, author := range authors {
			log = append(log, wire.Entry{Slot: first + wire.Slot(i), Author: author, Ballot: wire.Ballot{Round: 1}})
		}
		return log
	}
	chosen := entries(1, 7, 7, 7, 8, 8, 8, 8)
	var authors lineage.Lineage
	for _, e := range chosen {
		authors = authors.Extend(e.Slot, e.Author)
	}
	for name, test := range map[string]struct {
		tails   [][]wire.Entry
		reaches bool
	}{
		"none":           {nil, false},
		"its own":        {[][]wire.Entry{chosen[1:6]}, true},
		"too short":      {[][]wire.Entry{chosen[1:4]}, false},
		"never chosen":   {[][]wire.Entry{entries(2, 7, 7, 7, 7)}, false},
		"without author": {[][]wire.Entry{entries(2, 0, 0, 0, 0)}, false},
		"of two folders": {[][]wire.Entry{entries(2, 7, 7, 7, 7), chosen[3:5]}, true},
	} {
		log := piecedLog{trimmedLog(chosen[5:]), &wire.Checkpoint{Slot: 7, Lineage: authors}, test.tails}
		if log.reachesBack(2) != test.reaches {
			t.Errorf("%s: it should reach back: %v", name, test.reaches)
		}
		for slot := wire.Slot(2); slot <= 7; slot++ {
			if got := log.Entries(slot, 100); test.reaches && len(got) == 0 || !slices.EqualFunc(got, chosen[slot-1:][:len(got)], func(a, b wire.Entry) bool { return a.Slot == b.Slot && a.Author == b.Author }) {
				t.Errorf("%s: from slot %d it gives %v", name, slot, got)
			}
		}
	}
}
