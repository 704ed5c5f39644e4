package edge

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
)

// The node carries 500 writes a second, and is offered three times as many for 10 s.
func TestEachShedWriteGetsOneReplyAndHasNoEffect(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const packets, each = 1000, 15
		h := start(t, Options{})
		var ran atomic.Int64
		h.hook(func(args []string, run func() string) string {
			if args[len(args)-1] != "n" {
				return run()
			}
			time.Sleep(2 * time.Millisecond)
			ran.Add(1)
			return "+OK\r\n"
		})
		a := h.dial()
		a.say("PING").expect("+PONG")
		go func() {
			for range packets {
				a.say(strings.Repeat("INCR n;", each-1) + "INCR n")
				time.Sleep(10 * time.Millisecond)
			}
		}()
		began, answered := time.Now(), int64(0)
		for range packets * each {
			reply, err := a.in.ReadString('\n')
			if check(t, err); reply == "+OK\r\n" {
				answered++
			} else if !strings.HasPrefix(reply, "-TRYAGAIN") {
				t.Fatalf("got %q", reply)
			}
		}
		if took := time.Since(began); took > 11*time.Second || answered < 4500 {
			t.Errorf("%d were answered, and all took %v", answered, took)
		}
		if a.say("PING").expect("+PONG"); ran.Load() != answered {
			t.Errorf("%d have run, and %d were answered", ran.Load(), answered)
		}
	})
}
