package transport

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestUDPThatLosesHalfItsPacketsCarriesTheLogOrIsLeft(t *testing.T) {
	knownbug.Shows(t, "lossy-udp-is-never-left-for-tcp", "UDP is kept", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { carryLogAmidLoss(t, 0.5) })
	})
}

// carryLogAmidLoss plays the pump for 10 s, beside a TCP connection that answers each question at once.
func carryLogAmidLoss(t *testing.T, loss float64) {
	const step, bytesPerStep, lane = time.Millisecond, 900, int(wire.LogLane)
	p := idlePeer(t).path
	p.connect(destination{})
	other := bringToWork(t, p)
	dice := rand.New(rand.NewPCG(1, 1))
	pass := func(from, to *datagram.Path) {
		var batch datagram.Batch
		from.Flush(p.pump.now(), &batch)
		for _, size := range batch.Sizes {
			if dice.Float64() >= loss {
				to.Receive(batch.Data[:size], p.pump.now())
			}
			batch.Data = batch.Data[size:]
		}
	}

	waiting := 0
	for range 10 * time.Second / step {
		time.Sleep(step)
		p.state.Write(lane, make([]byte, bytesPerStep))
		pass(p.state, other)
		pass(other, p.state)
		waiting += bytesPerStep - len(other.Take(lane, nil))
		p.chooseWay()
		if q := p.question; q != nil {
			p.appendNotes(nil)
			p.takeAnswer(question{Number: q.Number, IsKnown: true})
		}
		if p.way() == byTCP {
			return
		}
	}
	if behind := time.Duration(waiting/bytesPerStep) * step; behind > time.Second {
		t.Errorf("UDP is kept, and the log is %v behind", behind)
	}
}
