package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// These are for R32, with clocks that step, or break their bound.

func TestR32AClockThatSteppedReleasesNothing(t *testing.T) {
	scenario(t, withHorizons(3, ms), func(w *World) {
		leader, _, holder := w.castTimed()
		starve(holder)
		r := pounce(leader, holder.send, "k")
		w.Run(2 * ms)
		leader.SetWallError(time.Second)
		r.Wait()
	})
}

// The holder's requests for plain grants are lost, so it coasts by its old time.
func TestR32AHolderWhoseClockSteppedBackStopsOnTime(t *testing.T) {
	scenario(t, withHorizons(3, ms), func(w *World) {
		leader, _, holder := w.castTimed()
		for _, v := range w.Voters() {
			withhold(v, sentBy(is[*wire.Renew], holder))
		}
		holder.SetWallError(-time.Second)
		w.Run(50 * ms)
		starve(holder)
		pounce(leader, holder.send, "k").Wait()
	})
}

// All clocks step forward together, and the voters trust theirs again. The holder still has its old time, and gets no plain grant.
func TestR32CoastingEndsBeforeAnyClockIsTrustedAgain(t *testing.T) {
	scenario(t, withHorizons(3, ms), func(w *World) {
		leader, _, holder := w.castTimed()
		for _, v := range w.Voters() {
			withhold(v, sentBy(is[*wire.Renew], holder))
		}
		for _, n := range w.nodes {
			n.SetWallError(n.wallError + 300*ms)
		}
		w.Run(20 * ms)
		w.Await("the leader trusts its clock again", 2*time.Second, func() bool { return leader.Status().Clock.Fault == "" })
		w.Run(100 * ms)
		starve(holder)
		pounce(leader, holder.send, "k").Wait()
	})
}

// slowestColdRead reads a key that nobody writes, every 5 ms.
func slowestColdRead(n *Node, lasts time.Duration) (slowest time.Duration) {
	w := n.world
	var reads []*Request
	for end := w.Now() + lasts; w.Now() < end; w.Run(5 * ms) {
		reads = append(reads, n.send("GET", "cold"))
	}
	for _, r := range reads {
		if !r.Wait().OK() {
			w.Failf("too slow: %v", r)
		}
		slowest = max(slowest, time.Duration(r.Return-r.Call))
	}
	return slowest
}

func TestR32SmallStepsHoldNoRead(t *testing.T) {
	t.Parallel()
	options := timed(Options{Geography: "kestrel", Readers: 1, MaxClockOffset: 10 * ms}, 220*ms)
	for name, c := range map[string]struct {
		stepping []wire.NodeID
		by       time.Duration
	}{
		"its own":         {[]wire.NodeID{"apn-1"}, 2 * ms},
		"its own by far":  {[]wire.NodeID{"apn-1"}, -time.Hour},
		"of three voters": {[]wire.NodeID{"use-1", "usw-1", "euw-1"}, 2 * ms},
		"of all":          {[]wire.NodeID{"use-1", "use-2", "usw-1", "euw-1", "sae-1", "apn-1"}, -2 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			playSeeds(t, 2, options, func(w *World) {
				leader, _, _ := w.castTimed()
				load := w.StartLoad("load:", 20*ms, []*Node{leader})
				w.Run(300 * ms)
				for _, name := range c.stepping {
					w.Node(name).SetWallError(w.Node(name).wallError + c.by)
				}
				w.atMost("the slowest read", slowestColdRead(w.Node("apn-1"), 2500*ms), 2*ms)
				load.Stop()
			})
		})
	}
}

// The Clocks that horizons go by take 8 s to follow. Timed grants would have stamps take effect by those.
func TestR32ClocksThatAreSetBackSpendNoStamps(t *testing.T) {
	playSeeds(t, 2, Options{Geography: "kestrel", MaxClockOffset: 5 * ms, Newest: true}, func(w *World) {
		agreeClocks(w)
		leader, others := heat(w, "k")
		for _, n := range w.nodes {
			n.SetWallError(-30 * ms)
		}
		churn(w, "k", 3500*ms)
		var reads []*Request
		for range 50 {
			leader.send("SET", "k", w.unique())
			reads = append(reads, others[0].send("GET", "k"))
			w.Run(10 * ms)
		}
		for _, r := range reads {
			w.atMost("a read", time.Duration(r.Wait().Return-r.Call), 10*ms)
		}
	})
}

