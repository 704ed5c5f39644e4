package clocktrust

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// window is how many exchanges a comparison remembers: half a second of renewals.
	window = 10

	// An exchange is quick if it took at most this much longer than the quickest.
	quickWithin = 5 * time.Millisecond

	// measurementNoise covers ordinary jitter in measuring a peer's clock.
	measurementNoise = 2 * time.Millisecond
)

// comparison measures one voter's wall clock against this node's, as NTP would.
//
// An exchange proves the offset only to within half its round trip, and across an ocean that
// proves little. So the comparison takes the quickest recent exchange, and assumes that its two
// ways were about equally long. It is wrong by half their difference, unless a third voter shows that.
type comparison struct {
	samples [window]sample
	count   int
	best    sample        // the quickest of those that are recent
	bound   time.Duration // as of the latest

	// The clocks are close if they seem so now. They are apart once that has been proved, or
	// seen on a steady link, and until they are close again. They may be neither.
	close bool
	apart bool

	proof proof

	// See circles.go.
	leans        leans
	hasMoved     bool
	voterSawMove bool

	// disputed counts the exchanges in a row at which the clocks were proved apart, and the voter defended its own.
	disputed int
	defends  bool

	// lastClose is the best exchange as of when the clocks were last close, and wasSteady says
	// whether the link was then. readerGap is from the voter's last answer: see readers.go.
	lastClose sample
	wasSteady bool
	readerGap time.Duration

	relies bool // the voter trusted its own clock when it last answered

	// With a time daemon, the daemons' times are compared. A voter that has no such time
	// abstains, and counts as one that is not heard.
	abstains bool
}

type sample struct {
	at        time.Duration // when it ended, on the monotonic clock
	roundTrip time.Duration
	offset    time.Duration // how far the voter's clock seemed ahead
	errors    time.Duration // the two daemons' own, which excuse as much of the offset
}

// margin is by how much an exchange may mislead on an ordinary link.
func (s sample) margin() time.Duration { return measurementNoise + s.roundTrip/20 }

func (s sample) seemsWithin(bound time.Duration) bool {
	return s.offset.Abs() <= bound+s.errors+s.margin()
}

// proves reports whether the clocks break the bound, however lopsided the link.
func (s sample) proves(bound time.Duration) bool {
	return s.offset.Abs()-s.roundTrip/2 > bound+s.errors
}

// acquits reports whether the clocks keep the bound, however lopsided the link.
func (s sample) acquits(bound time.Duration) bool {
	return s.offset.Abs()+s.roundTrip/2 <= bound+s.errors
}

// measure takes the time in an answer that arrived now.
func measure(now wire.Time, sent, theirs time.Duration) sample {
	roundTrip := now.Mono - sent
	return sample{at: now.Mono, roundTrip: roundTrip, offset: theirs - (now.Wall - roundTrip/2)}
}

// observe takes a sample of two clocks that are promised to be within a bound.
func (c *comparison) observe(latest sample, bound time.Duration) {
	c.bound = bound
	proved := latest.proves(bound)
	stepped := c.proof.showsOtherStepped(latest)
	if stepped {
		c.proof.excuse()
	}
	if stepped || (proved && !c.apart) {
		c.count = 0 // The voter's clock has stepped, so the earlier samples mislead.
	}
	c.samples[c.count%window] = latest
	c.count++

	best := c.findBest()
	c.best = best
	c.proof.weigh(latest, best, bound)
	if c.defends && best.proves(bound) {
		c.disputed++
	} else {
		c.disputed = 0
	}
	best = c.allowForLeans(best, bound)
	within := best.seemsWithin(bound) || c.wavers(best, bound)
	steady := c.steady()
	c.close = false
	switch {
	case proved, c.proof.stands():
		c.apart = true
	case steady:
		c.close = within
		c.apart = !within
	case within && c.count >= window:
		c.close = true
		c.apart = false
	}
	if c.close {
		c.proof = proof{}
		c.lastClose = best
		c.wasSteady = steady
	}
}

// wavers reports whether only jitter puts the best exchange of two close clocks beyond the margin.
func (c *comparison) wavers(best sample, bound time.Duration) bool {
	if !c.close || c.voterSawMove || !best.seemsWithin(bound+measurementNoise) {
		return false
	}
	return slices.ContainsFunc(c.recent(), func(s sample) bool {
		return s.roundTrip <= best.roundTrip+quickWithin && c.straighten(s, bound).seemsWithin(bound)
	})
}

// restart forgets all but the proof and the leans. The voter has conceded nothing until it answers again.
func (c *comparison) restart() {
	*c = comparison{proof: c.proof, leans: c.leans, apart: true, defends: true}
}

// offset returns how far the voter's clock is taken to be ahead.
func (c *comparison) offset() time.Duration {
	if c.proof.stands() {
		return c.proof.exchange.offset
	}
	return c.best.offset
}

func (c *comparison) recent() []sample { return c.samples[:min(c.count, window)] }

// findBest returns the quickest recent exchange. Queues only ever add to a round trip.
func (c *comparison) findBest() sample {
	best := c.samples[0]
	for _, s := range c.recent() {
		if s.roundTrip < best.roundTrip {
			best = s
		}
	}
	return best
}

// steady reports whether most of a window of exchanges were quick. If not, one way may have
// been held up in all of them.
func (c *comparison) steady() bool {
	limit := c.best.roundTrip + quickWithin
	quick := 0
	for _, s := range c.recent() {
		if s.roundTrip <= limit {
			quick++
		}
	}
	return quick > window/2
}
