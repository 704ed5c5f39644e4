package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// These scenarios change clocks and clock bounds under a hot key. None is excused a stale
// read: the audit at the end of each run is the test.

// agreeClocks sets every clock right, and lets the nodes see that they are.
func agreeClocks(w *World) {
	for _, n := range w.Nodes() {
		n.SetWallError(0)
	}
	w.Run(2 * time.Second)
}

// churn writes a key at random nodes, and reads it everywhere after each acknowledgement.
func churn(w *World, key string, lasts time.Duration) {
	for end := w.Now() + lasts; w.Now() < end; w.Run(20 * ms) {
		pick(w, w.nodes...).send("SET", key, w.unique()).Then(func(*Request) {
			for _, n := range w.Nodes() {
				n.send("GET", key)
			}
		})
	}
}

// mustStamp churns a key, and fails unless some of its writes are stamped.
func mustStamp(w *World, key string, lasts time.Duration) {
	before := w.Counters().Stamped
	churn(w, key, lasts)
	if w.Counters().Stamped == before {
		w.Failf("the script's writes were not stamped")
	}
}

// restartWith restarts a node with another file, and with a clock that keeps that file's promise.
func (n *Node) restartWith(bound, ahead time.Duration) {
	n.Crash()
	n.MaxClockOffset = bound
	n.SetWallError(ahead)
	n.Start()
	n.world.Await(n.String()+" serves again", recoverWithin, n.Serving)
}

func TestR9FilesThatDiffer(t *testing.T) {
	takesLong(t)
	for name, c := range map[string]struct {
		usual, odd time.Duration // the bound in most files, and in the odd node's
		ahead      time.Duration // the odd node's clock
		leads      bool
	}{
		"wider_at_a_slow_responder":    {usual: 10 * ms, odd: 80 * ms, ahead: -60 * ms},
		"wider_at_a_fast_releaser":     {usual: 10 * ms, odd: 80 * ms, ahead: 60 * ms},
		"wider_at_a_slow_leader":       {usual: 10 * ms, odd: 80 * ms, ahead: -60 * ms, leads: true},
		"narrower_at_a_fast_releaser":  {usual: 40 * ms, odd: ms, ahead: 35 * ms},
		"narrower_at_a_slow_responder": {usual: 40 * ms, odd: ms, ahead: -35 * ms},
		"narrower_at_a_fast_leader":    {usual: 40 * ms, odd: ms, ahead: 35 * ms, leads: true},
		"unset_at_a_slow_responder":    {usual: 10 * ms, ahead: -time.Hour},
		"unset_at_a_fast_releaser":     {usual: 10 * ms, ahead: time.Hour},
		"set_only_at_the_leader":       {odd: 10 * ms, ahead: 5 * ms, leads: true},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Options{Geography: "kestrel", MaxClockOffset: c.usual, NoClockBound: c.usual == 0}, func(w *World) {
				agreeClocks(w)
				odd := w.Node("usw-1")
				odd.restartWith(c.odd, c.ahead)
				w.Run(time.Second)
				leader := w.Node("use-1")
				if c.leads {
					leader = odd
				}
				w.AwaitLeader().MoveLeader(leader).Must()
				mustStamp(w, "k", 4*time.Second)
			})
		})
	}
}

// stepUnderChurn steps one clock out of the bound while a hot key is written, and later back.
func stepUnderChurn(w *World, name wire.NodeID, step func(*Node)) {
	agreeClocks(w)
	heat(w, "k")
	mustStamp(w, "k", 500*ms)
	stray := w.Node(name)
	step(stray)
	churn(w, "k", 3*time.Second)
	stray.SetWallError(0)
	w.Run(2 * time.Second)
	mustStamp(w, "k", 500*ms)
}

func stepBy(by time.Duration) func(*Node) {
	return func(n *Node) { n.SetWallError(by) }
}

// creep moves a clock by steps of which each alone looks like drift.
func creep(by time.Duration) func(*Node) {
	return func(n *Node) {
		const steps = 100
		for i := range time.Duration(steps) {
			n.world.After(i*flushGap, func() {
				n.SetWallError(by * (i + 1) / steps)
				n.onLoop(fromOperator, func(*process) {})
			})
		}
	}
}

// stepWhileFrozen steps a clock while the protocol's loop cannot see it. The freeze is too
// short to cost the lease, so under a stall the gate goes on answering by the new clock.
func stepWhileFrozen(by time.Duration, freeze func(*Node)) func(*Node) {
	return func(n *Node) {
		freeze(n)
		n.SetWallError(by)
		n.world.After(120*ms, n.Wake)
	}
}

