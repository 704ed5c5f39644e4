package server

import (
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/version"
)

// Below version.ClosedTime no closing ends a key (R33), so a command that meets a due key ends it by way of the log. It may do so
// only by the time that its node vouches for. Where the voters are far, that lags behind the node's clock, which TIME tells.
// So a command whose key is due by the one and not by the other waits for the difference, and is dated again when it leaves.

// maxVouchingWait ends that wait.
const maxVouchingWait = time.Second

// awaitVouching may make a command that has just become pending Unready, until it comes back by the mailbox.
func (c *conn) awaitVouching(p *pending, args [][]byte) (waits bool) {
	o := &c.server.options
	if p.date.wall == p.date.vouched || o.Machine.Level() >= version.ClosedTime {
		return false
	}
	deadline := kv.LastDeadline(o.State, p.command.Keys.Of(args), o.date(p.date.at).Wall)
	if deadline <= p.date.vouched {
		return false
	}
	var look func()
	look = func() {
		now := o.Backend.Now()
		wait := min(deadline-o.Backend.Status().Suspect(now).Wall, p.date.at.Mono+maxVouchingWait-now.Mono)
		if wait <= 0 || c.alive.Err() != nil {
			c.mail.post(p)
			return
		}
		time.AfterFunc(max(wait, time.Millisecond), look)
	}
	p.Unready, p.awaitsVouching = true, true
	look()
	return true
}
