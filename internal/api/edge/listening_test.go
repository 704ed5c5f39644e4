package edge

import (
	"slices"
	"strconv"
	"testing"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
)

// skipTo reads lines until it meets the given one.
func (a *application) skipTo(line string) {
	a.t.Helper()
	for got := ""; got != line+"\r\n"; {
		var err error
		got, err = a.in.ReadString('\n')
		check(a.t, err)
	}
}

func TestATrackedCommandThatFailsHasItsKeysInvalidated(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(func(args []string, run func() string) string {
			switch {
			case slices.Contains(args, "LISTEN"):
				return string(resp.AppendCommand(nil, strconv.Itoa(int(notify.Ack)), "0", "1", ""))
			case slices.Contains(args, "EVAL"):
				return "-TRYAGAIN no majority answers\r\n"
			}
			return run()
		})
		news := h.dial()
		news.say("SUBSCRIBE __redis__:invalidate").skipTo(":1")
		h.dial().say("CLIENT TRACKING ON REDIRECT "+strconv.FormatInt(h.idBase+1, 10)+"; EVAL return 1 lock").expect("+OK", "-")
		news.skipTo("lock")
	})
}
