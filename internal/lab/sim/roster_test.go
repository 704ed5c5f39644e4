package sim

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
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

// pinLong has each node pin many long prefixes under a share at once, and returns how many took effect.
func pinLong(w *World, share string, each int) (pinned int) {
	var orders []*Order
	for _, n := range w.Nodes() {
		for range each {
			start, end := roster.Interval(share + w.unique() + strings.Repeat("x", 4000))
			change := wire.RosterChange{Start: start, End: end, Responders: []string{wire.Everyone}, Pinned: true, Share: share}
			orders = append(orders, n.ChangeRoster(change))
		}
	}
	for _, o := range orders {
		if o.Wait() == nil {
			pinned++
		}
	}
	return pinned
}

func TestOrdersKeepTheRosterSmall(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		const pinBytes = 8000
		leader := w.AwaitLeader()
		for _, user := range []struct {
			share string
			limit int
		}{{"game:", roster.MaxShareBytes}, {"shop:", roster.MaxShareBytes}, {"", roster.MaxBytes}} {
			before := len(leader.Status().Roster)
			pinned := pinLong(w, user.share, 20)
			w.Run(200 * ms)
			added := (len(leader.Status().Roster) - before) / 2
			switch {
			case added*pinBytes > user.limit:
				w.Failf("unbounded: %d long prefixes were pinned under %q", added, user.share)
			case added == 0:
				w.Failf("no progress: other users' pins left no room under %q", user.share)
			case added != pinned:
				w.Failf("wrong answer: %d orders succeeded, and %d took effect", pinned, added)
			}
		}
		leader.Pin("", wire.Everyone).Must()
	})
}
