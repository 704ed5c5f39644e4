package sim

import (
	"cmp"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/horizon"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// These are for R32, while the clocks keep their bound. horizons_clocks_test.go has the rest.

func TestSeedsWithHorizons(t *testing.T) {
	t.Parallel()
	const usual = 60
	count := cmp.Or(*seedsFlag, effort(10, usual, orAll(usual, 1000)))
	results := playAll(t, *firstFlag, count, func(seed uint64, trace io.Writer) Result { return HorizonChaos(seed, trace, *messagesFlag) })
	lapsed := len(where(results, func(r Result) bool { return r.Counters.Lapsed > 0 }))
	doubted := len(where(results, func(r Result) bool { return r.Counters.Doubts.Reads > 0 }))
	t.Logf("of %d seeds, horizons released writes in %d, and held reads in %d", len(results), lapsed, doubted)
	if len(results) >= usual && min(lapsed, doubted) < len(results)/3 {
		t.Errorf("too few seeds reached those")
	}
}

// timed has every node ask for timed grants alone, and the voters promise so far ahead.
func timed(options Options, reach time.Duration) Options {
	options.Newest = true
	options.Tuning.Horizons = &horizon.Plan{Reach: reach, StatedReach: reach, Gap: 10 * ms, Timed: true, NotPlain: true}
	return options
}

// withHorizons has one reader. Its grants last so long that only horizons can release a write without it.
func withHorizons(voters int, bound time.Duration) Options {
	options := timed(even(voters, 1, longLeases), 120*ms)
	options.MaxClockOffset = bound
	return options
}

// castTimed waits until no plain grant is left, and returns the leader, the other voters and the last node.
func (w *World) castTimed() (leader *Node, voters []*Node, holder *Node) {
	w.Run(4 * time.Second)
	leader, others := w.cast()
	leader.Pin("", wire.Everyone).Must()
	return leader, others[:len(others)-1], others[len(others)-1]
}

// pounce writes a key once. It asks the victim for it as soon as the writer has shown that write, and again when that is acknowledged.
func pounce(writer *Node, ask func(args ...string) *Request, key string) *Request {
	w, value := writer.world, writer.world.unique()
	write := writer.send("SET", key, value).Then(func(*Request) { ask("GET", key) })
	var look func()
	look = func() {
		writer.send("GET", key).Then(func(r *Request) {
			if strings.Contains(r.Reply, value+"\r") {
				ask("GET", key)
			} else if !write.Answered {
				w.After(ms, look)
			}
		})
	}
	look()
	return write
}

func (w *World) mustHaveLapsed() {
	if w.Counters().Lapsed == 0 {
		w.Failf("the script's write was not released by horizons")
	}
}

func TestR32AWriteOutwaitsTheHorizonOfAHolderThatIsCutOff(t *testing.T) {
	scenario(t, withHorizons(3, 50*ms), func(w *World) {
		for _, n := range w.nodes {
			n.SetWallError(25 * ms)
		}
		w.nodes[3].SetWallError(-25 * ms)
		leader, _, holder := w.castTimed()
		w.Run(10 * time.Second) // Its Clock goes back only slowly.
		holder.Links().Cut(Drop)
		r := pounce(leader, holder.send, "k").Wait()
		w.atMost("the write", time.Duration(r.Return-r.Call), 300*ms)
	})
}

// No neighbour says that it is in time, so the holder keeps its reads.
func TestR32AHorizonCountsOnlyWithItsSlots(t *testing.T) {
	scenario(t, withHorizons(3, ms), func(w *World) {
		leader, _, holder := w.castTimed()
		alter(holder, func(r *wire.Report) { r.Covered = 0 })
		starve(holder)
		pounce(leader, holder.send, "k").Wait()
		w.mustHaveLapsed()
	})
}

func TestR32AHolderThatIsOutrunShowsTheWriteThatItLacks(t *testing.T) {
	scenario(t, withHorizons(3, ms), func(w *World) {
		leader, _, holder := w.castTimed()
		starve(holder)
		pounce(leader, holder.send, "k").Wait()
		w.mustHaveLapsed()
	})
}

// One voter has the write late, and another never.
func TestR32BothSidesNeedAMajority(t *testing.T) {
	scenario(t, withHorizons(3, ms), func(w *World) {
		leader, voters, holder := w.castTimed()
		starve(holder)
		starve(voters[0])
		leader.Link(voters[1]).Delay[wire.LogLane] = 60 * ms
		pounce(leader, holder.send, "k").Wait()
	})
}

// The voters that lack the write go on giving horizons, but two that have it no longer have a debt.
func TestR32AHorizonCountsOnlyWithItsVotersGrant(t *testing.T) {
	scenario(t, withHorizons(5, ms), func(w *World) {
		leader, voters, holder := w.castTimed()
		for _, v := range []*Node{leader, voters[1]} {
			withhold(v, func(m *wire.Message) bool {
				if r, ok := m.Body.(*wire.Renew); ok && sentBy(anything, holder, voters[2], voters[3])(m) {
					m.Body = &wire.Renew{Sent: r.Sent, Clock: r.Clock}
				}
				return false
			})
		}
		w.Run(3 * time.Second)
		leader.Link(voters[1]).Delay[wire.LogLane] = 60 * ms
		starve(holder)
		starve(voters[2])
		starve(voters[3])
		pounce(leader, holder.send, "k").Wait()
	})
}

func TestR32APlainGrantOutlastsHorizons(t *testing.T) {
	scenario(t, withHorizons(3, ms), func(w *World) {
		leader, _, holder := w.castTimed()
		holder.Horizons.NotPlain = false
		w.Run(200 * ms)
		holder.Links().Cut(Drop)
		pounce(leader, holder.send, "k").Wait()
	})
}

// The voters' bound is too small for this holder, whose clock keeps only its own. The leader's write does not wait for that.
func TestR32AHolderCountsNoHorizonWithASmallerBound(t *testing.T) {
	scenario(t, withHorizons(3, ms), func(w *World) {
		agreeClocks(w)
		holder := w.nodes[3]
		holder.Horizons.NotPlain = false
		holder.restartWith(50*ms, -25*ms)
		holder.Horizons.NotPlain = true
		leader, _, _ := w.castTimed()
		holder.Links().Cut(Drop)
		pounce(leader, holder.send, "k").Wait()
		holder.Horizons.NotPlain = false
	})
}

func TestR32ASubLeaseEndsWithTheHorizon(t *testing.T) {
	options := withHorizons(3, ms)
	options.Tuning.AlwaysLend = true
	options.Tuning.Horizons.Reach = 50 * ms
	scenario(t, options, func(w *World) {
		leader, _, holder := w.castTimed()
		leader.set("k", "old")
		child := w.NewChild(holder).cache("k")
		holder.Links().Cut(Drop)
		pounce(leader, child.send, "k").Wait()
	})
}

// The holder's timed debts have ended, and a write is released. Its new grants have that write as their floor.
// The voters' reports of that time are lost, so it has only older horizons, which are far ahead.
func TestR32ATimedGrantHasAFloor(t *testing.T) {
	options := withHorizons(3, ms)
	options.Tuning.Horizons.Reach = horizon.Longest
	scenario(t, options, func(w *World) {
		leader, _, holder := w.castTimed()
		starve(holder)
		holder.Horizons.Timed, holder.Horizons.NotPlain = false, true
		w.Run(2500 * ms)
		withhold(holder, is[*wire.Report])
		leader.set("k", "new")
		holder.Horizons.Timed = true
		holder.poll("k", 400*ms)
	})
}

// A node that leaves hands its grants back, and writes then wait for no horizon.
func TestR32TimedGrantsAreHandedBack(t *testing.T) {
	options := withHorizons(3, ms)
	options.Tuning.Horizons.Reach = horizon.Longest
	scenario(t, options, func(w *World) {
		leader, _, holder := w.castTimed()
		starve(holder)
		holder.Leave()
		hunt(leader, holder, "k")
	})
}

func withHorizonsOnKestrel(tuning replica.Tuning) Options {
	return timed(Options{Geography: "kestrel", Readers: 1, MaxClockOffset: 50 * ms, Tuning: tuning}, 250*ms)
}

// The write is stamped an hour ahead, and the holder gets it late. R9's limit on the release counts from receipts alone.
func TestR32HorizonsDoNotStartTheLimitsOfR9(t *testing.T) {
	scenario(t, withHorizonsOnKestrel(longLeases), func(w *World) {
		w.Run(2 * time.Second)
		leader, others := heat(w, "k")
		misleadClock(leader)
		holder := others[len(others)-1]
		alter(holder, func(r *wire.Report) { r.Released = 0 })
		w.After(760*ms, starve(holder))
		stampAnHourAhead(leader)
		pounce(leader, holder.send, "k").Wait()
	})
}

// strandSlots has the leader order writes that only some nodes get, and then lose the lead. The next leader never hears of them.
func strandSlots(leader *Node, with ...*Node) (next *Node) {
	w := leader.world
	side := append([]*Node{leader}, with...)
	carriesSlots := func(m *wire.Message) bool {
		return is[*wire.Append](m) || is[*wire.Promise](m) || is[*wire.Echo](m) || is[*wire.Submit](m)
	}
	for _, n := range w.Others(side...) {
		withhold(n, sentBy(carriesSlots, side...))
	}
	w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
		r, ok := m.Body.(*wire.Report)
		mayLead := to == w.Leader() || w.Leader() == leader || w.Leader() == nil
		if ok && mayLead && !slices.Contains(side, to) && sentBy(anything, side...)(m) {
			less := *r
			less.Highest, less.Received, less.Accepted = less.Chosen, less.Chosen, less.Chosen
			m.Body = &less
		}
		return false, 0
	})
	for _, n := range side {
		withhold(n, func(m *wire.Message) bool { return is[*wire.Append](m) && !sentBy(anything, side...)(m) })
	}
	withhold(leader, is[*wire.Submit])
	for range 40 {
		leader.send("SET", "junk", w.unique())
		w.Run(2 * ms)
	}
	return w.awaitNewLeader(leader)
}

