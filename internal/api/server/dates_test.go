package server

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// startWithDueKey returns a node whose time is 1 s, and whose key k ends at 1.1 s.
func startWithDueKey(t *testing.T) (*node, *client) {
	n := startNode(t, Options{}).raiseToMended()
	n.wall.Store(int64(time.Second))
	c := n.dial()
	c.send("SET k v PX 100").expect("+OK")
	n.manual.Store(true)
	return n, c
}

func TestAQueuedWriteGoesByTheTimeThatItsConnectionWasTold(t *testing.T) {
	for isOvertaken, replies := range map[bool][]string{false: {"+OK", "[1 0]", "v"}, true: {"+OK", "[1 200000]", "$-1"}} {
		n, c := startWithDueKey(t)
		c.send("SET other 1; TIME; GETDEL k").sync()
		calls := []call{n.nextCall(), n.nextCall(), n.nextCall()} // The second write has not waited for the first.
		n.wall.Add(int64(200 * time.Millisecond))
		if isOvertaken {
			n.dial().send("SET later 1")
			n.carryOut(n.nextCall())
		}
		for _, call := range calls {
			n.carryOut(call)
		}
		c.expect(replies...)
	}
}

func TestTimeIsToldEvenIfTheLogFails(t *testing.T) {
	n, c := startWithDueKey(t)
	c.send("SET a 1; TIME; SET b 1").sync()
	for range 3 {
		n.nextCall().done(nil, machine.ErrUnknown)
	}
	c.expect("-UNKNOWN...", "[1 0]", "-UNKNOWN...")
}

func TestATransactionShowsNoKeyPastItsOwnTime(t *testing.T) {
	n, c := startWithDueKey(t)
	c.send("MULTI; TIME; GETDEL k; EXEC")
	exec := n.nextCall()
	n.wall.Add(int64(200 * time.Millisecond))
	n.carryOut(exec)
	c.expect("+OK", "+QUEUED", "+QUEUED", "[[1 0] v]")
}

func TestAWriteThatHasWaitedForItsTurnIsDatedAgain(t *testing.T) {
	n, c := startWithDueKey(t)
	c.send("WATCH w; TIME; GETDEL k; SET lock 1 PX 300; PTTL lock").sync()
	watch := n.nextCall()
	n.manual.Store(false)
	n.wall.Add(int64(20 * time.Second)) // This date takes a byte more.
	n.carryOut(watch)
	c.expect("+OK", "[21 0]", "$-1", "+OK", ":300")
}

func TestATokensLookUpDoesNotMoveTheLogsClock(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, tick := startDated(t)
		n.raiseToMended()
		tick(100)
		n.wall.Store(int64(time.Second))
		n.dial().send("SET ban 1 EX 60").expect("+OK")
		n.inDoubt.Store(true)
		n.wall.Add(int64(time.Hour))
		_, nextLookUp := n.blockBeforeTokens("ONCE new INCR n")
		n.carryOut(nextLookUp())
		if now := n.machine.TimeAt(wire.Time{}); now != 1000 {
			t.Errorf("a node that doubts its clock has moved the log's to %d ms", now)
		}
	})
}

func TestAReadUnderOnceGoesByTheTimeThatItsConnectionWasTold(t *testing.T) {
	queueBehindTheTime(t, "TIME", "ONCE token GET k").expect("$-1")
}

func TestATransactionOfReadsShowsNoKeyPastItsOwnTime(t *testing.T) {
	for _, hasLease := range []bool{true, false} {
		n, c := startWithDueKey(t)
		if !hasLease {
			n.gate.Close()
		}
		c.send("SET later v PX 300; MULTI; TIME; GET k; GET later; EXEC").sync()
		write := n.nextCall()
		n.wall.Add(int64(200 * time.Millisecond))
		n.carryOut(write)
		read := n.nextCall()
		n.wall.Add(int64(200 * time.Millisecond))
		n.carryOut(read)
		c.expect("+OK", "+OK", "+QUEUED", "+QUEUED", "+QUEUED", "[[1 200000] $-1 v]")
	}
}

