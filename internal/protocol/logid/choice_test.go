package logid

import (
	"testing"
	"time"
)

var (
	prod      = ID{Name: "prod", Cluster: Mark(1, true)}
	recovered = ID{Name: "prod", Cluster: prod.Cluster, Era: 7}
	restored  = ID{Name: "prod", Cluster: Mark(2, true)}
	namesake  = ID{Name: "prod", Cluster: Mark(restored.Cluster, false)}
	staging   = ID{Name: "staging", Cluster: Mark(3, true)}
)

// A client lists three nodes.
type client struct {
	Choice
	now time.Time
}

// hear has the first nodes make their claims again and again for a time, and returns the verdict on the very first.
func (c *client) hear(d time.Duration, claims ...Claim) (err error) {
	for end := c.now.Add(d); !c.now.After(end); c.now = c.now.Add(100 * time.Millisecond) {
		err = c.Judge("a", claims[0], 3, c.now)
		for i, claim := range claims[1:] {
			_ = c.Judge("bc"[i:][:1], claim, 3, c.now) // Only the first is under test.
		}
	}
	return err
}

func ofProd() *client {
	c := &client{now: time.Unix(1e9, 0)}
	_ = c.hear(0, Claim{prod, true}, Claim{prod, true})
	return c
}

func TestWhichLogIsFollowed(t *testing.T) {
	for name, test := range map[string]struct {
		claim, other Claim
		isUsed       bool
	}{
		"the same log without a lease":        {Claim{prod, false}, Claim{}, true},
		"an empty node":                       {Claim{ID{Name: "prod"}, false}, Claim{}, false},
		"another cluster":                     {Claim{staging, true}, Claim{}, false},
		"a new cluster of the same name":      {Claim{namesake, true}, Claim{}, false},
		"a later era":                         {Claim{recovered, true}, Claim{prod, true}, true},
		"a recovery that has not ended":       {Claim{recovered, false}, Claim{}, false},
		"an earlier era":                      {Claim{prod, true}, Claim{recovered, true}, false},
		"a restored cluster":                  {Claim{restored, true}, Claim{}, true},
		"that, beside a leftover":             {Claim{restored, true}, Claim{prod, false}, true},
		"that, beside the old one in service": {Claim{restored, true}, Claim{prod, true}, false},
	} {
		if err := ofProd().hear(time.Minute, test.claim, test.other); (err == nil) != test.isUsed {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAClientNeverGoesBack(t *testing.T) {
	c := ofProd()
	_ = c.hear(time.Minute, Claim{restored, true})
	if c.hear(time.Minute, Claim{prod, true}) == nil {
		t.Error("it uses the cluster from before the restore")
	}
}

func TestAPauseOfTheClientIsNoOutageOfItsCluster(t *testing.T) {
	c := ofProd()
	_ = c.hear(0, Claim{restored, true})
	c.now = c.now.Add(time.Hour)
	if c.hear(time.Second, Claim{restored, true}) == nil {
		t.Error("it has left a cluster that it had no time to ask")
	}
}

func TestTheFirstChoiceGoesByMostNodes(t *testing.T) {
	c := &client{now: time.Unix(1e9, 0)}
	if err := c.hear(firstWait/2, Claim{staging, true}); err != ErrUndecided {
		t.Errorf("with one answer: %v", err)
	}
	if err := c.hear(time.Minute, Claim{staging, true}, Claim{prod, true}); err != errTie {
		t.Errorf("with two: %v", err)
	}
	_ = c.hear(0, Claim{staging, true}, Claim{prod, true}, Claim{prod, false})
	if id, changes := c.Current(); id != prod || changes != 0 {
		t.Errorf("it has %v, after %d changes", id, changes)
	}
}
