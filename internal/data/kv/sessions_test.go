package kv

import (
	"fmt"
	"strings"
	"testing"
)

func TestASessionKeepsRepliesFromItsFloorOn(t *testing.T) {
	n := newNode(t)
	n.tick(1)
	n.script(`
		ONCE s TICK 1 SEQ 2 FLOOR 1 INCR n => :1
		ONCE s TICK 1 SEQ 1 FLOOR 1 INCR n => :2
		ONCE s TICK 1 SEQ 2 FLOOR 1 INCR n => :1
		ONCE s TICK 1 SEQ 5 FLOOR 4 INCR n => :3
		ONCE s TICK 1 SEQ 4 FLOOR 1 INCR n => :4`)
	for range 2 {
		n.script(`
			ONCE s TICK 1 SEQ 2 FLOOR 1 INCR n => -UNKNOWN too old for its session...
			ONCE s TICK 1 SEQ 3 FLOOR 1 INCR n => -UNKNOWN too old for its session...
			ONCE s TICK 1 SEQ 5 FLOOR 4 INCR n => :3
			XLEN perch:log => :4`)
		n.restart()
	}
	n.script("ONCE s:5 TICK 1 INCR n => :5\nONCE s TICK 1 INCR n => :6")
	if token := Entries(n.state)[2].Token; token != "s:5" {
		t.Errorf("the stream has the token %q", token)
	}
	n.tick(30)
	n.script("ONCE s TICK 1 SEQ 2 FLOOR 1 INCR n => -UNKNOWN too old: ...\nONCE s TICK 1 SEQ 5 FLOOR 4 INCR n => -UNKNOWN too old: ...")
	if n.chores(1); n.TokenBytes() != 0 || n.records(recordRetries) != 0 {
		t.Errorf("%d bytes and %d records are left", n.TokenBytes(), n.records(recordRetries))
	}
	n.script("ONCE s TICK 31 SEQ 6 FLOOR 6 INCR n => :7")
}

func TestMalformedSessions(t *testing.T) {
	n := newNode(t)
	for _, prefix := range []string{
		"s TICK 0 SEQ 1", "s TICK 0 SEQ 1 FLOOR 2", "s TICK 0 SEQ 1 FLOOR -1", "s TICK 0 SEQ x FLOOR 0", "s TICK 0 SEQ 01 FLOOR 0",
		"s TICK 0 SEQ 1 ROOF 1", "s TICK 0 SEQ 9223372036854775808 FLOOR 0", strings.Repeat("s", 41) + " TICK 0 SEQ 1 FLOOR 1",
	} {
		n.script("ONCE " + prefix + " SET k v => -ERR ONCE session...")
	}
	n.script("ONCE " + strings.Repeat(":", 40) + " TICK 0 SEQ 9223372036854775807 FLOOR 0 SET k v => +OK")
}

func TestNoUserCanReachAnothersSession(t *testing.T) {
	n, victim, other := newNode(t), OwnerNamed("victim"), OwnerNamed("other")
	n.as(victim, "ONCE s TICK 0 SEQ 1 FLOOR 1 INCRBY n 77")
	if got := n.as(other, "ONCE s TICK 0 SEQ 1 FLOOR 1 INCR own"); got != ":1" {
		t.Errorf("the other user got %q", got)
	}
	n.as(other, "ONCE s TICK 0 SEQ 900 FLOOR 900 INCR own")
	n.restart()
	if got := n.as(victim, "ONCE s TICK 0 SEQ 2 FLOOR 2 INCR n"); got != ":78" {
		t.Errorf("the session's own user got %q", got)
	}
}

// The application sends EVAL after NOSCRIPT. A late copy of the EVALSHA would then find the script.
func TestNoScriptUsesUpANumber(t *testing.T) {
	const source = "return(redis.call('INCR',KEYS[1]))"
	sha := strings.Fields(newNode(t).do("SCRIPT LOAD " + source))[1]
	late := "ONCE s TICK 0 SEQ 2 FLOOR 1 EVALSHA " + sha + " 1 n => -NOSCRIPT..."
	newNode(t).script(late + "\nONCE s TICK 0 SEQ 3 FLOOR 1 EVAL " + source + " 1 n => :1\n" + late)
}

