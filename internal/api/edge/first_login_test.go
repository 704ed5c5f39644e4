package edge

import (
	"fmt"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestATokenBehindAnEdgesFirstLoginIsYoung(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		cluster.Tick.Store(firstTick)
		cluster.RefusesInfo.Store(true) // as nodes with users do to the edge's own attempt
		h := startAt(t, cluster, Options{})
		cluster.RefusesInfo.Store(false)
		open := make(chan struct{})
		close(open)
		h.echoWrites(open)
		a := h.dial().say("AUTH game secret; XLEN; ONCE new SET a 1")
		a.expect("+OK", ":0", fmt.Sprint("+ONCE new TICK ", backdated(firstTick)/10)) // A tick or two earlier would do.
	})
}

// A successor keeps away from the port if it has a StartFailure.
func TestANodeThatOnlyAsksForAPasswordDoesNotShowThatAnEdgeCanServe(t *testing.T) {
	for password, fails := range map[string]bool{"": false, "secret": true} {
		bubble.Test(t, func(t *testing.T) {
			cluster := fakeserver.Start(t, "a")
			cluster.RefusesInfo.Store(true)
			if err := startAt(t, cluster, Options{Password: password}).StartFailure(); (err != nil) != fails {
				t.Errorf("with the password %q, the failure is %v", password, err)
			}
		})
	}
}
