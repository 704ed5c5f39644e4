package sim

import (
	"cmp"
	"time"
)

// This file has the faults of wall clocks, and of the files that bound them (R9).
// unnoticed.go says which of them may make a read stale.

// drawBound draws a max_clock_offset for one node's file.
func (w *World) drawBound() time.Duration {
	if !w.options.BoundsDiffer {
		return w.options.MaxClockOffset
	}
	const ms = time.Millisecond
	return pick(w, w.options.MaxClockOffset, w.options.MaxClockOffset, 0, ms, 10*ms, 50*ms, 80*ms)
}

// drawWallErrorWithin keeps the promise of a file, often only just. Two clocks that are each
// within half their own bound of true time are within the larger bound of each other.
func (w *World) drawWallErrorWithin(bound time.Duration) time.Duration {
	most := cmp.Or(bound, defaultOffset) / 2
	return pick(w, -most, most, w.between(-most, most))
}

// stepClock sets a clock to any time that the node's file allows.
func (n *nemesis) stepClock(node *Node) {
	if node.MaxClockOffset > 0 {
		node.SetWallError(n.drawWallErrorWithin(node.MaxClockOffset))
		return
	}
	sign := pick[time.Duration](n.World, -1, 0, 1)
	node.SetWallError(sign * pick(n.World, time.Hour, n.scale(time.Millisecond, time.Hour)))
}

// strayClock breaks the promise for a while, mostly by too little for one exchange to prove.
// The clock gets there in one step, or in many that each look like drift.
func (n *nemesis) strayClock(node *Node) {
	w, bound := n.World, node.MaxClockOffset
	w.lookout.noteStray(node)
	beyond := pick(w, w.between(0, bound), w.between(0, 100*time.Millisecond), w.scale(time.Millisecond, time.Second))
	target := pick[time.Duration](w, -1, 1) * (bound/2 + beyond)
	if w.chance(0.25) {
		n.creep(node, target, node.wallError)
	} else {
		node.SetWallError(target)
	}
	n.later(2*n.span(), func() { n.stepClock(node) })
}

// creep moves a clock toward a target, until it arrives or something else sets it.
func (n *nemesis) creep(node *Node, target, from time.Duration) {
	const stride = 900 * time.Microsecond
	if node.wallError != from || from == target {
		return
	}
	next := from + min(max(target-from, -stride), stride)
	node.setWallError(next)
	n.later(n.between(flushGap, 5*flushGap), func() { n.creep(node, target, next) })
}

// rollBound changes max_clock_offset as an operator does: it restarts one node after another
// with the new file. Other faults, or the end of the run, may leave it half done.
func (n *nemesis) rollBound(*Node) {
	const ms = time.Millisecond
	n.roll(shuffled(n.World, n.nodes), pick(n.World, 0, ms, 10*ms, 50*ms, 80*ms))
}

func (n *nemesis) roll(nodes []*Node, bound time.Duration) {
	if len(nodes) == 0 {
		return
	}
	node := nodes[0]
	n.bounce(node)
	node.logf("its file now has max_clock_offset %v", bound)
	node.MaxClockOffset = bound
	n.stepClock(node)
	n.probes["clock bound changed"]++
	n.later(n.between(2*time.Second, 4*time.Second), func() { n.roll(nodes[1:], bound) })
}

// addHotKey writes one key so often that it is soon stamped, and always has a write in flight.
func (t *traffic) addHotKey() {
	key := t.key()
	t.every(t.scale(20*time.Millisecond, 100*time.Millisecond), func() {
		pick(t.World, t.nodes...).send("SET", key, t.unique()).Then(t.readBack)
	})
}

// attackClocks gives half of the runs that have a clock bound a hot key, and a steady supply
// of clock faults beside their others. Only stamped writes can show such a fault.
func (n *nemesis) attackClocks() {
	if n.options.MaxClockOffset == 0 || n.chance(0.5) {
		return
	}
	n.traffic.addHotKey()
	var strike func()
	strike = func() {
		n.strayClock(n.victim())
		n.later(n.between(time.Second, 6*time.Second), strike)
	}
	n.later(n.between(time.Second, 4*time.Second), strike)
}
