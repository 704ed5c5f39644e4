package sim

import (
	"testing"

	"github.com/perchdb/perch/internal/wire"
)

func TestR8ChangeWaitsForTheOldResponders(t *testing.T) {
	scenario(t, Options{Geography: "kestrel", Tuning: lenient}, func(w *World) {
		leader := w.AwaitLeader()
		dropped := w.Others(leader)[0]
		starve(dropped)
		leader.Pin("k", leader.String())
		hunt(leader, dropped, "k")
	})
}

func TestR8ChangeWaitsForTheNewResponders(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		leader.Pin("k", leader.String()).Must()
		starve(others[0])
		if leader.Pin("k", others[0].String()).Wait() == nil {
			w.Failf("wrong answer: %s was called a responder before it knew", others[0])
		}
	})
}

func TestR8ResponderStopsOnReceiptOfAChange(t *testing.T) {
	scenario(t, Options{Geography: "kestrel", Tuning: lenient}, func(w *World) {
		leader := w.AwaitLeader()
		dropped, received := w.Others(leader)[0], false
		// It receives the change, and never hears that it is chosen.
		withhold(dropped, func(m *wire.Message) bool {
			late := received && is[*wire.Append](m)
			received = received || carries(func(e wire.Entry) bool { return e.Roster != nil })(m.Body)
			return late || is[*wire.Report](m)
		})
		leader.Pin("k", leader.String()).Must()
		hunt(leader, dropped, "k")
	})
}

func TestR8OnlyARespondersAnswerIsLocal(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		leader.Pin("k", leader.String()).Must()
		w.Run(100 * ms)
		starve(others[0])
		hunt(leader, others[0], "k")
	})
}

func TestR8ChangeHoldsNoReads(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		leader, others := w.cast()
		start, load := w.Now(), w.StartLoad("k:", 10*ms, others)
		leader.Pin("k:", wire.Everyone).Must()
		load.Stop()
		w.readsStayedLocal(load.Measure(start, w.Now(), others...))
	})
}