// hideClockError puts some nodes' clocks ahead, and makes their links lopsided to match. No measurement then shows the error.
func hideClockError(ahead time.Duration, nodes ...*Node) {
	w := nodes[0].world
	agreeClocks(w)
	late := From(nodes, w.Others(nodes...))
	if ahead < 0 {
		late = From(w.Others(nodes...), nodes)
	}
	for _, link := range late {
		for lane := range link.Delay {
			link.Delay[lane] = 2 * ahead.Abs()
		}
	}
	for _, n := range nodes {
		n.Crash()
		n.SetWallError(ahead)
	}
	w.Run(time.Second)
	for _, n := range nodes {
		n.Start()
	}
	w.awaitServing(nodes...)
	w.Run(5 * time.Second)
	for _, n := range w.nodes {
		if clock := n.Status().Clock; clock.Fault != "" || clock.Ahead != 0 {
			w.Failf("the script's wrong clock was noticed at %s: %+v", n, clock)
		}
	}
}

// strike writes a key once, and reads it at the victim as soon as that is acknowledged. No read shows the write before.
func strike(writer *Node, ask func(args ...string) *Request) *Request {
	return writer.send("SET", "k", writer.world.unique()).Then(func(*Request) { ask("GET", "k") }).Wait()
}

// In each of these, plain grants give no stale read. So timed grants must not.
func TestR32AHiddenClockErrorHidesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	options := withHorizons(3, ms)
	options.Tuning.Horizons.Reach = 200 * ms
	options.Tuning.AlwaysLend = true
	for name, script := range map[string]func(w *World, leader, voter, holder *Node){
		"starved": func(_ *World, leader, _, holder *Node) {
			starve(holder)
			strike(leader, holder.send)
		},
		"cut off": func(_ *World, leader, _, holder *Node) {
			holder.Links().Cut(Drop)
			strike(leader, holder.send)
		},
		"at its cache": func(w *World, leader, _, holder *Node) {
			leader.set("k", "old")
			child := w.NewChild(holder).cache("k")
			holder.Links().Cut(Drop)
			strike(leader, child.send)
		},
		"on a peers word": func(_ *World, leader, voter, holder *Node) {
			alter(voter, func(r *wire.Report) { r.Horizon = wire.Horizon{} })
			holder.Links().Cut(Drop)
			strike(voter, holder.send)
		},
		"as clocks slew apart": func(w *World, leader, _, holder *Node) {
			holder.slow(defaultSlew, time.Second)
			leader.slow(-defaultSlew, time.Second)
			From([]*Node{holder}, w.nodes).Cut(Drop)
			w.Run(200 * ms)
			starve(holder)
			strike(leader, holder.send)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, options, func(w *World) {
				hideClockError(-40*ms, w.nodes[3])
				leader, voters, holder := w.castTimed()
				script(w, leader, voters[0], holder)
				w.mustHaveLapsed()
			})
		})
	}
}

// The holder and the voter beside it have one error.
func TestR32TwoHiddenClockErrorsHideNoWriteWithoutAStopTime(t *testing.T) {
	scenario(t, withHorizons(3, ms), func(w *World) {
		holder := w.nodes[3]
		hideClockError(-30*ms, w.nodes[0], holder)
		w.castTimed()
		starve(holder)
		strike(w.nodes[1], holder.send)
		w.mustHaveLapsed()
	})
}

// heatAt has a key's writes stamped, by reads at a node whose clock is right.
func heatAt(n *Node) {
	w := n.world
	w.castTimed()
	for end := w.Now() + 3*time.Second; w.Now() < end; w.Run(20 * ms) {
		n.send("SET", "k", w.unique())
		n.send("GET", "k")
	}
	w.Run(600 * ms)
}

func strikeStamped(writer, victim *Node) *Request {
	w := writer.world
	before := w.Counters()
	r := strike(writer, victim.send)
	switch now := w.Counters(); {
	case now.Stamped == before.Stamped:
		w.Failf("the script's write was not stamped")
	case now.Lapsed == before.Lapsed:
		w.Failf("the script's write was not released by horizons")
	}
	return r
}

func TestR32OneHiddenClockErrorHidesNoStampedWrite(t *testing.T) {
	t.Parallel()
	options := withHorizons(3, ms)
	options.Readers, options.RoundTrip, options.Tuning.Horizons.Reach = 3, 60*ms, 250*ms
	for name, script := range map[string]func(w *World, right, writer, holder *Node){
		"slow holder": func(_ *World, right, _, holder *Node) {
			hideClockError(-40*ms, holder)
			heatAt(right)
			starve(holder)
		},
		"fast origin": func(_ *World, right, writer, holder *Node) {
			hideClockError(40*ms, writer)
			heatAt(right)
			starve(holder)
		},
		"slewing holder": func(w *World, right, _, holder *Node) {
			heatAt(right)
			holder.slow(defaultSlew, time.Second)
			From([]*Node{holder}, w.nodes).Cut(Drop)
			w.Run(300 * ms)
			starve(holder)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, options, func(w *World) {
				writer, holder := w.nodes[1], w.nodes[3]
				script(w, w.nodes[2], writer, holder)
				strikeStamped(writer, holder)
			})
		})
	}
}

