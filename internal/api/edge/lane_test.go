package edge

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
)

func TestAnIdleClientKeepsNoConnectionToANode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		a := h.dial()
		for range 3 {
			a.say("GET a; GET b; GET c").expect("$-1", "$-1", "$-1")
			h.tidyLines()
			h.tidyLines()
			if h.count(func(c *conn) bool { return c.lane.line != nil }) > 0 {
				t.Fatal("its line is still open")
			}
		}
	})
}
