package edge

import (
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
)

func TestAConnectionLetsGoOfItsLargeBuffer(t *testing.T) {
	c := &conn{in: newInbox(&budget{limit: 1 << 20})}
	take := func(args ...string) {
		_, err := c.in.fill(strings.NewReader(string(resp.AppendCommand(nil, args...))))
		check(t, err)
		_, err = c.parse(maxInput)
		check(t, err)
	}
	take("MSET", "a", "1", "b", "2")
	c.in.grow(maxInput)
	large := weak.Make(&c.in.buffer[0])
	c.in.end = copy(c.in.buffer, resp.AppendCommand(nil, "SET", "k", strings.Repeat("v", allowance)))
	_, err := c.parse(maxInput)
	check(t, err)
	take("GET", "k")
	runtime.GC()
	runtime.GC() // Package spare keeps it through the first.
	if large.Value() != nil {
		t.Error("the buffer has been refunded, and is still reachable")
	}
	runtime.KeepAlive(c)
}

// A reply is passed on from the buffer into which the Go client reads the next.
func TestAReplyThatMustWaitIsCopied(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		a := h.dial()
		a.say("SET a first").expect("+OK")
		c := h.connections()[0]
		c.visit(func() { c.order.AwaitsMore = true })
		a.say("GET a")
		time.Sleep(10 * time.Millisecond)
		other := h.dial()
		other.say("SET a other").expect("+OK")
		other.say("GET a").expect("$5", "other")
		c.visit(func() { c.order.AwaitsMore = false })
		a.expect("$5", "first")
	})
}
