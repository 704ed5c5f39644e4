package pressure

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	explained = 300 * time.Millisecond
	due       = explained + allowedQueue

	// So many writes are released in a beat, which fills about four least windows.
	perBeat = 2000
)

type origin struct {
	Gauge
	table *peers.Table
	now   awake.Time
}

func newOrigin() *origin {
	o := &origin{table: peers.New(wire.Peer{Node: "a"}, 20), now: awake.Time(time.Hour)}
	o.run(3*time.Second, perBeat, explained)
	return o
}

// run has so many writes released in each beat, while the oldest has waited for so long.
func (o *origin) run(length time.Duration, released int, oldest time.Duration) {
	for range length / peers.Beat {
		o.now = o.now.Add(peers.Beat)
		if released > 0 {
			o.NoteLatency(0, oldest)
		}
		o.NoteApplied(released, 0)
		o.Weigh(o.now, o.table, Delays{Explained: explained, Oldest: oldest})
	}
}

// window returns how many writes may be in flight, as a share of those that are usually released in the time that one should take.
func (o *origin) window() float64 {
	const usual = perBeat * float64(due/peers.Beat)
	commands := 0
	for commands < 10*int(usual) && o.Admits(o.now, Flight{Commands: commands}, nil) {
		commands += 100
	}
	return float64(commands) / usual
}

func TestAWindowReopensAsSoonAsWritesArePrompt(t *testing.T) {
	o := newOrigin()
	o.run(time.Second, 0, time.Second)
	if w := o.window(); w > 0.5 {
		t.Errorf("in a stall, the window is %.2f", w)
	}
	o.run(peers.Beat, perBeat, explained)
	if w := o.window(); w < 1.3 {
		t.Errorf("after the stall, the window is %.2f", w)
	}
}

func TestALumpOfLateWritesDoesNotReopenTheWindow(t *testing.T) {
	o := newOrigin()
	o.run(time.Second, 0, time.Second)
	o.run(peers.Beat, perBeat, time.Second)
	o.run(peers.Beat, 0, peers.Beat) // Only young writes are left.
	if w := o.window(); w > 0.5 {
		t.Errorf("the window is %.2f", w)
	}
}