// takeLogFrom has a reader get the log straight from the leader.
func takeLogFrom(leader *Node) {
	alter(leader, func(r *wire.Report) {
		if r.Horizon.Until == 0 {
			r.Feed = leader.Name
		}
	})
	leader.world.Run(200 * ms)
}

func TestR32SlotsOfAnEarlierBallotDoNotCoverAHorizon(t *testing.T) {
	scenario(t, withHorizons(3, ms), func(w *World) {
		leader, _, holder := w.castTimed()
		takeLogFrom(leader)
		pounce(strandSlots(leader, holder), holder.send, "k").Wait()
	})
}

func TestR32AHorizonFromAnEarlierBallotReleasesNothing(t *testing.T) {
	raceScenario(t, withHorizons(5, ms), func(w *World) {
		leader, voters, holder := w.castTimed()
		takeLogFrom(leader)
		stranded := pick(w, voters...)
		next := strandSlots(leader, holder, stranded)
		rest := w.Others(leader, holder, stranded, next)
		if len(rest) != 2 {
			return
		}
		withhold(rest[1], sentBy(is[*wire.Append], rest[0]))
		next.Link(rest[1]).Delay[wire.LogLane] = 60 * ms
		pounce(rest[0], holder.send, "k").Wait()
	})
}

// Only the old leader sees two writes chosen. The next ballot brings the others just the first.
func TestR32AHorizonAlsoNeedsWhatAnEarlierBallotLeft(t *testing.T) {
	scenario(t, withHorizons(5, ms), func(w *World) {
		leader, _, holder := w.castTimed()
		reconnect := withhold(holder, func(m *wire.Message) bool { return is[*wire.Append](m) || is[*wire.Report](m) })
		for _, n := range w.Others(leader) {
			alter(n, func(r *wire.Report) { r.Accepted, r.Chosen, r.Released = 0, 0, 0 })
			alter(n, func(a *wire.Append) { a.Chosen = 0 })
		}
		first := leader.Status().Highest + 1
		leader.send("SET", "j", w.unique())
		w.Run(10 * ms)
		leader.set("k", w.unique())
		leader.Links().Cut(Drop)
		for _, n := range w.nodes {
			alter(n, func(a *wire.Append) {
				a.Entries = slices.DeleteFunc(slices.Clone(a.Entries), func(e wire.Entry) bool { return e.Slot > first })
			})
		}
		w.awaitNewLeader(leader)
		w.Run(40 * ms)
		reconnect()
		holder.poll("k", 1500*ms)
	})
}

