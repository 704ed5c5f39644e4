package edge

import (
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/perchdb/perch/internal/api/resp"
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
