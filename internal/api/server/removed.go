package server

import "github.com/perchdb/perch/internal/api/resp"

// clientRemoved lists the names that the log has removed. It needs no login, since it tells a client whom not to give its password.
func clientRemoved(c *conn, _ [][]byte) {
	names := c.server.options.Backend.Status().Retired
	c.out = resp.AppendArray(c.out, len(names))
	for _, name := range names {
		c.out = resp.AppendBulk(c.out, string(name))
	}
}

func (r *request) asksWhoWasRemoved() bool {
	return r.err == nil && r.local != nil && r.local.name == "CLIENT" && len(r.args) == 2 && resp.Is(r.args[1], "REMOVED")
}