// The voters shorten their reach just before a write, which a holder that is cut off cannot know.
func TestR32AHorizonNeverFalls(t *testing.T) {
	options := withHorizons(3, ms)
	options.Tuning.Horizons.Reach = 400 * ms
	scenario(t, options, func(w *World) {
		leader, _, holder := w.castTimed()
		holder.Links().Cut(Drop)
		for _, n := range w.nodes {
			n.Horizons.Reach = 30 * ms
		}
		pounce(leader, holder.send, "k").Wait()
	})
}

// The holder's horizons keep 20 ms behind. Its reads wait for that long, and not for ever.
func TestR32AReadWaitsForTheHorizonsToPassItsArrival(t *testing.T) {
	scenario(t, withHorizons(3, ms), func(w *World) {
		leader, _, holder := w.castTimed()
		for _, v := range w.Voters() {
			v.Link(holder).Delay[wire.ControlLane] = 130 * ms
			holder.Link(v).Delay[wire.ControlLane] = 130 * ms
		}
		w.Run(time.Second)
		for range 20 {
			leader.send("SET", "j", w.unique())
			r := holder.get("k")
			if r.Path != Held {
				w.Failf("too slow: a read in doubt was %v", r.Path)
			}
			w.atMost("a read in doubt", time.Duration(r.Return-r.Call), 45*ms)
		}
	})
}

