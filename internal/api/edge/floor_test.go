package edge

import (
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
)

// Nodes keep all replies from a session's floor on. With little memory the edge cannot take the stalled client's replies.
func TestAClientThatDoesNotReadHoldsNoFloorDown(t *testing.T) {
	for _, memory := range []int64{256 << 20, 4 << 20} {
		t.Run(strconv.FormatInt(memory, 10), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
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
				check(t, stalled.Conn.(*bubble.Conn).SetReadBuffer(4<<10))
				stalled.say(strings.Repeat("INCR views; GET page; ", 150) + "INCR views")
				h.eventually("it is stalled", func() bool {
					return h.count(func(c *conn) bool { return c.out.IsWritingFor(slowWrite) }) == 1
				})
				u, err := h.upstreams.acquire(anonymous)
				check(t, err)
				h.eventually("a new write is at its session's floor", func() bool {
					number := u.sender.Next()
					defer number.Release()
					return number.Floor == number.Seq
				})
			})
		})
	}
}

// Nodes keep the last replies of an abandoned session for minutes.
func TestAClientThatVanishesAbandonsNoSession(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		gate, wasSent := make(chan struct{}), new(atomic.Bool)
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "SET") {
				wasSent.Store(true)
				<-gate
			}
			return agreeToAll(args, run)
		})
		h.dial().say("SET a 1")
		h.eventually("a node has the write", wasSent.Load)
		var c *conn
		var session string
		h.count(func(only *conn) bool { c, session = only, only.lastNumber.Session(); return true })
		u, err := h.upstreams.acquire(anonymous)
		check(t, err)
		c.out.Fail()
		h.eventually("the edge has noticed", func() bool { return h.count((*conn).isTaking) == 0 })
		close(gate)
		h.eventually("the connection has ended", func() bool { return h.count(func(*conn) bool { return true }) == 0 })
		if u.nextNumber().Session() != session {
			t.Error("the login has a new session")
		}
	})
}
