// Package guardians chooses the neighbours that guard a node's lease (R18).
//
// Nothing here bears on safety. Whatever terms a holder asks for, packages lease and release
// see to it that no read is stale. A poor choice costs the holder its local reads for a
// moment, or leaves writes to wait for its whole lease when it freezes.
package guardians

import (
	"maps"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

const (
	// Length is how long a local grant lasts, and so about how long a frozen node holds up
	// writes. A node that stops for less than Length - Interval keeps its lease.
	Length = 50 * time.Millisecond

	// Interval is the time between two requests for a local grant.
	Interval = 10 * time.Millisecond

	// A neighbour must answer this quickly to become a guardian.
	near = Length / 4

	// A guardian is kept through a silence this long, so that a short freeze changes no terms.
	// Meanwhile the other one backs the lease, but could not fence it.
	patience = time.Second

	// If neither guardian answers, both are given up this long after the lease has lapsed.
	patienceForBoth = Length
)

// Choice is one holder's choice of guardians. The zero Choice has plain terms. Its times
// are on a clock that stands still while the holder is frozen, so that a holder which wakes
// does not blame its guardians.
type Choice struct {
	terms  wire.Terms
	former []formerTerms

	warnedUntil time.Duration // see Warned

	// backedUntil is when the last answer of either guardian is spent. A late one counts
	// too, since a holder that has just woken finds them all late.
	backedUntil time.Duration

	// answered has the neighbours that are fit to be guardians, and when each last answered in time.
	answered map[wire.Peer]time.Duration
}

type formerTerms struct {
	terms wire.Terms
	until time.Duration
}

// Answered notes a neighbour's answer to a request. A refusal counts too: it is the
// holder that is behind then, and other terms would only make writes wait for it.
func (c *Choice) Answered(now time.Duration, neighbour wire.Peer, roundTrip, granted time.Duration) {
	limit := near
	if slices.Contains(c.terms[:], neighbour) {
		granted = max(granted, Length)
		limit = granted - Interval // each grant lasts until the next arrives
		c.backedUntil = max(c.backedUntil, now+granted)
	}
	if roundTrip > limit {
		return
	}
	if c.answered == nil {
		c.answered = map[wire.Peer]time.Duration{}
	}
	c.answered[neighbour] = now
}

// Warned notes that a neighbour says that the holder keeps freezing.
func (c *Choice) Warned(now time.Duration) { c.warnedUntil = now + patience }

// Stutters reports whether a neighbour has lately said so.
func (c *Choice) Stutters(now time.Duration) bool { return now < c.warnedUntil }

// Review keeps the guardians if both are fit, and otherwise takes the first two of the
// neighbours that are. It reports whether the terms have changed.
//
// With only one the terms are plain, since that one's freeze would end the lease. But a holder
// that keeps freezing is the greater risk of the two, and so it names that one twice.
//
// A grant on new terms has a new floor, and so takes a while to count. The former terms are
// asked for as well during overlap, so that the lease does not lapse in between.
func (c *Choice) Review(now time.Duration, neighbours []wire.Peer, overlap time.Duration) (changed bool) {
	c.former = slices.DeleteFunc(c.former, func(f formerTerms) bool { return f.until <= now })
	c.forgetUnfit(now, neighbours)
	if c.terms[0] != c.terms[1] && c.fit(c.terms[0]) && c.fit(c.terms[1]) {
		return false
	}
	var terms wire.Terms
	fit := slices.DeleteFunc(slices.Clone(neighbours), func(p wire.Peer) bool { return !c.fit(p) })
	if len(fit) >= len(terms) {
		terms = wire.Terms(fit)
	} else if len(fit) == 1 && c.Stutters(now) {
		terms = wire.Terms{fit[0], fit[0]}
	}
	if terms == c.terms {
		return false
	}
	c.former = slices.DeleteFunc(c.former, func(f formerTerms) bool { return f.terms == terms })
	c.former = append(c.former, formerTerms{c.terms, now + overlap})
	c.terms = terms
	c.backedUntil = now + Length
	return true
}

func (c *Choice) forgetUnfit(now time.Duration, neighbours []wire.Peer) {
	if now > c.backedUntil+patienceForBoth {
		delete(c.answered, c.terms[0])
		delete(c.answered, c.terms[1])
	}
	maps.DeleteFunc(c.answered, func(p wire.Peer, at time.Duration) bool {
		return now > at+patience || !slices.Contains(neighbours, p)
	})
}

func (c *Choice) fit(neighbour wire.Peer) bool {
	_, ok := c.answered[neighbour]
	return ok
}

// Terms yields each set of terms on which to ask the voters for grants.
func (c *Choice) Terms(yield func(wire.Terms) bool) {
	for _, f := range c.former {
		if !yield(f.terms) {
			return
		}
	}
	yield(c.terms)
}

// Guarded reports whether no plain grants are being asked for.
func (c *Choice) Guarded() bool {
	for terms := range c.Terms {
		if terms.Plain() {
			return false
		}
	}
	return true
}

// CountsOn reports whether to ask a neighbour for local grants.
func (c *Choice) CountsOn(neighbour wire.Peer) bool {
	for terms := range c.Terms {
		if slices.Contains(terms[:], neighbour) {
			return true
		}
	}
	return false
}

// Names lists the present guardians, for a log.
func (c *Choice) Names() []wire.NodeID {
	if c.terms.Plain() {
		return nil
	}
	return slices.Compact([]wire.NodeID{c.terms[0].Node, c.terms[1].Node})
}
