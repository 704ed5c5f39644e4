package kv

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestAUsersScriptsStopOnceTheyHaveHeldUpTheLog(t *testing.T) {
	tool.SkipIfShort(t)
	const start = 1000 * time.Hour
	n := newNode(t)
	isStopped := func(user Owner, date time.Duration, size string) bool {
		command, err := Encode(words("EVAL return#string.rep('x',ARGV[1]) 0 "+size), 0, wire.Time{Wall: date})
		if err != nil {
			t.Fatal(err)
		}
		return Outgrown(n.apply(user.Meter(command)))
	}
	const long, short = "900000", "1"
	spend := func(date time.Duration) {
		for runs := 0; !isStopped(1, date, long); runs++ {
			if runs > 10_000 {
				t.Fatal("the budget has no end")
			}
		}
	}
	spend(start)
	if n.restart(); !isStopped(1, start, long) {
		t.Error("a restart renewed the budget")
	}
	if isStopped(2, start, long) || isStopped(1, start, short) {
		t.Error("another user's script was stopped, or a short one")
	}
	if isStopped(1, start+50*time.Millisecond, long) {
		t.Error("time did not renew the budget")
	}
	spend(start + time.Second)
	if isStopped(1, start-30*time.Second, long) {
		t.Error("the budget stays spent after the clocks were set back")
	}
}

func TestAScriptDeepInAPipelineIsAllowedLittle(t *testing.T) {
	n := newNode(t)
	op := n.order(n.admit("EVAL while(1)do\tend 0", 1000))
	if reply := op.Run(true); !Outgrown(reply) || op.Work() > maxWork/2 {
		t.Errorf("it cost %d, and replied %q", op.Work(), reply)
	}
}
