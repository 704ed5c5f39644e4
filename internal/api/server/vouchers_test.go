package server

import (
	"bytes"
	"testing"
)

// blockBeforeTokens returns the look-ups of those tokens, which the test must carry out.
func (n *node) blockBeforeTokens(commands string) (_ *client, nextLookUp func() call) {
	c := n.block("BRPOP q 0", 1)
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
	return c.send(commands), func() call {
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
}

func TestARetryBehindALongPopDoesNotRunAgain(t *testing.T) {
	for name, ticksBeforeLookUp := range map[string]int{"its token is found": 0, "the look-up is too late": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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
	}
}
