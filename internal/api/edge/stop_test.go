package edge

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// agreeToAll has no elements or entries for the commands that block.
func agreeToAll(args []string, run func() string) string {
	switch {
	case args[0] == "LASTTICK":
		return run()
	case isLastRead(args):
		return "*-1\r\n"
	case args[0] == "XREAD":
		return fakeserver.Withhold
	case args[0] == "AWAITKEYS":
		time.Sleep(time.Millisecond)
		return ":0\r\n"
	case slices.Contains(args, "BLPOP"):
		return fakeserver.Null
	}
	return "+OK\r\n"
}

// isLastRead reports whether a command is an XREAD whose time is all but up.
func isLastRead(args []string) bool { return args[0] == "XREAD" && args[2] == "1" }

// skip moves the lull's clock ahead, and not that of the commands' deadlines.
func (p *parting) skip(d time.Duration) { p.openedAt = p.openedAt.Add(-d) }

// finishPipeline sends a last write, which must succeed before the connection ends.
func (h *harness) finishPipeline(a *application, rest string) {
	h.t.Helper()
	_, err := io.WriteString(a, rest)
	check(h.t, err)
	a.expect("+OK")
	if _, err := a.in.ReadByte(); err != io.EOF {
		h.t.Errorf("after the pipeline: %v", err)
	}
}

func TestAStopHoldsNoWriteUntilItsTimeIsUp(t *testing.T) {
	if longest := max(drain.Silence, drain.MaxWait) + drain.LookInterval; longest >= relay.Timeout {
		t.Errorf("a write may be held for %v of its %v", longest, relay.Timeout)
	}
}

func TestAStopWaitsForTheRestOfAPipeline(t *testing.T) {
	t.Parallel()
	for name, parts := range map[string][2]string{
		"inside a command":     {"SET a 1\r\nSET b", " 2\r\n"},
		"between two commands": {"SET a 1\r\n", "SET b 2\r\n"},
		"inside a transaction": {"MULTI\r\n", "EXEC\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				h := start(t, Options{})
				h.hook(agreeToAll)
				a := h.dial()
				_, err := io.WriteString(a, parts[0])
				check(t, err)
				a.expect("+OK")
				h.stop()
				time.Sleep(500 * time.Millisecond)
				h.finishPipeline(a, parts[1])
			})
		})
	}
}

func TestAStopWaitsLongerForTheRestOfACommand(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(agreeToAll)
		a := h.dial()
		_, err := io.WriteString(a, "SET a 1\r\nSET b")
		check(t, err)
		a.expect("+OK")
		h.count(func(c *conn) bool {
			c.parting.skip(drain.OpenFor)
			return true
		})
		h.stop()
		time.Sleep(500 * time.Millisecond)
		h.finishPipeline(a, " 2\r\n")
	})
}

func TestAStopEndsTheWaitsInAPipeline(t *testing.T) {
	t.Parallel()
	for command, null := range map[string]string{
		"BLPOP jobs 600": "-TRYAGAIN", "BLPOP jobs 0": "-TRYAGAIN",
		"XREAD BLOCK 600000 STREAMS perch:log 7": "*-1", "XREAD BLOCK 0 STREAMS perch:log 7": "-NOLEASE",
	} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				h := start(t, Options{})
				h.hook(agreeToAll)
				a := h.dial().say("SET a 1; " + command + "; GET a")
				a.expect("+OK")
				h.stop()
				a.expect(null, "+OK")
			})
		})
	}
}

func TestAStopGivesUpOnATransactionThatNeverEnds(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(agreeToAll)
		a := h.dial()
		a.say("MULTI").expect("+OK")
		began := time.Now()
		h.stop()
		if _, err := a.in.ReadByte(); err != io.EOF || time.Since(began) < drain.OpenFor || time.Since(began) > drain.OpenFor+100*time.Millisecond {
			t.Errorf("%v after the stop: %v", time.Since(began), err)
		}
	})
}

func TestAStopThatCutsAPipelineSendsItsFarewell(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(agreeToAll)
		a := h.dialAs("go-redis")
		a.say("SET a 1").expect("+OK")
		var farewell string
		h.only(func(c *conn) { farewell = c.parting.library.Farewell() })
		h.only(func(c *conn) { sendWrites(c, time.Minute, func(time.Duration) {}) })
		h.stop()
		rest, err := io.ReadAll(a.in)
		if check(t, err); farewell == "" || !strings.HasSuffix(string(rest), farewell) {
			t.Errorf("the connection ends with %q", rest[max(len(rest)-200, 0):])
		}
	})
}
