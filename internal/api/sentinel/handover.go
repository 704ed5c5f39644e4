package sentinel

import (
	"context"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// drainTime allows over 3 s for the rest of a pipeline to arrive, and the remainder for its answers and its farewell.
	drainTime = 8 * time.Second

	// Clients get minNotice to act on an announcement, besides two round trips: one for the
	// news to reach them by way of any sentinel, and one for their questions and their goodbye.
	minNotice = settleSlack + 200*time.Millisecond
	maxNotice = 2 * time.Second

	// An answer arrives within lateAnswer if its packet is lost twice nearby, or once on its way across
	// the world. go-redis hears of a new master only that much later, so it is held for longer still.
	lateAnswer    = 700 * time.Millisecond
	goRedisNotice = lateAnswer + settleSlack

	// A connection opens within lateDial if its first packet is lost twice.
	lateDial = 3500 * time.Millisecond

	// A connection that names its region is known to be a Sentinel client's. It is held until
	// this long after the hold began, which leaves a write time to run within its promised 4 s.
	namedHold = 2500 * time.Millisecond

	// If such a connection's library acts on announcements, it is sure to hang up, and a write that ran meanwhile
	// would be sent again. So it is held for as long as a stopping node stays, even if its writes are refused.
	followerNotice = lingerTime

	// lingerTime outlasts the 5 s by which Lettuce delays its reaction to an event.
	lingerTime = 6500 * time.Millisecond

	// A connection is closed once it has been in the wrong place for so many sweeps. A client
	// that follows events has left by then.
	sweepInterval = 500 * time.Millisecond
	straySweeps   = 4
)

// handOver lets writers go so that none of their writes applies twice:
//
//  1. Hold their new pipelines of writes, and answer all of those that have begun.
//  2. Announce the change. Clients that follow events now hang up.
//  3. Hold on until they have had time to.
//  4. Drop the held writes of those that have hung up, and run the rest.
//
// go-redis without a name may be a plain client, or one that has yet to act on the announcement. So in step 4
// its connections are closed in place of writing. The first kind comes back, and the second asks a sentinel.
//
// go-redis 8 hangs up at once, but a late answer may bring it back until the next one sends it away. So its hold
// lasts even if none is connected. It may be any client that spells in lower case, so the hold must make no write too
// late to run. After a long drain it therefore lasts in full only for the connections that opened late.
func (s *Sentinel) handOver(affected func(server.Client) bool, announce func()) {
	began := time.Now()
	all := s.server.HoldWrites(affected)
	isNamed := func(c server.Client) bool { return c.Region != "" && affected(c) }
	named := s.server.HoldWrites(isNamed)
	isFollower := func(c server.Client) bool { return c.Follows && isNamed(c) }
	defer s.server.HoldWrites(isFollower).Release()
	mayFollow := func(c server.Client) bool { return c.GoRedis && affected(c) && !isFollower(c) }
	unsure := s.server.HoldWrites(mayFollow)
	mayReturn := func(c server.Client) bool { return c.OldGoRedis && affected(c) }
	old := s.server.HoldWrites(mayReturn)
	ctx, cancel := context.WithTimeout(s.life, drainTime)
	defer cancel()
	all.Drain(ctx)

	s.change(announce)
	announced := time.Now()
	gone := announced.Add(min(lateAnswer+s.notice(), namedHold))
	returned := s.server.HoldWrites(func(c server.Client) bool { return mayReturn(c) && c.Opened.After(gone.Add(-namedHold)) })
	s.waitForClients(s.notice(), affected)
	all.Release()
	s.waitForClients(goRedisNotice-time.Since(announced), mayFollow)
	if s.hasAlternative() {
		s.server.BarWrites(mayFollow, followerNotice-time.Since(announced))
	}
	unsure.Release()
	s.wait(min(time.Until(gone), namedHold-time.Since(began)))
	old.Release()
	s.waitForClients(namedHold-time.Since(began), isNamed)
	named.Release()
	s.wait(time.Until(gone))
	returned.Release()
	s.waitForClients(followerNotice-time.Since(announced), isFollower)
}

// mayLeaveUnannounced reports whether a sentinel may soon send a client elsewhere with no handover by this node.
// The client would resend its writes in flight, so none may start. A handover needs a claim that the others hear:
//
//   - They replace a node that they do not hear after masterPatience, although its clients may still reach it.
//   - While a region has no claimant, each sentinel names its best guess, and changes that as nodes come back.
//     Once things are steady, a client that comes without a claim is only a stray, or just ahead of the claim.
//   - A sentinel that is cut off may name this node for as long as the cut lasts, and corrects that guessTime after its return.
func (s *Sentinel) mayLeaveUnannounced(c server.Client) bool {
	d := s.directory.Load()
	if d == nil || !s.inUse.Load() {
		return false
	}
	if d.mute {
		return true
	}
	unclaimed := c.Follows && d.service(c.Region) != nil && !slices.Contains(d.firmClaims, c.Region)
	if unclaimed && d.rejoined {
		return true
	}
	return unclaimed && time.Now().After(d.steadyUntil)
}

