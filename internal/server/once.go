package server

import (
	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/poll"
	"github.com/perchdb/perch/internal/resp"
)

// claimOnce gives an encoded ONCE write its owner and its tick (R16).
//
// The tick is that of the socket's latest read. So the write must come here before the
// connection is read again, and not later, when its turn comes.
func (c *conn) claimOnce(command []byte) []byte {
	kv.SetKnownTick(command, poll.KnownBeforeRead(c.socket))
	return c.owner.Claim(command)
}

// lastTick answers LASTTICK. An old tick is safe to state, so it needs no lease.
func lastTick(c *conn, _ [][]byte) {
	c.out = resp.AppendInt(c.out, int64(c.server.options.Machine.Tick()))
}
