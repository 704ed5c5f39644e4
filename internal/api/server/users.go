package server

import (
	"time"

	"github.com/perchdb/perch/internal/sys/access"
)

// followUser brings the connection's rights up to date. It reports false if its password or its user is gone.
func (c *conn) followUser() (isLoggedIn bool) {
	if c.pass == nil {
		return false
	}
	user := c.pass.User()
	if user == nil {
		c.ending = true
		return false
	}
	if user != c.user && c.multi.IsOpen() && !user.HasRightsOf(c.user) {
		c.multi.Spoil() // Its steps were allowed by the old rights.
	}
	c.user = user
	return true
}

// UsersChanged follows access.Users.Replace.
//
// Each command is judged by its user's rights on arrival and after any wait, and each message as it is handed out. So this
// only ends the connections that would otherwise stay, or wait, by a right that they have lost.
func (s *Server) UsersChanged(changes []access.Change) {
	s.recountPlaces()
	lostReads, gainedReads := map[string]bool{}, map[string]bool{}
	for _, change := range changes {
		lostReads[change.Name] = change.LostReads
		gainedReads[change.Name] = change.GainedReads
		if change.LostReads {
			s.options.Lender.Revoke(change.Name)
		}
	}
	for _, c := range s.connections(func(Client) bool { return true }) {
		pass := c.badge.pass.Load()
		if pass == nil {
			continue
		}
		switch revoked := pass.User() == nil; {
		case !revoked && !lostReads[pass.Name()]:
			if gainedReads[pass.Name()] && c.badge.listens.Load() {
				go c.leaveIfFeed()
			}
		case c.badge.listens.Load(): // Its client would keep values whose changes it no longer hears of.
			c.sever()
		case revoked:
			go c.leave(true)
			time.AfterFunc(killGrace, c.sever)
		default:
			go c.leaveIfWaiting()
		}
	}
}

// leaveIfWaiting ends a connection that may have a blocked command, whose reply would show later writes.
func (c *conn) leaveIfWaiting() {
	if c.mayBeBlocked() {
		c.leave(true)
	}
}

func (c *conn) mayBeBlocked() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.blocking > 0
}

// sever ends a connection without the replies that it is owed. It does not wait.
func (c *conn) sever() {
	go func() {
		_ = c.socket.SetDeadline(past) // This ends a write that holds the lock. If the socket is closed, so much the better.
		c.dismiss()
		c.abandon()
	}()
}
