package edge

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// withholdPops leaves every attempt of a BLPOP in doubt.
func (h *harness) withholdPops() {
	h.hook(func(args []string, run func() string) string {
		if !slices.Contains(args, "BLPOP") {
			return agreeToAll(args, run)
		}
		return fakeserver.Withhold
	})
}

func (h *harness) dialAs(library string) *application {
	a := h.dial()
	a.say("CLIENT SETINFO LIB-NAME " + library).expect("+OK")
	return a
}

func TestAPopInDoubtDoesNotLetItsClientRepeatAnotherWrite(t *testing.T) {
	t.Parallel()
	h := start(t, Options{})
	h.withholdPops()
	h.dialAs("go-redis").say("SET a 1; BLPOP jobs 0").expect("+OK", "-UNKNOWN")
}

func TestWritesThatPopsHaveHeldUpAreRefusedOnlyIfTheirClientTimesOut(t *testing.T) {
	t.Parallel()
	h := start(t, Options{})
	const pops = 12
	h.hook(func(args []string, run func() string) string {
		if args[0] == "AWAITKEYS" { // The list is full.
			return ":1\r\n"
		}
		if !slices.Contains(args, "BLPOP") {
			return agreeToAll(args, run)
		}
		time.Sleep(relay.Timeout / (pops - 1))
		return "+element\r\n"
	})
	for library, last := range map[string]string{"go-redis": "-TRYAGAIN", "ioredis": "+element"} {
		a := h.dialAs(library).say(strings.Repeat("BLPOP jobs 0; ", pops-1) + "BLPOP jobs 0")
		a.expect("+element")
		a.expect(make([]string, pops-2)...)
		a.expect(last)
		a.say("BLPOP jobs 0").expect("+element")
	}
}

func TestAWaitForElementsDoesNotCountAgainstAPipeline(t *testing.T) {
	t.Parallel()
	h := start(t, Options{})
	h.hook(agreeToAll)
	h.dialAs("go-redis").say("BLPOP jobs 3; SET a 1").expect("", "+OK")
}

// A node that is asked to wait gets the Go client's whole time-out.
func TestAFrozenNodeDoesNotMakeAPopOutlastItsTimeOut(t *testing.T) {
	t.Parallel()
	h := start(t, Options{})
	h.hook(func(args []string, run func() string) string {
		if args[0] == "AWAITKEYS" {
			return fakeserver.Withhold
		}
		return agreeToAll(args, run)
	})
	// Two rounds in a row that are not cut short would use up popPatience.
	h.dial().say("BLPOP jobs 4.5").expect(strings.TrimSpace(fakeserver.Null))
}

func TestAPopInLineIsRefusedWithTheWriteBeforeIt(t *testing.T) {
	t.Parallel()
	h := start(t, Options{})
	var isAwaited atomic.Bool
	h.hook(func(args []string, run func() string) string {
		if slices.Contains(args, "SET") {
			return "-TRYAGAIN no\r\n"
		}
		if round, err := blocking.ParseRound([]byte(args[len(args)-1])); args[0] == "AWAITKEYS" && err == nil && round.Name != "" {
			isAwaited.Store(true)
		}
		return agreeToAll(args, run)
	})
	h.dial().say("BLPOP jobs 0")
	h.eventually("the first pop waits", isAwaited.Load)
	h.dial().say("SET a 1; BLPOP jobs 0; CLIENT ID").expect("-TRYAGAIN", "-TRYAGAIN", ":")
}

func TestAPopThatHasWaitedHasNearlyAllOfItsClientsTime(t *testing.T) {
	t.Parallel()
	h := start(t, Options{})
	var q lateQueue
	h.hook(q.serve)
	a := h.dialAs("go-redis")
	a.say("CLIENT SETINFO LIB-VER 9.22.0").expect("+OK")
	began := time.Now()
	a.say("SET a 1; BLPOP first 0").expect("+OK")
	h.eventually("the pop waits", q.isAwaited.Load)
	h.only(func(c *conn) {
		began = began.Add(-1300 * time.Millisecond)
		c.pipeline.beganAt = c.pipeline.beganAt.Add(-1300 * time.Millisecond)
		c.pipeline.waited = time.Second
	})
	q.isOpen.Store(true)
	if a.expect("-UNKNOWN"); time.Since(began) < 4500*time.Millisecond {
		t.Errorf("it was given up after %v, and its client waits for 5 s", time.Since(began))
	}
}
