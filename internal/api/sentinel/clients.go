package sentinel

import (
	"time"

	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/protocol/profile"
)

const (
	// A connection is closed once it has been in the wrong place for so many sweeps. A client
	// that follows events has left by then.
	sweepInterval = 500 * time.Millisecond
	straySweeps   = 4

	giveUpInterval = 100 * time.Millisecond

	// go-redis 8 sends a write again after 3 s, with or without Sentinel. If a cut heals just then, both copies run.
	beforeTimeOut = profile.AnswerBy + giveUpInterval
)

// clients implements master.Clients on the node's server. It runs under the sentinel's lock.
type clients struct {
	*server.Hold // nil unless they are paused
	sentinel     *Sentinel
}

func (c *clients) Pause(move master.Move) {
	c.sentinel.log.Info("sending Sentinel's clients to another master", "regions", len(move.Since))
	c.Hold = c.sentinel.server.HoldWrites(c.sentinel.unnamed.closeToo(c.sentinel.fateIn(move)))
}

// Resume leaves a stopping node's hold in place, so that a client that dials late starts no write.
func (c *clients) Resume() {
	if !c.sentinel.stopping {
		c.Release()
	}
}

func (c *clients) Evict() {
	c.sentinel.log.Info("closing the connections that write, since Sentinel's clients may have been sent to another master")
	c.sentinel.server.Evict()
}

// fateIn spares the connections that cannot be those of a region that moves: those that name
// another, and those from before any sentinel can have named this node.
func (s *Sentinel) fateIn(move master.Move) func(server.Client) drain.Fate {
	if move.Wish == master.Leave {
		return func(server.Client) drain.Fate { return drain.Closed }
	}
	now := s.record.Now()
	var longest time.Duration
	for _, since := range move.Since {
		longest = max(longest, now-since)
	}
	namedAt := time.Now().Add(-longest)
	record := s.keeper.Reading().Record
	return func(c server.Client) drain.Fate {
		_, moves := move.Since[c.Region]
		switch {
		case moves:
			return drain.Closed
		case record.Seat(c.Region).Term != 0, c.Opened.Before(namedAt):
			return drain.Spared
		}
		return drain.Paused
	}
}

// answerLateWrites keeps a node that may be cut off from leaving a write unanswered until its client sends it again.
func (s *Sentinel) answerLateWrites(reading master.Reading, now time.Duration) {
	limit := master.AnswerWithin
	switch {
	case now-s.gaveUpAt < giveUpInterval:
		return
	case now >= reading.WritesUntil:
	case s.fitness.served && s.fitness.unreadyFor >= master.Validity:
		limit = beforeTimeOut
	default:
		return
	}
	s.gaveUpAt = now
	s.server.GiveUpWrites(limit - giveUpInterval - lookInterval)
}

// A period is an interval of time. The zero one contains nothing.
type period struct{ from, to time.Time }

func (p period) contains(t time.Time) bool { return t.After(p.from) && !t.After(p.to) }

// isDealtWith reports whether the strays that came in the period have been dismissed.
func (p period) isDealtWith(now time.Time) bool {
	return now.Sub(p.to) > straySweeps*sweepInterval+time.Second
}

// dismissStrays closes the connections that belong at another node. Some clients ask a
// sentinel only when they connect, and would otherwise never come home.
func (s *Sentinel) dismissStrays(d *directory, now time.Time) {
	hosting := d.hasGuestReaders()
	if hosting {
		if s.guests.isDealtWith(now) {
			s.guests.from = now.Add(-replicaPatience)
		}
		s.guests.to = now
	}
	if !s.keeper.IsActive() || now.Sub(s.sweptAt) < sweepInterval {
		return
	}
	s.sweptAt = now
	s.server.DismissStrays(func(c server.Client) bool {
		return d.isStray(c, !hosting && s.guests.contains(c.Opened))
	}, straySweeps)
}

// isStray never holds for an unnamed connection to the client port, which may be a plain
// client's. One to the replica port is judged by whether it came with guests that should now be gone.
func (d *directory) isStray(c server.Client, cameWithGuests bool) bool {
	named := d.service(c.Region)
	switch {
	case c.Port == server.ClientPort && named != nil:
		return named.master.node != "" && named.master.node != d.self.node
	case c.Port != server.ReplicaPort:
		return false
	case d.isAbandoned(): // Its lists are guesses, and have this node if no other was serving when it last heard.
		return true
	case named != nil:
		return !named.hasReplica(d.self.node)
	}
	own := d.service(d.self.Region)
	return cameWithGuests || own != nil && !own.hasReplica(d.self.node)
}
