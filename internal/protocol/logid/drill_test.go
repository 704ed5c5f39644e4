package logid

import (
	"testing"
	"time"
)

// A backup is restored at one listed address, as in a drill. The cluster's own nodes then fail the client for a while.
func TestARestoredCopyDoesNotDisplaceMoreNodes(t *testing.T) {
	for name, fail := range map[string]func(c *client, address string){
		"unreachable":     func(c *client, address string) { c.Lost(address) },
		"without a lease": func(c *client, address string) { _ = c.Judge(address, Claim{prod, false}, 3, c.now) },
	} {
		c := &client{now: time.Unix(1e9, 0)}
		_ = c.hear(time.Second, Claim{restored, true}, Claim{prod, true}, Claim{prod, true})
		fail(c, "b")
		fail(c, "c")
		if c.hear(time.Hour, Claim{restored, true}) == nil {
			t.Errorf("it has left two nodes that are %s", name)
		}
		if err := c.hear(time.Minute, Claim{restored, true}, Claim{restored, true}); err != nil {
			t.Errorf("once one of those that were %s has been restored too: %v", name, err)
		}
	}
}
