package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// banEnds sets a ban at one node and reads it at all. It fails if a read that ended
// before the ban's time missed it, or one that began a second after its time saw it.
// The stall that it returns is how long the ban was still seen.
func banEnds(c *trial, at *Node) Figures {
	const length, early = 2 * time.Second, 250 * ms // the second is for clocks that differ
	due := c.Now() + length
	if r := at.Send(fmt.Sprint("SET k:ban x PX ", length.Milliseconds())).Wait(); !r.OK() {
		c.Failf("%v", r)
	}
	var late time.Duration
	for c.Now() < due+1500*ms {
		for _, n := range c.Nodes() {
			n.Send("EXISTS k:ban").Then(func(r *Request) {
				if r.Reply == ":1\r\n" {
					late = max(late, time.Duration(r.Call)-due)
				} else if time.Duration(r.Return) < due-early {
					c.Failf("the ban ended early: %v", r)
				}
			})
		}
		c.Run(10 * ms)
	}
	c.load.Stop()
	c.atMost("the ban's overrun", late, time.Second)
	return Figures{Stall: late}
}

func TestATimedBanEndsInTime(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, geography := range []string{"kestrel", "wide", "far"} {
		t.Run(geography, func(t *testing.T) {
			runTrials(t, Options{Voters: 5, Geography: geography}, func(c *trial) Figures { return banEnds(c, c.aResponder()) })
		})
	}
}

func TestOneWrongClockMovesNoBan(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, victim := range map[string]func(*trial) *Node{"leader": (*trial).theLeader, "origin": (*trial).aResponder} {
		for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(name, wrong), func(t *testing.T) {
				runTrials(t, Options{Voters: 5, Geography: "kestrel"}, func(c *trial) Figures {
					victim(c).SetWallError(wrong)
					return banEnds(c, c.aResponder())
				})
			})
		}
	}
}

// banLasts sets a ban of 30 s at a node, and fails if it has ended 28 s later, or lasts over 31.
func banLasts(slow *Node) {
	w := slow.world
	for !slow.Send("SET ban cheating PX 30000").Wait().OK() {
		w.Run(ms)
	}
	w.Run(28 * time.Second)
	w.Leader().mustSeeBan(true)
	w.Run(3 * time.Second)
	w.Leader().mustSeeBan(false)
}

// restartSlow restarts a node that does not lead, with its clock a minute behind.
func restartSlow(w *World) *Node {
	slow := w.Others(w.Leader())[0]
	slow.SetWallError(-time.Minute)
	slow.restart()
	return slow
}

func TestARestartedNodeDatesNoBanByItsOwnClock(t *testing.T) {
	takesLong(t)
	t.Run("measures first", func(t *testing.T) { banAfterRestart(t, 0) })
	t.Run("joins first", func(t *testing.T) { banAfterRestart(t, 700*ms) })
}

// Grants carry the voters' clocks, so a node that gets none cannot measure them.
func banAfterRestart(t *testing.T, withoutGrants time.Duration) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		slow := restartSlow(w)
		w.After(withoutGrants, w.Intercept(func(from, to *Node, message *wire.Message) (bool, time.Duration) {
			_, isGrant := message.Body.(*wire.Grant)
			return isGrant && to == slow && from != slow, 0
		}))
		banLasts(slow)
	})
}

func TestASlowClockDatesNoBanWhileItIsUncompared(t *testing.T) {
	t.Parallel()
	t.Run("late_grants", func(t *testing.T) {
		scenario(t, Options{Geography: "kestrel"}, func(w *World) {
			slow := restartSlow(w)
			w.After(1500*ms, w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
				_, isGrant := m.Body.(*wire.Grant)
				return isGrant && to == slow, 0
			}))
			banLasts(slow)
		})
	})
	t.Run("reader_of_one_voter", func(t *testing.T) {
		scenario(t, even(1, 1, replica.Tuning{}), func(w *World) { banLasts(restartSlow(w)) })
	})
}

