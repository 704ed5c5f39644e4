package master

import (
	"testing"
	"time"
)

// leader is the advice of a node that leads, and hears no master.
type leader struct{ Advice }

func (leader) Regions() []string                { return []string{"use"} }
func (leader) Leads() bool                      { return true }
func (leader) IsKept(Seat) bool                 { return false }
func (leader) Successor(Seat) (Candidate, bool) { return Candidate{Node: "euw-1"}, true }

func seated() *Record {
	return new(Record).Apply([]Seat{{Region: "use", Node: "use-1", State: Seated}})
}

func TestAChangeAppliesOnlyToTheTermThatItStates(t *testing.T) {
	first := seated()
	vacant := first.Apply([]Seat{first.Seat("use").in(Vacant)})
	claim := vacant.Seat("use").givenTo(Candidate{Node: "usw-1"})
	reclaimed := vacant.Apply([]Seat{vacant.Seat("use").in(Seated), claim})
	if got := reclaimed.Seat("use"); got.Node != "use-1" || len(reclaimed.Evicted) > 0 {
		t.Errorf("a claim that came second gave %+v", reclaimed)
	}
	claimed := vacant.Apply([]Seat{claim, claim})
	if got := claimed.Seat("use"); got.Node != "usw-1" || claimed.Version != 3 || claimed.Evicted["use-1"] != 3 {
		t.Errorf("a claim that came twice gave %+v", claimed)
	}
	if first.Seat("use").State != Seated || len(vacant.Evicted) > 0 {
		t.Error("an earlier record has changed")
	}
}

func TestAnOvertakenReadChangesNothingAndARecoveryDoes(t *testing.T) {
	k := NewKeeper(Candidate{Node: "use-1", Address: "here"}, nil)
	k.Activate()
	old := seated()
	k.EndRead(old.Apply([]Seat{old.Seat("use").in(Vacant)}), time.Second, 1300*time.Millisecond)
	k.EndRead(old, 1100*time.Millisecond, 1400*time.Millisecond)
	if k.Reading().WritesUntil > 0 {
		t.Error("it has a permit, although it has seen its seat vacant")
	}
	k.EndRead(old, 2*time.Second, 2100*time.Millisecond)
	if until := k.Reading().WritesUntil; until != 2*time.Second+Validity {
		t.Errorf("after a recovery, its permit ends at %v", until)
	}
}

func TestTimeWithoutAMajorityCountsAgainstNoMaster(t *testing.T) {
	k := NewKeeper(Candidate{Node: "usw-1"}, nil)
	k.Activate()
	var now time.Duration
	vacates := func(length time.Duration, reading bool) bool {
		for end := now + length; now < end; now += readInterval {
			if reading {
				k.EndRead(seated(), now, now)
			}
			if len(k.Step(now, leader{})) > 0 {
				return true
			}
		}
		return false
	}
	if vacates(readInterval, true) || vacates(time.Minute, false) || vacates(patience-2*readInterval, true) {
		t.Error("it gave up on the master too soon")
	}
	if !vacates(2*readInterval, true) {
		t.Error("it does not give up on the master")
	}
}
