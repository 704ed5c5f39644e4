package client

import (
	"errors"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

// A read from "$" becomes such a read too.
func TestABlockedReadDoesNotTakeItsPositionToAnotherLog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		cluster.Log.Store(&prod)
		cluster.RecoverAt("7")
		_, err := connect(t, cluster, Options{}).Do(t.Context(), "XREAD", "BLOCK", "0", "STREAMS", "perch:log", "7")
		if !errors.Is(err, errLogChanged) {
			t.Errorf("it got %v", err)
		}
	})
}
