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

// hideSlowClock makes a node's clock slow, and its links lopsided to match. No measurement then shows the error.
func hideSlowClock(n *Node, by time.Duration) {
	w := n.world
	for _, other := range w.Others(n) {
		for lane := range wire.Lanes {
			other.Link(n).Delay[lane] = 2 * by
		}
	}
	agreeClocks(w)
	n.restartWith(n.MaxClockOffset, -by)
	w.Run(5 * time.Second)
	if clock := n.Status().Clock; clock.Fault != "" || clock.Ahead != 0 {
		w.Failf("the script's wrong clock was noticed: %+v", clock)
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
				hideSlowClock(w.nodes[3], 40*ms)
				leader, voters, holder := w.castTimed()
				script(w, leader, voters[0], holder)
				w.mustHaveLapsed()
			})
		})
	}
}

// The holder has the write, with a stop time beyond the horizons, but its receipt is lost.
func TestR32AReplyOutwaitsTheStopTimeOfAHolderWithoutAReceipt(t *testing.T) {
	options := withHorizons(3, ms)
	options.Tuning.Horizons.Reach = 150 * ms
	scenario(t, options, func(w *World) {
		holder := w.nodes[3]
		hideSlowClock(holder, 40*ms)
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
