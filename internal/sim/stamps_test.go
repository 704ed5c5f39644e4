package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// Most of these scenarios have a stamp from a clock that is far off and does not know.
// Its write is released by the monotonic clock, while its stop time is yet to come.

// stampAnHourAhead has the leader's clock gain an hour, in steps too small to notice
// and before any peer can tell it. It is right again once the next write is stamped.
func stampAnHourAhead(leader *Node) {
	w := leader.world
	stamped := w.Counters().Stamped
	for leader.wallError < time.Hour {
		leader.wallError += w.options.MaxClockOffset
		leader.process.flush()
	}
	w.After(2*flushGap, func() {
		leader.SetWallError(0)
		if w.Counters().Stamped == stamped {
			w.Failf("the script's write was not stamped")
		}
	})
}

func TestR9UnnoticedClockErrorBlocksNothing(t *testing.T) {
	scenario(t, stamping, func(w *World) {
		leader, others := heat(w, "k")
		hideReceipts(others[0], others[1]) // So only its mark can keep it from the old value.
		stampAnHourAhead(leader)
		writeAndWatch(leader, "k")
	})
}

func TestR9ClockThatStepsIsNotReliedOn(t *testing.T) {
	scenario(t, withReader, func(w *World) {
		leader, others := heat(w, "k")
		reader := others[len(others)-1]
		hideReceipts(reader, others[1])
		withhold(reader, is[*wire.Grant]) // So no peer tells it the time.
		reader.SetWallError(-time.Minute)
		writeAndWatch(leader, "k")
	})
}

// withReader has a node that grants nothing to itself, so a script decides which floors it sees.
var withReader = Options{Geography: "kestrel", Readers: 1, MaxClockOffset: 50 * ms, Tuning: longLeases}

// releaseWithout has a write released while a node has not even received it. The node
// will then have to wait out the stamp by itself.
func releaseWithout(absent, leader *Node) (feed func()) {
	feed = starve(absent)
	alter(absent, func(r *wire.Report) { r.Released = 0 })
	stampAnHourAhead(leader)
	leader.set("k", "new")
	return feed
}

func TestR9StampsBelowTheFloorAreSpent(t *testing.T) {
	for _, first := range []string{"floor", "write"} {
		t.Run(first+"_first", func(t *testing.T) {
			scenario(t, withReader, func(w *World) {
				leader, others := heat(w, "k")
				reader := others[len(others)-1]
				renew := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
					return sentBy(is[*wire.Renew], reader)(m), 0
				})
				w.Run(4 * time.Second)
				feed := releaseWithout(reader, leader)
				if first == "floor" {
					renew()
					w.Run(time.Second)
					feed()
				} else {
					received := reader.Status().Received
					feed()
					w.Await("it has the write", 2*time.Second, func() bool { return reader.Status().Received > received })
					renew()
				}
				reader.poll("k", time.Second)
			})
		})
	}
}

func pinToVoters(w *World, prefix string) {
	var voters []string
	for _, n := range w.Voters() {
		voters = append(voters, n.String())
	}
	w.AwaitLeader().Pin(prefix, voters...).Must()
}

func TestR9StampIsSpentForANewResponder(t *testing.T) {
	scenario(t, withReader, func(w *World) {
		pinToVoters(w, "k")
		leader, others := heat(w, "k")
		reader := others[len(others)-1]
		withhold(reader, is[*wire.Grant]) // It goes on with a lease from before the write.
		feed := releaseWithout(reader, leader)
		leader.Pin("k", wire.Everyone)
		w.Run(100 * ms)
		feed()
		reader.poll("k", time.Second)
	})
}

// Reads of several hot keys rely on this order: see package gate.
func TestR9WritesOnAChainKeepTheirOrder(t *testing.T) {
	scenario(t, withReader, func(w *World) {
		pinToVoters(w, "k")
		heat(w, "k1")
		leader, others := heat(w, "k2")
		feed := starve(others[len(others)-1])
		earlier := leader.Pipeline("SET wide v", "SET k1 v")[1] // It waits for the reader, by its connection.
		later := leader.Send("SET k2 v")
		w.Run(time.Second)
		if later.Answered && !earlier.Answered {
			w.Failf("wrong answer: %v overtook %v on their chain", later, earlier)
		}
		feed()
		later.Wait()
	})
}