// change publishes the result of an edit at once.
func (s *Sentinel) change(edit func()) {
	s.mu.Lock()
	edit()
	s.mu.Unlock()
	s.look(time.Now())
}

// waitForClients waits, unless clients have nowhere else to go. It ends early once those
// selected have gone, but leaves time for any that were just told to come here.
func (s *Sentinel) waitForClients(limit time.Duration, selected func(server.Client) bool) {
	for began := time.Now(); time.Since(began) < limit && s.hasAlternative(); {
		if time.Since(began) >= minNotice && s.server.CountClients(selected) == 0 {
			return
		}
		if !clock.Sleep(s.life, lookInterval) {
			return
		}
	}
}

// wait is waitForClients without the early end.
func (s *Sentinel) wait(limit time.Duration) {
	for began := time.Now(); time.Since(began) < limit && s.hasAlternative(); {
		if !clock.Sleep(s.life, lookInterval) {
			return
		}
	}
}

func (s *Sentinel) hasAlternative() bool {
	d := s.directory.Load()
	return d != nil && d.alternative
}

func (s *Sentinel) notice() time.Duration {
	d := s.directory.Load()
	if d == nil {
		return 0
	}
	return min(minNotice+2*d.diameter, maxNotice)
}

// yield drops the claim to a region. It spares the connections that cannot be that region's:
// those that name another, and those from before any sentinel can have named this node.
func (s *Sentinel) yield(region string, claimed time.Time) {
	drop := func() { delete(s.claims, region) }
	if !s.inUse.Load() {
		s.change(drop)
		return
	}
	s.handOver(func(c server.Client) bool {
		if c.Port != server.ClientPort {
			return false
		}
		if c.Region != "" && s.directory.Load().service(c.Region) != nil {
			return c.Region == region
		}
		return c.Opened.After(claimed.Add(-masterPatience))
	}, func() {
		drop()
		s.expectLatecomers(time.Now())
	})
}

// expectLatecomers comes with an announcement. go-redis keeps a connection to the old master that opens only after it
// has heard the news. It would close that at the next switch, for which this node holds nothing, and resend its write in flight.
// One with no name cannot be told from a plain client's, so all that open in this time are later closed once, as strays are.
func (s *Sentinel) expectLatecomers(now time.Time) {
	if s.latecomers.isDealtWith(now) {
		s.latecomers.from = now
	}
	s.latecomers.to = now.Add(lateDial)
}

// Withdraw sends all clients elsewhere before the node stops, and serves those that are slow
// to go. If there are no Sentinel clients, it returns at once.
func (s *Sentinel) Withdraw() {
	if s.listing.Load() == nil {
		return
	}
	stop := func() {
		s.stopping = true
		clear(s.claims)
	}
	if !s.inUse.Load() {
		s.change(stop)
		return
	}
	s.log.Info("stopping: sending Sentinel's clients to other nodes")
	var announced time.Time
	s.handOver(func(c server.Client) bool { return c.Port == server.ClientPort }, func() {
		stop()
		announced = time.Now()
	})
	s.waitForClients(lingerTime-time.Since(announced), func(c server.Client) bool { return c.Port != server.SentinelPort })
}

// AwaitYielding returns once a node that is no longer a member has handed over its regions. Its client port
// must stay open until then. Otherwise its peers, which no longer hear it, would name another master at once.
func (s *Sentinel) AwaitYielding() {
	for began := time.Now(); time.Since(began) < masterPatience; {
		listing := s.listing.Load()
		if listing == nil || len(listing.Masters) == 0 || !clock.Sleep(s.life, lookInterval) {
			return
		}
	}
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
func (s *Sentinel) dismissStrays(now time.Time) {
	d := s.directory.Load()
	hosting := d.hasGuestReaders()
	if hosting {
		if s.guests.isDealtWith(now) {
			s.guests.from = now.Add(-replicaPatience)
		}
		s.guests.to = now
	}
	if !s.inUse.Load() || now.Sub(s.sweptAt) < sweepInterval {
		return
	}
	s.sweptAt = now
	s.server.DismissStrays(func(c server.Client) bool {
		return d.isStray(c, !hosting && s.guests.contains(c.Opened)) || s.isLatecomer(c, now)
	}, straySweeps)
}

func (s *Sentinel) isLatecomer(c server.Client, now time.Time) bool {
	unnamed := c.GoRedis && c.Port == server.ClientPort && c.Region == ""
	return unnamed && s.latecomers.contains(c.Opened) && now.After(s.latecomers.to)
}

// isStray never holds for an unnamed connection to the client port, which may be a plain
// client's. One to the replica port is judged by whether it came with guests that should now be gone.
func (d *directory) isStray(c server.Client, cameWithGuests bool) bool {
	named := d.service(c.Region)
	switch {
	case c.Port == server.ClientPort && named != nil:
		return named.master.node != d.self.node
	case c.Port != server.ReplicaPort:
		return false
	case named != nil:
		return !named.hasReplica(d.self.node)
	}
	own := d.service(d.self.Region)
	return cameWithGuests || own != nil && !own.hasReplica(d.self.node)
}
