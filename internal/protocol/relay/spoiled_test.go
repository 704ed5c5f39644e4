package relay

import (
	"testing"
	"time"
)

func TestARejectedWriteSpoilsNoLaterWatch(t *testing.T) {
	w := pipelining(t)
	w.send(Write, "FORBIDDEN")
	w.run(100 * ms)
	w.send(Watch, "WATCH")
	w.send(Multi, "MULTI")
	w.send(Step, "SET")
	exec := w.send(ExecWrite, "EXEC")
	w.run(time.Second)
	w.expect(exec, "+OK")
}
