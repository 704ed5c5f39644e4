package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// In these scenarios one clock at a time is wrong, and no key may end early for it.

// mayBeEarly is the error that docs/commands.md allows a lifetime, and a little for right clocks that differ.
const mayBeEarly = 300 * ms

// delayRenewals holds up one way of the exchanges by which a node measures the voters' clocks.
func delayRenewals[B wire.Body](n *Node, by time.Duration) {
	n.world.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		_, isRenew := m.Body.(*wire.Renew)
		if from != to && is[B](m) && (isRenew && from == n || !isRenew && to == n) {
			return false, by
		}
		return false, 0
	})
}

// Through such a queue, the wrong clock looks as likely to be right as any.
func TestAWrongClockBehindAQueueEndsNoBanEarly(t *testing.T) {
	const length = 6 * time.Second
	for _, wrong := range []time.Duration{600 * ms, 1300 * ms} {
		t.Run(fmt.Sprint("slow_origin_", wrong), func(t *testing.T) {
			scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
				_, others := w.cast()
				origin := others[2]
				origin.SetWallError(-wrong)
				delayRenewals[*wire.Grant](origin, 900*ms)
				w.Run(5 * time.Second)
				origin.send("SET", "ban", "cheating", "PX", fmt.Sprint(length.Milliseconds()))
				w.Run(length - mayBeEarly)
				others[0].mustSeeBan(true)
			})
		})
		t.Run(fmt.Sprint("fast_leader_", wrong), func(t *testing.T) {
			scenario(t, even(3, 0, lenient), func(w *World) {
				leader, others := w.cast()
				leader.SetWallError(wrong)
				delayRenewals[*wire.Renew](leader, 900*ms)
				w.Run(5 * time.Second)
				others[0].send("SET", "ban", "cheating", "PX", fmt.Sprint(length.Milliseconds()))
				w.Run(length - mayBeEarly)
				others[0].mustSeeBan(true)
				if w.Leader() != leader {
					w.Failf("the script's leader was replaced")
				}
			})
		})
	}
}

// A deadline that has passed deletes its key at once, so such a command must not be dated late.
func TestADeadlineBehindAQueueHasNotPassedEarly(t *testing.T) {
	for _, wrong := range []time.Duration{0, 1300 * ms} {
		t.Run(wrong.String(), func(t *testing.T) {
			scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
				_, others := w.cast()
				origin := others[2]
				origin.SetWallError(wrong)
				delayRenewals[*wire.Renew](origin, 900*ms)
				w.Run(5 * time.Second)
				deadline := epoch + w.Now() + 600*ms
				ban := []string{"SET", "ban", "cheating", "PXAT", fmt.Sprint(deadline.Milliseconds())}
				origin.SendAs(0, 0, ban, func([]byte, error) {}) // The checker has no model of PXAT.
				w.Run(600*ms - mayBeEarly)
				key := []byte("ban")
				if _, found := others[0].process.store.Get(nil, key, gate.Hash(key), 1); !found {
					w.Failf("wrong answer: the ban is gone %v before its deadline", mayBeEarly)
				}
			})
		})
	}
}

// What was last read of the first clock still counts when the second goes wrong in the same way.
func TestClocksThatGoWrongInTurnEndNoBan(t *testing.T) {
	for _, second := range []string{"leader", "follower"} {
		t.Run(second, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				leader.Send("SET ban cheating PX 600000").Wait()
				others[0].SetWallError(time.Hour)
				w.Run(2 * time.Second)
				others[0].Crash()
				others[0].SetWallError(0)
				w.Run(time.Second)
				map[string]*Node{"leader": leader, "follower": others[1]}[second].SetWallError(time.Hour)
				w.Run(12 * time.Second)
				others[1].mustSeeBan(true)
			})
		})
	}
}

