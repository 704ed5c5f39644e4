package edge

import (
	"bytes"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
)

// The line stops for the client while the edge has no input. The rest of the pipeline must wake it.
func TestAClientMayPauseInALargePipelineBeforeItReads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const large, small = 500, 2 * maxPending
		h := start(t, Options{})
		h.hook(func(args []string, run func() string) string {
			if args[0] == "ECHO" {
				return "+" + strings.Repeat("v", 40<<10) + "\r\n"
			}
			return run()
		})
		a := h.dial()
		check(t, a.Conn.(*bubble.Conn).SetReadBuffer(256<<10))
		first, rest := bytes.Repeat(resp.AppendCommand(nil, "ECHO", "v"), large), bytes.Repeat([]byte("PING\r\n"), small)
		_, err := a.Write(first)
		check(t, err)
		h.eventually("the line waits for the client", func() bool { return h.count(func(c *conn) bool { return c.lane.ClientIsSlow() }) == 1 })
		_, err = a.Write(rest)
		check(t, err)
		h.eventually("the edge reads the whole pipeline", func() bool {
			return h.count(func(c *conn) bool { return c.received == len(first)+len(rest) }) == 1
		})
		for range large + small {
			a.expect("")
		}
	})
}
