package kv

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/once"
)

func TestSeveralUsersLeaveAnotherRoomForTokens(t *testing.T) {
	const token, greedy = 100, 10
	q := newQuota(64 << 20)
	q.keepFor(greedy + 1)
	for owner := Owner(1); owner <= greedy; owner++ {
		for q.allows(owner, token) {
			q.charge(owner, token, 1)
		}
	}
	if !q.allows(greedy+1, token) {
		t.Error("a user who holds no token has no room for one")
	}
}

func TestEachUserCanAlwaysReachItsFloor(t *testing.T) {
	const users, limit = 12, 100_000
	random := rand.New(rand.NewPCG(1, 0))
	q := newQuota(limit)
	for tick := once.Tick(5); tick < 200; tick++ {
		q.renew(limit, tick-3)
		q.keepFor(users)
		for range 5 {
			owner := Owner(1 + random.IntN(users))
			size := 1 + random.Int64N(300)
			for q.allows(owner, size) {
				q.charge(owner, size, tick)
			}
			if q.held[owner]+size <= limit/keptParts/users || q.used > limit {
				t.Fatalf("a user that holds %d is refused %d, with %d in use", q.held[owner], size, q.used)
			}
		}
	}
}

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
	n.Retention.Users = users
	n.limitTokens(64 << 10)
	n.Retention.Users = 0
	if got := n.crowdOut(users, n.restart); got != "+OK" {
		t.Errorf("after a tick that names the users: %q", got)
	}

	n = newNode(t)
	n.Retention.TokenMemory = func() int64 { return 64 << 10 }
	earlier := n.nextTick()
	n.Retention.Users = users
	n.apply(earlier)
	if got := n.crowdOut(users, func() {}); !strings.HasPrefix(got, "-OOM") {
		t.Errorf("after a tick of an earlier release: %q", got)
	}
}
