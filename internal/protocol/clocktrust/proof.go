package clocktrust

import "time"

// A proof is an exchange that showed two clocks too far apart, however lopsided their link was.
// Right clocks never give one.
//
// Every other measurement is an estimate, and a change of route can make an estimate say anything.
// So no estimate overrules a proof (R9). A proof ends only when
//
//   - an exchange acquits the clocks, which is a proof of the opposite;
//   - this node's clock steps by about as much as the proof showed;
//   - the other clock is found to be the wrong one; or
//   - this node restarts.
//
// A clock that is slewed back across an ocean gives none of these, and stays distrusted until
// its node restarts. That costs only time.
type proof struct {
	exchange sample // the latest, or zero if none stands
	bound    time.Duration
	culprit  culprit
}

// A culprit says whose clock is the wrong one, which no exchange between two clocks can show.
type culprit uint8

const (
	// eitherClock is the state until a majority of voters has taken a side.
	eitherClock culprit = iota

	// ownClock is not trusted while the proof stands, whatever the other voters seem to say later.
	ownClock

	// otherClock has given way, and its node remembers why. This node keeps no proof against it,
	// since it could not tell when that clock is mended.
	otherClock
)

func (p *proof) stands() bool { return p.exchange != sample{} }

// convicts reports whether the proof stands against this node's own clock.
func (p *proof) convicts() bool { return p.stands() && p.culprit == ownClock }

// weigh takes the latest exchange, and the quickest of the recent ones.
func (p *proof) weigh(latest, quickest sample, bound time.Duration) {
	p.bound = bound
	switch {
	case p.culprit == otherClock:
	case latest.acquits(bound):
		*p = proof{}
	case quickest.proves(bound):
		p.exchange = quickest
	case latest.proves(bound):
		p.exchange = latest
	default:
		p.endIfCancelled() // The operator may have raised the bound.
	}
}

// shift follows a step of this node's clock.
func (p *proof) shift(step time.Duration) {
	if p.stands() {
		p.exchange.offset -= step
		p.endIfCancelled()
	}
}

func (p *proof) endIfCancelled() {
	if !p.exchange.proves(p.bound) && p.exchange.seemsWithin(p.bound) {
		*p = proof{}
	}
}
