package kv

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

func TestOnlyWritesThatMaySetALifetimeAwaitLateKeys(t *testing.T) {
	n := newNode(t)
	awaits := func(line string) bool {
		q := n.Quote(encode(t, line))
		q.Estimate(machine.Thorough)
		return q.AwaitsExpiry(false)
	}
	n.do("SET late x PX 1")
	n.choresAt(2 * time.Second) // these are lost
	for line, want := range map[string]bool{
		"SET k v EX 1": true, "SETEX k 1 v": true, "PEXPIREAT k 5": true, "GETEX k PX 5": true,
		"EXEC 2 INCR n 3 EXPIRE n 1": true, "EVAL return 1 k": true,
		"SET k v": false, "SET k v KEEPTTL": false, "DEL k": false, "PERSIST k": false, "EXEC 2 INCR n 2 TTL n": false,
	} {
		if got := awaits(line); got != want {
			t.Errorf("%s waits: %v", line, got)
		}
	}
	n.applyAll(n.choresAt(2 * time.Second))
	if n.choresAt(2 * time.Second); awaits("SET k v EX 1") {
		t.Error("a write waits although no key is late")
	}
}