func TestASessionIsChargedOnlyFromItsFloorOn(t *testing.T) {
	n, user := newNode(t), OwnerNamed("user")
	n.limitTokens(64 << 10)
	write := func(number, floor int) string {
		return n.as(user, fmt.Sprintf("ONCE s TICK 1 SEQ %d FLOOR %d SET k v", number, floor))
	}
	number := 10
	for ; number < 5000; number++ {
		if got := write(number, number-10); got != "+OK" {
			t.Fatalf("with ten in flight, write %d got %q", number, got)
		}
	}
	for ; write(number, 0) == "+OK"; number++ {
		if number == 10_000 {
			t.Fatal("a floor that stays never fills the user's share")
		}
	}
	if got := n.as(OwnerNamed("other"), "ONCE s TICK 1 SEQ 1 FLOOR 1 SET k v"); got != "+OK" {
		t.Errorf("another user got %q", got)
	}
	if got := write(number, number) + write(number+1, number); got != "+OK+OK" {
		t.Errorf("once the floor rises: %q", got)
	}
}

func TestARisingFloorDoesNotLetLongRepliesFillTheDisk(t *testing.T) {
	const memory = 8 << 20
	n := newNode(t)
	n.limitTokens(memory)
	n.do("SET blob " + strings.Repeat("b", 100<<10))
	for i := range 200 {
		n.as(0, fmt.Sprintf("ONCE s TICK 1 SEQ %d FLOOR %d GETEX blob", i, i))
	}
	saved := 0
	scanRecords(n.state, recordRetries, 0, func(_ uint64, record []byte) bool {
		saved += len(record)
		return true
	})
	if saved == 0 || saved > memory/2 {
		t.Errorf("%d bytes are saved", saved)
	}
}

func TestARestartWithLessMemoryLeavesASessionsRepliesOnDisk(t *testing.T) {
	const writes, size, memory = 200, 10 << 10, 128 << 10
	large, small := newNode(t), newNode(t)
	both := func(line string) {
		t.Helper()
		for owner := range Owner(2) {
			if got, want := small.as(owner+1, line), large.as(owner+1, line); got != want {
				t.Fatalf("%.50s: got %.30q, want %.30q", line, got, want)
			}
		}
		if got, want := small.retries.Charged(), large.retries.Charged(); got != want {
			t.Fatalf("%.50s: %d bytes are charged, and %d at the other node", line, got, want)
		}
	}
	sendAll := func() {
		for i := range writes {
			both(fmt.Sprintf("ONCE s%d TICK 1 SEQ %d FLOOR 0 GETSET k %d%s", i%2, i/2, i, strings.Repeat("v", size)))
		}
	}
	inOneSlot := []string{"ONCE a TICK 1 SEQ 1 FLOOR 0 GETSET k a", "ONCE b TICK 1 SEQ 1 FLOOR 0 GETSET k b", "ONCE b TICK 1 SEQ 2 FLOOR 0 GETSET k c"}
	for i := range inOneSlot {
		inOneSlot[i] += strings.Repeat("v", size)
	}
	large.tick(1)
	small.tick(1)
	sendAll()
	large.inOneSlot(inOneSlot...)
	small.inOneSlot(inOneSlot...)
	small.tokenRoom = TokenRoom{Memory: memory}
	small.restart()
	if used := small.TokenBytes(); used > memory {
		t.Errorf("the replies take %d bytes", used)
	}
	for _, line := range inOneSlot {
		if got, want := small.as(0, line), large.as(0, line); got != want || len(want) < size {
			t.Errorf("%.50s: got %.30q, want %.30q", line, got, want)
		}
	}
	both("ONCE s0 TICK 1 SEQ 900 FLOOR 50 INCR n")
	sendAll()
	for range small.Once.Lifetime + 2 {
		both("ONCE s1 TICK 1 SEQ 99 FLOOR 0 GETSET k v")
		large.tick(1)
		small.tick(1)
	}
}
