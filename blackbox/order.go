package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

// An event is a read or a write that must be given an instant between earliest and latest, and before those of next.
// A history is linearizable, across all its keys together, if every event can be given one.
//
// Each write precedes the next one in the log, whatever their keys. So every read must show a prefix of the log.
type event struct {
	op               *Op
	earliest, latest time.Duration
	next             []*event
	waits            int    // events before it that have no instant yet
	pushedBy         *event // the one that last raised earliest
}

func (e *event) precedes(later *event) {
	e.next = append(e.next, later)
	later.waits++
}

type version struct {
	value string
	by    *logged       // nil for the first
	begun time.Duration // by when this write and all before it on the key had been sent
}

func (t *trial) addVersion(key string, v *value, by *logged) {
	versions := t.versionsOf(key)
	last, text := versions[len(versions)-1], null
	if v != nil {
		text = v.String()
	}
	begun := last.begun
	if by.earliest != never {
		begun = max(begun, by.earliest)
	}
	t.versions[key] = append(versions, version{text, by, begun})
}

func (t *trial) versionsOf(key string) []version {
	if versions := t.versions[key]; versions != nil {
		return versions
	}
	return []version{{value: null}}
}

func (t *trial) checkOrder() {
	lastOf := map[int64]*event{}
	lastPosition := map[int64]int{}
	for _, op := range t.Ops {
		var e *event
		switch {
		case op.void(), op.gotAnothersReply():
		case op.Kind == read && op.answered():
			e = t.placeRead(op)
		case op.Kind == listing && op.answered():
			e = t.placeListing(op)
		case op.Kind == scan && op.answered():
			t.placeScan(op)
		case op.Kind == write:
			// A repeat under ONCE may have taken effect long before its own place in a pipeline.
			if w := t.writes[identity(op.Token, op.Args)]; w.position != 0 && w.chances() == 1 {
				if e = &w.event; op.Pipeline != 0 {
					t.expect(inOrder, w.position > lastPosition[op.Pipeline], "%v overtook a write sent before it", op)
					lastPosition[op.Pipeline] = w.position
				}
			}
		}
		if e != nil && op.Pipeline != 0 {
			if before := lastOf[op.Pipeline]; before != nil {
				before.precedes(e)
			}
			// A read may pass a write that the node has given up waiting for.
			if op.answered() {
				lastOf[op.Pipeline] = e
			}
		}
	}
	t.checkLogAfterReads() // before schedule moves the events' earliest times
	t.schedule()
}

// chances counts the attempts through which a write may have taken effect.
func (w *logged) chances() (n int) {
	for _, op := range w.attempts {
		if !op.void() {
			n++
		}
	}
	return n
}

// A sighting is a read that showed the write at a position of the log, or a later one.
type sighting struct {
	read     *Op
	position int
}

// checkLogAfterReads demands that once any client has seen a write, acknowledged or not, a write that is sent later
// comes later in the log. schedule would notice that too, but could not say so plainly.
func (t *trial) checkLogAfterReads() {
	slices.SortFunc(t.sightings, func(a, b sighting) int { return cmp.Compare(a.read.Return, b.read.Return) })
	var rising []sighting // those that showed more of the log than any before
	highest := 0
	for _, s := range t.sightings {
		if s.position > highest {
			highest = s.position
			rising = append(rising, s)
		}
	}
	for _, w := range t.entries {
		n := sort.Search(len(rising), func(i int) bool { return rising[i].read.Return >= w.earliest })
		if n > 0 {
			s := rising[n-1]
			t.expect(logAfterRead, w.position > s.position, "%v is at %d, but began after %v showed %d", w.op, w.position, s.read, s.position)
		}
	}
}

func (t *trial) newEvent(op *Op) *event {
	e := &event{op: op, earliest: op.Call, latest: op.Return}
	t.events = append(t.events, e)
	return e
}

func (t *trial) placeRead(op *Op) *event {
	e := t.newEvent(op)
	if t.expect(fresh, len(op.Values) == len(op.Keys), "%v has the wrong number of values", op) {
		for i, key := range op.Keys {
			t.placeAmong(fresh, e, t.versionsOf(key), absent(op.Values[i]))
		}
	}
	return e
}

// absent writes an empty hash or set as the model does.
func absent(seen string) string { return strings.Replace(seen, "[]", null, 1) }

// placeAmong puts a read after the write that it saw and before the next. Where a value repeats, as absence does, it
// takes the widest span that the read can have seen.
func (t *trial) placeAmong(c check, e *event, versions []version, seen string) {
	oldest, newest := -1, -1
	i := sort.Search(len(versions), func(i int) bool { return versions[i].begun > e.latest }) - 1
	for ; ; i-- {
		if versions[i].value == seen {
			oldest, newest = i, max(newest, i)
		}
		if i == 0 || versions[i].by.latest < e.earliest {
			break // anything older had been overwritten, with an acknowledgement, before the read began
		}
	}
	if oldest < 0 {
		var after *Op
		if i > 0 {
			after = versions[i].by.op
		}
		t.expect(c, false, "%v saw %s, which the key did not hold at or after %v", e.op, seen, after)
		return
	}
	t.expect(c, true, "")
	if oldest > 0 {
		versions[oldest].by.precedes(e)
		t.sightings = append(t.sightings, sighting{e.op, versions[oldest].by.position})
	}
	if newest+1 < len(versions) {
		e.precedes(&versions[newest+1].by.event)
	}
}

// schedule gives each event the earliest instant that those before it allow.
func (t *trial) schedule() {
	var ready []*event
	for _, e := range t.events {
		if e.waits == 0 {
			ready = append(ready, e)
		}
	}
	for len(ready) > 0 {
		e := ready[len(ready)-1]
		ready = ready[:len(ready)-1]
		if !t.expect(linearizable, e.earliest <= e.latest, "%v", (*chain)(e)) {
			e.earliest, e.pushedBy = e.latest, nil // so that one mistake is reported once
		}
		for _, later := range e.next {
			if e.earliest > later.earliest {
				later.earliest, later.pushedBy = e.earliest, e
			}
			if later.waits--; later.waits == 0 {
				ready = append(ready, later)
			}
		}
	}
	if cycle := t.findCycle(); cycle != nil {
		t.expect(linearizable, false, "each must come after the next, and the last after the first: %v", cycle)
	}
}

// A chain prints why an event came too late.
type chain event

func (c *chain) String() string {
	text := fmt.Sprint(c.op, " had ended, yet must come")
	for e := c.pushedBy; e != nil; e = e.pushedBy {
		text += fmt.Sprint("\n        after ", e.op)
	}
	return text
}

// findCycle looks among the events that schedule could not reach.
func (t *trial) findCycle() (cycle []*Op) {
	before := map[*event]*event{}
	var at *event
	for _, e := range t.events {
		for _, later := range e.next {
			if e.waits > 0 {
				before[later], at = e, later
			}
		}
	}
	seen := map[*event]int{}
	for ; at != nil && seen[at] < 2; at = before[at] {
		if seen[at]++; seen[at] == 2 {
			cycle = append(cycle, at.op)
		}
	}
	return cycle
}