// The holder and the voter beside it are outside the bound, by too little to be distrusted or to allow for it.
func TestR32TwoClocksThatSeemSlowHideNoAcknowledgedWrite(t *testing.T) {
	options := timed(Options{Voters: 3, Readers: 3, RoundTrip: 260 * ms, MaxClockOffset: 50 * ms, Tuning: longLeases}, 400*ms)
	scenario(t, options, func(w *World) {
		agreeClocks(w)
		writer, holder := w.nodes[1], w.nodes[3]
		for n, ahead := range [...]time.Duration{0: -31 * ms, 3: -31 * ms, 1: 31 * ms, 4: 31 * ms} {
			if ahead != 0 {
				w.nodes[n].restartWith(50*ms, ahead)
			}
		}
		heatAt(w.nodes[2])
		starve(holder)
		withhold(holder, is[*wire.Notices])
		strikeStamped(writer, holder)
	})
}

func TestR32AFrozenHolderWithANeighbourCostsStampedWritesLittle(t *testing.T) {
	options := timed(Options{Geography: "kestrel", Readers: 5, MaxClockOffset: ms}, 170*ms)
	playSeeds(t, 2, options, func(w *World) {
		use, frozen := w.Node("use-1"), w.Node("apn-1")
		heatAt(w.Node("euw-1"))
		if w.Leader() != use {
			w.Leader().MoveLeader(use)
			heatAt(w.Node("euw-1"))
		}
		frozen.Pause()
		r := strikeStamped(use, use)
		released := 170*ms + 60*ms // by the horizon of sae-1, since that of apn-1 does not come
		w.atMost("the write", time.Duration(r.Return-r.Call), released+40*ms)
	})
}

// The holder has the write, with a stop time beyond the horizons, but its receipt is lost.
func TestR32AReplyOutwaitsTheStopTimeOfAHolderWithoutAReceipt(t *testing.T) {
	options := withHorizons(3, ms)
	options.Tuning.Horizons.Reach = 150 * ms
	scenario(t, options, func(w *World) {
		holder := w.nodes[3]
		hideClockError(-40*ms, holder)
		leader, _ := heat(w, "k")
		for _, v := range w.Voters() {
			v.Horizons.Reach = 20 * ms
		}
		w.Run(500 * ms)
		alter(holder, func(r *wire.Report) { r.Released = 0 })
		From([]*Node{holder}, w.nodes).Cut(Drop)
		strike(leader, holder.send)
		for _, v := range w.Voters() {
			v.Horizons.Reach = 150 * ms
		}
	})
}

// The origin hears that its write is released, and then nothing more. The client's time is up before any proof can come.
func TestR32AReplyWithoutAProofKeepsItsDeadline(t *testing.T) {
	scenario(t, withHorizons(3, ms), func(w *World) {
		_, voters, holder := w.castTimed()
		writer := voters[0]
		alter(writer, func(r *wire.Report) { r.Horizon, r.Proved = wire.Horizon{}, 0 })
		starve(holder)
		w.After(2200*ms, withhold(w.Leader(), sentBy(is[*wire.Submit], writer)))
		writer.send("SET", "k", "v").Wait()
	})
}

// How long the guard against a hidden error costs a write: the holder's one-way trip, and a fifth of what its clock still had to go.
func TestR32AFrozenHolderCostsWritesOneTrip(t *testing.T) {
	options := timed(Options{Geography: "kestrel", MaxClockOffset: ms, Tuning: replica.Tuning{}}, 160*ms)
	scenario(t, options, func(w *World) {
		w.castTimed()
		use, usw := w.Node("use-1"), w.Node("usw-1")
		w.AwaitLeader().MoveLeader(use)
		w.Run(time.Second)
		usw.Pause()
		r := strike(use, use.send)
		released := 160*ms + 60*ms // by the third voter's horizon
		w.atMost("the write", time.Duration(r.Return-r.Call), released+w.RoundTrip(use, usw)/2+released/5+15*ms)
	})
}

// A daemon that is within its stated error has the holder's Clock behind true time. Its ceiling still stops it on time.
func TestR32WithTimeDaemons(t *testing.T) {
	options := withHorizons(3, 0)
	options.DaemonError = goodClock
	scenario(t, options, func(w *World) {
		w.nodes[3].setDaemon(30*ms, -29*ms)
		leader, _, holder := w.castTimed()
		w.Run(8 * time.Second) // Its Clock goes back only slowly.
		w.atMost("a read", slowestColdRead(holder, 100*ms), 2*ms)
		holder.Links().Cut(Drop)
		r := pounce(leader, holder.send, "k").Wait()
		w.atMost("the write", time.Duration(r.Return-r.Call), 300*ms)
	})
}
