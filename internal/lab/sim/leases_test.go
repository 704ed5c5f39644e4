package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func TestR1LateGrantsAreSpent(t *testing.T) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		leader, others := w.cast()
		holder := others[2]
		withhold(holder, func(m *wire.Message) bool { return !is[*wire.Grant](m) })
		holder.Inbound().Slow(1500 * ms)
		hunt(leader, holder, "k")
	})
}

func TestR1DebtsAllowForDrift(t *testing.T) {
	scenario(t, Options{Voters: 3, Readers: 1, RoundTrip: 2 * ms, Tuning: longLeases}, func(w *World) {
		leader, others := w.cast()
		holder := others[2]
		for _, voter := range w.Voters() {
			voter.SetDrift(0.01)
		}
		holder.SetDrift(-0.01)
		w.Run(200 * ms)
		holder.Links().Cut(Drop)
		hunt(leader, holder, "k")
	})
}

func TestR1ShortGrantDoesNotEndALongOne(t *testing.T) {
	scenario(t, even(3, 1, longLeases), func(w *World) {
		leader, others := w.cast()
		holder := others[2]
		for _, voter := range w.Voters() {
			alter(voter, func(r *wire.Renew) { r.Length = min(r.Length, 300*ms) })
		}
		w.Run(100 * ms)
		holder.Links().Cut(Drop)
		hunt(leader, holder, "k")
	})
}

func TestR1LeaseLapsesWhileTheLoopIsStalled(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		others[0].Stall()
		leader.set("k", "new")
		others[0].Send("GET k")
	})
}

func TestHandBackDisownsGrantsOnTheirWay(t *testing.T) {
	scenario(t, even(3, 1, longLeases), func(w *World) {
		leader, others := w.cast()
		holder := others[2]
		starve(holder)
		holder.Inbound().Slow(100 * ms)
		holder.Send("SET other v") // It stays up until this is answered.
		w.Run(200 * ms)
		holder.Leave()
		hunt(leader, holder, "k")
	})
}

func TestLateHandBackForgivesNoLaterGrant(t *testing.T) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		leader, others := w.cast()
		holder := others[2]
		replay := w.record(func(m *wire.Message) bool {
			r, ok := m.Body.(*wire.Renew)
			return ok && r.Disowned > 0 && r.Length == 0
		})
		holder.Inbound().Cut(Drop) // A deaf node hands its lease back.
		w.Run(time.Second)
		holder.Inbound().Mend()
		w.Await("it has a lease again", time.Second, holder.Leased)
		holder.Links().Cut(Drop)
		replay()
		hunt(leader, holder, "k")
	})
}

// missWrite has a write acknowledged while a holder is away, and lets the holder
// return without the log.
func missWrite(writer, holder *Node) {
	holder.Links().Cut(Drop)
	writer.set("k", "new")
	starve(holder)
	holder.Links().Mend()
	holder.poll("k", time.Second)
}

func TestR2NewLeaseWaitsForTheFloor(t *testing.T) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		leader, others := w.cast()
		missWrite(leader, others[2])
	})
}

func TestR2FloorIncludesWhatIsNotSeenChosen(t *testing.T) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		leader, others := w.cast()
		keepInDoubt(others[0])
		keepInDoubt(others[1])
		missWrite(leader, others[2])
	})
}

func TestR3GrantsAreForOneIncarnation(t *testing.T) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		leader, others := w.cast()
		holder := others[2]
		replay := w.record(func(m *wire.Message) bool { return m.To == holder.Name && is[*wire.Grant](m) })
		w.Run(200 * ms)
		holder.Links().Cut(Drop)
		// Its clock starts again from less, so that the old grants seem to last for long.
		for old, disk := holder.process.origin, holder.CopyDisk(); holder.process.origin >= old; {
			holder.restartOn(disk)
		}
		replay()
		hunt(leader, holder, "k")
	})
}

func TestR3DebtsAreToOneIncarnation(t *testing.T) {
	scenario(t, even(3, 1, longLeases), func(w *World) {
		leader, others := w.cast()
		holder := others[2]
		holder.SyncTime = time.Minute
		leader.set("k", "new") // on a receipt that is only in memory
		starve(holder)
		w.Run(100 * ms)
		holder.SyncTime = healthySync
		holder.restartOn(holder.CopyDisk())
		holder.poll("k", time.Second)
	})
}

func TestR3ReceiptsAreFromOneIncarnation(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		leader, others := w.cast()
		holder, grantors := others[0], others[1:]
		disk := holder.CopyDisk()

		// Only the holder receives a write, and the leader has its receipt.
		var feeds []func()
		for _, n := range grantors {
			feeds = append(feeds, starve(n))
		}
		write := leader.Send("SET k new")
		w.Run(100 * ms)

		// It starts again without the write, unheard by the leader, and gets a lease from
		// voters that do not have the write either.
		withhold(leader, sentBy(anything, holder))
		starve(holder)
		holder.restartOn(disk)
		w.Await("the new incarnation has a lease", time.Second, holder.Leased)

		for _, feed := range feeds {
			feed()
		}
		write.Wait()
		holder.get("k")
	})
}

func TestR4RestartedVotersHonourOldGrants(t *testing.T) {
	scenario(t, Options{Voters: 3, Readers: 1, Geography: "kestrel", Tuning: replica.Tuning{LeaseMargin: 2 * time.Second}}, func(w *World) {
		holder := w.Nodes()[3]
		holder.set("k", "old")
		holder.Links().Cut(Drop)
		for _, voter := range w.Voters() {
			voter.restart()
		}
		hunt(w.Voters()[0], holder, "k")
	})
}
