package edge

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
)

// Their replies are so small that all would fit in its outbox.
func TestAClientThatReadsNoPopsIsNotReadForEver(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		var pops atomic.Int64
		h.hook(func(args []string, run func() string) string {
			if slices.Contains(args, "LPOP") {
				pops.Add(1)
				return "$40\r\n" + strings.Repeat("j", 40) + "\r\n"
			}
			return agreeToAll(args, run)
		})
		a := h.dial()
		go a.Write([]byte(strings.Repeat("LPOP q\r\n", 2*maxUndelivered))) //nolint:errcheck // It is cut short.
		time.Sleep(2 * time.Second)
		const inKernelAndFlight = 150_000
		if count := pops.Load(); count < maxUndelivered || count > maxUndelivered+inKernelAndFlight {
			t.Errorf("%d pops have run", count)
		}
	})
}
