package fork

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// The voter's log has two slots, a restart, and two later leaders.
func TestOnlyAReaderThatPartsAtARestartStopsAVoter(t *testing.T) {
	members := []wire.Member{{Node: "a", Voter: true}, {Node: "r"}}
	ballot := wire.Ballot{Round: 7, Quorum: wire.Disks}
	restart := lineage.AuthorOf(ballot)
	withAuthors := func(authors ...wire.Author) Log {
		l := logOf(1, authors...)
		l.Milestones, l.View = nil, roster.New(1, members, nil)
		return l
	}
	own := withAuthors(1, 1, restart, 4, 5)
	var restarts Restarts
	restarts.NoteChosen(ballot, &wire.Entry{Slot: 3, Author: restart}, members)

	for name, c := range map[string]struct {
		peer  wire.NodeID
		log   Log
		stops bool
	}{
		"its leader went on":       {"r", withAuthors(1, 1, 1), true},
		"it had another restart":   {"r", withAuthors(1, 1, 9, 9, 9, 9), true},
		"it is merely behind":      {"r", withAuthors(1, 1), false},
		"it parted earlier":        {"r", withAuthors(1, 9, 9, 9), false},
		"it parted at a takeover":  {"r", withAuthors(1, 1, restart, 4, 4), false},
		"it was no member by then": {"s", withAuthors(1, 1, 1), false},
	} {
		stop := restarts.Judge(own, c.peer, c.log.ChosenLog, nil)
		if (stop != nil) != c.stops {
			t.Errorf("%s: the verdict is %+v", name, stop)
		}
		if stop == nil {
			continue
		}
		if !own.IsStoppedBy(stop) || c.log.IsStoppedBy(stop) {
			t.Errorf("%s: the stop is not for just the voters' side", name)
		}
		if restarts.Judge(own, c.peer, c.log.ChosenLog, stop.Undecided) != nil {
			t.Errorf("%s: the voter stops again after the loss was accepted", name)
		}
		recovered := own
		if recovered.Era++; restarts.Judge(recovered, c.peer, c.log.ChosenLog, nil) != nil {
			t.Errorf("%s: the voter stops after a recovery", name)
		}
	}
}
