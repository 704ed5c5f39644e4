package logid

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// ofOneNode returns a client that has started while only its last node could be reached.
func ofOneNode(id ID) *client {
	c := &client{now: time.Unix(1e9, 0)}
	c.Lost("a")
	c.Lost("b")
	_ = c.Judge("c", Claim{id, true}, 3, c.now)
	return c
}

func TestTheChoiceOfAMinorityYieldsToMoreNodes(t *testing.T) {
	for _, stray := range []ID{staging, namesake, restored} {
		c := ofOneNode(stray)
		if c.hear(time.Minute, Claim{prod, true}, Claim{prod, false}, Claim{stray, true}) == nil {
			t.Errorf("%v has yielded to as few leases as its own", stray)
		}
		err := c.hear(time.Second, Claim{prod, true}, Claim{prod, true}, Claim{stray, true})
		if id, changes := c.Current(); err != nil || id != prod || changes != 1 {
			t.Errorf("it has %v, after %d changes: %v", id, changes, err)
		}
	}
}

func TestTheChoiceOfAMajorityIsFinal(t *testing.T) {
	confirmed := ofOneNode(prod)
	_ = confirmed.hear(0, Claim{prod, true})
	for _, c := range []*client{ofProd(), confirmed} {
		if c.hear(time.Minute, Claim{staging, true}, Claim{staging, true}, Claim{staging, true}) == nil {
			t.Error("it uses a cluster that has taken over its addresses")
		}
	}
}

func TestMoreNodesDoNotUndoARestore(t *testing.T) {
	c := ofOneNode(prod)
	if err := c.hear(time.Minute, Claim{restored, true}); err != nil {
		t.Fatal(err)
	}
	if err := c.hear(time.Minute, Claim{restored, true}, Claim{prod, true}, Claim{prod, true}); err != nil {
		t.Error(err)
	}
}

func TestALoneStrayNodeIsNotUsed(t *testing.T) {
	knownbug.Shows(t, "edge-uses-a-stray-node-until-its-own-answer", "it has chosen", func(t *testing.T) {
		if id, _ := ofOneNode(staging).Current(); id == staging {
			t.Errorf("it has chosen %v", id)
		}
	})
}
