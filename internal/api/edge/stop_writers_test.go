package edge

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/drain"
)

func (h *harness) beginStop() {
	h.stop()
	h.eventually("the stop has begun", func() bool { return h.count(func(c *conn) bool { return !c.parting.IsLeaving() }) == 0 })
}

func TestASteadyWriterDoesNotHoldUpAStop(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(agreeToAll)
		a := h.dial()
		a.say("SET a 1").expect("+OK")
		var c *conn
		h.count(func(only *conn) bool { c = only; return true })
		for range 100 { // Each look finds a new write, and is 100 ms later on the connection's clock.
			isOver := false
			c.visit(func() {
				c.parting.Leave(c.age(), true)
				c.parting.openedAt = c.parting.openedAt.Add(-100 * time.Millisecond)
				c.arrivedAt = time.Now()
				w := split([][]byte{[]byte("INCR"), []byte("n")}, nil)
				c.take(&w)
				isOver = c.lookForLull()
			})
			if isOver {
				return
			}
		}
		t.Error("the connection is still open 10 s after its last write that ran")
	})
}

// Its writes are refused one look after they arrive, and by then the next is waiting.
func TestAWriterThatResumesLateInAStopDoesNotHoldItUp(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(agreeToAll)
		a := h.dialAs("go-redis")
		a.say("SET a 1").expect("+OK")
		began := time.Now()
		h.beginStop()
		time.Sleep(drain.OpenFor - 100*time.Millisecond)
		for ; h.count(func(c *conn) bool { return !c.ending }) > 0; time.Sleep(5 * time.Millisecond) {
			if took := time.Since(began); took > drain.OpenFor+100*time.Millisecond {
				t.Fatalf("the connection still takes commands %v after its last write that ran", took)
			}
			_, _ = io.WriteString(a, "INCR n\r\n") // It may have been closed.
		}
	})
}

// firstOfStalledPipeline returns the reply to a write that comes during a stop, with nothing behind it yet.
func firstOfStalledPipeline(h *harness, a *application) string {
	h.count(func(c *conn) bool { // That keeps the connection open until the write has come.
		c.multi.SetWatching(true)
		return true
	})
	h.beginStop()
	_, err := io.WriteString(a, "INCR coins\r\n")
	check(h.t, err)
	reply, _ := a.in.ReadString('\n')
	return reply
}

func TestAStopStartsNoWriteOfAClientThatPipelines(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(agreeToAll)
		a := h.dial()
		a.say("SET a 1; SET b 1").expect("+OK", "+OK")
		if reply := firstOfStalledPipeline(h, a); !strings.HasPrefix(reply, "-TRYAGAIN") {
			t.Errorf("the write got %q", reply)
		}
	})
}

func TestAStopStartsNoWriteOfAFirstPipeline(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(agreeToAll)
		a := h.dial()
		a.say("CLIENT SETINFO LIB-NAME go-redis").expect("+OK")
		a.say("SET a 1").expect("+OK")
		if reply := firstOfStalledPipeline(h, a); !strings.HasPrefix(reply, "-TRYAGAIN") {
			t.Errorf("the write got %q, and the connection may end before the rest of its pipeline", reply)
		}
	})
}
