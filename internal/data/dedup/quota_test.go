package dedup

import (
	"math/rand/v2"
	"testing"

	"github.com/perchdb/perch/internal/protocol/once"
)

func TestSeveralUsersLeaveAnotherRoomForTokens(t *testing.T) {
	const token, greedy = 100, 10
	var q quota
	q.renew(64<<20, greedy+1, 0)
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
	var q quota
	for tick := once.Tick(5); tick < 200; tick++ {
		q.renew(limit, users, tick-3)
		for range 5 {
			owner := Owner(1 + random.IntN(users))
			size := 1 + random.Int64N(300)
			for q.allows(owner, size) {
				q.charge(owner, size, tick)
			}
			if q.held(owner)+size <= limit/keptParts/users || q.used > limit {
				t.Fatalf("a user that holds %d is refused %d, with %d in use", q.held(owner), size, q.used)
			}
		}
	}
}

// A tick takes up to 5.6 s across the world.
func TestOneUsersLoadFitsTheDefaultMemory(t *testing.T) {
	for name, c := range map[string]struct{ memory, steady, burst int64 }{
		"a machine of 16 GiB":  {1126 << 20, 25_000, 100_000},
		"a machine of 128 GiB": {5427 << 20, 275_000, 1_000_000},
	} {
		const user, longestInteger = 1, 24
		var q quotas
		for tick := range once.Tick(100) {
			perSecond := c.steady
			if tick >= 50 && tick < 54 {
				perSecond = c.burst
			}
			size := tokenCost(longestInteger) * perSecond * 56 / 10
			q.renew(Limits{Memory: c.memory, Users: 1}, once.Standard.Oldest(tick))
			if !q.short.allows(user, size) {
				t.Fatalf("%s: refused at tick %d, with %d MiB held", name, tick, q.short.used>>20)
			}
			q.short.charge(user, size, tick)
		}
	}
}
