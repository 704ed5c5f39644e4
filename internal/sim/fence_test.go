package sim

import (
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/wire"
)

func TestFenceSeeds(t *testing.T) {
	const usual = 100
	count := cmp.Or(*seedsFlag, effort(12, usual, 300))
	results := playAll(t, *firstFlag, count, func(seed uint64, trace io.Writer) Result { return FenceChaos(seed, trace, *messagesFlag) })
	situations := []string{
		"a ward was fenced", "guardians changed", "rejoin chosen", "member change chosen", "receipts gathered",
		"stamped write chosen", "write stamped in true time chosen",
	}
	for _, f := range guardianFaults {
		situations = append(situations, f.name)
	}
	demandOften(t, results, usual, situations...)
}

// longLocalGrants gives a script two seconds to use a local grant that is not renewed.
var longLocalGrants = replica.Tuning{Lenient: true, LeaseMargin: 2 * time.Second, LocalGrant: 2 * time.Second}

// guarded describes three voters in three regions, with some readers beside the first.
func guarded(readers int, tuning replica.Tuning) Options {
	options := even(3, readers, tuning)
	options.ReaderRegions = 1
	return options
}

// castGuarded returns a leader with no neighbours, and a reader that alone responds for the
// key "k". By then every plain grant of that reader has run out.
func (w *World) castGuarded() (leader, holder *Node) {
	leader, holder = w.Voters()[1], w.Nodes()[len(w.Voters())]
	w.lead(leader)
	leader.Pin("k", holder.String()).Must()
	w.Run(3 * time.Second)
	return leader, holder
}

func (w *World) lead(leader *Node) {
	w.Await(leader.String()+" leads", 5*time.Second, func() bool {
		if old := w.Leader(); old != nil && old != leader {
			old.MoveLeader(leader)
		}
		return w.Leader() == leader
	})
}

// guardians returns those that a node named last.
func (n *Node) guardians() []*Node {
	if len(n.process.terms) == 0 {
		n.world.Failf("%s has named no guardians", n)
	}
	terms := n.process.terms[len(n.process.terms)-1]
	return []*Node{n.world.Node(terms[0].Node), n.world.Node(terms[1].Node)}
}

// fence has all of a holder's guardians refuse it, and waits until its local grants have run out.
func fence(holder *Node) (stop func()) {
	stop = refuse(holder, holder.guardians()...)
	holder.world.Run(100 * ms)
	return stop
}

// drop loses the messages that match.
func (w *World) drop(matches match) (stop func()) {
	return w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) { return matches(m), 0 })
}

// missFencedWrite has a write released on the guardians' word, and keeps it from the holder.
// The voters' grants run on throughout.
func missFencedWrite(writer, holder *Node) (back func()) {
	back = fence(holder)
	starve(holder)
	writer.set("k", "new")
	return back
}

func TestR18GuardedGrantNeedsALocalOne(t *testing.T) {
	scenario(t, guarded(2, lenient), func(w *World) {
		leader, holder := w.castGuarded()
		missFencedWrite(leader, holder)
		holder.poll("k", 200*ms)
	})
}

func TestR18LocalGrantWaitsForItsFloor(t *testing.T) {
	scenario(t, guarded(2, lenient), func(w *World) {
		leader, holder := w.castGuarded()
		for _, guardian := range holder.guardians() {
			keepInDoubt(guardian)
		}
		back := missFencedWrite(leader, holder)
		back()
		holder.poll("k", 200*ms)
	})
}

func TestR18NewTermsHaveTheirOwnFloor(t *testing.T) {
	scenario(t, guarded(2, longLeases), func(w *World) {
		leader, holder := w.castGuarded()
		missFencedWrite(leader, holder)
		w.drop(requestsOf(holder, holder.guardians()...)) // It then asks for plain grants.
		holder.poll("k", 500*ms)
	})
}

// The holder has guarded grants that are fenced, and plain ones that are not.
func TestR18EachSetOfTermsIsADebt(t *testing.T) {
	scenario(t, guarded(2, longLeases), func(w *World) {
		leader, holder := w.castGuarded()
		w.drop(requestsOf(holder, holder.guardians()...))
		w.Run(500 * ms)
		starve(holder)
		hunt(leader, holder, "k")
	})
}

// The holder goes on to other guardians, but the voters never hear of it.
func TestR18OnlyANamedGuardianBacksAGrant(t *testing.T) {
	scenario(t, guarded(4, longLeases), func(w *World) {
		leader, holder := w.castGuarded()
		w.drop(sentBy(is[*wire.Renew], holder))
		w.drop(requestsOf(holder, holder.guardians()...))
		w.Run(400 * ms)
		starve(holder)
		hunt(leader, holder, "k")
	})
}

func TestR18LateLocalGrantsAreSpent(t *testing.T) {
	scenario(t, guarded(2, longLeases), func(w *World) {
		leader, holder := w.castGuarded()
		replay := w.record(func(m *wire.Message) bool { return m.To == holder.Name && is[*wire.LocalGrant](m) })
		w.Run(50 * ms)
		missFencedWrite(leader, holder)
		replay()
		holder.poll("k", 100*ms)
	})
}