// The reader does not know that its only voter has become one of three.
func TestAReaderThatMissedAChangeOfVotersDatesNoBan(t *testing.T) {
	scenario(t, even(1, 3, replica.Tuning{}), func(w *World) {
		first, readers := w.cast()
		behind := readers[2]
		stop := starve(behind)
		for _, n := range readers[:2] {
			w.Await("it is promoted", 10*time.Second, func() bool { return first.Promote(n).Wait() == nil })
		}
		first.SetWallError(-time.Minute)
		w.Run(3 * time.Second)
		ban := behind.Send("SET ban cheating PX 30000")
		w.Run(500 * ms)
		stop()
		taken := ban.Wait().OK()
		w.Run(2 * time.Second)
		readers[0].mustSeeBan(taken)
		banLasts(behind)
	})
}

// Across an ocean, a clock that is 200 ms out keeps its node's two estimates of the time apart for good.
func TestATransactionWithBothKindsOfExpiryWaitsOnlyForANearDeadline(t *testing.T) {
	scenario(t, Options{Voters: 3, RoundTrip: 200 * ms}, func(w *World) {
		_, others := w.cast()
		origin := others[0]
		origin.SetWallError(-200 * ms)
		w.Run(3 * time.Second)
		date := func(ahead time.Duration) error {
			deadline := origin.process.clock().Wall + ahead
			line := fmt.Sprint("EXEC 5 SET session v EX 60 3 PEXPIREAT ban ", deadline.Milliseconds())
			args := toBytes(strings.Fields(line))
			command, _ := kv.Resolve(args)
			_, err := command.Date(args, origin.process.replica.Dating(), origin.process.clock())
			return err
		}
		for _, ahead := range []time.Duration{-time.Second, time.Second, time.Hour} {
			if err := date(ahead); err != nil {
				w.Failf("no progress: with a deadline %v ahead: %v", ahead, err)
			}
		}
		if date(130*ms) == nil { // Up to 100 ms ahead of that clock, a deadline has provably passed.
			w.Failf("wrong answer: a deadline between the two estimates was taken for passed")
		}
	})
}

// The second clock is read again while it is wrong. It has long been mended when the first goes wrong once more.
func TestAClockThatGoesWrongAgainEndsNoBan(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{Patience: time.Minute}), func(w *World) {
		leader, others := w.cast()
		leader.Send("SET ban cheating PX 600000").Wait()
		for _, n := range others {
			n.SetWallError(time.Hour)
			w.Run(1500 * ms)
			n.Pause()
			n.SetWallError(0)
		}
		w.Run(2500 * ms)
		others[0].SetWallError(time.Hour)
		others[0].Wake()
		w.Run(3 * time.Second)
		others[1].Wake()
		w.Run(3 * time.Second)
		leader.mustSeeBan(true)
	})
}

// banOutlastsWrongClocks looks at a ban so long before its time.
func banOutlastsWrongClocks(t *testing.T, early time.Duration, spoil func(origin *Node, others []*Node)) {
	scenario(t, newest(even(3, 0, replica.Tuning{})), func(w *World) {
		leader, others := w.castWithExactClocks()
		spoil(others[0], w.Others(others[0]))
		w.Run(3900 * ms)
		others[0].send("SET", "ban", "cheating", "PX", "3000")
		w.Run(3*time.Second - early)
		leader.mustSeeBan(true)
	})
}

func TestAClockThatIsProvablySlowEndsNoKeyEarly(t *testing.T) {
	banOutlastsWrongClocks(t, 70*ms, func(origin *Node, _ []*Node) { origin.SetWallError(-240 * ms) })
}

// Nothing else tells the time, so keys end early. But they do so by no more than those clocks' error.
func TestMostClocksGoingAheadEndKeysByTheirErrorAtMost(t *testing.T) {
	banOutlastsWrongClocks(t, time.Second+70*ms, func(origin *Node, others []*Node) {
		origin.world.After(4*time.Second, func() {
			for _, n := range others {
				n.SetWallError(time.Second)
			}
		})
	})
}