func TestR9ClockThatSteppedIsNotTrustedAgain(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, c := range map[string]struct {
		bound time.Duration
		node  wire.NodeID
		step  func(*Node)
	}{
		"forward":           {50 * ms, "usw-1", stepBy(75 * ms)},
		"backward":          {50 * ms, "apn-1", stepBy(-100 * ms)},
		"tight_forward":     {ms, "apn-1", stepBy(40 * ms)},
		"tight_backward":    {ms, "apn-1", stepBy(-40 * ms)},
		"leader_forward":    {ms, "use-1", stepBy(30 * ms)},
		"leader_backward":   {ms, "use-1", stepBy(-30 * ms)},
		"reader_forward":    {ms, "use-2", stepBy(30 * ms)},
		"reader_backward":   {ms, "use-2", stepBy(-30 * ms)},
		"creeping_forward":  {ms, "apn-1", creep(60 * ms)},
		"creeping_backward": {ms, "apn-1", creep(-60 * ms)},
		"paused":            {ms, "apn-1", stepWhileFrozen(40*ms, (*Node).Pause)},
		"stalled":           {ms, "apn-1", stepWhileFrozen(-40*ms, (*Node).Stall)},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Options{Geography: "kestrel", Readers: 1, MaxClockOffset: c.bound}, func(w *World) {
				stepUnderChurn(w, c.node, c.step)
			})
		})
	}
}

// Links with this much jitter are seldom steady.
func TestR9ClockThatSteppedUnderJitter(t *testing.T) {
	for _, jitter := range []time.Duration{20 * ms, 40 * ms} {
		t.Run(fmt.Sprint(jitter), func(t *testing.T) {
			scenario(t, Options{Geography: "kestrel", MaxClockOffset: ms}, func(w *World) {
				stepUnderChurn(w, "apn-1", func(n *Node) {
					w.jitter = jitter
					w.After(time.Second, func() { n.SetWallError(60 * ms) })
				})
			})
		})
	}
}

// The step is smaller than the bound, and leaves the clock close to all but one other.
func TestR9StepAwayFromOneClock(t *testing.T) {
	scenario(t, stamping, func(w *World) {
		for _, n := range w.Nodes() {
			n.SetWallError(25 * ms)
		}
		slow := w.Node("sae-1")
		slow.SetWallError(-25 * ms)
		heat(w, "k")
		withhold(slow, sentBy(is[*wire.Grant], w.Node("apn-1"))) // So it never learns of the step.
		w.Node("apn-1").SetWallError(55 * ms)
		churn(w, "k", 4*time.Second)
	})
}

// A sole voter has no clock to compare with. It must give its readers time to notice.
func TestR9SoleVoterSteps(t *testing.T) {
	scenario(t, Options{Geography: "kestrel", Voters: 1, Readers: 4, MaxClockOffset: ms}, func(w *World) {
		agreeClocks(w)
		mustStamp(w, "k", 3*time.Second)
		w.Voters()[0].SetWallError(-30 * ms)
		churn(w, "k", 3*time.Second)
	})
}

func TestR9RestartWithABadClock(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{40 * ms, -40 * ms} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			scenario(t, Options{Geography: "kestrel", MaxClockOffset: ms}, func(w *World) {
				stepUnderChurn(w, "apn-1", func(n *Node) {
					w.jitter = 20 * ms
					n.SetWallError(ahead)
					n.restart()
				})
			})
		})
	}
}

// A clock is found 200 ms behind. Then all that comes to its node takes 350 ms longer, which makes it seem right.
func TestR9SlowerLinksDoNotClearABadClock(t *testing.T) {
	scenario(t, Options{Geography: "kestrel", MaxClockOffset: 50 * ms}, func(w *World) {
		agreeClocks(w)
		n := w.Node("apn-1")
		isBad := func() bool { return n.Status().Flags.Has(wire.BadClock) }
		w.Run(2 * time.Second)
		n.SetWallError(-200 * ms)
		w.Await("it finds its clock bad", 5*time.Second, isBad)
		w.Run(2 * time.Second)
		n.Inbound().Slow(350 * ms)
		if w.Until(10*time.Second, func() bool { return n.Status().Clock.Error != 0 }) {
			w.Failf("wrong answer: %s trusts its clock again", n)
		}
	})
}
