package link

import (
	"slices"
	"time"
)

// A peer is as near as the nearest if it would answer within a quarter more, and asNear besides.
const asNear = 2 * time.Millisecond

func tolerance(delay time.Duration) time.Duration { return delay + delay/4 + asNear }

func (p *peer) isReachable() bool { return p.Peer != nil && p.line != nil }

// delayMemory is about how long a peer's delays are held against it.
const delayMemory = 500 * time.Millisecond

// hear ends a silence, and expects the like again. If it is this node that is short of a processor, all peers seem late
// in turn, and to move the calls would only add to its work. One freeze raises the expectation by little.
func (l *Line) hear() {
	if p := l.peer; p.Peer != nil {
		l.usualDelay = max(l.usualDelay, min(l.silence-p.RoundTrip-tick, 2*l.usualDelay+tick))
	}
	l.silence = 0
}

// delay guesses how soon a reachable peer would answer. One that has been silent for some time may take as long again.
func (p *peer) delay() time.Duration { return max(p.RoundTrip+p.line.usualDelay, p.line.silence) }

// waitOf is delay for the peer that has the call, by what is overdue alone.
func (p *peer) waitOf(call *Call) time.Duration {
	wait := max(p.RoundTrip, p.line.silence)
	if call.Hedge != 0 {
		wait = max(wait, call.waited-call.Hedge)
	}
	return wait
}

func (c *Caller) mayAsk(p *peer, call *Call, now time.Duration) bool {
	if !p.isReachable() || p == call.peer || now < p.unfitUntil[call.Kind] || slices.Contains(call.declined, p) {
		return false
	}
	return call.Task.Suits(c.view, p.Peer)
}

// choose returns a peer other than the call's last, or nil, and the least delay of any such peer.
//
// Of those that are as near as the nearest, it takes the one with the fewest open calls, and equals take turns.
// The leader is everybody's bottleneck, so it gets calls only if it is the only one of them.
// But a peer without a lease is usually short of a processor already, and comes after it.
func (c *Caller) choose(call *Call, now time.Duration) (best *peer, least time.Duration) {
	if len(call.declined) >= maxAttempts {
		return nil, 0
	}
	var room [8]*peer
	near := room[:0]
	for _, p := range c.listed {
		if len(near) > 0 && p.RoundTrip > tolerance(least) {
			break
		}
		if !c.mayAsk(p, call, now) {
			continue
		}
		if len(near) == 0 || p.delay() < least {
			least = p.delay()
		}
		near = append(near, p)
	}
	c.turn++
	for i := range near {
		p := near[(c.turn+i)%len(near)]
		if p.delay() <= tolerance(least) && (best == nil || p.isPreferredTo(best, call)) {
			best = p
		}
	}
	return best, least
}

func (p *peer) isPreferredTo(other *peer, call *Call) bool {
	if p.IsLeased != other.IsLeased {
		return p.IsLeased
	}
	if p.IsLeader != other.IsLeader {
		return other.IsLeader
	}
	if call.SparesVoters && p.Voter != other.Voter {
		return other.Voter
	}
	return p.open < other.open
}

// betterPeer returns one that would clearly answer before the call's own, or nil. A tick more keeps calls from going to and fro.
func (c *Caller) betterPeer(call *Call, now time.Duration) *peer {
	to, least := c.choose(call, now)
	if to == nil || call.attempts >= maxAttempts || call.peer.waitOf(call) <= tolerance(least)+tick {
		return nil
	}
	return to
}
