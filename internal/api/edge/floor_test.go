package edge

import (
	"net"
	"strconv"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/resp"
)

// Nodes keep all replies from a session's floor on. With little memory the edge cannot take the stalled client's replies.
func TestAClientThatDoesNotReadHoldsNoFloorDown(t *testing.T) {
	for _, memory := range []int64{256 << 20, 4 << 20} {
		t.Run(strconv.FormatInt(memory, 10), func(t *testing.T) {
			h := start(t, Options{MaxBuffered: memory})
			page := string(resp.AppendBulk(nil, strings.Repeat("v", 100<<10)))
			h.hook(func(args []string, run func() string) string {
				switch args[len(args)-1] {
				case "page":
					return page
				case "views":
					return ":1\r\n"
				}
				return run()
			})
			stalled := h.dial()
			check(t, stalled.Conn.(*net.TCPConn).SetReadBuffer(4<<10))
			stalled.say(strings.Repeat("INCR views; GET page; ", 150) + "INCR views")
			h.eventually("it is stalled", func() bool {
				return h.count(func(c *conn) bool { return c.out.isWritingFor(slowWrite) }) == 1
			})
			u, err := h.upstreams.acquire(anonymous)
			check(t, err)
			h.eventually("a new write is at its session's floor", func() bool {
				number := u.sender.Next()
				defer number.Release()
				return number.Floor == number.Seq
			})
		})
	}
}
