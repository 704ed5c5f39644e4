package transport

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A modelWay is the numbers on their way from an outbox to a merger.
type modelWay []uint64

func (w *modelWay) add(b *batch) {
	for number := b.first; number < b.end(); number++ {
		*w = append(*w, number)
	}
}

// A modelPair joins an outbox to a merger, as a link and a path do.
type modelPair struct {
	out               outbox
	in                merger
	tcp, udp, arrived modelWay // the last is acknowledged, but not yet taken
	delivered         []uint64
}

func (p *modelPair) sendTCP() {
	var b batch
	p.out.takeForTCP(&b, false)
	p.tcp.add(&b)
}

func (p *modelPair) sendUDP() {
	var b batch
	p.out.takeForUDP(&b)
	p.udp.add(&b)
}

func (p *modelPair) arrive() {
	if len(p.udp) > 0 {
		p.out.acknowledge(p.udp[0] + 1)
		p.arrived = append(p.arrived, p.udp[0])
		p.udp = p.udp[1:]
	}
}

func (p *modelPair) take(w *modelWay) {
	if len(*w) == 0 {
		return
	}
	result := p.in.claim((*w)[0])
	if result == isNext {
		p.delivered = append(p.delivered, (*w)[0])
		p.in.done()
	}
	if result != tooEarly {
		*w = (*w)[1:]
	}
}

func (p *modelPair) restartSession() {
	p.out.setWay(byTCP)
	p.udp, p.arrived = nil, nil
	p.in.skipTo(p.out.lastAcknowledged())
}

func (p *modelPair) reconnect() {
	p.out.discard()
	p.tcp = nil
	p.in.skipTo(p.out.reconnect())
}

// No message waits for one that will never come. None is lost either, unless a connection or session ends.
func TestAnyChangesOfWayKeepTheOrder(t *testing.T) {
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 0))
		p := &modelPair{out: outbox{limit: 1 << 30}}
		add := func() { p.out.add(report("b")) }
		progress := []func(){p.sendTCP, p.sendUDP, p.arrive, func() { p.take(&p.tcp) }, func() { p.take(&p.arrived) }}
		steps := append([]func(){add, func() { p.out.setWay(way(rng.IntN(3))) }}, progress...)
		breaks := seed%2 == 0
		if breaks {
			steps = append(steps, p.restartSession, p.reconnect)
		}
		for range 200 {
			steps[rng.IntN(len(steps))]()
		}
		add()
		for i := range 1000 {
			progress[i%len(progress)]()
		}
		count := len(p.delivered)
		if count == 0 || p.delivered[count-1] != p.out.end()-1 || (!breaks && uint64(count) != p.out.end()) {
			t.Fatalf("seed %d: of %d messages, these came: %v", seed, p.out.end(), p.delivered)
		}
	}
}

func TestAGapThatNobodyFillsIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g merger
		began := time.Now()
		if got := g.await(t.Context(), 5); got != isNext || time.Since(began) != gapPatience {
			t.Errorf("the turn is %v, after %v", got, time.Since(began))
		}
	})
}

func TestControlMessagesPassOnceInAnyOrder(t *testing.T) {
	g := &newSeries(t.Context(), 1).mergers[wire.ControlLane]
	for i, want := range []turn{isNext, isStale} {
		for _, number := range []uint64{7, 0, 3, 5 + controlWindow} {
			if got := g.claim(number); got != want {
				t.Errorf("copy %d of message %d has the turn %v", i, number, got)
			}
		}
	}
}

func TestOnlyReportsThatAreReplacedAreNotCopied(t *testing.T) {
	relayed := &wire.Message{From: wire.Peer{Node: "c"}, To: "b", Body: &wire.Report{}}
	grant := &wire.Message{To: "b", Body: &wire.Grant{}}
	messages := []*wire.Message{report("b"), grant, relayed, report("d"), grant, report("b")}
	thin(messages)
	for i, m := range messages {
		if (m == nil) != (i == 0) {
			t.Errorf("message %d is %+v", i, m)
		}
	}
}
