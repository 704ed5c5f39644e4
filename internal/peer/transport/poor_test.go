package transport

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A sieve reports whether a datagram of some size passes.
type sieve func(size int) bool

func losing(share float64, seed uint64) sieve {
	dice := rand.New(rand.NewPCG(seed, 1))
	return func(int) bool { return dice.Float64() >= share }
}

// policing is a token bucket. Unlike a narrow link, it has no queue.
func policing(rate, burst float64) sieve {
	tokens, at := burst, time.Now()
	return func(size int) bool {
		tokens, at = min(tokens+rate*time.Since(at).Seconds(), burst), time.Now()
		if tokens < float64(size) {
			return false
		}
		tokens -= float64(size)
		return true
	}
}

// A rig plays the pump and TCP for a path that carries 0.9 MB of the log a second, on a fake clock.
type rig struct {
	*path
	other     *datagram.Path
	roundTrip time.Duration
	out, back sieve
	tcp       sieve         // is asked once for each copy of the control lane
	tcpDelay  time.Duration // of each answer, beyond the round trip

	steps         int
	events        map[int][]func()
	congestion    congestion
	taken, copied int // bytes of the log that UDP has delivered, and that TCP has been given
}

const rigStep, bytesPerStep = time.Millisecond, 900

func onRigs(t *testing.T, name string, script func(*testing.T, *rig)) {
	for _, roundTrip := range []time.Duration{0, 80 * time.Millisecond, 220 * time.Millisecond} {
		t.Run(fmt.Sprint(name, "/", roundTrip), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				all := losing(0, 0)
				r := &rig{path: idlePeer(t).path, roundTrip: roundTrip, out: all, back: all, tcp: all, events: map[int][]func(){}}
				r.congestion.read = func() sendState { return sendState{} }
				r.connect(destination{})
				r.other = bringToWork(t, r.path)
				r.run(5 * time.Second)
				script(t, r)
			})
		})
	}
}

func (r *rig) after(delay time.Duration, do func()) {
	step := r.steps + int(delay/rigStep)
	r.events[step] = append(r.events[step], do)
}

func (r *rig) pass(from, to *datagram.Path, passes sieve) {
	var batch datagram.Batch
	from.Flush(r.pump.now(), &batch)
	for _, size := range batch.Sizes {
		if packet := batch.Data[:size]; passes(size) {
			r.after(r.roundTrip/2, func() { to.Receive(packet, r.pump.now()) })
		}
		batch.Data = batch.Data[size:]
	}
}

// run returns how far the log was behind at most, and for how long it went by TCP.
func (r *rig) run(length time.Duration) (behind, onTCP time.Duration) {
	const lane = int(wire.LogLane)
	for range length / rigStep {
		time.Sleep(rigStep)
		r.steps++
		out := &r.path.out.lanes[lane]
		if r.way() == byTCP {
			onTCP += rigStep
		} else {
			out.written += bytesPerStep
			out.flights = append(out.flights, flight{bytes: out.written})
			r.state.Write(lane, make([]byte, bytesPerStep))
		}
		r.pass(r.state, r.other, r.out)
		r.pass(r.other, r.state, r.back)
		r.playTCP()
		for _, do := range r.events[r.steps] {
			do()
		}
		delete(r.events, r.steps)
		r.taken += len(r.other.Take(lane, nil))
		if r.way() != byUDP {
			r.copied = out.written
		}
		waiting := out.written - max(r.taken, r.copied)
		behind = max(behind, time.Duration(waiting/bytesPerStep)*rigStep)
		r.noteAcknowledged()
		r.chooseWay()
	}
	return behind, onTCP
}

func (r *rig) playTCP() {
	if r.steps%int(copyInterval/rigStep) == 0 {
		if !r.tcp(100) {
			r.congestion.lostAt = time.Now()
		}
		r.peer.links[wire.ControlLane].losses.noteWrite(&r.congestion)
	}
	if q := r.question; q != nil {
		r.appendNotes(nil)
		r.after(r.roundTrip+r.tcpDelay, func() { r.takeAnswer(question{Number: q.Number, IsKnown: true}) })
	}
}

func TestPoorUDPIsLeftForTCPUntilItIsMended(t *testing.T) {
	const mostly = 18500 * time.Millisecond
	for name, c := range map[string]struct {
		spoil func(*rig)
		onTCP time.Duration // at least, of 20 s
	}{
		"half is lost":          {func(r *rig) { r.out, r.back = losing(0.5, 1), losing(0.5, 2) }, mostly},
		"30% is lost one way":   {func(r *rig) { r.out = losing(0.3, 1) }, mostly},
		"80% is lost":           {func(r *rig) { r.out, r.back = losing(0.8, 1), losing(0.8, 2) }, mostly},
		"policed to a quarter":  {func(r *rig) { r.out = policing(200e3, 200e3) }, mostly},
		"policed to two thirds": {func(r *rig) { r.out = policing(600e3, 20e3) }, mostly},
		"policed to the log":    {func(r *rig) { r.out = policing(900e3, 300e3) }, 12 * time.Second},

		// UDP does well for as long as the burst lasts, so only the log's lag counts.
		"policed to the log after a burst": {func(r *rig) { r.out = policing(900e3, 900e3) }, 0},
	} {
		onRigs(t, name, func(t *testing.T, r *rig) {
			c.spoil(r)
			behind, onTCP := r.run(20 * time.Second)
			t.Logf("the log was %v behind, and went by TCP for %v", behind, onTCP)
			if behind > 400*time.Millisecond || onTCP < c.onTCP {
				t.Error("UDP was kept for too long")
			}
			r.out, r.back = r.tcp, r.tcp
			r.run(25 * time.Second)
			if r.way() != byUDP {
				t.Error("UDP is not used again")
			}
		})
	}
}

// Most probes arrive, which would be enough for a path that had been blocked.
func TestLossyUDPIsNotTriedAgainWhileItLosesProbes(t *testing.T) {
	onRigs(t, "a third is lost", func(t *testing.T, r *rig) {
		r.out = losing(0.33, 1)
		r.run(2 * time.Second)
		for start := time.Now(); time.Since(start) < 10*time.Second; r.run(rigStep) {
			if r.way() != byTCP || r.state.Works() {
				t.Fatalf("UDP was tried again after %v", time.Since(start))
			}
		}
	})
}

func TestUDPIsKeptUnlessTCPIsBetter(t *testing.T) {
	for name, spoil := range map[string]func(*rig){
		"both lose a fifth":          func(r *rig) { r.out, r.back, r.tcp = losing(0.2, 1), losing(0.2, 2), losing(0.2, 3) },
		"a relay hides TCP's losses": func(r *rig) { r.out, r.back, r.tcpDelay = losing(0.2, 1), losing(0.2, 2), 150*time.Millisecond },
		"parity repairs the loss":    func(r *rig) { r.out = losing(0.05, 1) },
		"a policer leaves room":      func(r *rig) { r.out = policing(3e6, 100e3) },
	} {
		onRigs(t, name, func(t *testing.T, r *rig) {
			spoil(r)
			if behind, onTCP := r.run(10 * time.Second); behind > time.Second || onTCP > 0 {
				t.Errorf("the log was %v behind, and went by TCP for %v", behind, onTCP)
			}
		})
	}
}
