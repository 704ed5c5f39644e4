package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Two readers' clocks err in opposite ways. Each is within the bound of every voter's.
func TestR9ReadersAreComparedWithEachOther(t *testing.T) {
	takesLong(t)
	for name, c := range map[string]struct {
		bound, voters, fast, slow time.Duration
		bad                       []wire.NodeID
	}{
		"both_off_centre": {50 * ms, 0, 45 * ms, -45 * ms, []wire.NodeID{"use-2", "usw-2"}},
		"only_just":       {50 * ms, 0, 35 * ms, -35 * ms, []wire.NodeID{"use-2", "usw-2"}},
		"one_off_centre":  {50 * ms, 0, 20 * ms, -48 * ms, []wire.NodeID{"usw-2"}},

		// These keep the promise. The second is the guide's setting for clocks within 50 ms of true time.
		"voters_at_one_end":  {50 * ms, 25 * ms, 25 * ms, -25 * ms, nil},
		"50ms_from_the_true": {100 * ms, 50 * ms, 50 * ms, -50 * ms, nil},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Options{Geography: "kestrel", Readers: 2, MaxClockOffset: c.bound}, func(w *World) {
				for _, n := range w.Voters() {
					n.SetWallError(c.voters)
				}
				w.Node("use-2").SetWallError(c.fast)
				w.Node("usw-2").SetWallError(c.slow)
				churn(w, "k", 3*time.Second)
				mustStamp(w, "k", time.Second)
				sweep(w, time.Second)
				for _, n := range w.Nodes() {
					want := slices.Contains(c.bad, n.Name)
					if n.Status().Flags.Has(wire.BadClock) != want || n.bounded() == want {
						w.Failf("wrong answer: %s says of its clock %+v", n, n.Status().Clock)
					}
				}

				w.Node("use-2").SetWallError(c.voters)
				w.Await("every node has a bound again", 3*time.Second, func() bool { return all(w.Nodes(), (*Node).bounded) })
			})
		})
	}
}

// A voter that wakes answers late, and so seems ahead. The readers keep the promise throughout.
func TestR9AFreezingVoterSetsNoReadersApart(t *testing.T) {
	scenario(t, Options{Voters: 3, Readers: 2, RoundTrip: 80 * ms, MaxClockOffset: 50 * ms}, func(w *World) {
		_, others := w.cast()
		freezing, readers := others[0], others[2:]
		for _, n := range w.Nodes() {
			n.SetWallError(24 * ms)
		}
		freezing.SetWallError(-24 * ms)
		readers[0].SetWallError(-24 * ms)
		w.Run(4 * time.Second)
		w.disturb(noise{shortest: 20 * ms, longest: 600 * ms, share: 0.8}, freezing)
		if w.Until(20*time.Second, func() bool { return !all(readers, (*Node).bounded) }) {
			w.Failf("too slow: a reader gave up a good clock")
		}
		freezing.Steady()
	})
}

// Only one voter hears both readers. The others that each hears are off centre its way, within the promise.
func TestR9ReadersThatHearOtherVotersAreCompared(t *testing.T) {
	scenario(t, Options{Voters: 5, Readers: 2, RoundTrip: 200 * ms, MaxClockOffset: 50 * ms}, func(w *World) {
		nodes := w.Nodes()
		nodes[0].SetWallError(0)
		fast, slow := nodes[5], nodes[6]
		fast.SetWallError(46 * ms)
		slow.SetWallError(-46 * ms)
		for i := range 2 {
			nodes[1+i].SetWallError(24 * ms)
			nodes[3+i].SetWallError(-24 * ms)
		}
		withhold(fast, sentBy(anything, nodes[3:5]...))
		withhold(slow, sentBy(anything, nodes[1:3]...))
		churn(w, "k", 3*time.Second)
		mustStamp(w, "k", time.Second)
		sweep(w, time.Second)
	})
}

// The fast voter hears only one other, and drifts away from it. That one hears both, and has the third on its side.
func TestR9VotersThatHearOtherVotersDoNotBothGoOn(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Voters: 3, RoundTrip: 200 * ms, MaxClockOffset: 50 * ms}, func(w *World) {
		leader, others := w.cast()
		fast, unheard := others[0], others[1]
		for _, n := range w.Nodes() {
			n.SetWallError(0)
		}
		leader.Pin("", leader.String(), fast.String()).Must()
		churn(w, "k", 3*time.Second)
		w.Run(time.Second)
		withhold(fast, sentBy(anything, unheard))
		w.Run(time.Second)
		for ahead := time.Duration(0); ahead < 120*ms; ahead += ms / 2 { // Each stride looks like drift.
			fast.setWallError(ahead)
			w.Run(2 * time.Second)
		}
		churn(w, "k", 2*time.Second)
		mustStamp(w, "k", time.Second)
		sweep(w, time.Second)
	})
}
