package kv

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestSeveralUsersLeaveAnotherRoomForTokens(t *testing.T) {
	knownbug.Shows(t, "small-admitted", "has no room", func(t *testing.T) {
		const token, greedy = 100, 10
		q := newQuota(64 << 20)
		for owner := Owner(1); owner <= greedy; owner++ {
			for q.allows(owner, token) {
				q.charge(owner, token, 1)
			}
		}
		if !q.allows(greedy+1, token) {
			t.Error("a user who holds no token has no room for one")
		}
	})
}
