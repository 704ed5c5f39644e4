package relay

import (
	"testing"
	"time"
)

// The client's own region is well again by the time that the line to another has opened.
func TestALineThatOpensAstrayTakesAllThatWaitedForIt(t *testing.T) {
	const farWrite = 700 * ms
	w := pipelining(t)
	w.stuck = true
	writes := []*sent{w.set(), w.set(), w.set(), w.set(), w.set()}
	w.run(100 * ms)

	w.stuck, w.isAstray, w.replyDelay = false, true, farWrite
	w.relay.Lost()
	w.run(farWrite + 100*ms)
	for _, s := range writes {
		w.expect(s, "+OK")
	}

	far := w.line
	w.set()
	if w.run(time.Second); w.line == far {
		t.Error("a later write has stayed on that line")
	}
}
