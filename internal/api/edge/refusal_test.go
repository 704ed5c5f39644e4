package edge

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
)

// refusedTransaction returns the reply to a transaction. It needs a line, and none opens once a node has
// given the refusal, so that no later try is on its way at the deadline. Without a refusal none opens at all.
func refusedTransaction(t *testing.T, refusal string) string {
	h := start(t, Options{})
	var closed atomic.Bool
	closed.Store(refusal == "")
	h.hook(func(args []string, run func() string) string {
		switch {
		case args[0] == "MULTI":
			return "+OK\r\n"
		case args[0] == "SET":
			return "+QUEUED\r\n"
		case args[len(args)-1] == "EXEC": // after its token
			closed.Store(true)
			return "-" + refusal + "\r\n"
		case args[0] == "CLIENT" && closed.Load():
			return "-ERR no more lines\r\n"
		}
		return run()
	})
	a := h.dialAs("go-redis").say("MULTI; SET a 1; EXEC")
	a.expect("+OK", "+QUEUED")
	reply, err := a.in.ReadString('\n')
	check(t, err)
	return reply
}

func TestARefusalIsWordedSoThatNoClientResendsItsPipeline(t *testing.T) {
	t.Parallel()
	for refusal, want := range map[string]string{
		"":                                "-TRYAGAIN\tthe command had no effect",
		"LOADING the node is catching up": "-TRYAGAIN\tthe node is catching up",
		"TRYAGAIN " + machine.ErrDisksFull.Error(): "-OOM ",
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				if reply := refusedTransaction(t, refusal); !strings.HasPrefix(reply, want) {
					t.Errorf("got %q", reply)
				}
			})
		})
	}
}
