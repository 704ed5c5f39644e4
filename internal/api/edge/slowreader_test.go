package edge

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
)

func TestAClientThatReadsNothingForLongStillGetsItsLastReplies(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.servePages()
		a := h.dial()
		a.say("SET a 1").expect("+OK")
		a.say(strings.Repeat("GET page; ", 400) + "SET a 2; QUIT")
		h.eventually("the edge gives up", func() bool { return len(h.connections()) == 0 })
		a.readThrough(402, "+OK")
	})
}

// It would send its writes again.
func TestASlowReaderLosesTheRepliesToItsReadsAndNotItsConnection(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const limit = 64 << 20
		h := start(t, Options{MaxBuffered: limit})
		h.servePages()
		a := h.dialAs("ioredis").say("SET a 1" + strings.Repeat("; GET page", 250) + "; SET a 2")
		for range 100 {
			time.Sleep(evictionPeriod)
			h.memory.hasRoom(limit) // as a large reply would ask
		}
		if used := h.memory.used.Load(); used > 1<<20 {
			t.Errorf("it still has %d bytes", used)
		}
		a.readThrough(252, "+OK")
		time.Sleep(time.Millisecond)
		a.say("GET page").expect("+v")
	})
}

func TestAClientThatHasCaughtUpLosesNoMoreReplies(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const limit = 64 << 20
		h := start(t, Options{MaxBuffered: limit})
		h.servePages()
		a := h.dialAs("ioredis").say("SET a 1" + strings.Repeat("; GET page", 250) + "; SET a 2")
		for range 100 {
			time.Sleep(evictionPeriod)
			h.memory.hasRoom(limit)
		}
		a.readThrough(252, "+OK")
		time.Sleep(time.Hour)
		check(t, a.SetDeadline(time.Now().Add(time.Minute)))
		a.say(strings.Repeat("GETDEL page; ", 60) + "GET page")
		time.Sleep(100 * time.Millisecond)
		a.readThrough(61, "+v")
	})
}
