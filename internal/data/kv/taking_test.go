package kv

import (
	"fmt"
	"strings"
	"testing"
)

const tokenMemoryForPops = 1 << 20

var takenJob = strings.Repeat("j", 20<<10)

// takings each put a job somewhere, and take it away.
var takings = map[string]string{
	"RPUSH k " + takenJob:  "LPOP k",
	"LPUSH k " + takenJob:  "EVAL return(redis.call('RPOP',KEYS[1])) 1 k",
	"SET k " + takenJob:    "GETDEL k",
	"MSET k " + takenJob:   "EXEC 2 GET k 2 DEL k",
	"SADD k " + takenJob:   "SPOP k",
	"HSET k f " + takenJob: "EXEC 2 HGETALL k 2 UNLINK k",
}

func TestASessionKeepsWhatItHasTakenUntilItsFloorPasses(t *testing.T) {
	for put, take := range takings {
		n := newMendedNode(t)
		n.limitTokens(tokenMemoryForPops)
		for i := 1; i <= 100; i++ {
			n.do(put)
			line := fmt.Sprintf("ONCE s TICK 1 SEQ %d FLOOR %d %s", i, max(i-3, 1), take)
			first := n.as(OwnerNamed("user"), line)
			if i%40 == 0 {
				n.restart()
			}
			if repeat := n.as(OwnerNamed("user"), line); !strings.Contains(first, takenJob) || repeat != first {
				t.Fatalf("%s got %.40q, and then %.40q", line, first, repeat)
			}
		}
	}
}

func TestAWriteWhoseReplyCannotBeKeptTakesNothing(t *testing.T) {
	for put, take := range takings {
		n, user := newMendedNode(t), OwnerNamed("user")
		n.limitTokens(tokenMemoryForPops)
		var line string
		for i := 0; ; i++ {
			n.do(put)
			line = fmt.Sprintf("ONCE t%d %s", i, take)
			position := n.Position()
			first := n.as(user, line)
			if repeat := n.as(user, line); repeat != first || i*len(takenJob) > tokenMemoryForPops {
				t.Fatalf("%s got %.40q, and then %.40q", line, first, repeat)
			}
			if strings.HasPrefix(first, "-OOM") && n.Position() == position {
				break
			}
		}
		n.restart()
		n.do("SET small " + takenJob[:100])
		if got := n.as(user, "ONCE small GETDEL small"); !strings.HasPrefix(got, "$100") {
			t.Errorf("a write with a shorter reply got %q", got)
		}
		n.tick(31)
		if got := n.as(user, line); !strings.Contains(got, takenJob) {
			t.Errorf("with room again, %s got %.40q", line, got)
		}
	}
}

func TestAtLevelZeroAWriteRunsThoughItsReplyCannotBeKept(t *testing.T) {
	n := newNode(t)
	n.limitTokens(64 << 10)
	n.do("SET k " + takenJob)
	if first, repeat := n.as(0, "ONCE t GETDEL k"), n.as(0, "ONCE t GETDEL k"); !strings.Contains(first, takenJob) || !strings.HasPrefix(repeat, "-REPLYLOST") {
		t.Errorf("got %.40q, and then %.40q", first, repeat)
	}
}