func TestR18LocalDebtsAllowForDrift(t *testing.T) {
	options := guarded(2, longLocalGrants)
	options.RoundTrip = 2 * ms
	scenario(t, options, func(w *World) {
		leader, holder := w.castGuarded()
		for _, guardian := range holder.guardians() {
			guardian.SetDrift(0.01)
		}
		holder.SetDrift(-0.01)
		w.Run(200 * ms)
		fence(holder)
		starve(holder)
		hunt(leader, holder, "k")
	})
}

// strand has some nodes hear of no later ballot, and keeps their log from the rest. They go
// on getting grants.
func strand(stale ...*Node) {
	w := stale[0].world
	rest := w.Others(stale...)
	for _, n := range rest {
		withhold(n, sentBy(func(m *wire.Message) bool { return m.Body.Lane() == wire.LogLane }, stale...))
	}
	for _, n := range stale {
		withhold(n, sentBy(func(m *wire.Message) bool { return is[*wire.Report](m) || is[*wire.Append](m) }, rest...))
	}
}

// seemBehind has a voter's readers take the log from afar.
func (w *World) seemBehind(voter *Node) {
	w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
		if sentBy(is[*wire.Report], voter)(m) {
			report := *m.Body.(*wire.Report)
			report.Flags &^= wire.Current
			m.Body = &report
		}
		return false, 0
	})
}

// The holder has received the floor's slot, but ordered it itself, at a ballot that is over.
func TestR18FloorIsReceivedAtTheGuardiansBallot(t *testing.T) {
	for _, name := range []string{"holder", "guardians_too"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, guarded(2, longLeases), func(w *World) {
				writer, _ := w.castGuarded()
				holder := w.Voters()[0]
				orderMore := func() {
					for range 200 {
						holder.send("SET", "other", w.unique())
					}
				}
				writer.Pin("k", holder.String()).Must()
				w.lead(holder)
				back := fence(holder)
				if name == "holder" {
					strand(holder)
					w.seemBehind(holder)
				} else {
					strand(w.regionOf(holder)...)
				}
				orderMore()
				w.awaitNewLeader(holder)
				writer.send("SET", "k", "new")
				w.Run(700 * ms)
				back()
				orderMore()
				holder.poll("k", 200*ms)
			})
		})
	}
}

func TestR18StampsBelowALocalFloorAreSpent(t *testing.T) {
	options := withReader
	options.Readers, options.ReaderRegions = 2, 1
	scenario(t, options, func(w *World) {
		leader, others := heat(w, "k")
		misleadClock(leader)
		holder := others[len(others)-1]
		back := fence(holder)
		feed := releaseWithout(holder, leader)
		back()
		feed()
		holder.poll("k", time.Second)
	})
}

func TestR19OneGuardianCannotFence(t *testing.T) {
	for i, name := range []string{"first", "second"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, guarded(2, lenient), func(w *World) {
				leader, holder := w.castGuarded()
				refuse(holder, holder.guardians()[i])
				starve(holder)
				hunt(leader, holder, "k")
			})
		})
	}
}

func TestR19GuardiansMustHoldTheSlot(t *testing.T) {
	scenario(t, guarded(2, lenient), func(w *World) {
		leader, holder := w.castGuarded()
		back := fence(holder)
		for _, n := range w.regionOf(holder) {
			starve(n)
		}
		leader.send("SET", "k", "new")
		w.Run(200 * ms)
		back()
		holder.poll("k", 200*ms)
	})
}

// Both guardians start again, knowing nothing of the local grants that they gave.
func TestR19WordOfAnotherIncarnationDoesNotCount(t *testing.T) {
	scenario(t, guarded(2, longLocalGrants), func(w *World) {
		leader, holder := w.castGuarded()
		withhold(holder, func(m *wire.Message) bool { return !is[*wire.Grant](m) })
		w.drop(sentBy(anything, holder))
		for _, guardian := range holder.guardians() {
			guardian.restart()
		}
		hunt(leader, holder, "k")
	})
}

// A speaker passes on its readers' receipts, but not whom they guard. The leader last heard
// from the guardians themselves while they had the holder fenced.
func TestR19GatheredReceiptIsNoGuardiansWord(t *testing.T) {
	scenario(t, guarded(4, gathering), func(w *World) {
		leader, _ := w.castGuarded()
		speaker := w.Voters()[0]
		holders := where(w.readersBeside(speaker), func(n *Node) bool { return !slices.Contains(n.guardians(), speaker) })
		holder := holders[0]
		leader.Pin("k", holder.String()).Must()
		back := fence(holder)
		withhold(leader, sentBy(is[*wire.Report], holder.guardians()...))
		withhold(speaker, sentBy(is[*wire.Report], holder))
		back()
		starve(holder)
		hunt(leader, holder, "k")
	})
}
