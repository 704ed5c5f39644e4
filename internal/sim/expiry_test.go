package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/wire"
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
	for _, geography := range []string{"kestrel", "wide", "far"} {
		t.Run(geography, func(t *testing.T) {
			runTrials(t, Options{Voters: 5, Geography: geography}, func(c *trial) Figures { return banEnds(c, c.aResponder()) })
		})
	}
}

func TestOneWrongClockMovesNoBan(t *testing.T) {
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

// banLasts sets a ban of 30 s at a node, and fails if it has ended 2 s later.
func banLasts(slow *Node) {
	w := slow.world
	for !slow.Send("SET ban cheating PX 30000").Wait().OK() {
		w.Run(ms)
	}
	w.Run(2 * time.Second)
	if r := w.Leader().Send("EXISTS ban").Wait(); r.Reply != ":1\r\n" {
		w.Failf("wrong answer: the ban has ended already: %v", r)
	}
}

// restartSlow restarts a node that does not lead, with its clock a minute behind.
func restartSlow(w *World) *Node {
	slow := w.Others(w.Leader())[0]
	slow.SetWallError(-time.Minute)
	slow.restart()
	return slow
}

func TestARestartedNodeDatesNoBanByItsOwnClock(t *testing.T) {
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
