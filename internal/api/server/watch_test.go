package server

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/version"
)

func TestAWatchRefusedOnArrivalStopsItsTransaction(t *testing.T) {
	c := startNode(t, Options{}).dial()
	largeKey := " " + strings.Repeat("k", kv.MaxKeySize)
	for name, watch := range map[string]string{
		"the log":          "WATCH a perch:log",
		"a large key":      "WATCH" + largeKey + "k",
		"too many keys":    "WATCH" + strings.Repeat(" k", maxWatched+1),
		"too large to see": "WATCH" + strings.Repeat(largeKey, 1100),
		"tagged":           "TAGGED t WATCH a",
		"with a token":     "ONCE t WATCH a",
		"with a bad tick":  "ONCE t TICK x WATCH a",
		"with a bad token": "ONCE" + largeKey + " WATCH a",
	} {
		if reply := c.send(watch).reply(); !strings.Contains(reply, "-ERR") {
			t.Errorf("%s: WATCH got %s", name, reply)
		}
		c.send("WATCH b; MULTI; SET a 1").expect("+OK", "+OK", "+QUEUED")
		if reply := c.send("EXEC").reply(); reply != "*-1" {
			t.Errorf("%s: EXEC got %s", name, reply)
		}
	}
	c.send("MULTI; WATCH a; SET a 1; EXEC").expect("+OK", "-ERR WATCH inside MULTI...", "+QUEUED", "-EXECABORT ...")

	// This is how an edge says that it has lost a watch.
	c.send("CLIENT STRICT; WATCH; WATCH b; MULTI; SET a 1; EXEC").expect("+OK", "-ERR ...", "+OK", "+OK", "+QUEUED", "*-1")
	c.send("WATCH; UNWATCH; MULTI; INCR a; EXEC").expect("-ERR ...", "+OK", "+OK", "+QUEUED", "[:1]")
}

func TestATokenBeforeMultiCoversTheTransaction(t *testing.T) {
	c := startNode(t, Options{}).dial()
	for _, transaction := range []string{"ONCE t MULTI; INCR n; EXEC", "ONCE t MULTI; INCR n; ONCE t EXEC", "MULTI; INCR n; ONCE t EXEC"} {
		c.send(transaction).expect("+OK", "+QUEUED", "[:1]")
	}
	c.send("ONCE u MULTI; INCR n; ONCE v EXEC; GET n").expect("+OK", "+QUEUED", "-ERR a transaction has one token...", "1")
}

// failExec sends a watched transaction whose EXEC gets the failure, having run or not.
func (n *node) failExec(c *client, exec string, failure error, ran bool) {
	c.send("WATCH a").expect("+OK")
	n.manual.Store(true)
	c.send("MULTI; INCR a; "+exec).expect("+OK", "+QUEUED")
	submitted := n.nextCall()
	n.manual.Store(false)
	if ran {
		n.carryOut(call{command: submitted.command, done: func([]byte, error) {}})
	}
	submitted.done(nil, failure)
}

func TestAWatchedExecThatHadNoEffectRepliesNull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		for _, failure := range []error{machine.ErrTryAgain, machine.ErrLoading} {
			c := n.dial()
			n.failExec(c, "EXEC", failure, false)
			c.expect("*-1")
		}
	})
}

func TestAWatchedExecThatIsSentAgainNeverRunsUnwatched(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for ran, want := range map[bool]string{false: "*-1", true: "[:1]"} {
			n := startNode(t, Options{})
			c := n.dial()
			n.failExec(c, "ONCE w:t EXEC", machine.ErrUnknown, ran)
			c.expect("-UNKNOWN ...")

			// Null would say that the first copy had no effect either.
			n.manual.Store(true)
			c.send("MULTI; INCR a; ONCE w:t EXEC").expect("+OK", "+QUEUED")
			n.nextCall().done(nil, machine.ErrTryAgain)
			c.expect("-TRYAGAIN ...")
			n.manual.Store(false)
			other := n.dial()
			n.failExec(other, "ONCE w:t EXEC", machine.ErrTryAgain, false)
			other.expect("-TRYAGAIN ...")

			for _, c := range []*client{n.dial(), c} {
				c.send("MULTI; INCR a; ONCE w:t EXEC").expect("+OK", "+QUEUED", want)
			}
		}
	})
}

