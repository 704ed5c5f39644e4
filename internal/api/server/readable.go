package server

import "github.com/perchdb/perch/internal/api/resp"

// clientReadable lists the prefixes that the connection's user may read. A node leaves out the
// notifications of other keys, so an edge must not take a listener on to a node where there are fewer.
func clientReadable(c *conn, _ [][]byte) {
	prefixes := []string{""}
	if c.user != nil {
		prefixes = c.user.Latest().Readable()
	}
	c.out = resp.AppendArray(c.out, len(prefixes))
	for _, prefix := range prefixes {
		c.out = resp.AppendBulk(c.out, prefix)
	}
}

// leaveIfFeed is for a listener whose user may read more keys. An edge's client may have read those at another node
// already, and has heard nothing of their changes. The edge invalidates all keys when it loses this connection.
func (c *conn) leaveIfFeed() {
	c.mu.Lock()
	isOfAnEdge := c.order.IsStrict()
	c.mu.Unlock()
	if isOfAnEdge {
		c.sever()
	}
}
