package sentinel

import (
	"time"

	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/protocol/profile"
)

// unnamedClients knows which libraries follow the sentinels without naming a region.
//
// On the client port, such a client looks just like a plain one of its library. A hand-back that only paused it would
// make it resend a stalled pipeline, or a write that ran before late news arrived. So while a library has such a client
// anywhere, a hand-back closes all of that library's connections that might be guests. Otherwise it leaves them open.
type unnamedClients struct {
	here, anywhere profile.Resender
	countedAt      time.Time
}

// findHere returns the libraries for this node's listing.
func (u *unnamedClients) findHere(s *server.Server, now time.Time) uint32 {
	if now.Sub(u.countedAt) >= sweepInterval {
		u.countedAt = now
		u.here = s.Resenders(func(c server.Client) bool { return c.HearsSentinel && c.Region == "" })
	}
	return uint32(u.here)
}

func (u *unnamedClients) gather(all []*candidate) {
	u.anywhere = 0
	for _, c := range all {
		u.anywhere |= profile.Resender(c.Unnamed)
	}
}

// closeToo takes the fates of a move that begins now. It spares the connections that come when
// no sentinel names this node any longer, so that a plain client can come back at once.
func (u *unnamedClients) closeToo(fateOf func(server.Client) drain.Fate) func(server.Client) drain.Fate {
	libraries, lastGuest := u.anywhere, time.Now().Add(master.ClosingTime)
	return func(c server.Client) drain.Fate {
		fate := fateOf(c)
		if fate == drain.Paused && c.Resender&libraries != 0 && c.Opened.Before(lastGuest) {
			return drain.Closed
		}
		return fate
	}
}
