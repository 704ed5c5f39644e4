package client

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

func TestABlockingReadThatMovesKeepsItsStart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a", "a")
		cluster.Position.Store(7)
		cluster.LoseABlockedRead()
		reply, err := connect(t, cluster, Options{}).Do(t.Context(), "XREAD", "BLOCK", "0", "STREAMS", "perch:log", "$")
		expect(t, "7")(string(reply.Bytes), err)
	})
}
