package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// oneLink returns a link with 5 ms of jitter, in a world that has nothing else.
func oneLink(r Roughness) *Link {
	w := newWorld(Options{Seed: 1})
	w.regions = []string{"a", "b"}
	w.setRoundTrips(func(_, _ int) time.Duration { return 150 * ms })
	w.jitter = 5 * ms
	w.rough = r
	return &Link{from: &Node{world: w}, to: &Node{world: w, region: 1}}
}

// A pathEnd runs a real path over packets that fare as they do in package wan.
type pathEnd struct {
	*datagram.Path
	link *Link
	peer *pathEnd
	take func(bytes int)

	wakeAt, lastArrival     time.Duration
	outageFrom, outageUntil time.Duration
}

func (e *pathEnd) flush() {
	w := e.link.from.world
	var batch datagram.Batch
	next := e.Flush(w.now, &batch)
	for _, size := range batch.Sizes {
		e.transmit(bytes.Clone(batch.Data[:size]))
		batch.Data = batch.Data[size:]
	}
	if next == datagram.Never {
		return
	}
	at := max(next, w.now) + ms/10
	if at < e.wakeAt || e.wakeAt <= w.now {
		e.wakeAt = at
		w.events.push(at, func() {
			if e.wakeAt == at {
				e.flush()
			}
		})
	}
}

func (e *pathEnd) transmit(packet []byte) {
	const meanOutage = 2 * ms
	w, r := e.link.from.world, e.link.roughness()
	for r.BurstLoss > 0 && e.outageUntil <= w.now {
		e.outageFrom = e.outageUntil + time.Duration(w.rand.ExpFloat64()*float64(meanOutage)/r.BurstLoss)
		e.outageUntil = e.outageFrom + time.Duration(w.rand.ExpFloat64()*float64(meanOutage))
	}
	if w.chance(r.Loss) || (r.BurstLoss > 0 && w.now >= e.outageFrom) {
		return
	}
	e.lastArrival = max(e.lastArrival, w.now+e.link.distance(wire.LogLane)+w.between(0, w.jitter))
	at := e.lastArrival
	if w.chance(r.Late) {
		at += r.LateBy
	}
	w.events.push(at, func() {
		e.peer.Receive(packet, w.now)
		e.peer.take(len(e.peer.Take(0, nil)))
		e.peer.flush()
	})
}

// realDelays returns how long each of some messages takes over a real path.
func realDelays(t *testing.T, r Roughness, size, count int, gap time.Duration) (delays []time.Duration) {
	l := oneLink(r)
	w, lanes := l.from.world, []datagram.Lane{{Priority: datagram.Normal, Window: 1 << 16}}
	var sentAt []time.Duration
	taken := 0
	a := &pathEnd{Path: datagram.NewPath(lanes), link: l, take: func(int) {}}
	b := &pathEnd{Path: datagram.NewPath(lanes), link: l, peer: a, take: func(bytes int) {
		for taken += bytes; len(delays) < taken/size; {
			delays = append(delays, w.now-sentAt[len(delays)])
		}
	}}
	a.peer = b
	for _, e := range []*pathEnd{a, b} {
		if err := e.peer.StartReceiving(e.StartSending(0)); err != nil {
			t.Fatal(err)
		}
		e.flush()
	}
	w.Run(time.Second)
	for range count {
		sentAt = append(sentAt, w.now)
		a.Write(0, make([]byte, size))
		a.flush()
		w.Run(gap)
	}
	w.Run(2 * time.Second)
	return delays
}

func modelDelays(r Roughness, size, count int, gap time.Duration) (delays []time.Duration) {
	l := oneLink(r)
	w := l.from.world
	m := &wire.Message{Body: &wire.Sounding{}}
	m.Body = &wire.Sounding{Ballast: make([]byte, size-m.Weight())}
	for range count {
		l.carryPackets(m, r)
		delays = append(delays, l.clearAt[wire.LogLane]-w.now)
		w.Run(gap)
	}
	return delays
}

func TestTheModelIsNoKinderThanDatagrams(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, r := range map[string]Roughness{
		"rough":  {Loss: 0.001, Late: 0.002, LateBy: 30 * ms},
		"1%":     {Loss: 0.01},
		"2%":     {Loss: 0.02},
		"5%":     {Loss: 0.05},
		"bursts": {BurstLoss: 0.01},
	} {
		for _, load := range []struct {
			size, count int
			gap         time.Duration
		}{{300, 2000, 25 * ms}, {300, 4000, 2 * ms}, {6 << 10, 3000, 2 * ms}, {1 << 20, 10, time.Second}} {
			t.Run(fmt.Sprint(name, "/", load.size, "/", load.gap), func(t *testing.T) {
				actual := realDelays(t, r, load.size, load.count, load.gap)
				model := modelDelays(r, load.size, load.count, load.gap)
				if len(actual) != load.count {
					t.Fatalf("%d of %d messages arrived", len(actual), load.count)
				}
				for _, percent := range []int{50, 90, 99} {
					got, least := percentile(model, percent), percentile(actual, percent)
					t.Logf("p%d: model %v, real %v", percent, got, least)
					if got < least-ms/2 {
						t.Errorf("the model's p%d is %v, and a real path's %v", percent, got, least)
					}
				}
			})
		}
	}
}

func TestARoughNetworkBringsNoTakeover(t *testing.T) {
	takesLong(t)
	playSeeds(t, 1, Options{Geography: "rough"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(200 * ms)
		c.readsStayedLocal(c.keepsWriting(c.Nodes(), time.Duration(effort(1, 10, 10))*time.Minute, 400*ms))
		if changes := c.leaderChanges(); changes > 0 {
			c.Failf("too soon: nodes saw %d changes of leader", changes)
		}
	})
}

func TestLeaderPausesOnARoughNetwork(t *testing.T) {
	runTrials(t, Options{Geography: "rough"}, func(c *trial) Figures {
		c.leader.Pause()
		c.Run(2 * time.Second)
		return c.judgeStop(c.leader)
	})
}

func (ls Links) lose(share float64) {
	ls.Set("packet loss", func(l *Link) { l.PacketLoss = share })
}

func (ls Links) blockUDP() {
	ls.Set("UDP is blocked", func(l *Link) { l.BlocksUDP = true })
}

func (ls Links) loseOverTCP(share float64) {
	ls.blockUDP()
	ls.lose(share)
}

func TestANodeThatLosesDatagramsKeepsItsLease(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		c.Nodes()[c.number%5].Links().lose(0.05)
		f := c.keepsWriting(c.Nodes(), 5*time.Second, c.Floor(c.Nodes())+70*ms)
		c.readsStayedLocal(f)
		return f
	})
}
