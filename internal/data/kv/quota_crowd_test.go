package kv

import (
	"fmt"
	"strings"
	"testing"
)

// crowdOut fills the shares of all users but the last, and returns what that one is then told.
func (n *node) crowdOut(users int, meanwhile func()) string {
	for user := 1; user < users; user++ {
		for i := 0; !strings.HasPrefix(n.as(Owner(user), fmt.Sprint("ONCE ", i, " INCR k")), "-OOM"); i++ {
		}
		meanwhile()
	}
	return n.as(Owner(users), "ONCE 0 SET k v")
}

func TestTheLogSaysWhetherUsersHaveFloors(t *testing.T) {
	const users = 11
	n := newNode(t)
	n.Retention.Users.Store(uint32(users))
	n.limitTokens(64 << 10)
	n.Retention.Users.Store(0)
	if got := n.crowdOut(users, n.restart); got != "+OK" {
		t.Errorf("after a tick that names the users: %q", got)
	}

	n = newNode(t)
	n.Retention.TokenMemory = func() int64 { return 64 << 10 }
	earlier := n.nextTick()
	n.Retention.Users.Store(uint32(users))
	n.apply(earlier)
	if got := n.crowdOut(users, func() {}); !strings.HasPrefix(got, "-OOM") {
		t.Errorf("after a tick of an earlier release: %q", got)
	}
}
