package client

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/logid"
)

// The second node was frozen while the cluster recovered from old disks, and still has its connection.
func TestANodeThatARecoveryLeftBehindGivesNoTick(t *testing.T) {
	c := &Client{opts: Options{Addrs: []string{"a", "b"}, Bond: new(Bond)}}
	recovered := prod
	recovered.Era++
	for i, id := range []logid.ID{recovered, prod} {
		cn := newConn(c, c.opts.Addrs[i], nil)
		c.allConns.Store(new(append(c.conns(), cn)))
		cn.up.Store(true)
		cn.claim.Store(&logid.Claim{ID: id, IsLeased: id == recovered})
		_, _ = cn.judge(cn.claim.Load()) // Only the choice matters.
	}
	c.conns()[0].noteTick("10")
	c.conns()[1].noteTick("500")
	if tick, _ := c.KnownTick(); tick != 10 {
		t.Errorf("its writes state the tick %d, which the log has not reached", tick)
	}
}
