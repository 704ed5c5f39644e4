package reports

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const process wire.Incarnation = 7

var ballot = wire.Ballot{Round: 3}

func heard() *Latest {
	var l Latest
	l.Meet(process)
	l.Hear(&wire.Report{Seq: 5, Lead: wire.Lead{Ballot: ballot}, Received: 10})
	return &l
}

func TestAReceiptIsCreditedOnlyToItsProcessAndBallot(t *testing.T) {
	for name, c := range map[string]struct {
		process       wire.Incarnation
		ballot        wire.Ballot
		through, want wire.Slot
	}{
		"later":           {process, ballot, 20, 20},
		"earlier":         {process, ballot, 4, 10},
		"another process": {process + 1, ballot, 20, 10},
		"another ballot":  {process, wire.Ballot{Round: 2}, 20, 10},
	} {
		l := heard()
		l.CreditReceipt(c.process, c.ballot, c.through)
		if got := l.Report().Received; got != c.want {
			t.Errorf("%s: received %d, want %d", name, got, c.want)
		}
	}
}

func TestANewProcessInheritsNothing(t *testing.T) {
	l := heard()
	l.Meet(process + 1)
	if l.Report().Received != 0 {
		t.Error("it has its predecessor's receipt")
	}
	if !l.IsNews(&wire.Report{Seq: 1}) {
		t.Error("its first report is taken for an old one")
	}
}

func TestADisregardedReportOutdatesEarlierOnes(t *testing.T) {
	l := heard()
	l.Disregard(&wire.Report{Seq: 9, Received: 99})
	if got := l.Report().Received; got != 0 {
		t.Errorf("received %d, want nothing", got)
	}
	if l.IsNews(&wire.Report{Seq: 8}) {
		t.Error("a report that was overtaken is news")
	}
}