// Each round takes a quarter of the account, so the test passes only if each is given back.
func TestWatchesAreReleased(t *testing.T) {
	t.Parallel()
	watch := "WATCH"
	for i := range 512 {
		watch += fmt.Sprintf(" %04000d", i)
	}
	for name, leave := range map[string]func(*node, *client){
		"EXEC":    func(_ *node, c *client) { c.send("MULTI; EXEC").expect("+OK", "[]") },
		"UNWATCH": func(_ *node, c *client) { c.send("UNWATCH").expect("+OK") },
		"DISCARD": func(_ *node, c *client) { c.send("MULTI; DISCARD").expect("+OK", "+OK") },
		"RESET":   func(_ *node, c *client) { c.send("RESET").expect("+RESET") },
		"EXECABORT": func(_ *node, c *client) {
			c.send("MULTI; NOPE; EXEC").expect("+OK", "-ERR ...", "-EXECABORT ...")
		},
		"a refused EXEC": func(n *node, c *client) {
			n.failExec(c, "EXEC", machine.ErrTryAgain, false)
			c.expect("*-1")
		},
		"hanging up": func(n *node, c *client) {
			check(n.t, c.Close())
			n.eventually("the connection ended", func() bool { return n.Stats().Connections == 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := startNode(t, Options{}).raiseTo(version.LostWatches)
				n.tick(1, 1<<10)
				for range 5 {
					c := n.dial()
					c.send(watch).expect("+OK")
					c.send("ONCE t SET z 1").expect("+OK")
					leave(n, c)
				}
			})
		})
	}
}

func TestARefusedUnwatchIsSentAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c := n.dial()
		c.send("WATCH a").expect("+OK")
		n.manual.Store(true)
		c.send("UNWATCH").expect("+OK")
		refused := n.nextCall()
		refused.done(nil, machine.ErrTryAgain)
		if again := n.nextCall(); string(again.command) != string(refused.command) {
			t.Errorf("got %q, want %q", again.command, refused.command)
		}
	})
}

// Only the first WATCH of each pipeline leaves the connection's queue. The backend then refuses everything.
func TestHangingUpBehindWatchesCostsTheLogLittle(t *testing.T) {
	for name, round := range map[string]string{
		"UNWATCH": "; WATCH a; UNWATCH",
		"EXEC":    "; WATCH a; MULTI; EXEC",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNode(t, Options{})
				n.manual.Store(true)
				c := n.dialPipe()
				_, err := c.Write(packet("PING" + strings.Repeat(round, 500)))
				check(t, err)
				synctest.Wait()
				n.connections(everyClient)[0].abandon() // as when a reply cannot be sent
				check(t, c.Close())
				synctest.Wait()

				submitted := 0
				for end := time.Now().Add(time.Hour); time.Now().Before(end) && submitted < 100; time.Sleep(time.Second) {
					for ; len(n.calls) > 0; submitted++ {
						(<-n.calls).done(nil, machine.ErrTryAgain)
					}
				}
				if submitted < 2 || submitted > 20 {
					t.Errorf("one connection had %d commands submitted", submitted)
				}
				check(t, n.Shutdown(t.Context()))
			})
		})
	}
}

func TestFullDisksAreToldAsOOMUnlessAnEarlierCopyMayHaveRun(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c := n.dial()
		n.failExec(c, "EXEC", machine.ErrDisksFull, false)
		c.expect("-OOM ...")

		n.manual.Store(true)
		for command, want := range map[string]string{"SET a 1": "-OOM ...", "ONCE t SET a 1": "-TRYAGAIN ..."} {
			c := n.dial().send(command)
			n.nextCall().done(nil, machine.ErrDisksFull)
			c.expect(want)
		}
	})
}
