package spec

import (
	"fmt"
	"testing"
)

// horizonScope bounds a search of horizons.pml. The bound on the clocks is 1.
type horizonScope struct{ end, slow int }

func (s horizonScope) model() (file, defines string) {
	return "horizons.pml", fmt.Sprintf("#define END %d\n#define SLOW %d\n", s.end, s.slow)
}

var horizonScopes = map[string]horizonScope{
	"in bounds":    {end: 3, slow: 1},
	"a slow clock": {end: 4, slow: 3},
}

func TestHorizonsHideNoWrite(t *testing.T) {
	t.Parallel()
	for name, s := range horizonScopes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			prove(t, s)
		})
	}
}

func TestEachRuleOfHorizonsIsNeeded(t *testing.T) {
	t.Parallel()
	const released, proved = "wasReleased", "wasProved"
	for _, c := range []struct{ flaw, scope, assertion string }{
		{"HorizonFalls", "in bounds", released},
		{"HoldingFalls", "in bounds", released},
		{"ReleaseAtAnyBallot", "in bounds", released},
		{"NoWaitForHorizon", "in bounds", released},
		{"NoWaitForBound", "in bounds", released},
		{"NoWaitForStop", "in bounds", released},
		{"PlainLapses", "in bounds", released},
		{"CountUncovered", "in bounds", released},
		{"CoverAtAnyBallot", "in bounds", released},
		{"CountWithoutGrant", "in bounds", released},
		{"NoTimedFloor", "in bounds", released},
		{"TicketBeforeWait", "in bounds", released},
		{"ProofByOwnClock", "a slow clock", proved},
		{"ProofWithoutStop", "a slow clock", proved},

		// A model in which horizons released nothing, or no read waited for them, would be safe too.
		{"NeverLapses", "in bounds", "needs==0"},
		{"NeverWaits", "in bounds", "wasSure"},
	} {
		t.Run(c.flaw, func(t *testing.T) {
			t.Parallel()
			refute(t, horizonScopes[c.scope], c.flaw, c.assertion)
		})
	}
}
