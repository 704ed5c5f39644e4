package logid

import (
	"testing"
	"time"
)

// hearAll has the nodes at some addresses make their claims for a time. The client has found x, y and z.
func (c *client) hearAll(d time.Duration, claims map[string]Claim) (verdicts map[string]error) {
	w := Wanted{Name: c.name, Addresses: []string{"a", "b", "c"}, Members: []string{"x", "y", "z"}}
	verdicts = map[string]error{}
	for end := c.now.Add(d); !c.now.After(end); c.now = c.now.Add(100 * time.Millisecond) {
		for _, address := range []string{"x", "y", "z", "a", "b", "c"} {
			if claim, answers := claims[address]; answers {
				claim.AskedAt = c.now
				verdicts[address] = c.Judge(address, claim, w, c.now)
			} else {
				c.Lost(address)
			}
		}
	}
	return verdicts
}

func TestAStrayCannotVoteItselfInByItsMembers(t *testing.T) {
	c, stray := newClient("prod"), leased(namesake)
	if err := c.hear(2*time.Second, stray, down, down); err != nil {
		t.Fatal(err)
	}
	all := map[string]Claim{"a": stray, "x": stray, "y": stray, "z": stray}
	c.hearAll(time.Second, all)
	all["b"], all["c"] = leased(prod), leased(prod)
	if verdicts := c.hearAll(time.Second, all); verdicts["x"] != errOutvoted {
		t.Fatalf("the stray's member: %v", verdicts["x"])
	}
	c.FollowRestore(c.now)
	if verdicts := c.hearAll(3*time.Second, all); verdicts["b"] != nil {
		t.Errorf("after the word: %v", verdicts["b"])
	}
}

func TestARestoreMayStandWhereTheMembersStood(t *testing.T) {
	other := ID{Name: "prod", Cluster: Mark(9, true)}
	for name, test := range map[string]struct {
		atSeeds, atMembers Claim
		want               ID
	}{
		"the seeds are long gone":      {down, leased(restored), restored},
		"the seeds' names lead there":  {leased(restored), unleased(prod), restored},
		"the old cluster still serves": {leased(restored), leased(prod), prod},
		"a drill is at one of the two": {leased(other), leased(restored), prod},
	} {
		c, all := ofProd(0), map[string]Claim{"x": test.atMembers, "y": test.atMembers}
		if test.atSeeds.ID != down.ID {
			all["a"], all["b"] = test.atSeeds, test.atSeeds
		}
		c.hearAll(time.Minute, all)
		if id, _ := c.Current(); id != prod {
			t.Errorf("%s: it has moved by itself", name)
		}
		c.FollowRestore(c.now)
		c.hearAll(3*time.Second, all)
		if id, _ := c.Current(); id != test.want {
			t.Errorf("%s: it has %v", name, id)
		}
	}
}
