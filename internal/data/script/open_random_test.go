package script

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestARandomNumberIsWithinItsBoundsOrRefused(t *testing.T) {
	knownbug.Shows(t, "math-random-clamps-its-bounds", "drew :2147483648", func(t *testing.T) {
		const source = "local ok, n = pcall(math.random, 1e12, 1e12+5) if ok and (n < 1e12 or n > 1e12+5) then return n end"
		if reply, _ := run(t, source, mendedRequest()); reply != "_\r\n" {
			t.Errorf("math.random(1e12, 1e12+5) drew %s", strings.TrimSpace(reply))
		}
	})
}
