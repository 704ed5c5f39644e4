package edge

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/once"
)

func TestAForbiddenWriteInDoubtIsForfeitedUnderItsOwnPrefix(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		var prefixes sync.Map
		h.hook(func(args []string, run func() string) string {
			if at := slices.Index(args, "SET"); at > 0 {
				if _, isCopy := prefixes.LoadOrStore(strings.Join(args[:at], " "), nil); isCopy {
					return "-NOPERM User game may not\r\n"
				}
				return fakeserver.HangUp
			}
			if _, isKnown := prefixes.Load(strings.TrimSuffix(strings.Join(args, " "), " FORFEIT")); isKnown {
				return "-" + once.Forfeited + "\r\n"
			}
			return run()
		})
		a := h.dial()
		a.say("UNWATCH; SET k 1; PING").expect("", "-NOPERM", "+PONG")
		a.say("UNWATCH; ONCE mine SET k 1; PING").expect("", "-NOPERM", "+PONG")
	})
}

// Each of these commands waits for all before it, and no node ever settles the write.
func TestNoCommandWaitsForAnOverdueWrite(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "SET") {
				return "-UNKNOWN\r\n"
			}
			return run()
		})
		for commands, replies := range map[string][]string{
			"AUTH game secret":       {"-TRYAGAIN"},
			"RESET":                  {"-TRYAGAIN"},
			"MULTI; CLIENT ID; EXEC": {"+OK", "+QUEUED", "-"},

			"CLIENT SETNAME only-watched; WATCH k; MULTI; INCR k; EXEC": {"+OK", "-NOLEASE", "+OK", "+QUEUED", "-EXECABORT"},
		} {
			defer h.dial().say("SET k 1; " + commands).expect(append([]string{"-UNKNOWN"}, replies...)...)
		}
	})
}
