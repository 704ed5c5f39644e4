package edge

import (
	"io"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestAClientThatReadsNothingForLongStillGetsItsLastReplies(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "closed-connection-loses-its-last-replies", "the write has no reply", func(t *testing.T) {
		h := start(t, Options{})
		page := string(resp.AppendBulk(nil, strings.Repeat("v", 100<<10)))
		h.hook(func(args []string, run func() string) string {
			if args[len(args)-1] == "page" {
				return page
			}
			return agreeToAll(args, run)
		})
		a := h.dial()
		a.say("SET a 1").expect("+OK")
		a.say(strings.Repeat("GET page; ", 400) + "SET a 2; QUIT")
		h.eventually("the edge gives up", func() bool { return h.count(func(*conn) bool { return true }) == 0 })
		if replies, _ := io.ReadAll(a.in); !strings.HasSuffix(string(replies), "+OK\r\n") {
			t.Error("the write has no reply")
		}
	})
}
