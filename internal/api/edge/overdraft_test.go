package edge

import (
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/relay"
)

func TestRepliesToWritesAreNotDroppedForWantOfMemory(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{MaxBuffered: 2 * allowance})
		element := "+" + strings.Repeat("x", 3*allowance) + "\r\n"
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "LPOP") {
				return element
			}
			return agreeToAll(args, run)
		})
		for range 2 * maxOverdrafts {
			h.dial().say("SET a 1; LPOP jobs").expect("+OK", element)
		}
	})
}

// startCramped returns an edge whose memory, and every turn to exceed it, other clients have for good.
func startCramped(t *testing.T, reserve int64) (_ *harness, element string) {
	const limit = 1 << 20
	h := start(t, Options{MaxBuffered: limit, reserve: reserve})
	h.memory.add(limit)
	h.memory.overdrafts.Add(maxOverdrafts)
	t.Cleanup(func() { h.memory.add(-limit) })
	element = "+" + strings.Repeat("x", 8*allowance) + "\r\n"
	h.hook(func(args []string, run func() string) string {
		if slices.Contains(args, "jobs") {
			return element
		}
		return agreeToAll(args, run)
	})
	return h, element
}

func TestAClientThatWouldRepeatItsWritesDoesNotWaitForMemory(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h, element := startCramped(t, 0)
		h.dialAs("go-redis").say("SET a 1; LPOP jobs").expect("+OK", element)
	})
}

func TestAShortPipelineThatWouldBeRepeatedIsTakenAtOnce(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const writes = relay.LongPipeline - 1
		h, _ := startCramped(t, 0)
		a := h.dialAs("go-redis")
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "SET") {
				return fakeserver.Withhold
			}
			return agreeToAll(args, run)
		})
		a.say(strings.Repeat("SET a 1; ", writes-1) + "SET a 1")
		h.eventually("all of it is under way", func() bool { return h.count(func(c *conn) bool { return c.pending == writes }) == 1 })
	})
}

func TestAPipelineThatMustWaitForMemoryIsAnsweredBeforeItsClientRepeatsIt(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h, _ := startCramped(t, 1)
		h.dialAs("go-redis").say("SET a 1; LPOP jobs").expect("+OK", "-UNKNOWN")
	})
}
