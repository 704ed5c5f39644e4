package clocks

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// timeUntilSure returns how long a voter that has just started gives no date, if one other voter's clock differs from the rest.
func timeUntilSure(difference time.Duration) (waited time.Duration) {
	c := among(wire.Member{Node: "self", Voter: true}, wire.Member{Node: "like", Voter: true}, wire.Member{Node: "witness", Voter: true})
	for ; waited < time.Minute; waited += 100 * time.Millisecond {
		now := trueTimeAfter(waited)
		c.peers.Get("like").Link.Observe(now, 0, now.Wall)
		c.peers.Get("witness").Link.Observe(now, 0, now.Wall+difference)
		if c.SetTimeOfDay(now, Log{Past: noPast{}, MayHold: true, IsRunning: true}); !c.Dating().InDoubt(now) {
			break
		}
	}
	return waited
}

func TestANodeThatHasJustStartedWaitsForAVoterWhoseClockDiffers(t *testing.T) {
	for difference, want := range map[time.Duration]time.Duration{0: 0, time.Second: 0, -time.Hour: witnessTime, time.Hour: witnessTime} {
		if waited := timeUntilSure(difference); waited != want {
			t.Errorf("with a difference of %v it waits for %v, want %v", difference, waited, want)
		}
	}
}

func TestANewcomerWaitsForAnUnreadVoterUnlessTheLogRunsWithoutIt(t *testing.T) {
	c := among(wire.Member{Node: "self", Voter: true}, wire.Member{Node: "like", Voter: true}, wire.Member{Node: "witness", Voter: true})
	var elapsed time.Duration
	isSure := func(isRunning bool) bool {
		elapsed += 100 * time.Millisecond
		now := trueTimeAfter(elapsed)
		c.peers.Get("like").Link.Observe(now, 0, now.Wall)
		c.SetTimeOfDay(now, Log{Past: noPast{}, MayHold: true, IsRunning: isRunning})
		return !c.Dating().InDoubt(now)
	}
	for elapsed < 2*witnessTime {
		if isSure(false) {
			t.Fatal("it dates writes that may wait for the voter's return")
		}
	}
	if !isSure(true) {
		t.Error("it waits for a voter without which the log runs")
	}
	if hearAtTheStart(c, c.peers.Get("witness")); isSure(true) {
		t.Error("it ends keys before it has read the clock of a voter that is back")
	}
	now := trueTimeAfter(elapsed)
	if c.peers.Get("witness").Link.Observe(now, 0, now.Wall); !isSure(true) {
		t.Error("it waits though all clocks agree")
	}
}

// noPast is the state of a new cluster.
type noPast struct{}

func (noPast) LastDate() time.Duration                        { return 0 }
func (noPast) FirstDeadlineAfter(time.Duration) time.Duration { return 0 }
