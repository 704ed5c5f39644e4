package edge

import (
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/sys/clock"
)

// A slowPipeline has a write, and then a pop that waits until it is let go.
type slowPipeline struct {
	*harness
	first  *application
	writes atomic.Int32
	letGo  func()
}

var slowScript = "SET " + strings.Repeat("k", minHead) + " 1; BLPOP none 0"

func startSlowPipeline(t *testing.T) *slowPipeline {
	p := &slowPipeline{harness: start(t, Options{})}
	var isLetGo atomic.Bool
	p.letGo = func() { isLetGo.Store(true) }
	p.hook(func(args []string, run func() string) string {
		switch {
		case slices.Contains(args, "other"):
			p.writes.Add(1)
		case isLetGo.Load() && args[0] == "AWAITKEYS":
			return ":1\r\n"
		case isLetGo.Load() && slices.Contains(args, "BLPOP"):
			return "+element\r\n"
		}
		return agreeToAll(args, run)
	})
	p.first = p.dialAs("go-redis")
	p.first.say(slowScript).expect("+OK")
	p.eventually("it is a straggler", func() bool { return p.stragglers.count.Load() == 1 })
	return p
}

func TestAPipelineThatIsSentAgainAfterATimeOutDoesNotRun(t *testing.T) {
	t.Parallel()
	p := startSlowPipeline(t)
	again := p.dialAs("go-redis")
	check(t, p.first.Close())
	p.eventually("the hang-up has arrived", func() bool {
		return len(p.suspects()) > 0
	})
	again.say(slowScript+"; SET other 1").expect("-UNKNOWN", "UNKNOWN")
	if _, err := again.in.ReadByte(); err != io.EOF || p.writes.Load() > 0 {
		t.Errorf("it ends with %v, and %d writes have run", err, p.writes.Load())
	}
	p.dialAs("go-redis").say("SET " + strings.Repeat("j", minHead) + " 1").expect("+OK")
	p.dialAs("ioredis").say(slowScript).expect("+OK")
	p.eventually("it is forgotten", func() bool { return p.stragglers.count.Load() == 0 })
}

func TestAPipelineLikeOneWhoseClientIsPatientRuns(t *testing.T) {
	t.Parallel()
	p := startSlowPipeline(t)
	p.dialAs("go-redis").say(strings.TrimSuffix(slowScript, "; BLPOP none 0")).expect("+OK")
	p.count(func(c *conn) bool { c.pipeline.beganAt = c.pipeline.beganAt.Add(-time.Minute); return true })
	p.letGo()
	p.first.expect("+element")
	check(t, p.first.Close())
	p.eventually("its connection has ended", func() bool { return p.count(func(*conn) bool { return true }) == 1 })
	p.dialAs("go-redis").say(slowScript).expect("+OK", "+element")
}

func TestAPipelineWhoseRepliesAreUnsentIsNotForgotten(t *testing.T) {
	t.Parallel()
	h := start(t, Options{})
	page := "+" + strings.Repeat("v", 512<<10) + "\r\n"
	h.hook(func(args []string, run func() string) string {
		if args[len(args)-1] == "page" {
			return page
		}
		return agreeToAll(args, run)
	})
	script := "SET " + strings.Repeat("k", minHead) + " 1" + strings.Repeat("; GET page", 40) + "; SET a 1"
	first, again := h.dialAs("go-redis").say(script), h.dialAs("go-redis")
	h.eventually("it is a straggler whose replies are all in the outbox", func() bool {
		return h.count(func(c *conn) bool { return c.resends.straggler != nil && c.pending == 0 }) == 1
	})
	check(t, first.Close())
	h.eventually("its connection has ended", func() bool { return h.count(func(*conn) bool { return true }) == 1 })
	again.say(script).expect("-UNKNOWN")
}

// The edge reads nothing behind the pop, so a hang-up could be waiting at the client.
func TestAPipelineWaitsToLearnWhetherItsLikeHasHungUp(t *testing.T) {
	t.Parallel()
	for takesReplies, reply := range map[bool]string{true: "+OK", false: "-UNKNOWN"} {
		p := startSlowPipeline(t)
		p.first.send(10*allowance, "PING")
		var suspects []*straggler
		p.eventually("its socket has unread commands", func() bool {
			isFull := p.count(func(c *conn) bool { return c.hasInput }) == 1
			suspects = p.suspects()
			return isFull && len(suspects) > 0
		})
		go func() {
			for takesReplies && clock.Sleep(t.Context(), time.Millisecond) {
				suspects[0].replies.Add(1)
			}
		}()
		p.dialAs("go-redis").say(strings.TrimSuffix(slowScript, "; BLPOP none 0")).expect(reply)
		check(t, p.first.Close())
		p.count(func(c *conn) bool { c.kill(); return true })
	}
}

// go-redis 8 sends no greeting. The long word stands for a script, which other callers run on other keys.
func TestACopyIsKnownWithoutAGreetingAndByMoreThanItsScript(t *testing.T) {
	t.Parallel()
	h := start(t, Options{})
	h.hook(func(args []string, run func() string) string {
		if slices.Contains(args, "blpop") {
			return fakeserver.Null
		}
		return agreeToAll(args, run)
	})
	script := "eval " + strings.Repeat("x", 8<<10) + " 1 "
	first := h.dial().say(script + "mine; blpop none 0")
	first.expect("+OK")
	h.eventually("it is a straggler", func() bool { return h.stragglers.count.Load() == 1 })
	check(t, first.Close())
	h.eventually("the hang-up has arrived", func() bool { return len(h.suspects()) > 0 })
	h.dial().say(script + "mine; blpop none 0").expect("-UNKNOWN")
	h.dial().say(script + "another").expect("+OK")
}

// suspects returns those that a copy of the only straggler would have.
func (h *harness) suspects() []*straggler {
	var head []byte
	h.stragglers.mu.Lock()
	for s := range h.stragglers.all {
		head = s.head
	}
	h.stragglers.mu.Unlock()
	return h.stragglers.suspects("", head)
}

func TestAShortPipelineWithALargeReplyIsKnownWhenItIsSentAgain(t *testing.T) {
	t.Parallel()
	h := start(t, Options{})
	element := "+" + strings.Repeat("v", 1<<20) + "\r\n"
	h.hook(func(args []string, run func() string) string {
		if slices.Contains(args, "LPOP") {
			return element
		}
		return agreeToAll(args, run)
	})
	const script = "SET a 1; LPOP jobs; BLPOP none 0"
	first, again := h.dialAs("go-redis").say(script), h.dialAs("go-redis")
	first.expect("+OK", element)
	h.eventually("it is a straggler", func() bool { return h.stragglers.count.Load() == 1 })
	check(t, first.Close())
	h.eventually("the hang-up has arrived", func() bool { return len(h.suspects()) > 0 })
	again.say(script).expect("-UNKNOWN")
	h.dialAs("go-redis").say("SET a 1").expect("+OK")
}

func TestAPipelineThatWaitedForThreeSecondsHasNotTimedOut(t *testing.T) {
	c := &conn{pipeline: pipeline{beganAt: time.Now().Add(-3 * time.Second), waited: 3 * time.Second}}
	if c.isAtATimeOut() {
		t.Error("its client, which has every reply, is taken to have timed out")
	}
}
