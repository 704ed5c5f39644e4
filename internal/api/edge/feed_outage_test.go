package edge

import (
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

// The fake nodes serve no feed, so this one is in an outage from its start.
func TestATrackingClientOutlastsItsFeed(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := start(t, Options{}).dial()
		a.say("CLIENT TRACKING ON").expect("+OK")
		for range 3 {
			a.say("GET k").expect("")
		}
		a.say("CLIENT GETNAME").expect("$-1")
	})
}

// A stock client would send the write again if it got no reply.
func TestADroppedListenerGetsTheRepliesToItsWrites(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "SET") {
				return fakeserver.Withhold
			}
			return run()
		})
		a := h.dial()
		a.say("CLIENT ID; SET k v").expect(":")
		h.eventually("it is dropped with its write in flight", func() bool {
			return h.count(func(c *conn) bool {
				if c.pending > 0 {
					c.listening.Drop("for the test")
				}
				return c.pending > 0
			}) == 1
		})
		a.expect("-UNKNOWN")
		if _, err := a.in.ReadByte(); err != io.EOF {
			t.Errorf("after the reply: %v", err)
		}
	})
}

func TestAWideReadIsTrackedInParts(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		var widest atomic.Int64
		h.hook(func(args []string, run func() string) string {
			if len(args) < 2 || args[1] != "LISTEN" {
				return run()
			}
			widest.Store(max(widest.Load(), int64(len(args))))
			return string(resp.AppendCommand(nil, strconv.Itoa(int(notify.Ack)), "0", "1", ""))
		})
		const keys = 2000
		a := h.dial().say("CLIENT TRACKING ON; MGET" + strings.Repeat(" k", keys))
		a.expect("+OK", "")
		if widest.Load() >= keys {
			t.Errorf("a request had %d words", widest.Load())
		}
	})
}

func TestAFeedTakesItsConnectionsNewPassword(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		a := h.dial()
		for _, command := range []string{"AUTH game old", "CLIENT TRACKING ON", "AUTH game new"} {
			a.say(command).expect("+OK")
		}
		hasNewPassword := func(c *conn) bool { return c.listening.feed.login.password == "new" }
		if h.count(hasNewPassword) != 1 {
			t.Error("the feed would log in at its next node with the old password")
		}
	})
}
