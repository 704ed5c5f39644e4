package edge

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// Whatever still had such a request would act on another client's command.
func TestARequestIsUsedAgainOnlyIfNothingKeepsIt(t *testing.T) {
	const value, pause = "$1\r\nv\r\n", 10 * time.Millisecond
	for name, c := range map[string]struct {
		script, reply string
		delay         time.Duration
		isReused      bool
	}{
		"a read":           {"GET k", value, 0, true},
		"a write":          {"SET k v", "+OK\r\n", 0, true},
		"an overdue write": {"SET k v", "+OK\r\n", 2 * relay.Timeout, false},
		"a pop":            {"LPOP k", value, 0, false},
		"a blocking move":  {"BLMOVE k l LEFT LEFT 0", value, 0, false},
		"an own step":      {"MULTI; CLIENT ID; EXEC", "-ERR no\r\n", 0, false},
		"a fetched read":   {"GET k; GET {cached}2; PING", value, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				h := startCaching(t, Options{})
				a := h.dial()
				h.awaitHits(a, "GET cached; GET cached", "$-1", "$-1")
				var isFetched atomic.Bool
				h.hook(func(args []string, run func() string) string {
					switch {
					case args[0] == "AWAITKEYS":
						return ":0\r\n"
					case slices.Contains(args, "{cached}2") && !isFetched.Swap(true): // The line answers it instead.
						return fakeserver.Withhold
					case slices.Contains(args, "k"), slices.Contains(args, "EXEC"):
						time.Sleep(pause + c.delay)
						return c.reply
					}
					return run()
				})
				a.say(c.script)
				time.Sleep(pause / 2)
				var last *request // that is no PING
				h.count(func(c *conn) bool {
					for r := range c.order.Started() {
						if r.relayed.Kind != relay.Keyless {
							last = r
						}
					}
					return true
				})
				h.eventually("it has replied", func() bool { return h.count(func(c *conn) bool { return c.pending > 0 }) == 0 })
				if isReused := h.count(func(*conn) bool { return last.conn == nil }) > 0; isReused != c.isReused {
					t.Errorf("used again: %v", isReused)
				}
				time.Sleep(2 * c.delay)
			})
		})
	}
}

func TestAnotherNodeGetsTheStepsThatTheFirstHadAnswered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		var mu sync.Mutex
		var got, want []string
		isRefused := false
		h.hook(func(args []string, run func() string) string {
			mu.Lock()
			defer mu.Unlock()
			switch {
			case args[0] == "SET":
				got = append(got, args[1])
			case slices.Contains(args, "EXEC") && !isRefused:
				got, isRefused = nil, true
				return "-TRYAGAIN not here\r\n"
			}
			return agreeToAll(args, run)
		})
		a := h.dial()
		a.say("MULTI").expect("+OK")
		for i := range 40 {
			want = append(want, strconv.Itoa(100+i))
			a.say("SET " + want[i] + " v").expect("+OK")
		}
		a.say("EXEC").expect("+OK")
		mu.Lock()
		defer mu.Unlock()
		if !slices.Equal(got, want) {
			t.Errorf("the second node got %v", got)
		}
	})
}
