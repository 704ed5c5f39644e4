package edge

import (
	"bytes"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
)

// Most libraries read nothing until they have sent the whole pipeline. Both directions here exceed the sockets' buffers.
func TestAClientMaySendALargePipelineBeforeItReads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const commands = 1600
		h := start(t, Options{})
		text := strings.Repeat("v", 20<<10)
		h.hook(func(args []string, run func() string) string {
			if args[0] == "ECHO" {
				return "+" + args[1] + "\r\n"
			}
			return run()
		})
		a := h.dial()
		check(t, a.Conn.(*bubble.Conn).SetWriteBuffer(256<<10))
		_, err := a.Write(bytes.Repeat(resp.AppendCommand(nil, "ECHO", text), commands))
		check(t, err)
		for range commands {
			_, err := a.in.ReadString('\n')
			check(t, err)
		}
	})
}