// A holder that is cut off holds its reads only while its grants last (promise 4).
func TestR32AReadInDoubtEndsWithTheLease(t *testing.T) {
	options := withHorizons(3, ms)
	options.Tuning.LeaseMargin = 0
	scenario(t, options, func(w *World) {
		_, _, holder := w.castTimed()
		holder.Links().Cut(Drop)
		w.Run(130 * ms)
		r := holder.send("GET", "k")
		w.Await("its lease lapses", time.Second, func() bool { return !holder.Leased() })
		w.Run(15 * ms)
		if r.Path != Forwarded {
			w.Failf("too slow: a read in doubt is still %v after the lease", r.Path)
		}
	})
}

// An earlier build would overlook a timed debt.
func TestR32NoTimedGrantBelowItsLevel(t *testing.T) {
	options := withHorizons(3, ms)
	options.Newest = false
	scenario(t, options, func(w *World) {
		w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			switch b := m.Body.(type) {
			case *wire.Renew:
				eager := *b
				eager.Timed = true
				m.Body = &eager
			case *wire.Report:
				if len(b.OwesTimed) > 0 || b.Horizon != (wire.Horizon{}) {
					w.Failf("wrong answer: %s uses horizons at level 0", m.From.Node)
				}
			}
			return false, 0
		})
		leader, _, _ := w.castTimed()
		leader.set("k", "v")
	})
}
