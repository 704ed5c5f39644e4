package edge

import (
	"io"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/drain"
)

func TestAStopOutwaitsAStallInsideACommand(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(agreeToAll)
		a := h.dial()
		_, err := io.WriteString(a, "SET a 1\r\nSET b")
		check(t, err)
		a.expect("+OK")
		var c *conn
		h.count(func(only *conn) bool { c = only; return true })
		c.visit(func() {
			c.parting.skip(drain.MaxStall)
			if c.lookForLull() {
				t.Error("the connection ends inside a command")
			}
		})
	})
}
