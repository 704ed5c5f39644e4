package server

import (
	"bytes"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
)

func (n *node) blockBeforeTokens(commands string) (_ *client, nextLookUp func() call) {
	c := n.dial().send("BRPOP q 0")
	nextLookUp = n.interceptLookUps()
	return c.send(commands), nextLookUp
}

// interceptLookUps waits until a pop has blocked. From then on the test must carry out the look-ups of tokens.
func (n *node) interceptLookUps() (next func() call) {
	n.awaitWaiters(1)
	n.manual.Store(true)
	lookUps := make(chan call, 100)
	go func() {
		for {
			select {
			case next := <-n.calls:
				if bytes.Contains(next.command, []byte("LPOP")) {
					lookUps <- next
				} else {
					n.carryOut(next)
				}
			case <-n.t.Context().Done():
				return
			}
		}
	}()
	return func() call {
		n.eventually("a token is looked up", func() bool { return len(lookUps) > 0 })
		return <-lookUps
	}
}

func (n *node) endPop(c *client) {
	n.dial().send("RPUSH q job").expect(":1")
	c.expect("[q job]")
}

func TestANewTokenBehindALongPopRuns(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, tick := startDated(t)
		tick(100)
		c, nextLookUp := n.blockBeforeTokens("ONCE new INCR n; MULTI; INCR n; ONCE other EXEC")
		for range 2 { // longer than any token is remembered
			n.carryOut(nextLookUp())
			n.carryOut(nextLookUp())
			tick(20)
		}
		n.endPop(c)
		c.expect(":1", "+OK", "+QUEUED", "[:2]")
	})
}

func TestARetryBehindALongPopDoesNotRunAgain(t *testing.T) {
	for name, ticksBeforeLookUp := range map[string]int{"its token is found": 0, "the look-up is too late": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				n, tick := startDated(t)
				tick(100)
				n.dial().send("ONCE old INCR n").expect(":1")
				tick(20)
				c, nextLookUp := n.blockBeforeTokens("ONCE old INCR n")
				lookUp := nextLookUp()
				tick(ticksBeforeLookUp)
				n.carryOut(lookUp)
				tick(10)
				n.endPop(c)
				c.expect("-UNKNOWN too old...")
			})
		})
	}
}

func TestANewTokenBehindALongPopAtAnEdgeRuns(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n, dialEdge := startWithEdge(t)
		n.tick(1, 1<<30)
		c := dialEdge().send("BRPOP q 0")
		nextLookUp := n.interceptLookUps()
		c.send("ONCE new INCR n")
		lookUp := nextLookUp()
		n.tick(20, 1<<30)
		n.carryOut(lookUp)
		n.tick(20, 1<<30)
		nextLookUp() // The edge renews only a voucher that it has.
		n.endPop(c)
		c.expect(":1")
	})
}
