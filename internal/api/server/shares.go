package server

import (
	"errors"
	"sync/atomic"

	"github.com/perchdb/perch/internal/data/kv"
)

var errTooManyClients = errors.New("ERR max number of clients reached")

// A share is what one user holds of a node's client port.
//
// Whatever connections compete for is divided by user, since a user can open as many
// connections as it likes. Places, memory and running scans can be held for long, so
// part of each is kept from any one user. Turns on a processor end soon, so one user may have
// them all, and they go to the user who has had the least: see package fair.
//
// A connection is charged to the first user who logs in on it. Until then, and in a cluster
// without users, it has the anonymous share.
type share struct {
	name      string
	buffered  *budget
	overdraft atomic.Int64 // of its mailboxes

	connections int // under the server's mutex

	scans    scanTurns
	cursors  kv.Cursors // so that nobody can push out another's
	barriers barriers
	held     heldRate

	fetchRoom fetchRoom
}

// newShare returns one that may take all that the server has.
func (s *Server) newShare(name string) *share {
	return &share{
		name:     name,
		buffered: &budget{limit: s.buffered.limit, parent: s.buffered},
		scans:    newScanTurns(1),

		fetchRoom: s.newFetchRoom(),
	}
}

// shareOf needs the server's mutex.
func (s *Server) shareOf(user string) *share {
	if known := s.shares[user]; known != nil {
		return known
	}
	sh := s.newShare(user)
	if s.users > 1 {
		sh.buffered.limit -= sh.buffered.limit / 4 // even on the smallest node, that leaves room for the largest value
		sh.scans = newScanTurns(2)
	}
	if s.commonMemory != nil {
		sh.buffered.parent = s.commonMemory
		if len(s.shares) < s.firstUsers { // Memory was kept only for so many.
			sh.buffered.kept = s.keptMemory()
		}
	}
	s.shares[user] = sh
	return sh
}

// maxPlaces returns how many connections one user can have.
func (s *Server) maxPlaces() int {
	places := s.options.MaxConnections
	if s.users <= 1 {
		return places
	}
	// The eighth that is kept is split among all the others, and most of them may be idle.
	// So one user must also leave enough for any other to reach an eighth.
	eighth := places / 8
	keptForOthers := max(eighth, s.keptPlaces()*(s.users-1))
	return places - keptForOthers - max(eighth-s.keptPlaces(), 0)
}

// recountPlaces follows a change in the number of users.
func (s *Server) recountPlaces() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.users = s.options.Users.Count()
	s.commonPlaces = 0
	for _, sh := range s.shares {
		s.commonPlaces += max(sh.connections-s.keptPlaces(), 0)
	}
}

// charge makes a connection use a share's memory. It must hold none yet.
func (c *conn) charge(sh *share) {
	c.share = sh
	c.input.budget = sh.buffered
	c.mail.share = sh
}

// keptMemory returns the bytes that each of several users can have whatever the others do.
//
// The other users' parts come out of the quarter that is kept from any one. Most of them may be
// idle, so the parts must leave enough of that quarter for any one of them to reach an eighth.
func (s *Server) keptMemory() int64 {
	others := int64(s.firstUsers - 1)
	if others == 1 {
		return s.buffered.limit / 4
	}
	return s.buffered.limit / 8 / (others - 1)
}

// keptPlaces returns how many connections each user can have whatever the others do. Together
// they are the eighth that is kept from any one user, or one each if that is more and there is room.
func (s *Server) keptPlaces() int {
	users := s.users
	places := s.options.MaxConnections
	if users <= 1 || users > places/2 {
		return 0
	}
	return max(places/8/(users-1), 1)
}

// hasPlaceFor needs the server's mutex.
func (s *Server) hasPlaceFor(sh *share) bool {
	kept := s.keptPlaces()
	if sh.connections < kept {
		return true
	}
	common := s.options.MaxConnections - kept*s.users
	return s.commonPlaces < common && sh.connections < s.maxPlaces()
}

// takePlace moves a connection from the lobby to one of a user's places. A stranger has
// no pending command and no large one, so no memory has to move with it.
func (c *conn) takePlace(user string) error {
	s := c.server
	if c.share != s.anonymous {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	sh := s.shareOf(user)
	if !s.hasPlaceFor(sh) {
		s.closed.Rejected++
		return errTooManyClients
	}
	if sh.connections >= s.keptPlaces() {
		s.commonPlaces++
	}
	sh.connections++
	c.charge(sh)
	if c.stay != nil {
		c.stay.Leave()
	}
	return nil
}

// leavePlace needs the server's mutex.
func (c *conn) leavePlace() {
	if c.share != c.server.anonymous {
		c.share.connections--
		if c.share.connections >= c.server.keptPlaces() {
			c.server.commonPlaces--
		}
	}
	if c.stay != nil {
		c.stay.Close()
	}
}

// bufferedBytes needs the server's mutex.
func (s *Server) bufferedBytes() int64 {
	bytes := s.anonymous.buffered.used.Load()
	for _, sh := range s.shares {
		bytes += sh.buffered.used.Load()
	}
	return bytes
}

// inTurn is for a local command whose work or reply can be large.
func inTurn(run func(*conn, [][]byte)) func(*conn, [][]byte) {
	return func(c *conn, args [][]byte) { c.build(func(*builder) { run(c, args) }) }
}
