package datagram

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// fullLog is the log at 275,000 writes a second.
const fullLog = 40e6

// rough is the links of the geography of that name.
func rough(c *conditions) {
	c.jitter = 5 * ms
	c.loss = 0.001
	c.overtake = 0.002
	c.overtakenBy = 30 * ms
}

func TestTheFullLogIsCarried(t *testing.T) {
	if testing.Short() {
		t.Skip("it seals 3 GB")
	}
	for _, c := range []struct {
		name     string
		spoil    func(*conditions)
		p99      time.Duration
		overhead float64
	}{
		{"no loss", func(*conditions) {}, 3 * ms, 1.25},
		{"rough", rough, 7 * ms, 1.25},
		{"1%", func(c *conditions) { c.loss = 0.01 }, 5 * ms, 1.3},
		{"1% in bursts", func(c *conditions) { c.bursts = 0.01 }, 20 * ms, 2.45},
	} {
		for _, roundTrip := range []time.Duration{65 * ms, 260 * ms} {
			t.Run(fmt.Sprint(c.name, "/", roundTrip), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, uint64(roundTrip), roundTrip)
				w.chatter()
				w.both(c.spoil)
				w.a.stream(log, fullLog, ms)
				w.run(3 * time.Second)
				w.measure(6 * time.Second)
				f := &w.a.flows[log]
				w.between("the share that was delivered", float64(f.bytes)/6/fullLog, 0.97, 1.03)
				w.atMost("p99", f.quantile(0.99), c.p99)
				w.between("bytes for each of the payload's", float64(w.a.bytesSent)/float64(f.bytes), 1, c.overhead)
			})
		}
	}
}

func TestANewLeaderCarriesTheFullLogAtOnce(t *testing.T) {
	w := newWorld(t, 1, 260*ms)
	w.chatter()
	w.both(rough)
	const window = 65536 // as between nodes
	w.a.out.streams[log].Window = window
	w.b.in.streams[log].window = window
	w.a.Expect(fullLog)
	w.run(500 * ms)
	for range 20 {
		w.a.send(log, fullLog/2/20)
	}
	w.a.stream(log, fullLog, 10*ms)
	w.measure(time.Second)
	w.atMost("the slowest message", w.a.flows[log].quantile(1), 250*ms)
	w.between("seconds of the log that were delivered", float64(w.a.flows[log].bytes)/fullLog, 1.25, 1.5)
}

// darken loses what the end sends for a while, and runs until that is over.
func (e *end) darken(length time.Duration) {
	e.blocked = true
	e.run(length)
	e.blocked = false
}

// The second outage strikes the late parity of what the first took.
func TestTwoShortOutagesCostNoRoundTrip(t *testing.T) {
	for _, rate := range []float64{feedRate, fullLog / 4} {
		w := newWorld(t, 1, 150*ms)
		w.a.stream(log, rate, ms)
		w.run(time.Second)
		w.a.darken(6 * ms) // from which it learns that the link has outages
		w.run(time.Second)
		before := w.a.View().Resent
		for gap := 8 * ms; gap < 28*ms; gap += ms {
			w.a.darken(6 * ms)
			w.run(gap)
			w.a.darken(3 * ms)
			w.run(60 * ms)
		}
		w.run(time.Second)
		w.between("chunks sent again", float64(w.a.View().Resent-before), 0, 0)
	}
}

// At 40,000 packets a second and 1% loss, three in a row are lost every 25 s.
func TestChanceIsNoOutage(t *testing.T) {
	const gap = 25 * time.Microsecond
	for _, loss := range []float64{0.01, 0.05} {
		rng := rand.New(rand.NewPCG(1, 1))
		var a arrivals
		var number uint64
		now := func() time.Duration { return time.Duration(number) * gap }
		send := func(length time.Duration) {
			for end := now() + length; now() < end; number++ {
				if rng.Float64() >= loss {
					a.add(arrival{number: number, sent: now()}, MaxSize, now(), 150*ms)
				}
			}
		}
		send(time.Second) // in which it learns the link
		a.outageUntil = 0
		send(100 * time.Second)
		if a.outage(now()) != 0 {
			t.Errorf("a loss of %v was taken for outages", loss)
		}
		number += uint64(ms / gap)
		send(100 * ms)
		if a.outage(now()) == 0 {
			t.Errorf("amid a loss of %v, an outage of 1 ms was missed", loss)
		}
	}
}

func TestAChunkIsNotResentBeforeItsParityHasLeft(t *testing.T) {
	w := newWorld(t, 1, 150*ms)
	w.a.rate = 1e6
	w.a.flood(log)
	w.run(20 * time.Second) // It must first make up for its first burst.
	w.a.loss = 0.02
	w.b.stream(control, 22000, ms)
	before := w.a.View().Resent
	w.run(30 * time.Second)
	w.between("chunks sent again, of about 400 lost", float64(w.a.View().Resent-before), 0, 5)
}

// The last report answers the first chunk. No chunk is sent after it, so only probes meet the silence.
func TestALinkThatDiesAtTheEndOfTheTrafficIsDoubted(t *testing.T) {
	w := newWorld(t, 1, 150*ms)
	w.a.send(log, 100)
	w.run(50 * ms)
	w.a.blocked = true
	w.a.send(log, 100)
	w.atMost("the time until it doubts", w.until(time.Minute, func() bool { return w.a.InDoubt(w.a.clock()) }), 500*ms)
}

// The pause is worked out from a capacity that may be far too low, and is ended by a report.
func TestAPauseForAQueueEndsThoughNothingIsInFlight(t *testing.T) {
	w := newWorld(t, 1, 150*ms)
	w.a.out.pacer.firm.backOff(&measurement{now: w.a.clock(), inFlight: 10 * mb}, backOff)
	w.a.send(log, 1000)
	w.atMost("the time until it arrives", w.until(time.Minute, func() bool { return w.a.flows[log].bytes > 0 }), 300*ms)
}

// A limit sinks to what the log needs, so a batch often empties it for a moment.
func TestLateParityIsNotDroppedOnALinkThatWasNeverFull(t *testing.T) {
	w := newWorld(t, 1, 150*ms)
	w.a.stream(log, feedRate, ms)
	w.run(time.Second)
	w.a.darken(6 * ms)
	w.run(time.Second)
	before := w.a.View().Resent
	w.a.darken(12 * ms)
	for range 20 {
		w.a.out.pacer.firm.tokens = -FirstRate / 100
		w.run(ms)
	}
	w.run(time.Second)
	w.between("chunks sent again", float64(w.a.View().Resent-before), 0, 0)
}

// At 5% loss, four copies are all lost once in 160,000 times. A node's links carry that many in two minutes.
func TestASmallChunkOfTheLogHasFiveCopiesAtFivePercentLoss(t *testing.T) {
	for priority, want := range map[Priority]int{Urgent: 3, Normal: 4} {
		r := repairer{loss: 0.05}
		sealer := newSealer(newSecret(), 0)
		out := packer{sealer: &sealer, batch: &Batch{}, spend: func(int) {}}
		repeats := int(r.send([]piece{{data: []byte("x")}}, priority, false, &out) / repeatBy)
		if cover := CoverFor(1, priority, r.loss, false); repeats != want || cover.Spare != want {
			t.Errorf("priority %d has %d repeats, and %d in the simulator; want %d", priority, repeats, cover.Spare, want)
		}
	}
}