func TestWritesDoNotWaitForATimeThatHasNoDate(t *testing.T) {
	n, c := startWithDueKey(t)
	n.inDoubt.Store(true)
	c.send("INCR n; TIME; INCR n").sync()
	first, second := n.nextCall(), n.nextCall()
	n.noCall()
	n.carryOut(first)
	n.carryOut(second)
	c.expect(":1", "[1 0]", ":2")
}

// startLagging returns a node whose clock is 10 ms past the deadline of k, but which can vouch only for 50 ms before that.
func startLagging(t *testing.T) (*node, *client) {
	n, c := startWithDueKey(t)
	c.send("SCRIPT LOAD return(redis.call('TIME'))")
	n.carryOut(n.nextCall())
	c.reply()
	n.wall.Add(int64(110 * time.Millisecond))
	n.earliest.Store(int64(925*time.Millisecond) - n.mono.Load())
	return n, c
}

// catchUp lets the node vouch for what its clock said, and from then on carries out its commands.
func (n *node) catchUp(c *client) {
	c.sync()
	n.noCall()
	n.wall.Add(int64(60 * time.Millisecond))
	n.mono.Add(int64(60 * time.Millisecond))
	go func() {
		for {
			select {
			case next := <-n.calls:
				n.carryOut(next)
			case <-n.t.Context().Done():
				return
			}
		}
	}()
}

func TestTimeIsTheClockByWhichKeysEndWhereTheVotersAreFar(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, teller := range []string{"TIME", "EVAL_RO return(redis.call('TIME')) 0"} {
			for command, reply := range map[string]string{"GET k": "$-1", "SET k w NX": "+OK", "TAGGED t GET k": "[t $-1]"} {
				n, c := startLagging(t)
				c.send(teller + "; " + command).expect("[1 110000]")
				n.catchUp(c)
				c.expect(reply)
			}
		}
		for step, reply := range map[string]string{"GET k": "$-1", "SET k w NX": "+OK"} { // These tell when they left.
			n, c := startLagging(t)
			c.send("MULTI; TIME; "+step+"; EXEC").expect("+OK", "+QUEUED", "+QUEUED")
			n.catchUp(c)
			c.expect("[[1 170000] " + reply + "]")
		}
	})
}

func TestTheCommandsBehindAQueuedScriptWaitForItsTime(t *testing.T) {
	n, c := startLagging(t)
	c.send("SET other 1; EVAL_RO return(redis.call('TIME')) 0; GET k").sync()
	n.carryOut(n.nextCall())
	c.expect("+OK", "[1 110000]")
	n.catchUp(c)
	c.expect("$-1")
}

func TestTheCommandsBehindAForwardedScriptWaitForItsTime(t *testing.T) {
	n, c := startLagging(t)
	c.send("EVALSHA_RO " + strings.Repeat("0", 40) + " 0; GET k").sync() // This node lacks it.
	n.nextCall().done([]byte("*2\r\n$1\r\n1\r\n$6\r\n110000\r\n"), nil)
	c.expect("[1 110000]")
	n.catchUp(c)
	c.expect("$-1")
}

func TestTimeNeverFallsBehindAtANodeThatIsCutOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, c := startLagging(t)
		c.send("TIME").expect("[1 110000]")
		n.earliest.Add(int64(-2 * time.Second))
		c.send("TIME; SET k w XX").expect("[1 110000]")
		c.sync()
		n.mono.Add(int64(maxVouchingWait))
		n.carryOut(n.nextCall()) // The wait is bounded.
		c.expect("+OK")
	})
}

func TestTimeIsNotBehindAWriteThatHasEndedAKey(t *testing.T) {
	n, c := startWithDueKey(t)
	n.manual.Store(false)
	n.wall.Add(int64(110 * time.Millisecond))
	c.send("SET other 1").expect("+OK")
	n.wall.Add(int64(-20 * time.Millisecond)) // as at a slower node with the same state
	c.send("GET k; TIME").expect("$-1", "[1 110000]")
}

