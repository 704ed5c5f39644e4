package sim

import (
	"slices"
	"time"
)

// quietKeys are written seldom enough to be cached. A run's other keys nearly always have a write in flight.
var quietKeys = []string{"a:q0", "a:q1", "b:q2", "b:q3", "c:q4", "c:q5"}

// maxSlew is the share by which a time daemon may change a clock's rate.
const maxSlew = 1.0 / 12

// addChildren gives each node a cache (R25), and brings faults on them. Some have a second parent.
func (t *traffic) addChildren() {
	w := t.World
	for _, n := range w.nodes {
		c := w.NewChild(pick(w, []*Node{n}, []*Node{n, pick(w, w.nodes...)})...)
		c.SetDrift(pick(w, -maxSlew, -maxSlew, 0, maxSlew))
		c.Loss, c.Reordering, c.Pauses = pick(w, 0, 0, 0.3), pick(w, 0, 0, 0.2), pick(w, 0, 0.02)
		t.every(w.scale(10*time.Millisecond, 40*time.Millisecond), func() { t.readCached(c) })
		t.every(time.Second, func() { t.strikeChild(c) })
	}
	t.every(w.scale(60*time.Millisecond, 400*time.Millisecond), t.writeQuietKey)
	if w.chance(0.3) {
		t.every(3*time.Second, func() { t.writeAndAskChildren(quietKeys, "FLUSHALL") })
	}
}

func (t *traffic) readCached(c *Child) {
	keys := shuffled(t.World, quietKeys)
	switch t.rand.IntN(8) {
	case 0, 1:
		c.send("MGET", keys[0], keys[1])
	case 2:
		c.send(pick(t.World, []string{"GET", t.key()}, []string{"GET", t.job()}, []string{"HGET", hashKey, t.member()}, []string{"SMEMBERS", sets[0]})...)
	default:
		c.send("GET", keys[0])
	}
}

func (t *traffic) writeQuietKey() {
	keys := shuffled(t.World, quietKeys)
	switch t.rand.IntN(8) {
	case 0:
		t.writeAndAskChildren(keys[:2], "MSET", keys[0], t.unique(), keys[1], t.unique())
	case 1:
		t.writeAndAskChildren(keys[:1], "DEL", keys[0])
	case 2:
		t.writeAndAskChildren(keys[:1], "SET", keys[0], t.unique(), "PX", t.lifetime())
	default:
		t.writeAndAskChildren(keys[:1], "SET", keys[0], t.unique())
	}
}

// writeAndAskChildren often cuts a child off while the write is on its way, so that it serves to the end of its sub-lease.
func (t *traffic) writeAndAskChildren(keys []string, args ...string) {
	w := t.World
	if c := pick(w, w.children...); w.chance(0.5) {
		w.After(w.scale(time.Millisecond, 200*time.Millisecond), func() { t.cutChild(c, 80*time.Millisecond) })
	}
	pick(w, w.nodes...).send(slices.Concat([]string{"ONCE", w.unique()}, args)...).Then(func(r *Request) {
		for _, c := range w.children {
			for _, key := range keys {
				if r.OK() && !t.stopped && c.find([]string{"GET", key}).epoch != 0 {
					c.send("GET", key)
				}
			}
		}
	})
}

func (t *traffic) cutChild(c *Child, span time.Duration) {
	c.Cut = true
	t.After(span, func() { c.Cut = false })
}

func (t *traffic) strikeChild(c *Child) {
	w := t.World
	span := w.scale(5*time.Millisecond, time.Second)
	switch w.rand.IntN(6) {
	case 0, 1:
		c.Pause()
		w.After(span, c.Wake)
	case 2:
		t.cutChild(c, span)
	case 3, 4:
		c.Delay = w.scale(time.Millisecond, 40*time.Millisecond)
		w.After(span, func() { c.Delay = 0 })
	default:
		c.Parents[len(c.Parents)-1] = pick(w, w.nodes...)
	}
}