// With one voter of three gone, two clocks that differ cannot tell which of them is right.
func TestNoBanEndsEarlyWhileTheClocksCannotBeSettled(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, wrong := range map[string]time.Duration{"slow": -time.Minute, "fast": time.Hour} {
		t.Run(name+"_origin", func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				_, others := w.cast()
				others[1].Crash()
				others[0].SetWallError(wrong)
				w.Run(15 * time.Second)
				others[0].set("plain", "v")
				w.After(2*time.Second, others[1].Start)
				banLasts(others[0])
			})
		})
	}
	t.Run("fast_leader", func(t *testing.T) {
		scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
			leader, others := w.cast()
			leader.Send("SET ban cheating PX 20000").Wait()
			others[1].Crash()
			leader.SetWallError(time.Hour)
			w.Run(15 * time.Second)
			others[0].mustSeeBan(true)
			others[1].Start()
			w.Run(6 * time.Second)
			others[0].mustSeeBan(false)
		})
	})
	t.Run("after_recovery", func(t *testing.T) {
		scenario(t, even(7, 0, replica.Tuning{}), func(w *World) {
			w.cast()
			bare, absent := w.Nodes()[:4], w.Nodes()[4:]
			bare[0].SetWallError(-time.Minute)
			bare[1].SetWallError(-time.Minute)
			for _, n := range w.Nodes() {
				n.Crash()
			}
			for _, n := range bare {
				n.Start()
			}
			w.Run(4 * time.Second)
			bare[0].Recover().Must()
			for _, n := range absent {
				w.After(4*time.Second, n.Start)
			}
			banLasts(bare[0])
		})
	})
}

// A queue on the way in makes every other clock seem behind, by half of the wait. Behind
// one of over a second the node cannot tell the time, and must refuse the ban.
func TestAQueueMovesNoBan(t *testing.T) {
	for queue, taken := range map[time.Duration]bool{900 * ms: true, 1100 * ms: false, 2 * time.Second: false} {
		t.Run(queue.String(), func(t *testing.T) {
			scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
				_, others := w.cast()
				others[2].Inbound().Slow(queue)
				w.Run(5 * time.Second)
				ban := others[2].Send("SET ban cheating PX 6000")
				w.Run(5850 * ms)
				if refused := ban.Outcome == history.Refused; refused == taken {
					w.Failf("wrong answer: behind a queue of %v: %v", queue, ban)
				}
				others[0].mustSeeBan(taken)
			})
		})
	}
}

// What a node measured before a long cut has since drifted with its own monotonic clock.
func TestOldMeasurementsDateNoBan(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		_, others := w.cast()
		others[0].SetDrift(-0.01)
		others[0].Links().Cut(Drop)
		w.Run(100 * time.Second)
		w.Heal()
		for !others[0].Send("SET ban cheating PX 5000").Wait().OK() {
			w.Run(ms)
		}
		w.Run(4500 * ms)
		others[1].mustSeeBan(true)
	})
}

// The same goes for what it knew before a long pause, when requests come ahead of its next beat.
func TestAWokenNodeDatesNoBanByWhatItKnewBefore(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		_, others := w.cast()
		others[0].SetDrift(-0.01)
		others[0].Pause()
		w.Run(100 * time.Second)
		others[0].Send("SET ban cheating PX 5000")
		others[0].Wake()
		w.Run(time.Second)
		taken := others[1].Send("EXISTS ban").Wait().Reply == ":1\r\n"
		w.Run(3500 * ms)
		others[1].mustSeeBan(taken)
	})
}

// The answers that a node finds on waking took as long as its pause, and say little about the time.
func TestAWokenNodeDoesNotTrustItsSlowClock(t *testing.T) {
	for pause := 9700 * ms; pause < 10300*ms; pause += 50 * ms {
		t.Run(pause.String(), func(t *testing.T) {
			scenario(t, Options{Voters: 3, RoundTrip: 200 * ms}, func(w *World) {
				_, others := w.cast()
				others[0].SetWallError(-5 * time.Second)
				w.Run(time.Second)
				others[0].Pause()
				w.Run(pause)
				others[0].Wake()
				for i := range 40 {
					others[0].Send(fmt.Sprint("SET ban", i, " cheating PX 4000"))
					w.Run(10 * ms)
				}
				w.Run(2 * time.Second)
				for _, r := range w.requests {
					if r.OK() && r.Args[0] == "SET" && others[1].get(r.Args[1]).Reply == "$-1\r\n" {
						w.Failf("wrong answer: the ban has ended already: %v", r)
					}
				}
			})
		})
	}
}

func (n *Node) mustSeeBan(want bool) {
	if r := n.Send("EXISTS ban").Wait(); !r.OK() || (r.Reply == ":1\r\n") != want {
		n.world.Failf("wrong answer: the ban should be there (%v): %v", want, r)
	}
}
