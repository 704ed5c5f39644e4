package edge

import (
	"slices"
	"strings"
	"testing"
)

func TestRepliesToWritesAreNotDroppedForWantOfMemory(t *testing.T) {
	t.Parallel()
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
}