func TestARepeatedTransactionTellsTheFirstCopysTime(t *testing.T) {
	const lock = "MULTI; TIME; SET lock me NX PX 500; PEXPIRETIME lock; ONCE t EXEC"
	n := startNode(t, Options{}).raiseTo(version.Timed)
	n.wall.Store(int64(time.Second))
	c := n.dial()
	for _, c := range []*client{c, n.dial(), c} {
		c.send(lock).expect("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "[[1 0] +OK :1500]")
		n.wall.Add(int64(time.Second))
	}
	c.send("TIME").expect("[4 0]")
}

func TestNoEarlierLevelIsSentATimeStep(t *testing.T) {
	const count = "MULTI; TIME; INCR n; ONCE t EXEC"
	n := startNode(t, Options{}).raiseTo(version.Revised)
	n.wall.Store(int64(time.Second))
	n.manual.Store(true)
	c := n.dial()
	c.send(count)
	exec := n.nextCall()
	if bytes.Contains(exec.command, []byte("TIME")) {
		t.Errorf("a node of 918943ab could not run %q", exec.command)
	}
	n.manual.Store(false)
	n.carryOut(exec)
	c.expect("+OK", "+QUEUED", "+QUEUED", "[[1 0] :1]")
	n.raiseTo(version.Timed)
	c.send(count).expect("+OK", "+QUEUED", "+QUEUED", "[[1 0] :1]")
}

func TestATransactionWithoutADateTellsTheNodesOwnTime(t *testing.T) {
	n := startNode(t, Options{}).raiseTo(version.Timed)
	n.wall.Store(int64(time.Second))
	c := n.dial()
	c.send("SET k v").expect("+OK")
	n.wall.Add(int64(time.Hour))
	n.inDoubt.Store(true)
	for range 2 {
		c.send("MULTI; TIME; INCR n; ONCE t EXEC").expect("+OK", "+QUEUED", "+QUEUED", "[[3601 0] :1]")
		n.wall.Add(int64(time.Second))
	}
}

func TestAKeptTransactionOfReadsTellsTheFirstCopysTime(t *testing.T) {
	n := startNode(t, Options{}).raiseTo(version.Timed)
	n.wall.Store(int64(time.Second))
	for range 2 {
		c := n.dialStrict()
		c.send("MULTI; TIME; GET k; ONCE s TICK 0 SEQ 1 FLOOR 1 EXEC").expect("+OK", "+QUEUED", "+QUEUED", "[[1 0] $-1]")
		c.send("MULTI; TIME; ONCE s TICK 0 SEQ 2 FLOOR 1 EXEC").expect("+OK", "+QUEUED", "[[1 0]]")
		n.wall.Add(int64(time.Second))
	}
}

func TestATimeThatHasNoDateIsNotFromAfterTheCommandsBehindIt(t *testing.T) {
	n, c := startWithDueKey(t)
	n.inDoubt.Store(true)
	c.send("INCR n; TIME; GET k; INCR n").sync()
	calls := []call{n.nextCall(), n.nextCall(), n.nextCall()}
	n.wall.Add(int64(200 * time.Millisecond))
	for _, call := range calls {
		n.carryOut(call)
	}
	c.expect(":1", "[1 0]", "v", ":2")
}

func TestAWriteThatIsDatedAgainStatesWhatTheClockHasGained(t *testing.T) {
	n, c := startWithDueKey(t)
	n.raiseTo(version.StatedSkew)
	c.send("WATCH w; SET lock 1").sync()
	watch := n.nextCall()
	n.wall.Add(int64(20 * time.Second)) // The voters' time has not moved.
	n.carryOut(watch)
	write := n.nextCall()
	restore := kv.NewLimited(n.machine, kv.Limit{Time: time.Unix(11, 0)})
	restore.Enter(kv.Span{})
	if restore.Skim(write.command); restore.HasStopped() {
		t.Error("a restore takes the write for one that was sent 10 s later")
	}
	n.carryOut(write)
	c.expect("+OK", "+OK")
}
