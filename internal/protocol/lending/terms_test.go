package lending

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/gate"
)

// A node whose log is only late advises brief terms too, and there the writes are no new leader's.
var takeovers = map[Terms]bool{{Brief: true}: false, {Brief: true, TakingOver: true}: true}

func TestOnlyATakeoverExcusesAWriteWithoutRoom(t *testing.T) {
	for terms, isExcused := range takeovers {
		p := newParent(t)
		if p.Advise(terms); p.LeavesRoom(p.now, gate.Stamp{}) != isExcused {
			t.Errorf("under %+v, it leaves room: %t", terms, !isExcused)
		}
	}
}

func TestOnlyATakeoverSparesAUserTheTollForAWait(t *testing.T) {
	for terms, isSpared := range takeovers {
		p := newParent(t)
		p.grant()
		p.check(p.lend("k"), "the key is not lent")
		p.Advise(terms)
		p.receive("k", 0)
		if p.expectWithheld(1); (p.user.toll.paidAt <= p.now) != isSpared {
			t.Errorf("under %+v, the user is spared: %t", terms, !isSpared)
		}
	}
}
