package clocktrust

import "time"

// maxDispute is for how many exchanges in a row a trusted node waits for the other clock of a
// proof to concede. That is a second, which covers a round trip to a majority of voters.
const maxDispute = 2 * window

// A proof is an exchange that showed two clocks too far apart, however lopsided their link was.
// Right clocks never give one.
//
// Every other measurement is an estimate, and a change of route can make an estimate say anything.
// So a node that has given way does not trust its clock again while a proof stands (R9). A proof ends when
//
//   - an exchange acquits the clocks, which is a proof of the opposite;
//   - this node's clock steps by about as much as the proof showed;
//   - the other node concedes that its clock is the wrong one, or that clock is seen to step,
//     unless this node has been convicted by then; or
//   - this node restarts.
//
// A clock that is slewed back across an ocean gives none of these, and stays distrusted until
// its node restarts. That costs only time.
type proof struct {
	exchange sample // the latest, or zero if none stands
	bound    time.Duration

	// convicted says that a majority of voters is nearer to the other clock, or was while the
	// proof has stood. No exchange between two clocks can show which of them is wrong.
	convicted bool
}

func (p *proof) stands() bool { return p.exchange != sample{} }

// weigh takes the latest exchange, and the quickest of the recent ones.
func (p *proof) weigh(latest, quickest sample, bound time.Duration) {
	p.bound = bound
	switch {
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

// showsOtherStepped reports whether an exchange is further from the proof than any link, and any
// slew of this node's clock, could explain.
func (p *proof) showsOtherStepped(latest sample) bool {
	if !p.stands() {
		return false
	}
	links := (latest.roundTrip + p.exchange.roundTrip) / 2
	slew := (latest.at - p.exchange.at + p.exchange.roundTrip) / 11
	errors := latest.errors + p.exchange.errors
	return (latest.offset - p.exchange.offset).Abs() > links+slew+errors
}

// excuse ends the proof for a reason that lies with the other clock.
func (p *proof) excuse() {
	if !p.convicted {
		*p = proof{}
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
	if !p.stands() || p.exchange.proves(p.bound) {
		return
	}
	if p.exchange.seemsWithin(p.bound) {
		*p = proof{}
	}
}
