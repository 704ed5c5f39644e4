package logid

import (
	"testing"
	"time"
)

// isRefusedThroughout has node a make a claim for a minute.
func (c *client) isRefusedThroughout(claim Claim) bool {
	for range 600 {
		if c.hear(0, claim) == nil {
			return false
		}
	}
	return true
}

func TestANodeThatComesBackBehindIsNeverUsed(t *testing.T) {
	for name, old := range map[string]Claim{
		"it serves alone":             leased(prod).at(90),
		"it is about to":              unleased(prod).at(90),
		"it was recovered from there": leased(recovered).at(90),
	} {
		c := ofProd(100)
		_ = c.hear(0, down, down, down)
		if !c.isRefusedThroughout(old) {
			t.Errorf("an old disk is used: %s", name)
		}
		c.FollowRestore(c.now)
		old.IsLeased = true
		err := c.hear(3*time.Second, old, old)
		if _, changes := c.Current(); err != nil || changes != 1 {
			t.Errorf("%s, and after the word, with %d changes: %v", name, changes, err)
		}
	}
}

func TestANodeThatGoesBackIsAnotherProcess(t *testing.T) {
	c := ofProd(100)
	if !c.isRefusedThroughout(leased(prod).at(90)) {
		t.Error("it is used, since the old connection has not broken yet")
	}
}

func TestANodeThatWasLostOwesWhatOthersToldMeanwhile(t *testing.T) {
	c := ofProd(100)
	_ = c.hear(0, down, leased(prod).at(110))
	if !c.isRefusedThroughout(leased(prod).at(100)) {
		t.Error("it is used")
	}
	if err := c.hear(0, leased(prod).at(110)); err != nil {
		t.Errorf("it has caught up: %v", err)
	}
}

func TestARecoveryThatLosesNothingIsFollowed(t *testing.T) {
	if err := ofProd(100).hear(0, leased(recovered).at(100)); err != nil {
		t.Error(err)
	}
}

func TestAnOldSideIsNotUsedAtTheStart(t *testing.T) {
	c := newClient("")
	_ = c.ask("b", leased(prod).at(100))
	if !c.isRefusedThroughout(leased(prod).at(90)) {
		t.Error("it is used")
	}
}

// Both sides take writes, and the old one is 10 s behind.
func TestAnOldSideThatIsInUseIsLeftForGood(t *testing.T) {
	c := ofProd(0)
	for step := range uint64(600) {
		err := c.hear(0, leased(prod).at(step), leased(prod).at(step+100))
		if elapsed := time.Duration(step) * 100 * time.Millisecond; elapsed > maxLag+200*time.Millisecond && err == nil {
			t.Fatalf("it is used after %v", elapsed)
		}
	}
}

func TestAFollowerMayLagUnderSteadyWrites(t *testing.T) {
	const lag = 18 // steps of 100 ms
	c := ofProd(0)
	_ = c.hear(0, down, leased(prod).at(lag))
	for step := range uint64(600) {
		err := c.hear(0, leased(prod).at(step), leased(prod).at(step+1+lag))
		if step < lag && err != ErrLagging || step >= lag && err != nil {
			t.Fatalf("at step %d: %v", step, err)
		}
	}
}

// Another connection to it has failed, and the one in use is asked only now and then.
func TestAFollowerThatIsSeldomAskedIsNotRefused(t *testing.T) {
	c := ofProd(0)
	c.Lost("a")
	for position := uint64(100); position < 1000; position += 100 {
		_ = c.ask("b", leased(prod).at(position+1))
		if err := c.ask("a", leased(prod).at(position)); err != nil && err != ErrLagging {
			t.Fatal(err)
		}
		c.now = c.now.Add(10 * time.Second)
	}
}

func TestALateAnswerIsNotHeldAgainstItsNode(t *testing.T) {
	c := ofProd(100)
	late := leased(prod).at(100)
	late.AskedAt = c.now
	_ = c.ask("b", leased(prod).at(120))
	_ = c.hear(0, leased(prod).at(110))
	if err := c.Judge("a", late, Wanted{}, c.now.Add(time.Minute)); err != nil {
		t.Error(err)
	}
}

// It may have been left out of a recovery, with more of the lost log.
func TestOnlyALeasedNodeIsBelieved(t *testing.T) {
	c := ofProd(100)
	if err := c.hear(time.Minute, leased(prod).at(100), unleased(prod).at(500)); err != nil {
		t.Error(err)
	}
}

// An old disk and a removed voter were recovered, while the cluster runs on.
func TestARecoveryThatIsBehindLeavesTheClientWithItsLog(t *testing.T) {
	if err := ofProd(100).hear(time.Minute, leased(prod).at(100), leased(recovered).at(90)); err != nil {
		t.Error(err)
	}
}

func (c Claim) along(trail string) Claim {
	c.Trail = ParseTrail(trail)
	return c
}

func TestAnOldSideThatHasPassedThePositionIsNeverUsed(t *testing.T) {
	for name, test := range map[string]struct {
		claim  Claim
		isUsed bool
	}{
		"it has gone on under a new leader":     {leased(prod).along("90,1:a,30:b,51:c"), true},
		"it is of an earlier release":           {leased(prod), true},
		"a recovery has kept all":               {leased(recovered).along("90,1:a,30:b,51:c"), true},
		"it went on from the middle of a run":   {leased(prod).along("90,1:a,30:b,50:c"), false},
		"its own writes took fewer slots":       {leased(prod).along("25,1:a,20:c"), false},
		"a recovery went on from an older disk": {leased(recovered).along("90,1:a,20:c"), false},
	} {
		c := ofProd(0)
		_ = c.hear(time.Second, leased(prod).at(100).along("50,1:a,30:b"))
		_ = c.hear(0, down, down, down)
		claim := test.claim.at(200)
		if c.isRefusedThroughout(claim) == test.isUsed {
			t.Errorf("%s, and used is %t", name, !test.isUsed)
		}
		if id, _ := c.Current(); !test.isUsed && id != prod {
			t.Errorf("%s, and the client has left its own log for it", name)
		}
		c.FollowRestore(c.now)
		if err := c.hear(3*time.Second, claim, claim); err != nil {
			t.Errorf("%s, and after the word: %v", name, err)
		}
	}
}
