package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/master"
)

// withMasters plays a script once the clients write at their region's own node.
func withMasters(t *testing.T, script func(s *masterStage, home *Node)) {
	playSeeds(t, effort(2, 6, 20), Options{Voters: 3, RoundTrip: 80 * ms}, func(w *World) {
		s := newMasterStage(w)
		s.addClient(true, false)
		s.addClient(false, false)
		s.awaitWritesAt(w.nodes[0])
		script(s, w.nodes[0])
	})
}

func (s *masterStage) awaitWritesAt(n *Node) {
	s.Await("all clients are at "+n.String(), 20*time.Second, func() bool {
		return s.master() == n && all(s.clients, func(c *stockClient) bool {
			return all(c.callers, func(c *stockCaller) bool { return c.conn != nil && c.conn.host.node == n })
		})
	})
	before := s.answered
	s.Await("they write", 20*time.Second, func() bool { return s.answered > before+30 })
}

// awaitSuccessor fails unless the seat passes within a limit.
func (s *masterStage) awaitSuccessor(of *Node, limit time.Duration) *Node {
	began := s.now
	s.Await("another node is named", time.Minute, func() bool { return s.master() != nil && s.master() != of })
	if took := s.now - began; took > limit {
		s.Failf("too slow: the successor of %s was named after %v", of, took)
	}
	return s.master()
}

func (s *masterStage) stop(n *Node) {
	h := s.host(n)
	h.stopping = true
	s.Until(10*time.Second, func() bool { return h.reading.Record.Seat(s.region).Node != n.Name })
	s.Run(time.Second)
}

func TestR22AStopAndAHandBackRepeatNoWrite(t *testing.T) {
	withMasters(t, func(s *masterStage, home *Node) {
		s.host(home).stopping = true
		s.awaitWritesAt(s.awaitSuccessor(home, 5500*ms))
		s.host(home).stopping = false
		s.sendingHome = true
		s.awaitWritesAt(home)
	})
}

// Connections that close are safe whatever their client hears.
func TestR22AStopRepeatsNoWriteOfAClientThatStallsAndHearsNothing(t *testing.T) {
	withMasters(t, func(s *masterStage, home *Node) {
		s.writeTime = 600 * ms
		s.addClient(false, true)
		s.awaitWritesAt(home)
		s.stop(home)
		s.awaitWritesAt(s.nodes[1])
	})
}

// With no client to wait for, only ClosingTime keeps an old answer from arriving behind the news.
func TestR22NoAnswerWithTheOldMasterArrivesBehindTheNews(t *testing.T) {
	playSeeds(t, effort(6, 12, 20), Options{Voters: 3, RoundTrip: 10 * ms}, func(w *World) {
		s := newMasterStage(w)
		s.hosts[w.nodes[1]].keeper.Activate()
		w.Await("a master is named", time.Minute, func() bool { return s.master() != nil })
		w.Run(time.Second)
		s.stall = 0
		for range 8 {
			s.addClient(false, false)
		}
		w.Run(10 * ms)
		s.stop(w.nodes[0])
		s.awaitWritesAt(w.nodes[1])
	})
}

func TestR22ACutOffMasterRepeatsNoWrite(t *testing.T) {
	for name, links := range map[string]func(*Node) Links{"both ways": (*Node).Links, "mute": (*Node).Outbound, "deaf": (*Node).Inbound} {
		t.Run(name, func(t *testing.T) {
			withMasters(t, func(s *masterStage, home *Node) {
				links(home).Cut(Drop)
				successor := s.awaitSuccessor(home, 8*time.Second)
				s.awaitWritesAt(successor)
				links(home).Mend()
				s.Run(5 * time.Second)
				s.awaitWritesAt(successor)
			})
		})
	}
}

// Its sentinel cannot tell them of the successor, so it must close their connections.
func TestR22ACutOffMasterSendsItsClientsAway(t *testing.T) {
	withMasters(t, func(s *masterStage, home *Node) {
		home.Links().Cut(Drop)
		conn := &stockConn{host: s.host(home), caller: &stockCaller{stockClient: s.clients[0]}}
		conn.host.conns = append(conn.host.conns, conn)
		s.Await("an idle connection is closed", 6*time.Second, func() bool { return conn.closed })
	})
}

// The leader's belief is only advice. Here it is wrong, and the master's answers to it come too late.
func TestR22AMasterThatIsWronglyGivenUpRepeatsNoWrite(t *testing.T) {
	withMasters(t, func(s *masterStage, home *Node) {
		if leader := s.AwaitLeader(); leader == home {
			leader.MoveLeader(s.nodes[1]).Must()
		}
		s.addClient(false, true)
		s.awaitWritesAt(home)
		s.host(home).proposalDelay = time.Minute
		s.slander = true
		successor := s.awaitSuccessor(home, 8*time.Second)
		s.slander = false
		s.awaitWritesAt(successor)
	})
}

