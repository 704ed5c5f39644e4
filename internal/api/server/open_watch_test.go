package server

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/machine"
)

// The commands are those of a library that reconnects unnoticed, and does not send its WATCH again.
func TestATransactionDoesNotOutliveTheConnectionOfItsWatch(t *testing.T) {
	knownbug.Shows(t, "ioredis-loses-its-watch-in-a-crash", `got "90", want "0"`, func(t *testing.T) {
		n := startNode(t, Options{})
		first, rival := n.dial(), n.dial()
		first.send("SET balance 100; WATCH balance; GET balance").expect("+OK", "+OK", "100")
		check(t, first.Close())
		rival.send("SET balance 0").expect("+OK")

		second := n.dial()
		second.send("MULTI; SET balance 90; EXEC; GET balance").expect("...", "...", "...", "0")
	})
}

func TestAWatchedExecThatIsSentAgainElsewhereNeverRunsUnwatched(t *testing.T) {
	knownbug.Shows(t, "once-resends-a-watched-exec-unwatched", `got "\[:8\]", want`, func(t *testing.T) {
		n := startNode(t, Options{})
		first := n.dial()
		n.failExec(first, "ONCE t EXEC", machine.ErrUnknown, false)
		first.expect("-UNKNOWN ...")
		n.dial().send("SET a 7").expect("+OK")
		n.dial().send("MULTI; INCR a; ONCE t EXEC").expect("+OK", "+QUEUED", "*-1")
	})
}
