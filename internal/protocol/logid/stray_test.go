package logid

import (
	"testing"
	"time"
)

func TestANodeThatSeemsStrayYieldsToOneOtherNode(t *testing.T) {
	c := &client{now: time.Unix(1e9, 0)}
	c.NoteAddresses("b", []string{"b", "x"}, []string{"a", "b", "c"})
	if err := c.hear(time.Minute, Claim{prod, true}, Claim{staging, true}); err != nil {
		t.Error(err)
	}
}

func TestAMajorityOfTheListIsNeverStray(t *testing.T) {
	c := &client{now: time.Unix(1e9, 0)}
	for _, address := range []string{"a", "b"} {
		c.NoteAddresses(address, []string{address}, []string{"a", "b", "c"})
	}
	if err := c.hear(time.Second, Claim{prod, true}, Claim{prod, true}); err != nil {
		t.Error(err)
	}
}