// The node wakes with the connections of a client that has not heard yet.
func TestR22AWokenMasterThatWasReplacedStartsNoWrite(t *testing.T) {
	withMasters(t, func(s *masterStage, home *Node) {
		home.Pause()
		s.awaitWritesAt(s.awaitSuccessor(home, 8*time.Second))
		late := &stockClient{masterStage: s, believed: home}
		caller := &stockCaller{stockClient: late, pipeline: &stockPipeline{}}
		late.callers = append(late.callers, caller)
		caller.dial(home)
		home.Wake()
		s.Run(3 * time.Second)
		s.Until(time.Second, func() bool { return caller.pipeline != nil && caller.pipeline.ranAt != nil })
		late.believe(s.master())
		s.Run(3 * time.Second)
	})
}

func TestR22AShortFreezeMovesNoMaster(t *testing.T) {
	for _, frozen := range []time.Duration{3 * time.Second, 4800 * ms} {
		t.Run(frozen.String(), func(t *testing.T) {
			withMasters(t, func(s *masterStage, home *Node) {
				home.Pause()
				s.Run(frozen)
				home.Wake()
				s.Run(8 * time.Second)
				if s.hangUps > 0 || s.master() != home {
					s.Failf("too soon: after a freeze of %v, the master is %s", frozen, s.master())
				}
			})
		})
	}
}

func TestR22ALostMajorityMovesNoMaster(t *testing.T) {
	withMasters(t, func(s *masterStage, home *Node) {
		s.Links().Cut(Drop)
		s.Run(10 * time.Second)
		if named := s.master(); named != nil {
			s.Failf("wrong answer: a sentinel that is cut off names %s", named)
		}
		s.Links().Mend()
		s.awaitWritesAt(home)
		if s.hangUps > 0 {
			s.Failf("too soon: clients heard of another master")
		}
	})
}

func TestR22ADeadMasterIsReplacedSoon(t *testing.T) {
	withMasters(t, func(s *masterStage, home *Node) {
		s.lateAnswer = 0
		s.Run(time.Second)
		home.Crash()
		s.awaitWritesAt(s.awaitSuccessor(home, 2*time.Second))
	})
}

// The entry that names the successor is late, and the master meanwhile finds that there is none.
func TestR22AHandBackThatIsCalledOffRepeatsNoWrite(t *testing.T) {
	withMasters(t, func(s *masterStage, home *Node) {
		s.stop(home)
		standIn := s.host(s.nodes[1])
		s.awaitWritesAt(standIn.node)
		s.host(home).stopping = false
		s.sendingHome = true
		s.Await("the seat is closing", time.Minute, func() bool { return standIn.reading.Record.Seat(s.region).State == master.Closing })
		standIn.proposalDelay = 1500 * ms
		s.Await("it has proposed", time.Minute, func() bool { return standIn.closing })
		s.noSuccessor = true
		s.Run(5 * time.Second)
		s.noSuccessor = false
		s.Run(20 * time.Second)
		s.awaitWritesAt(home)
	})
}

func TestR22ASentinelThatFreezesInAHandBackRepeatsNoWrite(t *testing.T) {
	withMasters(t, func(s *masterStage, home *Node) {
		s.stop(home)
		standIn, listenedTo := s.host(s.nodes[1]), s.host(s.nodes[2])
		s.awaitWritesAt(standIn.node)
		s.addClient(false, false)
		listener := s.clients[len(s.clients)-1]
		s.awaitWritesAt(standIn.node)
		listener.sentinel, listener.subscribedAt, listener.settled = listenedTo, listenedTo.now(), true
		s.host(home).stopping = false
		s.sendingHome = true
		s.Await("the successor is proposed", time.Minute, func() bool { return standIn.closing })
		listenedTo.node.Pause()
		s.Run(2800 * ms)
		listenedTo.node.Wake()
		s.awaitWritesAt(home)
	})
}

// Cuts of any shape come and go, and so do stops. The leader's advice may be wrong meanwhile.
func TestR22NoCutsRepeatAWrite(t *testing.T) {
	playSeeds(t, effort(4, 30, 100), Options{Voters: 5}, func(w *World) {
		s := newMasterStage(w)
		s.addClient(true, true)
		s.addClient(false, false)
		s.addClient(false, true)
		w.Await("a master is named", time.Minute, func() bool { return s.master() != nil })
		for range 8 {
			victim := pick(w, w.nodes...)
			if named := s.master(); named != nil && w.chance(0.6) {
				victim = named
			}
			s.slander = w.chance(0.2)
			switch w.rand.IntN(6) {
			case 0:
				w.Links().Mend()
			case 1:
				split(w.nodes[:2], w.nodes[2:]).Cut(pick(w, Drop, Hold))
			case 2:
				h := s.host(victim)
				h.stopping = true
				w.After(w.between(time.Second, 8*time.Second), func() { h.stopping = false })
			default:
				pick(w, victim.Links(), victim.Outbound(), victim.Inbound()).Cut(pick(w, Drop, Hold))
			}
			w.Run(w.between(100*ms, 7*time.Second))
			if w.chance(0.6) {
				w.Links().Mend()
			}
		}
		s.slander = false
		w.Links().Mend()
		w.Run(20 * time.Second)
		w.Await("a master is named", time.Minute, func() bool { return s.master() != nil })
		s.awaitWritesAt(s.master())
	})
}
